"""A peer with one relay finds the guard behind a lane's middle, with a few cells to each candidate.

A relay answers stray cells with DESTROY, within a ration. If each link has a part of that ration to itself,
the part shows who else uses the link. The spy destroys a few dozen of the seeder's circuits just as each
carries a cell, so the middle spends the part of the true guard's link. At that moment a bad CREATE reaches
the middle through each of some candidates. Only the one through the true guard goes unanswered.
Without the fix, all strays are answered from the ration, and one link may have half of it.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from functools import partial
from unittest.mock import patch

from lab import MBIT
from lab.rigs.rendezvous import URI, Downloader
from lanternfish.directory import Relay, Side
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.host import TokenBucket, no_op_callback
from lanternfish.link import CellKind
from lanternfish.onion import unknown_circuits
from lanternfish.onion.handshake import OriginatorHandshake
from lanternfish.onion.outbound import OutboundCircuit
from lanternfish.onion.unknown_circuits import UnknownCircuitResponder
from lanternfish.rendezvous.client import IntroductionBatcher
from lanternfish.rendezvous.introduction import Invitation, collection_label, initiate_handshake
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceRequest
from lanternfish.rendezvous.service.join import INITIAL_GREETING_RETRANSMIT_S
from lanternfish.rendezvous.topic import topic_day_number
from lanternfish.wire import sizes
from tests.attackers.side_channels.rig import Hunt, Net, Prober, Result, Setting, running
from tests.attackers.side_channels.round_trips import distance

SPARE = 1.5  # times as many circuits as the link's part, since some cells are lost
SPY_CAPACITY = 20 * MBIT
MAX_INVITATIONS = 330
DESTROY_LEAD = 0.04  # half of the shortest round trip between a guard and a middle
PROBE_LAG = 0.14  # after the first stray cell has reached the middle
SILENCES_THAT_CONVINCE = 6
OTHER_STRAYS_PER_S = 2  # at the middle, from other users, so that its periods begin at random times


def part_of_one_link(middle: Relay) -> int:
    cells = (
        middle.capacity
        * unknown_circuits.DESTROY_REPLY_UPLINK_FRACTION
        * unknown_circuits.DESTROY_REPLY_LIMIT_PERIOD_S
        / sizes.CELL_SIZE
    )
    return math.ceil(
        min(
            max(cells, unknown_circuits.MIN_DESTROY_REPLIES_PER_PERIOD),
            unknown_circuits.MAX_DESTROY_REPLIES_PER_PERIOD,
        )
        / 2
    )


@contextmanager
def half_for_each_link() -> Iterator[None]:
    answer = UnknownCircuitResponder.answer

    def answer_within_half(self, link, circuit_id, kind, body, now) -> None:
        spent = sum(other is link for other, _ in self._answered)
        if now >= self._period_ends or 2 * spent < self._allowed:
            answer(self, link, circuit_id, kind, body, now)

    with (
        patch.object(UnknownCircuitResponder, "answer", answer_within_half),
        patch("lanternfish.onion.unknown_circuits.NO_DESTROY_REPLY_ID_BIT", 0),
        patch("lanternfish.relay.circuit_table.NO_DESTROY_REPLY_ID_BIT", 0),
    ):
        yield


class Inviter(Downloader):
    """Sends bundles of invitations that name any rendezvous point, and never goes there itself."""

    def invite(self, descriptor, point: Relay, count: int, hello: bytes = b"") -> None:
        now, random = self.sim.now, self.host.random
        introducers, bundles = IntroductionBatcher(self.host, self.circuits), {}
        for _ in range(count):
            day = topic_day_number(URI, self.host.unix_time(now))
            invitation = Invitation(day, point.id, random.randbytes(RENDEZVOUS_COOKIE_SIZE), hello)
            initiator = initiate_handshake(
                URI, descriptor.key, descriptor.connection_key, invitation.encode(), random
            )
            introduction = collection_label(URI, descriptor.key) + initiator.message
            introducer = introducers.send(descriptor, introduction, no_op_callback, now)
            self.host.timer(partial(introducer.withdraw, introduction), now + 3)
            bundles[introducer] = None
        for introducer in bundles:
            introducer.send(now, copies=1)


class Gatekeeper:
    """The spy's relay. It keeps the seeder's CREATEs waiting, and then answers those of one lane together."""

    def __init__(self, net: Net, spy: Relay) -> None:
        node = net.machines[spy].node
        node.circuit_table._services = {ServiceRequest.JOIN: lambda *_: b""}
        node.circuit_table._waiting_creates._handshakes = TokenBucket(math.inf)  # A spy does not pace itself.
        self.host = node.host
        self.waiting: defaultdict[Relay, dict] = defaultdict(dict)  # by middle
        self._net = net
        self._honestly, node.links.on_unknown_circuit = (
            node.circuit_table._on_unknown_circuit,
            self._on_unknown_circuit,
        )

    def _on_unknown_circuit(self, link, kind, circuit_id, body, now) -> None:
        if kind is CellKind.CREATE and link.address in self._net.at:
            self.waiting[self._net.at[link.address]][link, circuit_id] = body
        elif kind is CellKind.DESTROY and link.address in self._net.at:
            self.waiting[self._net.at[link.address]].pop((link, circuit_id), None)

    def admit(self, middle: Relay, most: int, now: float) -> list:
        hops = []
        for (link, circuit_id), create in list(self.waiting.pop(middle, {}).items())[-most:]:
            self._honestly(link, CellKind.CREATE, circuit_id, create, now)
            hops += filter(None, [link.circuits.get(circuit_id)])
        return hops


def probe(prober: Prober, guard: Relay, middle: Relay, times: dict[Relay, float], now: float) -> None:
    """Sends one CREATE that the middle cannot open, and notes how long the guard's verdict takes."""
    wrong_key = replace(middle, extensions=middle.extensions | {ONION_KEY_EXTENSION_TYPE: guard.key})
    link = prober.node.links.connect(guard.address, guard.key, now)
    answered = OutboundCircuit(lambda kind, body, then: times.setdefault(guard, then - now), no_op_callback)
    circuit_id = answered.attach_to_link(link, prober.host.random)
    create = OriginatorHandshake([guard, wrong_key, guard], b"", prober.host.random).create
    link.send(CellKind.CREATE, circuit_id, create, now)
    prober.host.timer(lambda _: link.circuits.pop(circuit_id, None), now + 3)


