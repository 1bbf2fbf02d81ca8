"""Whom a reader contacts when UDP is blocked, with a stand-in for the driver's TCP connections."""

import math

import pytest

from lab import MBIT, Weather
from lab.rigs.rendezvous import machine_of
from lab.weather import ROUGH
from lab.world import Original, World
from lanternfish.directory import Side
from lanternfish.node.guard_recovery import GUARDS_DEAD_MESSAGE
from lanternfish.node.tcp_fallback import (
    FORGET_BLOCK_AFTER_S,
    GIVE_UP_ADVICE,
    NO_GUARD_BY_TCP_MESSAGE,
    SHARING_NEEDS_UDP,
    DialFailure,
)
from lanternfish.node.user import SIDE_IN_USE_S
from tests.open_bugs import open_bug

TALK = Original.make("talk", [600_000])


class Scene:
    """A reader whose datagrams pass only if UDP is allowed, or if it has opened a stream to their address."""

    def __init__(self, *, is_blocked=True, weather=None, **download):
        self.world = world = World(1, weather or Weather(rtt=0.1), relays=0, authorities=3)
        for side, count in (Side.DOWNLOAD, 9), (Side.SEED, 8):
            for _ in range(count):
                world.relay(side=side, up=4 * MBIT)
        world.seeder(TALK, up=MBIT / 2, public=True)
        world.settle()
        self.sim, self.is_blocked = world.sim, is_blocked
        self.reader = world.downloader(TALK, **download)
        self.node = node = self.reader.machine.node
        self.paths, self.fallback = node.circuit_manager(Side.DOWNLOAD).paths, node.tcp_fallback
        self.seconds_to_open = lambda address: 0.3
        self.dialled, self.contacted, self._calling, self._open, self._probes = (set() for _ in range(5))
        self._arrivals = 0
        self.failure, self.fallback.being_dialled = DialFailure(text="nothing answers"), self._calling
        node.host.streams.start_dialler = lambda fallback: None
        node.host.streams.count_arrivals = lambda: self._arrivals
        self.fallback.send_by_udp = self._probe
        self.fallback.on_udp_returned = lambda now: self._open.clear()
        self.sim.taps.append(self._carry)

    def _probe(self, datagram, address):
        self._probes.add(datagram)
        self.node.host.outbox.append((datagram, address))

    def _carry(self, sender, to, datagram, now):
        self._arrivals += to[0] == self.reader.machine.address[0]
        if sender is not self.reader.machine:
            return True
        self.contacted.add(to)
        if to in self._open and datagram not in self._probes:
            return True
        is_new = to not in self._calling | self._open
        if is_new and self.fallback.wants_streams and self.fallback.key_to_dial(to, now):
            self.dialled.add(to)
            self._calling.add(to)
            self.node.host.timer(lambda now: self._end_call(to, now), now + min(self.seconds_to_open(to), 7))
        return not self.is_blocked

    def _end_call(self, address, now):
        self._calling.remove(address)
        if self.seconds_to_open(address) == math.inf:
            self.fallback.on_dial_failed(address, self.failure, now)
        elif self.fallback.wants_streams:
            self._open.add(address)
            self.fallback.on_stream_opened(address, now)

    def guards(self, count=None):
        return {guard.address for guard in self.paths.sample[:count]}

    def authorities(self):
        return {machine.address for machine in self.world.authorities}

    def first_hops_until_saved(self):
        """Returns every relay on which the reader had a circuit."""
        seen = set()

        def is_saved():
            seen.update(link.address for link in self.node.links._outgoing.values() if link.circuits)
            return self.reader.saved_at

        self.sim.run_until(is_saved, 90, 0.05)
        return seen

    def said(self, event, field):
        return [each[field] for each in self.reader.machine.reported(event)]


def test_where_udp_works_neither_loss_nor_a_dead_guard_makes_a_reader_try_tcp():
    scene = Scene(is_blocked=False, weather=ROUGH)
    scene.sim.run(6)
    machine_of(scene.world, scene.paths.sample[0].id).cut()
    scene.first_hops_until_saved()
    assert not scene.dialled


@pytest.mark.parametrize("blocked_after_s", [0, 6])
def test_a_reader_keeps_its_primary_guards_although_everybody_else_is_quicker_over_tcp(blocked_after_s):
    scene = Scene(is_blocked=not blocked_after_s)
    scene.seconds_to_open = lambda address: 6.5 if address in scene.guards(3) else 0.3
    scene.sim.run(blocked_after_s)
    scene.is_blocked = True
    assert scene.first_hops_until_saved() <= scene.guards(3)
    assert scene.said("transport", "transport") == ["tcp"]


def test_reserves_serve_if_the_primaries_refuse_tcp():
    scene = Scene()
    scene.seconds_to_open = lambda address: math.inf if address in scene.guards(3) else 0.3
    assert scene.first_hops_until_saved() <= scene.guards()


