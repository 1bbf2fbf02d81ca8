"""Ways for a downloader to choose its middle. Each is a context in which the production code behaves so."""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from unittest.mock import patch

from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector, path_selection, weights
from lanternfish.directory.client.guard_sample import GuardSample
from lanternfish.onion import Circuits
from lanternfish.rendezvous.client.rendezvous_circuit import RendezvousCircuit


@contextmanager
def no_middle() -> Iterator[None]:
    """Four relays to a hidden seeder. Lookups, introductions and public seeders keep three hops."""
    choose, suits = PathSelector.choose, RendezvousCircuit.suits

    def shortened(self, now, *, last=None, last_side=None, busy=path_selection.NOT_BUSY):
        path = choose(self, now, last=last, last_side=last_side, busy=busy)
        for_hidden_seeder = self.side is Side.DOWNLOAD and last is None and last_side is None
        return (path[0], path[-1]) if path and for_hidden_seeder else path

    def long_enough(self, descriptor):
        return suits(self, descriptor) and (not descriptor.public or len(self.circuit.path) == 3)

    with (
        patch.object(PathSelector, "choose", shortened),
        patch.object(RendezvousCircuit, "suits", long_enough),
        patch.object(weights, "GUARD_DUTY", 1 / 4),
    ):
        yield


@contextmanager
def lasting_middles() -> Iterator[None]:
    """Every circuit of a downloader takes its middle from a sample, as a seeder's does."""
    create = PathSelector.__init__

    def with_sample(self, host, directory_client, side):
        create(self, host, directory_client, side)
        if self._middles is None:
            interval = directory_client.periods.new_guard
            self._middles = GuardSample(
                host, "middles-download", path_selection.MIDDLES, path_selection.MIDDLE_TERM, interval
            )

    with patch.object(PathSelector, "__init__", with_sample):
        yield


@contextmanager
def padded_lasting_middles() -> Iterator[None]:
    """Known middles make every round trip a measurement of the guards, so all circuits need padding."""
    build = Circuits.build

    def padded(self, *arguments, **options):
        return build(self, *arguments, **options | {"padded": True})

    with lasting_middles(), patch.object(Circuits, "build", padded):
        yield


MIDDLES = {
    "fresh": nullcontext,
    "none": no_middle,
    "lasting": lasting_middles,
    "lasting-padded": padded_lasting_middles,
}
