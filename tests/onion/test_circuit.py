import statistics

import pytest

from lab import Weather
from lab.rigs.onion import ECHO, MEET, ONCE, REFUSE, SAY, CircuitTestbed
from lab.weather import WORST
from lanternfish.directory import RelayList
from lanternfish.link import CellKind
from lanternfish.onion import MAX_SERVICE_REQUEST_BYTES, CloseReason
from lanternfish.onion.handshake import CreatedStatus, HopHandshake
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.relay.hop import CIRCUIT_IDLE_TIMEOUT_S
from lanternfish.relay.last_hop import LastHop
from lanternfish.wire import sizes


@pytest.mark.parametrize("path", [(0, 1, 2), (2,), (0, 1, 1), (0, 1, 0)])
def test_a_circuits_request_is_served_once_and_cells_flow_in_both_directions(path):
    bed = CircuitTestbed()
    request = bed.sim.random.randbytes(MAX_SERVICE_REQUEST_BYTES - 1)
    attempt = bed.build(ECHO + request, path)
    full = b"x" * sizes.CIRCUIT_PAYLOAD_SIZE
    bed.say(attempt, full)
    assert attempt.reply == request[::-1]
    assert bed.machines[path[-1]].node.requests == [request]
    assert attempt.cells == [full]


def test_a_circuit_over_already_open_links_builds_in_one_round_trip():
    bed = CircuitTestbed()
    cold, warm = bed.build(), bed.build()
    assert warm.took < 0.31
    assert cold.circuit.rtt == pytest.approx(0.3, abs=0.03)


def test_relays_cannot_claim_a_longer_round_trip_than_the_build_took(monkeypatch):
    """An inflated round trip would delay the pings that detect a dead circuit."""
    answer = HopHandshake.answer
    monkeypatch.setattr(
        HopHandshake, "answer", lambda hop, verdict, rtt, *rest: answer(hop, verdict, 60, *rest)
    )
    attempt = CircuitTestbed().build()
    assert attempt.circuit.is_open
    assert attempt.circuit.rtt <= attempt.took


def test_a_tiny_upload_limit_never_gives_a_circuit_less_than_its_paths_round_trip():
    """The limit postpones the timeouts. A negative round trip then crashed the download."""
    bed = CircuitTestbed()
    bed.build()
    bed.user.links.uplink.ceiling = 8000
    attempts = [bed.begin() for _ in range(12)]
    bed.sim.run_until(lambda: all(attempt.took for attempt in attempts))
    assert min(attempt.circuit.rtt for attempt in attempts) >= 0.3


def test_circuit_builds_succeed_on_the_lossiest_links():
    attempts = [CircuitTestbed(seed, WORST).build() for seed in range(60)]
    assert sum(attempt.reply is not None for attempt in attempts) >= 57
    # A build takes 1.8 s when there is no loss.
    assert statistics.median(attempt.took for attempt in attempts) < 2.2


@pytest.mark.parametrize("seed", range(5))
def test_cells_that_overtake_each_other_on_every_link_all_arrive_and_are_not_taken_for_forgeries(seed):
    bed = CircuitTestbed(seed, Weather(rtt=0.1, reorder=0.25, max_hold=0.2))
    attempt = bed.build()
    sent = [b"%04d" % number for number in range(1000)]
    for payload in sent:
        attempt.circuit.send(SAY, payload, bed.sim.now)
        bed.sim.run(0.002)
    bed.sim.run(2)
    assert attempt.circuit.is_open
    assert attempt.cells != sorted(attempt.cells) == sent


@pytest.mark.parametrize("seed", range(3))
def test_a_destroy_that_overtakes_its_create_leaves_nothing_behind(seed):
    bed = CircuitTestbed(seed, Weather(rtt=0.1, reorder=0.5, max_hold=0.3))
    for number in range(40):
        attempt = bed.begin()
        bed.sim.run(0.02 * number)
        attempt.circuit.close(bed.sim.now)
    bed.sim.run(CIRCUIT_IDLE_TIMEOUT_S + 5)
    assert bed.held == [0, 0, 0]
    assert len(bed.machines[2].node.requests) == bed.machines[2].node.ends_closed <= 40


def test_a_circuits_source_is_polled_until_it_has_no_more_cells():
    bed = CircuitTestbed()
    attempt = bed.begin()
    waiting = [b"c", b"b", b"a"]
    attempt.circuit.source = lambda now: waiting.pop() if waiting else None
    bed.sim.run(2)
    assert attempt.cells == [b"a", b"b", b"c"]


@pytest.mark.parametrize("warm", [False, True])
@pytest.mark.parametrize("dead", [1, 2])
def test_a_failed_build_quickly_identifies_the_dead_hop(dead, warm):
    bed = CircuitTestbed()
    if warm:
        bed.build()
    bed.machines[dead].kill()
    attempt = bed.build()
    assert (attempt.why, attempt.circuit.failed_relay) == (CloseReason.UNREACHABLE, bed.relays[dead])
    assert attempt.took < 3
    assert (bed.user.paths.shunned, bed.user.paths.lost_guards) == ([bed.relays[dead]], [])


def test_a_dead_guard_is_detected_by_silence_on_the_link_to_it():
    bed = CircuitTestbed()
    bed.machines[0].kill()
    assert bed.build().why is CloseReason.GUARD_LOST
    assert bed.user.paths.lost_guards == [bed.relays[0]]


