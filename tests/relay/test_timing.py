"""What the time that a circuit takes can show of its guard's links."""

import gc

import pytest

from lab import Weather
from lab.rigs.onion import ECHO, SAY, Bed
from lanternfish.directory import Side
from lanternfish.link.outgoing import DummyLink
from lanternfish.relay import next_hops, padding


def bed_with(guard_to_middle: float, side: Side = Side.DOWNLOAD) -> Bed:
    bed = Bed()
    bed.sim.connect(bed.machines[0], bed.machines[1], Weather(rtt=guard_to_middle))
    bed.user.paths.side = side
    return bed


@pytest.mark.parametrize("path", [(0, 1, 2), (0, 1)])
def test_a_build_takes_as_long_whether_or_not_another_user_has_opened_the_guards_link(path):
    took = []
    for used in False, True:
        bed = Bed(relays=4)
        if used:
            bed.build(path=(0, 1, 3), user=bed.add_user("other"))
        took.append(bed.build(path=path).took)
    assert took[0] == pytest.approx(took[1], abs=0.011)


def test_a_users_handshake_lapses_before_its_link_could():
    bed = Bed()
    bed.build()
    again = bed.build().took
    bed.sim.run(next_hops.HANDSHAKE_LASTS)
    assert bed.build().took == pytest.approx(again + 0.2, abs=0.011)


def test_a_dummy_handshake_leaves_no_link_at_either_end():
    bed = Bed()
    bed.build()
    bed.build(user=bed.add_user("other"))
    bed.sim.run(2)
    assert [machine.node.links.status(bed.sim.now)["links"] for machine in bed.machines] == [3, 2, 1]
    assert not bed.machines[0].host.drops["unknown link"]


def test_a_seeders_circuit_takes_as_long_whatever_its_guards_distance_from_the_middle():
    def times(guard_to_middle: float) -> list[float]:
        bed = bed_with(guard_to_middle, Side.SEED)
        first, second = bed.build(), bed.build()
        second.circuit.send(SAY, b"there", bed.sim.now)
        there = bed.sim.run_until(lambda: bed.machines[2].node.heard, step=0.001)
        back = bed.sim.run_until(lambda: second.cells, step=0.001)
        return [first.took, second.took, second.circuit.rtt, there, back]

    assert times(0.02) == pytest.approx(times(0.28), abs=0.011)


def test_a_middle_that_asks_for_cookies_does_not_shorten_the_padding(monkeypatch):
    def round_trip(guard_to_middle: float) -> float:
        bed = bed_with(guard_to_middle, Side.SEED)
        monkeypatch.setattr(bed.machines[1].node.links._gate, "_admits_unproven", lambda *_: False)
        bed.build()
        return bed.build().took

    assert round_trip(0.14) == pytest.approx(round_trip(0.28), abs=0.011)


def test_other_circuits_are_not_padded():
    bed = bed_with(0.02)
    bed.build()
    assert bed.build().took < 0.24


def test_a_full_delay_line_lets_cells_go_early_and_loses_none(monkeypatch):
    monkeypatch.setattr(padding, "MAX_DELAYED_CELLS", 10)
    bed = bed_with(0.02, Side.SEED)
    attempt, held = bed.build(ECHO), []
    bed.sim.taps.append(lambda *_: held.append(len(bed.machines[0].node.circuit_table._delay_line)))
    for number in range(50):
        attempt.circuit.send(SAY, b"%d" % number, bed.sim.now)
    bed.sim.run(2)
    assert max(held) == 10 and len(attempt.cells) == 50


def test_dummy_handshakes_count_against_the_limit_on_links_and_need_no_collector():
    def dummies() -> int:
        return sum(type(each) is DummyLink and each._host is guard.host for each in gc.get_objects())

    bed = Bed()
    guard = bed.machines[0].node
    guard.links._most_outgoing = 4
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
    bed = Bed()
    bed.machines[1].cut()
    assert bed.build().why is not None
    bed.sim.run(6)
    bed.machines[1].heal()
    assert bed.build().reply is not None
