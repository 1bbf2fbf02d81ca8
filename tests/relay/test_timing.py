"""What the time that a circuit takes can show of its guard's links."""

import gc

import pytest

from lab import Weather
from lab.rigs.onion import ECHO, SAY, CircuitTestbed
from lanternfish.host import no_op_callback
from lanternfish.link import CellKind, Link
from lanternfish.link.encrypted import incoming_links
from lanternfish.link.encrypted.outgoing import DummyLink
from lanternfish.onion import CloseReason, lane_delay
from lanternfish.onion.outbound import OutboundCircuit
from lanternfish.relay import next_hops, padding


def bed_with(guard_to_middle: float, padded: bool = False) -> CircuitTestbed:
    bed = CircuitTestbed()
    bed.sim.connect(bed.machines[0], bed.machines[1], Weather(rtt=guard_to_middle))
    bed.padded = padded
    return bed


@pytest.mark.parametrize("path", [(0, 1, 2), (0, 1)])
def test_a_build_takes_as_long_whether_or_not_another_user_has_opened_the_guards_link(path):
    took = []
    for used in False, True:
        bed = CircuitTestbed(relays=4)
        if used:
            bed.build(path=(0, 1, 3), user=bed.add_user("other"))
        took.append(bed.build(path=path).took)
    assert took[0] == pytest.approx(took[1], abs=0.011)


def test_a_users_handshake_lapses_before_its_link_could():
    bed = CircuitTestbed()
    bed.build()
    again = bed.build().took
    bed.sim.run(next_hops.REMEMBERED_HANDSHAKE_LIFETIME_S)
    assert bed.build().took == pytest.approx(again + 0.2, abs=0.011)


def test_a_users_handshake_lasts_while_the_user_keeps_coming():
    bed = CircuitTestbed()
    bed.build(path=(0, 1, 2))
    for _ in range(3):
        bed.sim.run(next_hops.REMEMBERED_HANDSHAKE_LIFETIME_S / 2)
        handshakes = list(bed.machines[0].node.circuit_table._next_hops._handshakes.values())
        bed.build()
        assert list(bed.machines[0].node.circuit_table._next_hops._handshakes.values()) == handshakes


def test_a_lanes_delay_is_added_half_each_way_and_counted_in_its_round_trip():
    def times(delay: float) -> list[float]:
        bed = CircuitTestbed()
        bed.user.paths.lane_delay = delay
        bed.build()
        attempt = bed.build()
        attempt.circuit.send(SAY, b"there", bed.sim.now)
        there = bed.sim.run_until(lambda: bed.machines[2].node.heard, step=0.001)
        back = bed.sim.run_until(lambda: attempt.cells, step=0.001)
        return [attempt.took, attempt.circuit.rtt, there, back]

    added = [slow - quick for slow, quick in zip(times(0.2), times(0), strict=True)]
    assert added == pytest.approx([0.2, 0.2, 0.1, 0.1], abs=0.011)


def test_a_flood_of_a_lane_loses_cells_and_lets_none_go_early(monkeypatch):
    monkeypatch.setattr(lane_delay, "MAX_DELAYED_CELLS", 10)
    bed = CircuitTestbed()
    bed.user.paths.lane_delay = 2
    attempt = bed.build()
    bed.sim.run(3)
    for number in range(50):
        attempt.circuit.send(SAY, b"%d" % number, bed.sim.now)
    bed.sim.run(1)
    assert not bed.machines[2].node.heard
    bed.sim.run(1)
    assert len(bed.machines[2].node.heard) == 10


@pytest.mark.parametrize("forgetful", ["guard", "seeder"])
def test_a_stray_cell_from_the_last_hop_gets_no_answer_that_could_be_timed(forgetful):
    bed = CircuitTestbed()
    bed.user.paths.lane_delay = 0.1
    attempt = bed.build()
    bed.sim.run(1)
    machine = bed.machines[0] if forgetful == "guard" else bed.sim.machines["user"]
    machine.cut()  # so that its DESTROYs are lost
    if forgetful == "guard":
        (hop,) = machine.node.circuit_table._admission.hops
        hop.destroy(bed.sim.now)
    else:
        attempt.circuit.close(bed.sim.now)
    bed.sim.run(0.5)
    machine.heal()
    (last,) = bed.machines[2].node.circuit_table._admission.hops
    last.end.send(SAY, b"anyone?", bed.sim.now)
    bed.sim.run(2)
    assert not last.closed


