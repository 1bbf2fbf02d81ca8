"""Alternative ways for a downloader to choose middle relays, each as a patch on the production code."""

import math
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from unittest.mock import patch

from lab.rigs.lanes import mesh
from lanternfish.crypto import derive_key
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector, path_selection, weights
from lanternfish.directory.client.lanes import Lanes
from lanternfish.node.user import UserNode
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client.rendezvous_circuit import RendezvousCircuit
from lanternfish.rendezvous.service.lane_tester import LaneTester


@contextmanager
def no_middle() -> Iterator[None]:
    """Omits the downloader's middle relay on paths to hidden seeders. Other circuits keep three hops."""
    choose, suits = PathSelector.choose_path, RendezvousCircuit.is_usable_for

    def shortened(self, now, *, last=None, last_side=None, busy=path_selection.NO_OPEN_CIRCUITS):
        path = choose(self, now, last=last, last_side=last_side, busy=busy)
        for_hidden_seeder = self.side is Side.DOWNLOAD and last is None and last_side is None
        return (path[0], path[-1]) if path and for_hidden_seeder else path

    def long_enough(self, descriptor):
        return suits(self, descriptor) and (not descriptor.public or len(self.circuit.path) == 3)

    with (
        patch.object(PathSelector, "choose_path", shortened),
        patch.object(RendezvousCircuit, "is_usable_for", long_enough),
        patch.object(weights, "GUARD_TRAFFIC_FRACTION", 1 / 4),
    ):
        yield


@contextmanager
def lanes() -> Iterator[None]:
    """A downloader has lanes as a seeder does, and so needs no padding.

    Lanes are drawn for each collection, so that two downloads share no middles. This serves one download at a
    time, which is all that the workloads ask of a user.
    """
    get, build = UserNode.start_download, CircuitManager.build

    def get_along_lanes(self, uri, destination, now, **options):
        circuits = self.circuit_manager(Side.DOWNLOAD)
        name = "lanes-" + derive_key(self.host.persistent_secret("lanes"), uri.info_hash, 8).hex()
        circuits.paths._lanes = Lanes(self.host, name, self.directory_client.periods)
        circuits.paths._review_at = -math.inf
        LaneTester(self.host, circuits).start(now)
        return get(self, uri, destination, now, **options)

    def build_unpadded(self, *arguments, **options):
        return build(self, *arguments, **options | {"padded": False})

    with (
        patch.object(UserNode, "start_download", get_along_lanes),
        patch.object(CircuitManager, "build", build_unpadded),
        patch.object(weights, "LANE_MIDDLE_TRAFFIC_FRACTION", 3 / 10),
    ):
        yield


@contextmanager
def seeders_without_lanes() -> Iterator[None]:
    """Gives seeders eight padded middle relays instead of lanes, and reserves no capacity for lanes."""
    with mesh(Side.SEED), patch.object(weights, "LANE_MIDDLE_TRAFFIC_FRACTION", 0):
        yield


MIDDLES = {
    "limited": nullcontext,
    "fresh": partial(patch.object, PathSelector, "with_known_middle", lambda *_: None),
    "none": no_middle,
    "lasting": partial(mesh, Side.DOWNLOAD, padded=False),
    # If the middle relays are known, every round trip measures the distance to the guard, so all circuits
    # need delay padding.
    "lasting-padded": partial(mesh, Side.DOWNLOAD),
    "lanes": lanes,
    # In this variant, downloaders behave as in the production code.
    "seeders-without-lanes": seeders_without_lanes,
}
