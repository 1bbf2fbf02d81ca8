"""The first step for every datagram: finds its link, and decrypts it."""

from collections.abc import Callable
from typing import Protocol

from lanternfish.host import Host
from lanternfish.link.cell import SESSION_INDEX_SIZE
from lanternfish.link.encrypted.sealed import SealedLink
from lanternfish.link.encrypted.session import Session
from lanternfish.wire import Address
from lanternfish.wire.buffers import copy_part
from lanternfish.wire.sizes import CELL_SIZE


class ArrivalCounter(Protocol):
    """The part of the downlink's measurement that every datagram updates."""

    arrived_bytes: int


class Intake:
    """Passes each cell of an open link to that link, and any other datagram to `on_other`."""

    __slots__ = ("_downlink", "_host", "_on_other", "by_index")

    def __init__(
        self, host: Host, downlink: ArrivalCounter, on_other: Callable[[bytes, Address, float], None]
    ) -> None:
        self.by_index: dict[bytes, tuple[SealedLink, Session]] = {}
        self._host, self._downlink, self._on_other = host, downlink, on_other

    def receive(self, datagram: bytes, source: Address, now: float) -> None:
        self._downlink.arrived_bytes += len(datagram)
        known = self.by_index.get(copy_part(datagram, 0, SESSION_INDEX_SIZE))
        if known is None or len(datagram) != CELL_SIZE:
            self._on_other(datagram, source, now)
            return
        link, session = known
        cell = session.opener.open(datagram, SESSION_INDEX_SIZE)
        if cell is None:
            self._host.drops["forged or repeated cell"] += 1
        else:
            link.receive(session, cell, source, now)
