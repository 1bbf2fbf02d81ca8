"""A stranger who lies to relays about their queues, or who floods them.

    python -m tests.promises.machines.strangers lies|chorus|flood VICTIMS

VICTIMS is a file with the IP addresses of the relays to attack, which the storm rewrites as it goes on. A
relay that is named twice is flooded twice as hard. Several strangers in a chorus tell the same lie at
once. Every stranger also prints the id and address of each relay that it finds in a list.
"""

import json
import os
import socket
import sys
import time
from functools import partial
from pathlib import Path

from lanternfish.directory import Network
from lanternfish.link.cell import CELL_KIND_SHIFT, LOSS_MASK, LOSS_SHIFT, TIMESTAMP_FLAG, CellKind
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.saved_state import SavedState
from lanternfish.runtime.udp import UdpSockets
from tests.promises.flood import Flooder

FLOOD_TURN_S, EMPTY_DATAGRAMS = 0.1, 150  # Each turn also has the cells, circuits and junk of `flood.py`.
FALSE_QUEUE_MS = 300
ANSWER_AFTER_S = 0.015  # A little more than the round trip to each relay.
# A chorus reports a queue that is short enough to be possible, for part of each second. It rests half of the
# time, so that its truthful reports do not contradict the lone liar.
CHORUS_TURN_S, CHORUS_LIES_FOR_S, CHORUS_QUEUE_MS, CHORUS_RESTS_FOR_S = 1 / 11, 0.4, 60, 8
HEAVY_LOSS = TIMESTAMP_FLAG | LOSS_MASK << LOSS_SHIFT
PING, PONG = CellKind.PING << CELL_KIND_SHIFT, CellKind.PONG << CELL_KIND_SHIFT


class Stranger(Flooder):
    def begin(self, attack, victims, now):
        self._victims, self._carriers, self._cells, self._turns = victims, [], 0, {}
        self._plain = socket.socket(type=socket.SOCK_DGRAM)
        self._true_zeros, self._listed = {}, set()
        attacks = {"lies": self._lie, "chorus": self._lie_in_chorus, "flood": self._flood_all}
        self._timer = self.host.timer(attacks[attack], now)

    def _relays(self):
        """The listed relays that are under attack, and the others."""
        listed, victims = self.directory_client.current, self._victims.read_text().split()
        relays = list(listed.relays) if listed else []
        for relay in relays:
            if relay.id not in self._listed:
                self._listed.add(relay.id)
                event = {"event": "found", "id": relay.id.hex()[:8], "address": relay.address[0]}
                print(json.dumps(event), flush=True)
        others = [relay for relay in relays if relay.address[0] not in victims]
        return [relay for address in victims for relay in relays if relay.address[0] == address], others

    def _flood_all(self, now):
        self._timer.set(now + FLOOD_TURN_S)
        victims, others = self._relays()
        for victim in victims if len(others) > 1 else ():
            self._flood(victim, self._build([victim, *self.host.random.sample(others, 2)], now), now)
            for _ in range(EMPTY_DATAGRAMS):
                self._plain.sendto(b"", victim.address)

    def _lie(self, now):
        """One report starts a relay's wait for its other neighbours, and two more end it a second later."""
        self._timer.set(now + self.host.random.uniform(2.2, 2.4))
        for victim in self._relays()[0]:
            link = self.links.connect(victim.address, victim.key, now)
            # A queue shows only against a lower delay, so the first turns on a link report the truth.
            turn = self._turns[link] = self._turns.get(link, -1) + 1
            if link.is_open and turn % 8 in (3, 7):
                link.meter._zero += FALSE_QUEUE_MS if turn % 8 == 3 else -FALSE_QUEUE_MS
            # A ping draws a timestamp from the relay, and the next cell echoes it with a report of heavy
            # loss.
            for at in now, now + 1.1, now + 1.202:
                self.host.timer(partial(self._send, link, PING), at)
                self.host.timer(partial(self._send, link, PONG | HEAVY_LOSS), at + ANSWER_AFTER_S)

    def _lie_in_chorus(self, now):
        """The chorus is near, so its reports arrive before any honest neighbour can contradict them."""
        self._timer.set(now + CHORUS_TURN_S)
        for victim in self._relays()[0] if time.time() // CHORUS_RESTS_FOR_S % 2 else ():
            link = self.links.connect(victim.address, victim.key, now)
            if link.is_open:
                zero, opened_at = self._true_zeros.setdefault(link, (link.meter._zero, now))
                lying = now > opened_at + 2 and time.time() % 1 < CHORUS_LIES_FOR_S
                link.meter._zero = zero + CHORUS_QUEUE_MS * lying
                self._send(link, PING, now)
                report = partial(self._send, link, PONG | (HEAVY_LOSS if lying else TIMESTAMP_FLAG))
                self.host.timer(report, now + ANSWER_AFTER_S + CHORUS_QUEUE_MS / 1000)

    def _send(self, link, head, now):
        if link.is_open:
            self.host.outbox.append((link._seal(head, b""), link.address))


if __name__ == "__main__":
    network = Network.parse(Path(os.environ["LANTERNFISH_NETWORK"]).read_text())
    driver = EventLoopDriver(UdpSockets(("0.0.0.0", 0)), SavedState(Path("state.db").absolute()))
    stranger = Stranger(driver.host, network, driver.now())
    stranger.begin(sys.argv[1], Path(sys.argv[2]), driver.now())
    driver.run(stranger)