def answers_to_junk(bed: CircuitTestbed, link: Link, cells: int) -> int:
    """Sends cells for that many unknown circuits at once, and counts the DESTROYs that come back."""
    answers = []
    for circuit_id in range(2, 2 * cells + 2, 2):
        link.circuits[circuit_id] = OutboundCircuit(lambda kind, *_: answers.append(kind), no_op_callback)
        link.send(CellKind.DATA, circuit_id, b"", bed.sim.now)
    bed.sim.run(1)
    return answers.count(CellKind.DESTROY)


def test_a_link_has_no_ration_of_its_own_that_would_show_who_else_uses_it():
    bed = CircuitTestbed()
    bed.build()
    bed.sim.run(1)
    guard, middle = (machine.node.circuit_table for machine in bed.machines[:2])
    (hop,) = guard._admission.hops
    assert answers_to_junk(bed, hop._next_link, 200) == middle._unknown_circuits._allowed


def test_cells_that_were_on_their_way_to_a_closed_middle_spend_nothing_that_a_stranger_can_count():
    bed = bed_with(guard_to_middle=0.3)
    attempt = bed.build()
    bed.sim.run(1)
    middle = bed.machines[1].node.circuit_table
    (hop,) = middle._admission.hops
    hop.destroy(bed.sim.now)
    attempt.circuit.send(SAY, b"late", bed.sim.now)
    bed.sim.run(1)
    assert bed.machines[1].host.drops["no such circuit"] and not middle._unknown_circuits._answered


def test_a_guard_spends_no_answers_on_a_users_stray_cells():
    bed = CircuitTestbed()
    link = bed.build().circuit._link
    assert answers_to_junk(bed, link, 5) == 0


def test_a_guard_makes_up_for_its_silence_with_copies_of_destroy():
    bed = CircuitTestbed()
    attempt = bed.build()
    bed.sim.run(1)
    to_lose = [True, True]
    bed.sim.taps.append(lambda sender, *_: not (sender is bed.machines[0] and to_lose and to_lose.pop()))
    (hop,) = bed.machines[0].node.circuit_table._admission.hops
    hop.destroy(bed.sim.now)
    bed.sim.run(0.5)
    assert attempt.why is CloseReason.DESTROYED


def test_a_link_outlasts_a_handshake_whose_circuit_sent_nothing_on_it():
    """Otherwise its closing would show when another user had last sent something."""
    bed = CircuitTestbed()
    bed.build().circuit.close(bed.sim.now)
    bed.sim.run(200)
    guard, middle = bed.machines[0].node, bed.relays[1]
    link, _ = guard.circuit_table._next_hops.connect_for_user(middle, ("10.9.9.9", 1), bed.sim.now)
    bed.sim.run(next_hops.REMEMBERED_HANDSHAKE_LIFETIME_S)
    assert link.is_open
    link.ping(bed.sim.now)
    bed.sim.run(1)
    assert link.is_open and link.heard_at > bed.sim.now - 1


def test_a_dummy_handshake_leaves_no_link_at_either_end():
    bed = CircuitTestbed()
    bed.build()
    bed.build(user=bed.add_user("other"))
    bed.sim.run(2)
    assert [machine.node.links.status(bed.sim.now)["links"] for machine in bed.machines] == [3, 2, 1]
    assert not bed.machines[0].host.drops["unknown link"]


