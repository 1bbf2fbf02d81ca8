"""Hashes large files on several cores, in helper processes (journal/large-holdings.md).

Threads would only queue for the interpreter's lock, which they need after each block of 16 KiB. The caller's
thread still reads every piece, in order, straight into shared memory. So a helper touches no disk, and read
errors, hung disks and spinning disks are as without helpers. A helper ends when its input is closed.
"""

import contextlib
import itertools
import mmap
import os
import struct
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import IO

from lanternfish import system
from lanternfish.manifest import HASH_SIZE, PIECE_SIZE, merkle

MAX_HELPERS = 7  # The reading thread cannot keep more than this many busy, and each takes memory.
# One read and one request cover this much, unless the file is too small to occupy every helper then.
MAX_REQUEST_BYTES = 4 * PIECE_SIZE
REQUESTS_PER_HELPER = 2
BYTES_BEFORE_HELPERS_START = 256 << 20  # Hashing this much takes longer than starting them.
MIN_FILE_BYTES = 4 * PIECE_SIZE  # A smaller file is hashed sooner than its helpers wake and answer.
IDLE_TIMEOUT_S = 2.0

_REQUEST = struct.Struct("QQQ")  # Where some pieces start and end in the memory, and their file's size.
_PROGRAM = f"""
import mmap, os, struct, sys
sys.path.append(sys.argv[1])
import merkle
memory = memoryview(mmap.mmap(int(sys.argv[2]), 0, access=mmap.ACCESS_READ))
while request := os.read(0, {_REQUEST.size}):
    start, end, size = struct.unpack({_REQUEST.format!r}, request)
    pieces = (memory[at : min(end, at + {PIECE_SIZE})] for at in range(start, end, {PIECE_SIZE}))
    os.write(1, b"".join(merkle.hash_piece(piece, size) for piece in pieces))
"""

PieceReader = Callable[[int], bytes]  # Returns the piece at an offset of the file.
# Fills a buffer from an offset of the file, and says whether it could.
DirectReader = Callable[[int, memoryview], bool]


class _HelperLostError(Exception):
    """A helper has ended without answering."""


class _Helpers:
    """The running helpers, and the memory that they share. One thread may use them at a time."""

    def __init__(self, count: int) -> None:
        self.owner = os.getpid()
        self._slots = count * REQUESTS_PER_HELPER
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, file := system.create_memory_file(self._slots * MAX_REQUEST_BYTES))
            self._memory = memoryview(mmap.mmap(file, 0))
            argv = sys.executable, "-ISc", _PROGRAM, os.path.dirname(merkle.__file__), str(file)
            self._pipes = []
            for _ in range(count):
                pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
                helper = subprocess.Popen(argv, 0, stdin=pipe, stdout=pipe, stderr=quiet, pass_fds=[file])
                stack.enter_context(helper)
                stack.callback(helper.kill)
                assert helper.stdin and helper.stdout
                self._pipes.append((helper.stdin, helper.stdout))
            self.close = stack.pop_all().close

    def hash_file(self, read: PieceReader, read_into: DirectReader, size: int) -> bytes:
        """After any exception, answers may be outstanding, so the helpers must be closed."""
        hashes, awaited = bytearray(), deque[tuple[IO[bytes], int]]()
        step = min(MAX_REQUEST_BYTES, PIECE_SIZE * (size // (PIECE_SIZE * self._slots) or 1))
        for number, at in enumerate(range(0, size, step)):
            if len(awaited) == self._slots:
                hashes += _read_answer(*awaited.popleft())
            start = number % self._slots * MAX_REQUEST_BYTES
            slot = self._memory[start : start + min(step, size - at)]
            offsets = range(0, len(slot), PIECE_SIZE)
            for offset in () if read_into(at, slot) else offsets:
                slot[offset : offset + PIECE_SIZE] = read(at + offset)
            requests, answers = self._pipes[number % len(self._pipes)]
            with contextlib.suppress(BrokenPipeError):  # Its answer is then missed.
                requests.write(_REQUEST.pack(start, start + len(slot), size))
            awaited.append((answers, len(offsets)))
        return b"".join([hashes, *itertools.starmap(_read_answer, awaited)])


def _read_answer(pipe: IO[bytes], pieces: int) -> bytes:
    if len(answer := pipe.read(pieces * HASH_SIZE)) != pieces * HASH_SIZE:
        raise _HelperLostError
    return answer


class Hashers:
    """Starts helpers once there is much to hash, lends them to one file at a time, and ends idle ones."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._helpers: _Helpers | None = None
        self._bytes = 0  # The size of the files since the last attempt to start helpers.

    def hash_file(self, read: PieceReader, read_into: DirectReader, size: int) -> bytes:
        """Returns a file's piece hashes. The calling thread computes them if no helpers can be had.

        Where `read_into` fails, `read` is asked, so it alone decides what an error means.
        """
        if size >= MIN_FILE_BYTES and self._lock.acquire(blocking=False):
            try:
                self._bytes += size
                # They do not serve a forked copy of this process.
                if (helpers := self._helpers or self._start()) and helpers.owner == os.getpid():
                    return helpers.hash_file(read, read_into, size)
            except _HelperLostError:
                self._end()
            except BaseException:
                self._end()
                raise
            finally:
                self._lock.release()
        return b"".join(merkle.hash_piece(read(at), size) for at in range(0, size, PIECE_SIZE))

    def _start(self) -> _Helpers | None:
        if self._bytes >= BYTES_BEFORE_HELPERS_START:
            self._bytes, cores = 0, system.usable_cores()
            # A program that embeds Python may give its own path as the interpreter's.
            if cores > 1 and Path(sys.executable or "").name.startswith("python"):
                with contextlib.suppress(OSError, RuntimeError):
                    self._helpers = helpers = _Helpers(min(cores, MAX_HELPERS))
                    threading.Thread(target=self._end_when_idle, args=[helpers], daemon=True).start()
        return self._helpers

    def _end_when_idle(self, helpers: _Helpers) -> None:
        while self._helpers is helpers:
            before = self._bytes
            threading.Event().wait(IDLE_TIMEOUT_S)
            if self._lock.acquire(blocking=False):
                if self._bytes == before and self._helpers is helpers:
                    self._end()
                self._lock.release()

    def _end(self) -> None:
        if self._helpers:
            self._helpers.close()
        self._helpers, self._bytes = None, 0


HASHERS = Hashers()
