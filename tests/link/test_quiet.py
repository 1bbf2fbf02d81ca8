"""Quiet circuits go first whatever other circuits do, and circuits that only look quiet gain little."""

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, arrivals, cells_per_second, delays
from lab.rigs.onion import CircuitTestbed
from lanternfish.link import CellKind
from lanternfish.link.outgoing import OutgoingLink
from lanternfish.link.quiet import LEAST_RANKED_ACTIVITY, MAX_BUSY_S, MAX_QUIET_TURNS, Activity, QuietQueue

BOUND_S = 0.095 + 0.02


def crowded_relay(mbit=5, bulk_flows=200):
    """Returns a relay whose bulk flows each get under three cells a second, and a neighbour."""
    rig = LinkTestbed()
    relay, other = rig.relay(mbit, up=mbit * MBIT), rig.relay(100)
    for _ in range(bulk_flows):
        rig.bulk(relay, other)
    return rig, relay, other


def idle_ends(rig, relay, other, count):
    """Returns circuits that have sent so little, for so long, that they have all the credit there is."""
    ends = [rig.steady(relay, other, 0.4) for _ in range(count)]
    rig.run(15)
    for end in ends:
        end.timer.cancel()
    return ends


def burst(rig, ends, cells, kind=CellKind.DATA):
    """Pushes cells on every end, just before the next whole second."""
    rig.run(1.99 - rig.now % 1)
    for end in ends * cells:
        end.flow_queue.push(kind, b"", rig.now)


def on_each_second(rig, relay, other):
    quiet = rig.steady(relay, other, 1)
    quiet.timer.set(int(rig.now) + 1)
    return quiet


def test_a_quiet_circuit_goes_first_even_when_it_sends_more_than_its_fair_share():
    rig, relay, other = crowded_relay(bulk_flows=0)
    quiet = rig.steady(relay, other, 1.5)
    rig.run(12)
    for _ in range(120):
        for _ in range(3):
            rig.bulk(relay, other)
        rig.run(0.1)
    rig.run(3)
    assert max(delays(quiet, other, since=12)) < BOUND_S


def test_circuits_that_burst_lose_their_priority():
    rig, relay, other = crowded_relay()
    quiet, ends = on_each_second(rig, relay, other), idle_ends(rig, relay, other, 100)
    burst(rig, ends, 4)
    rig.run(3)
    since = rig.now
    for _ in range(4):
        burst(rig, ends, 4)
        rig.run(3)
    assert max(delays(quiet, other, since)) < BOUND_S


def test_one_users_many_quiet_circuits_do_not_go_ahead_of_another_users():
    rig, relay, other = crowded_relay()
    quiet, ends = on_each_second(rig, relay, other), idle_ends(rig, relay, other, 100)
    for end in ends:
        end.flow_queue.user = "one user"
    since = rig.now
    burst(rig, ends, 1)
    rig.run(3)
    assert max(delays(quiet, other, since)) < BOUND_S


def test_only_a_guard_knows_whose_circuit_it_is_and_every_relay_pairs_its_directions():
    bed = CircuitTestbed()
    bed.build(path=(0, 1, 2))
    (guard,), (middle,) = (machine.node.circuit_table._admission.hops for machine in bed.machines[:2])
    assert guard._flow_queue.user is guard._next_flow_queue.user is not None
    assert middle._flow_queue.user is middle._next_flow_queue.user is None
    for hop in guard, middle:
        assert hop._flow_queue.reverse_activity is hop._next_flow_queue.activity


def test_the_destroy_cells_of_lost_circuits_do_not_go_ahead():
    rig, relay, other = crowded_relay()
    quiet, ends = on_each_second(rig, relay, other), idle_ends(rig, relay, other, 100)
    since = rig.now
    burst(rig, ends, 3, CellKind.DESTROY)
    rig.run(3)
    assert max(delays(quiet, other, since)) < BOUND_S


def test_short_circuits_cannot_spend_a_new_circuits_priority():
    rig, relay, other = crowded_relay()
    ends = idle_ends(rig, relay, other, 50)
    burst(rig, ends, 4)

    def open_short_circuit():
        rig.circuit(relay, other)
        rig.after(1 / 200, open_short_circuit)

    open_short_circuit()
    rig.run(3.5 - rig.now % 1)
    quiet = on_each_second(rig, relay, other)
    burst(rig, ends, 8)
    rig.run(3)
    assert max(delays(quiet, other)) < BOUND_S


def test_circuits_that_look_quiet_cannot_take_more_than_half_of_the_uplink():
    rig, relay, other = crowded_relay(bulk_flows=1)
    rig.run(1)
    bulk = [rig.bulk(relay, other) for _ in range(400)]
    for _ in range(400):
        rig.steady(relay, other, 2)
    rig.run(30)
    assert sum(len(arrivals(end, other, since=20)) for end in bulk) / 10 > 0.45 * cells_per_second(5)


