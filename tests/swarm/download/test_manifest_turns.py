"""How long hostile peers can keep an honest one from its turn at the manifest."""

import itertools

import pytest

from lanternfish.swarm.download.manifest_turns import (
    INITIAL_SILENCE_TIMEOUT_S,
    INITIAL_TURN_TIMEOUT_S,
    ManifestDeadline,
    ManifestSourceRotation,
)

TICK = 0.1


def holders(connected, sends):
    """Yields the time and the peer whose turn it is. The caller may change `connected` meanwhile."""
    turns, received = ManifestSourceRotation(), 0
    for tick in range(100_000):
        holder = turns.choose_current_peer(connected, received, tick * TICK)
        received += sends(holder)
        yield tick * TICK, holder


@pytest.mark.parametrize(
    ("trickle", "cost"), [(False, INITIAL_SILENCE_TIMEOUT_S), (True, INITIAL_TURN_TIMEOUT_S)]
)
def test_each_hostile_peer_costs_one_short_turn(peer, trickle, cost):
    *hostile, honest = connected = [peer() for _ in range(9)]
    wait = next(now for now, holder in holders(connected, lambda _: trickle) if holder is honest)
    assert wait <= len(hostile) * (cost + 2 * TICK)


def test_a_slow_peer_gets_a_long_enough_turn_although_new_identities_keep_arriving(peer):
    slow = peer()
    connected = [peer(), slow]
    for holder, turn in itertools.groupby(holders(connected, lambda one: one is slow), lambda pair: pair[1]):
        length = len(list(turn)) * TICK
        if holder is slow and length > 60:
            return
        if holder is not slow:
            connected[0] = peer()
    pytest.fail("the slow peer never had a minute")


def test_a_peer_without_a_rival_keeps_its_turn(peer):
    turns, only = ManifestSourceRotation(), peer()
    assert [turns.choose_current_peer([only], 0, now) for now in (0, 100, 10_000)] == [only] * 3


@pytest.mark.parametrize(("withheld", "overdue"), [(0, False), (1, True)])
def test_a_manifest_is_overdue_if_its_end_is_withheld_but_not_if_it_is_merely_slow(withheld, overdue):
    deadline = ManifestDeadline(1000)
    seconds = 2000 if withheld else 1000
    assert any(deadline.is_overdue(min(now, 1000 - withheld), now) for now in range(seconds)) == overdue
