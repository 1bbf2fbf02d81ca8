"""Compares the speed of several ways to sync many small files to disk.

python -m lab.experiments.small_file_syncs FOLDER [FILES [BATCH]]
"""

import ctypes
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

LIBC = ctypes.CDLL(None)
POOL = ThreadPoolExecutor(16)


def sync(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def start_writing(path):
    descriptor = os.open(path, os.O_RDONLY)
    LIBC.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), 2)
    os.close(descriptor)


def never(paths):
    pass


def one_by_one(paths):
    for path in paths:
        sync(path)


def started_then_one_by_one(paths):
    for path in paths:
        start_writing(path)
    one_by_one(paths)


def in_threads(paths):
    list(POOL.map(sync, paths))


def started_then_in_threads(paths):
    for path in paths:
        start_writing(path)
    in_threads(paths)


def whole_disk(paths):
    descriptor = os.open(paths[0], os.O_RDONLY)
    LIBC.syncfs(descriptor)
    os.close(descriptor)


def main(folder, files=3000, batch=500):
    for way in never, one_by_one, started_then_one_by_one, in_threads, started_then_in_threads, whole_disk:
        with tempfile.TemporaryDirectory(dir=folder) as scratch:
            began, cpu = time.monotonic(), time.process_time()
            for first in range(0, files, batch):
                paths = [f"{scratch}/{number}" for number in range(first, first + batch)]
                for path in paths:
                    with open(path, "wb") as file:
                        file.write(bytes(2000))
                way(paths)
            wall, cpu = time.monotonic() - began, time.process_time() - cpu
        print(f"{way.__name__:26}{wall / files * 1e6:6.0f} us a file, {cpu / files * 1e6:4.0f} of CPU")


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