def test_a_padded_circuit_takes_as_long_whatever_its_guards_distance_from_the_middle():
    def times(guard_to_middle: float) -> list[float]:
        bed = bed_with(guard_to_middle, padded=True)
        first, second = bed.build(), bed.build()
        second.circuit.send(SAY, b"there", bed.sim.now)
        there = bed.sim.run_until(lambda: bed.machines[2].node.heard, step=0.001)
        back = bed.sim.run_until(lambda: second.cells, step=0.001)
        return [first.took, second.took, second.circuit.rtt, there, back]

    assert times(0.02) == pytest.approx(times(0.28), abs=0.011)


def test_a_middle_that_asks_for_cookies_does_not_shorten_the_padding(monkeypatch):
    def round_trip(guard_to_middle: float) -> float:
        bed = bed_with(guard_to_middle, padded=True)
        monkeypatch.setattr(bed.machines[1].node.links._acceptor, "_admits_unproven", lambda *_: False)
        bed.build()
        return bed.build().took

    assert round_trip(0.14) == pytest.approx(round_trip(0.28), abs=0.011)


def test_other_circuits_are_not_padded():
    bed = bed_with(0.02)
    bed.build()
    assert bed.build().took < 0.24


def test_a_full_delay_line_lets_cells_go_early_and_loses_none(monkeypatch):
    monkeypatch.setattr(padding, "MAX_DELAYED_CELLS", 10)
    bed = bed_with(0.02, padded=True)
    attempt, held = bed.build(ECHO), []
    bed.sim.taps.append(lambda *_: held.append(len(bed.machines[0].node.circuit_table._delay_line)))
    for number in range(50):
        attempt.circuit.send(SAY, b"%d" % number, bed.sim.now)
    bed.sim.run(2)
    assert max(held) == 10 and len(attempt.cells) == 50


def test_dummy_handshakes_count_against_the_limit_on_links_and_need_no_collector():
    def dummies() -> int:
        return sum(type(each) is DummyLink and each._host is guard.host for each in gc.get_objects())

    bed = CircuitTestbed()
    guard = bed.machines[0].node
    guard.links._max_outgoing = 4
    attempt = bed.build()
    gc.disable()
    try:
        for number in range(20):
            bed.begin(user=bed.add_user(f"other{number}"))
        bed.sim.run_until(lambda: dummies() > 0, step=0.05)
        assert len(guard.links._outgoing) == 4 and attempt.circuit.is_open
        bed.sim.run(10)
        assert dummies() == 0
    finally:
        gc.enable()


def test_a_handshake_that_failed_is_made_again():
    bed = CircuitTestbed()
    bed.machines[1].cut()
    assert bed.build().why is not None
    bed.sim.run(6)
    bed.machines[1].heal()
    assert bed.build().reply is not None


def test_a_flood_of_links_at_a_middle_does_not_close_a_guards_idle_link(monkeypatch):
    """Otherwise the only guard whose link survived would be the one that carries the victim's circuit."""
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 4)
    bed = CircuitTestbed()
    for user in bed.user, bed.add_user("other"):  # The second user causes a dummy handshake.
        bed.build(user=user).circuit.close(bed.sim.now)
    bed.sim.run(1)
    middle = bed.machines[1].node.links
    [from_guard] = middle._incoming
    for number in range(10):
        attempt = bed.build(path=(1,), user=bed.add_user(f"flooder{number}"))
        assert attempt.circuit.is_open
        attempt.circuit.close(bed.sim.now)
        bed.sim.run(1)
    assert from_guard.is_open and len(middle._incoming) == len(middle._incoming._newest_by_address) == 4


def test_creates_that_cross_a_middles_answer_do_not_use_its_shared_rate_limit():
    """Anybody can read that limit, and would learn from it how long the guard kept retransmitting."""
    bed = CircuitTestbed()
    bed.build()
    bed.sim.run(1)
    bed.build()  # The links are open by now, so this CREATE is not retransmitted.
    table, charged = bed.machines[1].node.circuit_table, []
    table.allows_repeat = lambda link, now, earlier_repeats: charged.append(now) or True
    _, hop = table._admission.hops
    for _ in range(2):
        hop.on_cell(CellKind.CREATE, b"", bed.sim.now)
    assert not charged
    hop.on_cell(CellKind.CREATE, b"", bed.sim.now)
    assert charged
