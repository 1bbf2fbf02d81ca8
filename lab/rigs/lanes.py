"""The design that seeders' lanes replaced, as patches on the production code, for comparisons."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any
from unittest.mock import patch
from weakref import WeakKeyDictionary

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.client.path_selection import GUARD_RANKING_JITTER_FACTOR, NO_OPEN_CIRCUITS, Path
from lanternfish.onion import Circuit, CircuitManager

MESH_MIDDLES = 8

_meshes: WeakKeyDictionary[PathSelector, list[Relay]] = WeakKeyDictionary()


def lasting_middles(paths: PathSelector, now: float) -> list[Relay]:
    """Returns a user's long-lived middle relays: those of its mesh, or else those of its lanes in use."""
    lanes = [paths._lane_middles[guard.id] for guard, _ in paths.lanes_in_use(now)]
    return _meshes.get(paths, lanes)


@contextmanager
def mesh(side: Side = Side.SEED, *, padded: bool = True) -> Iterator[None]:
    """Makes users of `side` combine any guard with any of eight fixed middles, like Tor's vanguards."""
    create, review = PathSelector.__init__, PathSelector._review
    along = PathSelector.path_from_guard
    towards = PathSelector.path_to_rendezvous
    build = CircuitManager.build

    def create_without_lanes(paths: PathSelector, *arguments: Any) -> None:
        create(paths, *arguments)
        if paths.side is side:
            paths._lanes = None
            _meshes[paths] = []

    def review_with_mesh(paths: PathSelector, now: float) -> None:
        review(paths, now)
        if paths.side is side:
            middles = _meshes[paths] = [
                relay for old in _meshes[paths] if (relay := paths.reachable_relay_by_id(old.id))
            ]
            while len(middles) < MESH_MIDDLES and (
                new := paths._draw_guard(paths._weights.others[None], middles)
            ):
                middles.append(new)

    def best_middle(
        paths: PathSelector, others: list[Relay], busy: Mapping[bytes, int], now: float
    ) -> Relay | None:
        return max(
            filter(partial(paths._unrelated, others), _meshes[paths]),
            key=lambda relay: (
                paths._guard_score(relay, busy, now) * paths._random.uniform(1, GUARD_RANKING_JITTER_FACTOR)
            ),
            default=None,
        )

    def along_mesh(paths: PathSelector, guard: Relay, now: float, **options: Any) -> Path | None:
        path = along(paths, guard, now, **options)
        if path is None or paths.side is not side:
            return path
        middle = best_middle(paths, [guard, path[-1]], options.get("busy", NO_OPEN_CIRCUITS), now)
        return (guard, middle, path[-1]) if middle else None

    def towards_by_mesh(
        paths: PathSelector, point: Relay, now: float, busy: Mapping[bytes, int] = NO_OPEN_CIRCUITS
    ) -> Path | None:
        if paths.side is not side:
            return towards(paths, point, now, busy)
        for guard in paths._ranked(paths.refresh_guards(now), busy, now):
            if middle := best_middle(paths, [guard], busy, now):
                return guard, middle, point
        return None

    def build_padded(circuits: CircuitManager, *arguments: Any, **options: Any) -> Circuit:
        if padded and circuits.paths.side is side:
            options["padded"] = True
        return build(circuits, *arguments, **options)

    with (
        patch.multiple(
            PathSelector,
            __init__=create_without_lanes,
            _review=review_with_mesh,
            path_from_guard=along_mesh,
            path_to_rendezvous=towards_by_mesh,
        ),
        patch.object(CircuitManager, "build", build_padded),
    ):
        yield
