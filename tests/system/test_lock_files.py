"""A lock file has one holder, even while its holders delete it. This also runs under Wine."""

import contextlib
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
