"""Loads one relay in every way at once: cells at several times its uplink, circuits, handshakes and junk."""

import json
import os
from pathlib import Path

from lanternfish.directory import Network, Relay, Side
from lanternfish.host import no_op_callback
from lanternfish.link import Links
from lanternfish.link.cell import CELL_KIND_SHIFT, CellKind
from lanternfish.node.user import UserNode
from lanternfish.onion import END_TO_END_DATA_COMMAND, Circuit
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceRequest
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.saved_state import SavedState
from lanternfish.runtime.udp import UdpSockets
from lanternfish.wire import Address, sizes

TURN_TIME = 0.02
CELLS, JUNK = 100, 5  # in each turn, with one circuit and one handshake
CARRIERS = 8


class Flooder(UserNode):
    def aim(self, port: int, now: float) -> None:
        self._port = port
        self._carriers: list[Circuit] = []
        self._cells = 0
        self._timer = self.host.timer(self._turn, now)

    def _turn(self, now: float) -> None:
        self._timer.set(now + TURN_TIME)
        relays = list(self.directory_client.current.relays) if self.directory_client.current else []
        for victim in [relay for relay in relays if relay.address[1] == self._port]:
            others = self.host.random.sample([relay for relay in relays if relay != victim], 2)
            self._flood(victim, self._build([victim, *others], now), now)

    def _build(self, path: list[Relay], now: float) -> Circuit:
        request = bytes([ServiceRequest.WAIT]) + os.urandom(RENDEZVOUS_COOKIE_SIZE)
        circuits = self.circuit_manager(Side.DOWNLOAD)
        return circuits.build(
            path, request, now, on_open=no_op_callback, on_cell=no_op_callback, on_close=no_op_callback
        )

    def _flood(self, victim: Relay, newest: Circuit, now: float) -> None:
        self._carriers = [each for each in [*self._carriers, newest] if not each.closed]
        carriers = [each for each in self._carriers if each.is_open and each._link.is_open][:CARRIERS]
        for turn in range(CELLS if carriers else 0):
            circuit = carriers[turn % len(carriers)]
            body = circuit._wrap(END_TO_END_DATA_COMMAND, b"", now)
            circuit._link.transmit(
                CellKind.DATA << CELL_KIND_SHIFT | circuit._id, body, now
            )  # past our own queue
            self._cells += 1
            if not self._cells % 10_000:
                print(json.dumps({"event": "flooded", "cells": self._cells}), flush=True)
        self.host.outbox += [(os.urandom(sizes.CELL_SIZE), victim.address) for _ in range(JUNK)]
        Links(self.host, testing=True).connect(victim.address, victim.key, now)


def run(address: Address, victims_port: int) -> None:
    network = Network.parse(Path(os.environ["LANTERNFISH_NETWORK"]).read_text())
    driver = EventLoopDriver(UdpSockets(address), SavedState(Path(os.environ["LANTERNFISH_HOME"] + ".db")))
    flooder = Flooder(driver.host, network, driver.now())
    flooder.aim(victims_port, driver.now())
    driver.udp.attach = lambda node, ports: node  # its own line has no limit
    driver.run(flooder)