def attack(setting: Setting) -> Result:
    with nullcontext() if setting.fixed else half_for_each_link(), running(setting) as net:
        sim, hunt = net.sim, Hunt(net, Side.SEED, SPY_CAPACITY)
        prober, bystander, inviter = Prober(net), Prober(net), Inviter(net)
        hunt.provoke(60, gap=0.25)
        gatekeeper = Gatekeeper(net, hunt.spy.relay)
        inviter.invite(hunt._offer.descriptor, hunt.spy.relay, 150)
        sim.run(2.5)
        middle = max(hunt.spy.round_trips, key=lambda m: len(gatekeeper.waiting[m]) / part_of_one_link(m))
        sim.run(10)
        greeted_after = min(hunt.spy.round_trips[middle]) + INITIAL_GREETING_RETRANSMIT_S
        to_middle = distance(net, setting, hunt.spy.relay, middle) / 2
        part = part_of_one_link(middle)
        candidates = [relay for relay in net.candidates(Side.SEED) if relay not in (middle, hunt.spy.relay)]
        queue, silences = deque(sim.random.sample(candidates, len(candidates))), Counter[Relay]()

        def stray(now: float) -> None:
            probe(bystander, elsewhere, middle, {}, now)
            bystander.host.timer(stray, now + sim.random.expovariate(OTHER_STRAYS_PER_S))

        elsewhere = next(
            r for r in net.machines if r.side is Side.DOWNLOAD and r not in (middle, hunt.spy.relay)
        )
        bystander.host.timer(stray, sim.now)

        def probe_all(batch: list[Relay], wait: float) -> dict[Relay, float]:
            times: dict[Relay, float] = {}
            for guard in batch:
                prober.host.timer(partial(probe, prober, guard, middle, times), sim.now)
            sim.run(wait)
            return times

        began, invitations = sim.now, 4 * part
        while (
            sim.now < began + setting.seconds and max(silences.values(), default=0) < SILENCES_THAT_CONVINCE
        ):
            batch = [queue.popleft() for _ in range(min(len(queue), part - 3))]
            probe_all(batch, 0.5)  # which opens the links
            gatekeeper.waiting.clear()
            inviter.invite(hunt._offer.descriptor, hunt.spy.relay, invitations)
            sim.run(1.7)
            trips = probe_all(batch, 1.3)
            enough = len(gatekeeper.waiting[middle]) >= 1.25 * part
            invitations = min(MAX_INVITATIONS, invitations - 2 if enough else invitations + 2 * part)
            hops = gatekeeper.admit(middle, math.ceil(SPARE * part), sim.now)
            strays_at, answered = sim.now + greeted_after - to_middle, {}
            for hop in hops:
                gatekeeper.host.timer(hop.destroy, strays_at - to_middle - DESTROY_LEAD)
            for guard, trip in trips.items():
                at = max(sim.now, strays_at + PROBE_LAG - trip / 2)
                prober.host.timer(partial(probe, prober, guard, middle, answered), at)
            sim.run(greeted_after + 1.5)
            for guard in batch:
                if guard not in trips or not enough:
                    queue.appendleft(guard)
                elif guard not in answered:
                    silences[guard] += 1
                    queue.appendleft(guard)
                else:
                    silences[guard] = max(0, silences[guard] - 2)
                    queue.insert(0 if silences[guard] else len(queue), guard)
        return net.rank(hunt.victim, Side.SEED, silences.__getitem__)