def test_the_quietest_circuits_cannot_take_more_than_four_fifths_of_the_uplink():
    rig, relay, other = crowded_relay(bulk_flows=1)
    rig.run(1)
    bulk = [rig.bulk(relay, other) for _ in range(400)]
    for _ in range(600):
        rig.steady(relay, other, 1)
    rig.run(30)
    assert sum(len(arrivals(end, other, since=20)) for end in bulk) / 10 > 0.17 * cells_per_second(5)


@pytest.mark.parametrize(
    ("cells", "count"),
    [
        (14, 300),
        (4, 300),
        pytest.param(
            4, 520, marks=pytest.mark.xfail(strict=True, reason="they need more than the whole uplink")
        ),
    ],
)
def test_downloads_that_a_crowd_has_slowed_do_not_go_ahead_of_a_quiet_circuit(cells, count):
    rig, relay, other = crowded_relay(bulk_flows=300)
    quiet, downloads = rig.steady(relay, other, 1), [rig.steady(relay, other, 1) for _ in range(count)]
    rig.run(8)
    burst(rig, downloads, cells)
    rig.run(20)
    since = rig.now
    for _ in range(3):
        quiet.flow_queue.push(CellKind.DATA, round(rig.now * 1e6).to_bytes(8), rig.now)  # A keepalive.
        rig.run(10.3)
    assert max(delays(quiet, other, since)) < BOUND_S


@pytest.mark.parametrize("stall_s", [4, 10])
def test_a_quiet_circuit_whose_cells_were_once_held_up_is_still_quiet(stall_s):
    activity = Activity()
    for second in range(60):
        activity.count_cell(20 + stall_s if 20 <= second < 20 + stall_s else second)
    assert activity.rank(activity, 59) == LEAST_RANKED_ACTIVITY


def test_a_download_that_was_never_fast_enough_to_be_busy_ranks_lower_too():
    activity = Activity()
    for now in *(cell / 1.5 for cell in range(90)), 80:
        activity.count_cell(now)
        assert activity.rank(activity, now) is not None
    assert activity.rank(activity, now) > LEAST_RANKED_ACTIVITY


@pytest.mark.parametrize(
    ("burst_at", "asked_at", "is_first"), [(1, 30, True), (9, 30, False), (9, 900, False)]
)
def test_a_circuit_ranks_lower_if_it_was_busy_after_its_opening(burst_at, asked_at, is_first):
    one, other = Activity(), Activity()
    for now in 0, *[burst_at] * 14, asked_at:
        one.count_cell(now)
    other.count_cell(0)
    other.count_cell(asked_at)
    assert (one.rank(other, now) == LEAST_RANKED_ACTIVITY) == is_first
    assert other.rank(one, now) == one.rank(other, now)


def test_link_pings_are_charged_to_their_address():
    """The victim sends too much to be quiet, so only the limit on answers protects it."""
    rig, relay, other = crowded_relay(mbit=50, bulk_flows=1)
    victim, stranger = rig.steady(relay, other, 20), rig.relay(100)
    stranger.node.links.remove = lambda link: None
    links = []
    for _ in range(64):
        links.append(OutgoingLink(stranger.node.links, relay.address, relay.key.public, rig.now))
        links[-1].send(CellKind.DATA, 1, b"", rig.now)
        rig.run(0.1)
    rig.run(5)
    since, heard = rig.now, [link._heard for link in links]
    for link in links * 12:
        link.transmit(CellKind.PING << 24, b"", rig.now)
    rig.run(1)
    assert max(delays(victim, other, since)) < 0.095 + 0.05
    assert all(link._heard > before for link, before in zip(links, heard, strict=True))


@pytest.mark.parametrize(("per_second", "is_quiet"), [(0.1, True), (1, True), (2, True), (4, False)])
def test_a_circuit_is_quiet_up_to_a_few_cells_a_second_in_either_direction(per_second, is_quiet):
    one, other = Activity(), Activity()
    for cell in range(40):
        one.count_cell(now := cell / per_second)
    one.count_cell(now)  # A keepalive may follow a cell at any moment.
    assert (one.rank(other, now) is not None) == (other.rank(one, now) is not None) == is_quiet
    assert one.rank(other, now + MAX_BUSY_S) is not None


def test_waiting_quiet_cells_are_bounded_at_the_expense_of_the_least_quiet():
    queue = QuietQueue()
    queue.add("quietest", 5, "user")
    for number in range(3 * MAX_QUIET_TURNS):
        queue.add("other", 5.5, number)
    assert len(queue._first_ranked) <= len(queue.turns) <= MAX_QUIET_TURNS
    assert queue.pop() == "quietest"
