"""A hostile seeder books every place at every candidate, and frees them in turn until its reader starts.

The strangers who hold the tickets download nothing, but may make the guard send them a few cells a second.
The guards are taken to be over half busy, because an idle one soon ignores all tickets.

    python -m tests.attackers.side_channels.booked_turns SEED SUBNETS SECONDS_BETWEEN_ASKS
"""

import math
import sys
from dataclasses import dataclass
from unittest.mock import patch

from lab import MBIT
from lab.rigs.rendezvous import SimulatedUser
from lanternfish.directory import Relay, Side
from lanternfish.link import Link
from lanternfish.onion.turns import TURN_ANSWER_MESSAGE_TYPE, TURN_ASK_MESSAGE_TYPE, TurnWish
from lanternfish.relay import turns
from lanternfish.rendezvous.service import SeederListener
from tests.attackers.side_channels.rig import Net, Setting, get, running, sharing

RELAYS = 40
SPARE_TICKETS = 4  # Beyond a guard's listed places, whose number has a secret error.
# The intervals between asks at which a ticket outlives one lost cell, and at which its answers pass for use.
RARELY_S, OFTEN_S = 22.0, 0.75
BOOKING_S = 25.0
WAITING_S = 30.0  # For the reader to fetch the manifest, and to show that it waits.
SLOT_S = 3.0  # Between the releases of two candidates.
WAITING_INTRODUCTIONS = 6  # A reader that has not had to wait sends more.


@dataclass(frozen=True)
class Outcome:
    has_waited: bool  # Whether the bookings kept the reader from starting.
    is_guard_named: bool
    seconds: float
    cells_per_candidate: float  # Those that the strangers sent and received.


class Strangers:
    """Users in a given number of subnets, who hold tickets and download nothing."""

    def __init__(self, net: Net, candidates: list[Relay], subnets: int, interval_s: float) -> None:
        self._sim, self._interval_s = net.sim, interval_s
        self.users: list[SimulatedUser] = []
        self._links: dict[Relay, list[Link]] = {relay: [] for relay in candidates}
        for relay in candidates:
            tickets = math.ceil(relay.capacity / MBIT * 100 / turns.CELLS_PER_S_PER_PLACE) + SPARE_TICKETS
            while len(self.users) < tickets:
                self.users.append(self._new_user(net, len(self.users), subnets))
            for user in self.users[:tickets]:
                self._links[relay].append(user.node.links.connect(relay.address, relay.key, net.sim.now))
        self._ask()
        net.sim.after(3, self._ask)
        net.sim.after(self._interval_s, self._keep_asking)

    def release(self, relay: Relay) -> None:
        for link in self._links.pop(relay):
            link.send_message(TURN_ASK_MESSAGE_TYPE, bytes([1, TurnWish.LEAVE]), self._sim.now)

    @staticmethod
    def _new_user(net: Net, number: int, subnets: int) -> SimulatedUser:
        user = SimulatedUser(net)
        user.machine._move((f"60.{number % subnets}.{number // subnets}.1", user.machine.address[1]))
        user.node.links.message_handlers[TURN_ANSWER_MESSAGE_TYPE] = lambda *_: None
        return user

    def _ask(self) -> None:
        for links in self._links.values():
            for link in links:
                link.send_message(TURN_ASK_MESSAGE_TYPE, bytes([1, TurnWish.FIRST]), self._sim.now)

    def _keep_asking(self) -> None:
        self._ask()
        self._sim.after(self._interval_s, self._keep_asking)


def attack(seed: int, subnets: int, interval_s: float = RARELY_S) -> Outcome:
    with (
        patch.object(turns, "IDLE_UTILISATION", -1),
        patch.object(
            SeederListener, "_answer", autospec=True, side_effect=SeederListener._answer
        ) as answered,
        running(Setting(seed, RELAYS, 0)) as net,
    ):
        sim, reader, (_, original) = net.sim, SimulatedUser(net), sharing(net, "bait")
        sim.run(10)
        began, candidates = sim.now, net.candidates(Side.DOWNLOAD)
        sim.random.shuffle(candidates)
        strangers = Strangers(net, candidates, subnets, interval_s)
        sim.run(BOOKING_S)
        get(reader, original)

        def introductions_in(seconds: float) -> int:
            before = answered.call_count
            sim.run(seconds)
            return answered.call_count - before

        has_waited = introductions_in(WAITING_S) <= WAITING_INTRODUCTIONS
        named = None
        while has_waited and candidates and not named:
            strangers.release(relay := candidates.pop())
            named = relay if introductions_in(SLOT_S) else None
        guards = reader.node.circuit_manager(Side.DOWNLOAD).paths.refresh_guards(sim.now)
        cells = sum(user.machine.up.packets + user.machine.down.packets for user in strangers.users)
        return Outcome(
            has_waited, named in guards, sim.now - began, cells / len(net.candidates(Side.DOWNLOAD))
        )


if __name__ == "__main__":
    print(*sys.argv[1:], attack(int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])))
