"""A lock file has one holder, even while its holders delete it. This also runs under Wine."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lanternfish import system

RIVALS, TURNS = 4, 25


@pytest.mark.parametrize("deletes", [False, True])
def test_rivals_never_hold_a_lock_together(tmp_path, deletes):
    def compete(rival):
        seen = []
        while len(seen) < TURNS:
            with contextlib.suppress(BlockingIOError, PermissionError), contextlib.ExitStack() as held:
                held.callback(system.lock_file(path))
                holders.append(rival)
                time.sleep(0.001)
                seen.append(len(holders))
                holders.remove(rival)
                if deletes:
                    system.remove_file_or_empty_folder(path)
        return seen

    path, holders = tmp_path / "lock", []
    with ThreadPoolExecutor(RIVALS) as pool:
        assert [*pool.map(compete, range(RIVALS))] == RIVALS * [TURNS * [1]]


@pytest.mark.skipif(not hasattr(os, "fork"), reason="it needs fork")
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_does_not_keep_its_parents_lock(tmp_path):
    unlock, (started, start), (ended, end) = system.lock_file(tmp_path / "lock"), os.pipe(), os.pipe()
    if not (child := os.fork()):
        os.write(start, b"!"), os.read(ended, 1), os._exit(0)
    try:
        os.read(started, 1)
        unlock()
        system.lock_file(tmp_path / "lock")()
    finally:
        os.write(end, b"!"), os.waitpid(child, 0)
        for descriptor in started, start, ended, end:
            os.close(descriptor)


@pytest.mark.skipif(not hasattr(os, "fork"), reason="it needs fork")
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning", "ignore::ResourceWarning")
def test_a_forked_child_keeps_a_pipe_that_has_the_number_of_a_forgotten_lock(tmp_path):
    system.lock_file(tmp_path / "lock")
    heard, said = os.pipe()
    os.write(said, b"!")
    if not (child := os.fork()):
        os._exit(os.read(heard, 1) != b"!")
    os.close(heard), os.close(said)
    assert os.waitpid(child, 0)[1] == 0