def test_a_network_that_passes_tcp_only_to_other_relays_steers_the_reader_to_none_of_them():
    scene = Scene()
    scene.seconds_to_open = lambda address: math.inf if address in scene.guards() else 0.3
    scene.sim.run(90)
    assert scene.contacted <= scene.guards() | scene.authorities()
    assert NO_GUARD_BY_TCP_MESSAGE in scene.said("waiting", "cause")
    scene.is_blocked = False
    assert scene.first_hops_until_saved() <= scene.guards()


def test_seeding_says_that_it_needs_udp_and_begins_with_the_same_guards_when_that_returns():
    scene = Scene(seed=True)
    scene.first_hops_until_saved()
    scene.sim.run(30)
    assert SHARING_NEEDS_UDP in scene.said("warning", "message")[0]
    assert SHARING_NEEDS_UDP in scene.said("waiting", "cause")
    seeding = scene.node.circuit_manager(Side.SEED).paths
    assert scene.dialled <= scene.guards() | scene.authorities()
    assert scene.contacted - scene.dialled <= {guard.address for guard in seeding.sample}
    scene.is_blocked = False
    scene.sim.run_until(lambda: scene.said("sharing", "link") and not scene.fallback.is_udp_blocked, 45)
    assert scene.said("transport", "transport") == ["tcp", "udp"]
    assert seeding.refresh_guards(scene.sim.now) == seeding.sample[:3]


@pytest.mark.parametrize("seconds", [6.5, math.inf])
def test_a_newcomer_is_told_to_give_up_only_once_tcp_has_failed_too(seconds):
    scene, reasons = Scene(), set()
    scene.seconds_to_open = lambda address: seconds
    for _ in range(180):
        scene.sim.run(0.1)
        reasons.add(scene.node.directory_client.wait_reason or "")
    assert any(GIVE_UP_ADVICE in reason for reason in reasons) == (seconds == math.inf)
    assert any("TCP is being tried" in reason for reason in reasons)


def test_a_fault_in_the_proxys_setting_is_named_in_place_of_the_advice_to_give_up():
    scene = Scene()
    scene.seconds_to_open = lambda address: math.inf
    scene.failure = DialFailure(True, True, text="the proxy wants a password")
    scene.sim.run(25)
    causes = scene.said("waiting", "cause")
    assert causes[-1].endswith(scene.failure.text) and "another network" not in str(causes)


def test_an_idle_reader_does_not_claim_that_udp_is_still_blocked():
    scene = Scene()
    scene.first_hops_until_saved()
    assert scene.fallback.transport == "tcp"
    scene.node.keep_circuits_ready(False, scene.sim.now)
    scene.node.keep_guards_only_for([], scene.sim.now)
    scene.sim.run(SIDE_IN_USE_S + 2 * FORGET_BLOCK_AFTER_S)
    assert scene.fallback.transport is None


@pytest.mark.parametrize("cut_s", [31, 36, 41, 46])
def test_a_reader_whose_own_line_returns_does_not_blame_its_guards(cut_s):
    scene = Scene(is_blocked=False)
    scene.seconds_to_open = lambda address: math.inf
    scene.sim.run(5)
    scene.is_blocked = True
    scene.sim.run(cut_s)
    scene.is_blocked = False
    for _ in range(150):
        scene.sim.run(0.1)
        assert GUARDS_DEAD_MESSAGE not in (scene.paths.wait_reason() or "")


@open_bug("throttled_udp_never_turns_to_tcp", TimeoutError)
def test_a_reader_whose_udp_is_throttled_to_two_datagrams_a_second_turns_to_tcp():
    class Throttled(Scene):
        def _carry(self, sender, to, datagram, now):
            is_outward = sender is self.reader.machine
            if is_outward or to[0] == self.reader.machine.address[0]:
                is_udp = (to if is_outward else sender.address) not in self._open or datagram in self._probes
                self.is_blocked = is_udp and now < passed_at[is_outward] + 0.5
                if is_udp and not self.is_blocked:
                    passed_at[is_outward] = now
                if self.is_blocked and not is_outward:
                    return False
            return super()._carry(sender, to, datagram, now)

    passed_at = [0, 0]
    scene = Throttled()
    scene.sim.run_until(lambda: scene.reader.saved_at, 60)


def test_a_reader_whose_guards_are_dead_learns_from_a_directory_that_udp_works():
    scene = Scene(is_blocked=False)
    scene.sim.run(6)
    for guard in scene.paths.sample:
        machine_of(scene.world, guard.id).cut()
    scene.seconds_to_open = lambda address: 0.3 if address in scene.authorities() else math.inf
    scene.sim.run(5)
    scene.fallback.on_stream_opened(min(scene.authorities()), scene.sim.now)
    scene.sim.run_until(lambda: not scene.fallback.is_udp_blocked, 10)


@open_bug("reader_with_only_port_443_may_have_no_guard", TimeoutError)
def test_a_reader_who_has_only_port_443_downloads_if_a_third_of_the_relays_listen_there():
    """A fix must let these relays say so before the guards are drawn, so that no block steers anybody."""
    scene = Scene()
    scene.seconds_to_open = lambda address: math.inf if address in scene.guards() else 0.3
    scene.sim.run_until(lambda: scene.reader.saved_at, 45)
