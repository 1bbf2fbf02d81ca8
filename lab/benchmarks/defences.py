"""Measures how much each anonymity defence slows downloads, by simulating a workload without it.

python -m lab.benchmarks.defences yardstick/workloads/storm.json --scale 0.1 --seeds 1 2 3 [--without NAME]
"""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lab.rigs.one_relay import without_sides
from lab.rigs.onion import without_dummy_handshakes
from lab.variants import play_variants
from lanternfish.directory.client import PathSelector, lanes
from lanternfish.onion import circuits
from lanternfish.relay import admission, padding


@contextmanager
def without_lasting_guards() -> Iterator[None]:
    """Makes users choose any guard candidate for each circuit, which also removes seeders' lanes."""
    guards = PathSelector.refresh_guards

    def every_guard(self, now):
        guards(self, now)
        return self._weights.guards[self.side].relays

    def freely(method):
        def chosen(self, *arguments, **options):
            with patch.object(PathSelector, "refresh_guards", every_guard):
                return method(self, *arguments, **options)

        return chosen

    with (
        mesh(),
        patch.object(PathSelector, "choose_path", freely(PathSelector.choose_path)),
        patch.object(PathSelector, "path_to_rendezvous", freely(PathSelector.path_to_rendezvous)),
    ):
        yield


def without_padding() -> AbstractContextManager[object]:
    return patch.object(padding, "PADDED_RTT_S", 0)


@contextmanager
def without_timing_defences() -> Iterator[None]:
    """Removes both delay padding and dummy handshakes, because padding depends on the handshakes."""
    with without_padding(), without_dummy_handshakes():
        yield


WITHOUT = {
    "nothing": nullcontext,
    "sides": without_sides,
    "lanes": mesh,
    "entries": without_lasting_guards,
    "padding": without_padding,
    "delay": lambda: patch.object(lanes, "MAX_SECRET_DELAY_S", 0),
    "outbound-delay": lambda: patch.object(circuits, "LEVELLED_RTT_S", 0),
    "timing": without_timing_defences,
    "rations": lambda: patch.object(admission, "MIN_UPLINK_CELLS_PER_S", 1e9),
}


def main() -> None:
    for seed, name, rehearsal in play_variants(__doc__, "--without", WITHOUT):
        figures = rehearsal.figures()
        print(
            f"seed {seed} without {name:8} p50 {figures['ratio_p50']} p95 {figures['ratio_p95']}", flush=True
        )


if __name__ == "__main__":
    main()
