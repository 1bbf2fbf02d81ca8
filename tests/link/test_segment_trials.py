"""A user sends in segments only to the neighbours that have lately answered a trial of them."""

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed
from lanternfish.link.encrypted.segment_trials import PROOF_LIFETIME_S, TRIAL_INTERVAL_S

FAST = {"up": 60 * MBIT, "down": 60 * MBIT}


class Scene:
    """A user sends to two relays. This stands in for its driver, and for paths that may lose segments."""

    def __init__(self, cells_per_s=2000):
        self.bed = LinkTestbed(rtt=0.02)
        self.user, self.relays = self.bed.user(**FAST), [self.bed.relay(60, **FAST) for _ in range(2)]
        self.passing = {relay.address: 2 for relay in self.relays}  # How many cells of a trial arrive.
        self.trials = 0
        for relay in self.relays:
            self.bed.steady(self.user, relay, cells_per_s)
        self.timer = self.user.host.timer(self.review, self.bed.now)

    def review(self, now):
        self.timer.set(now + 0.25)
        for cells, address in self.user.host.segments.review(now):
            self.trials += 1
            self.user.host.outbox.extend((cell, address) for cell in cells[: self.passing[address]])

    def proven_after(self, seconds):
        self.bed.run(seconds)
        return [relay.address in self.user.host.segments.proven for relay in self.relays]


@pytest.mark.parametrize("passing", [0, 1])
def test_a_path_that_loses_segments_is_never_proven_though_ordinary_pings_are_answered(passing):
    scene = Scene()
    scene.passing[scene.relays[1].address] = passing
    for _ in range(40):
        scene.user.node.links.ping_any_neighbour(scene.bed.now)
        assert not scene.proven_after(0.2)[1]
    assert scene.proven_after(0) == [True, False]


def test_a_route_that_changes_loses_its_proof_and_can_regain_it():
    scene = Scene()
    assert scene.proven_after(6) == [True, True]
    scene.passing[scene.relays[0].address] = 0
    assert scene.proven_after(PROOF_LIFETIME_S + 0.3) == [False, True]
    scene.passing[scene.relays[0].address] = 2
    assert scene.proven_after(TRIAL_INTERVAL_S + 0.3) == [True, True]


def test_a_slow_user_sends_no_trials():
    scene = Scene(cells_per_s=500)
    assert scene.proven_after(5) == [False, False] and not scene.trials