@pytest.mark.parametrize("position", [0, 1, 2])
def test_a_busy_hop_is_identified_in_one_round_trip(position):
    bed = CircuitTestbed()
    bed.build()
    bed.machines[position].host.load = 1
    attempt = bed.build()
    assert (attempt.why, attempt.circuit.failed_relay) == (CloseReason.BUSY, bed.relays[position])
    assert attempt.took < 0.31


def test_relays_extend_only_to_listed_relays():
    bed = CircuitTestbed()
    bed.directory_client.current = RelayList(2, bed.relays[:2])
    assert bed.build().why is CloseReason.NOT_LISTED
    assert bed.machines[2].down.packets == 0


@pytest.mark.parametrize("request_", [REFUSE, b"\xff", b""])
def test_a_refusal_by_the_service_blames_nobody(request_):
    bed = CircuitTestbed()
    assert bed.build(request_).why is CloseReason.REFUSED
    bed.sim.run(1)
    assert (bed.user.paths.shunned, bed.held) == ([], [0, 0, 0])


def _stay_silent(hop, *_):
    pass


def _keep_waiting(hop, *_):
    hop._flow_queue.push(CellKind.CREATED, CreatedStatus.WAITING.to_bytes(), 0)


def _garble(hop, *_):
    hop._flow_queue.push(CellKind.CREATED, b"\0" + b"?" * 1000, 0)


def _destroy(hop, *_):
    hop._flow_queue.push(CellKind.DESTROY, b"", 0)


@pytest.mark.parametrize("misdeed", [_stay_silent, _keep_waiting, _garble, _destroy])
@pytest.mark.parametrize("position", [1, 2])
def test_a_hostile_hop_cannot_get_a_guard_blamed(monkeypatch, position, misdeed):
    """A hostile relay can get neither this circuit's guard blamed, nor another guard later in the path."""
    bed = CircuitTestbed()
    bed.user.paths.in_use = [bed.relays[0], bed.relays[2]]
    culprit = bed.machines[position].node.circuit_table
    for cls, method in (ForwardingHop, "_repeat"), (LastHop, "_repeat"), (LastHop, "start_service"):
        honest = getattr(cls, method)
        monkeypatch.setattr(
            cls, method, lambda hop, *args, f=honest: (misdeed if hop._table is culprit else f)(hop, *args)
        )
    attempt = bed.build()
    assert attempt.circuit.failed_at == position
    assert bed.user.paths.lost_guards == []
    assert bed.user.paths.shunned == ([bed.relays[1]] if position == 1 else [])


def test_a_reply_is_delivered_even_if_the_service_closes_the_circuit_at_once():
    bed = CircuitTestbed()
    bed.build()
    last, until = bed.machines[2], bed.sim.now + 0.5
    bed.sim.taps.append(lambda sender, to, datagram, now: sender is not last or now > until)
    assert bed.build(ONCE + b"found").reply == b"found"


def test_spliced_circuits_pass_cells_and_close_together():
    bed = CircuitTestbed(relays=5)
    seeder = bed.add_user("seeder")
    down, up = bed.build(MEET + b"c"), bed.build(MEET + b"c", (4, 3, 2), seeder)
    down.circuit.set_ping_interval(0.5, bed.sim.now)
    bed.say(down, b"ask")
    bed.say(up, b"answer")
    assert (up.cells, down.cells) == ([b"ask"], [b"answer"])
    down.circuit.close(bed.sim.now)
    bed.sim.run(1)
    assert (down.why, up.why) == (None, CloseReason.DESTROYED)
    assert bed.held == [0] * 5
    assert not bed.user.circuits.circuits_per_relay


def test_a_quiet_circuit_stays_open_on_lossy_links():
    bed = CircuitTestbed(weather=WORST)
    attempt = bed.build()
    bed.sim.run(4 * CIRCUIT_IDLE_TIMEOUT_S)
    assert attempt.circuit.is_open
    assert (bed.held, attempt.cells) == ([1, 1, 1], [])


def test_a_circuit_with_keepalive_pings_detects_a_dead_hop():
    bed = CircuitTestbed()
    attempt = bed.build()
    attempt.circuit.set_ping_interval(1, bed.sim.now)
    bed.machines[2].kill()
    bed.sim.run_until(lambda: attempt.why, timeout=5)
    assert bed.user.paths.lost_guards == []


def test_a_circuit_that_only_receives_still_pings_so_that_relays_do_not_take_it_for_idle():
    bed = CircuitTestbed()
    bed.build().circuit.set_ping_interval(5, bed.sim.now)
    [last_hop] = bed.machines[2].node.circuit_table._admission.hops
    for _ in range(40):
        last_hop.end.send(SAY, b"an introduction", bed.sim.now)
        bed.sim.run(1)
        assert bed.sim.now - last_hop.heard_at < 7


def test_a_circuit_still_closes_when_a_destroy_cell_is_lost():
    bed = CircuitTestbed()
    attempt = bed.build()
    bed.sim.run(1)
    bed.machines[1].cut()
    for hop in list(bed.machines[1].node.circuit_table._admission.hops):
        hop.destroy(bed.sim.now)
    bed.sim.run(0.2)
    bed.machines[1].heal()
    assert attempt.circuit.is_open
    attempt.circuit.send(SAY, b"anyone?", bed.sim.now)
    bed.sim.run(0.3)
    assert attempt.why is CloseReason.DESTROYED
    bed.sim.run(CIRCUIT_IDLE_TIMEOUT_S + 5)
    assert bed.held == [0, 0, 0]
    assert bed.machines[2].node.ends_closed == 1
