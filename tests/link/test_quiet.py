"""Quiet circuits go first whatever other circuits do, and circuits that only look quiet gain little."""

import pytest

from lab import MBIT
from lab.rigs.link import LinkTestbed, arrivals, cells_per_second, delays
from lab.rigs.onion import CircuitTestbed
from lanternfish.link import CellKind
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.link.scheduling.quiet import (
    MAX_QUIET_TURNS,
    NEW_CIRCUIT_NOISE,
    QUIET_NOISE,
    Noise,
    QuietQueue,
)
from tests.open_bugs import open_bug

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
        assert hop._flow_queue._reverse_noise is hop._next_flow_queue._noise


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


@pytest.mark.parametrize(("cells", "count"), [(14, 300), (4, 300), (4, 520)])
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


@pytest.mark.parametrize("count", [340, 400, 700])
def test_the_first_rank_serves_as_many_of_the_oldest_quiet_circuits_as_it_has_room_for(count):
    rig, relay, other = crowded_relay(bulk_flows=300)
    ends = [rig.steady(relay, other, 1) for _ in range(count)]
    rig.run(45)
    waits = sorted(wait for end in ends[:280] for wait in delays(end, other, since=30))
    assert len(waits) > 280 * 14 and waits[-1] < 0.095 + 0.05


@open_bug("slowed_downloads_pass_for_quiet_circuits")
def test_the_youngest_of_very_many_quiet_circuits_is_served_in_time_too():
    rig, relay, other = crowded_relay(bulk_flows=300)
    ends = [rig.steady(relay, other, 1) for _ in range(700)]
    rig.run(45)
    assert max(delays(ends[-1], other, since=30), default=15) < 0.095 + 0.05


def ranks_first_after(cell_times):
    noise = Noise()
    for now in cell_times:
        noise.count_cell(now)
    return noise.rank(noise, now) == QUIET_NOISE


def test_only_the_first_cell_of_an_idle_circuits_burst_ranks_first():
    assert ranks_first_after([0, 60]) and not ranks_first_after([0, 60, 60.05])


@pytest.mark.parametrize("stall_s", [4, 10])
def test_a_quiet_circuit_whose_cells_were_once_held_up_is_still_quiet(stall_s):
    assert ranks_first_after(20 + stall_s if 20 <= second < 20 + stall_s else second for second in range(60))


@pytest.mark.parametrize(
    ("burst_at", "asked_at", "is_first"),
    [(1, 30, True), (9, 30, False), (9, 68, False), (9, 900, True)],
)
def test_a_circuit_ranks_lower_if_it_was_busy_after_its_opening(burst_at, asked_at, is_first):
    assert ranks_first_after([0, *[burst_at] * 14, asked_at]) == is_first


def test_a_download_that_was_never_fast_enough_to_be_busy_ranks_lower_too():
    assert not ranks_first_after([*(cell / 1.5 for cell in range(90)), 80])


@pytest.mark.parametrize(("cells", "seconds"), [(4, 29), (10, 29), (100, 65)])
def test_a_circuit_that_once_sent_a_burst_is_soon_quiet_again(cells, seconds):
    rig, relay, other = crowded_relay(bulk_flows=0)
    quiet = rig.steady(relay, other, 1)
    burst(rig, [quiet], cells)
    rig.run(seconds)
    since = rig.now
    for _ in range(1000):
        rig.steady(relay, other, 1)
    rig.run(6)
    assert max(delays(quiet, other, since)) < BOUND_S


def test_slow_downloads_that_need_the_whole_uplink_rank_behind_a_quiet_circuit_because_they_probe():
    rig, relay, other = crowded_relay(mbit=1, bulk_flows=0)
    quiet, downloads = rig.steady(relay, other, 1), [rig.circuit(relay, other) for _ in range(150)]
    rig.run(15)

    def send(end, cell):
        end.flow_queue.push(CellKind.DATA, b"", rig.now)
        rig.after((0.4, 0.4, 2.2)[cell % 3], lambda: send(end, cell + 1))

    for end in downloads:
        send(end, 0)
        rig.run(0.02)
    rig.run(120)
    assert max(delays(quiet, other, since=15)) < BOUND_S + 0.03  # A cell takes 10 ms at this rate.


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
def test_a_circuit_goes_first_only_if_its_other_direction_is_quiet_too(per_second, is_quiet):
    rig, relay, other = crowded_relay(mbit=1, bulk_flows=0)
    end, reverse = rig.steady(relay, other, 1.5), rig.steady(relay, other, per_second)
    end.flow_queue.pair_with(reverse.flow_queue)
    rig.run(10)
    for _ in range(200):
        rig.bulk(relay, other)
    rig.run(20)
    assert (max(delays(end, other, since=10)) < BOUND_S + 0.03) == is_quiet


def test_waiting_quiet_cells_are_bounded():
    queue = QuietQueue()
    for user in range(3 * MAX_QUIET_TURNS):
        queue.add("flow queue", 0, user)
    assert len(queue._waiting) <= len(queue.turns) <= MAX_QUIET_TURNS


def test_the_quietest_turn_survives_an_overflow():
    queue = QuietQueue()
    queue.add("quietest", QUIET_NOISE, "user")
    for number in range(3 * MAX_QUIET_TURNS):
        queue.add("other", NEW_CIRCUIT_NOISE, number)
    assert queue.pop()[0] == "quietest"
