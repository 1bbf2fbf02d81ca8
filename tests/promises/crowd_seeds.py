"""Runs the scenes that break the third promise on further seeds, and prints the delay that each adds.

python -m tests.promises.crowd_seeds 11 12 13
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from unittest.mock import patch

from lab.world import World
from tests.promises import test_provoked_crowds as crowds

SCENES = (
    crowds.test_the_start_of_a_download_on_symmetric_lines,
    crowds.test_a_crowd_that_starts_at_once_on_slow_relays,
    crowds.test_established_users_who_start_downloads_at_once_on_slow_relays,
    crowds.test_a_crowd_that_keeps_arriving_on_symmetric_lines,
)


def measure(case):
    def note(scene, seconds):
        figures.append(added_ms(scene, seconds))
        return 0  # The figure is wanted even if it exceeds the bound.

    (play, seed), figures, added_ms = case, [], crowds.Scene.added_ms
    with (
        patch.object(crowds, "World", lambda _, *terms, **options: World(seed, *terms, **options)),
        patch.object(crowds.Scene, "added_ms", note),
    ):
        play()
    return f"{play.__name__}, seed {seed}: {figures[0]:.0f} ms"


if __name__ == "__main__":
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for line in pool.map(measure, product(SCENES, map(int, sys.argv[1:]))):
            print(line, flush=True)
