"""Relays that record everything they can decrypt, and an auditor that combines all their records.

The auditor does not rely on what users report about their paths. It traces each circuit from relay to relay
by its handshakes, and takes a circuit's first hop to be the relay that saw the user's address on the link.
"""

import re
import socket
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from unittest.mock import patch

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lab.simulator import Machine
from lanternfish.crypto import noise, sealing
from lanternfish.link import CellKind, CircuitEndpoint
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceRequest
from lanternfish.wire import Address, Reader

AS_DOWNLOADER = {ServiceRequest.LOOK_UP, ServiceRequest.INTRODUCE, ServiceRequest.WAIT}

# The seconds allowed for a connection to close after its last relay becomes one of the user's guards. The
# DESTROY must cross three lossy links.
CLOSING_TIME_S = 2.0

BINARY_ADDRESS_PATTERN, TEXT_ADDRESS_PATTERN = (
    re.compile(rb"\x0a\xd5..", re.DOTALL),
    re.compile(rb"10\.213\.\d+\.\d+"),
)


@dataclass(frozen=True)
class ObservedCreate:
    """One CREATE cell, as one relay saw it."""

    relay: Machine
    source: Address
    # The ephemeral key of the inner CREATE that this relay forwards, or None at the last hop.
    onward: bytes | None
    request: bytes | None  # The service request in the CREATE, which only the last hop sees.
    held: list[float]  # The times of the first and the latest cell that this relay received on the circuit.


@dataclass(frozen=True)
class TracedCircuit:
    """One whole circuit, as reconstructed from the relays' records."""

    user: Machine
    relays: tuple[Machine, ...]
    request: ServiceRequest
    body: bytes
    held: list[float]  # The times of the first and the latest cell that the circuit's first hop received.

    @property
    def cookie(self) -> bytes:
        return self.body[:RENDEZVOUS_COOKIE_SIZE]


class _Timed:
    """Wraps a relay's hop, and records when the hop last received a cell."""

    def __init__(self, hop: CircuitEndpoint, held: list[float]) -> None:
        self.on_link_lost = hop.on_link_lost
        self._hop = hop
        self._held = held

    def on_cell(self, kind: CellKind, body: bytes, now: float) -> None:
        self._held[1] = now
        self._hop.on_cell(kind, body, now)


class Auditor:
    """Combines what all relays saw, to check that no single relay could identify both ends of a transfer."""

    def __init__(self) -> None:
        self.users: dict[str, Machine] = {}  # The users' machines, by every IP address that each has had.
        self.decrypted_bytes = 0
        # How often a user's address appeared in binary form in decrypted data. Random bytes contain some by
        # chance.
        self.packed_addresses = 0
        self.spelled_addresses = 0
        # Every CREATE cell that a relay decrypted, by its ephemeral key.
        self.sightings: dict[bytes, ObservedCreate] = {}
        self._handshake: bytes | None = None

    def follow(self, user: Machine) -> None:
        """Moves a user to a new, distinctive address, which is unlikely to occur in data by chance."""
        address = f"10.213.{100 + len(self.users) % 150}.{250 - len(self.users) // 150}"
        user._move((address, user.address[1]))
        self.users[address] = user

    @contextmanager
    def reading_everything(self) -> Iterator[None]:
        """Searches everything that any node decrypts, in any layer, which is more than relays alone see."""
        read_handshake, search = noise._read, self._search

        class SearchedCipher:
            def __init__(self, key):
                cipher = AESGCM(key)
                self.encrypt, self._decrypt = cipher.encrypt, cipher.decrypt

            def decrypt(self, nonce, ciphertext, associated):
                search(plain := self._decrypt(nonce, ciphertext, associated))
                return plain

        def handshake(state, key, message):
            result = read_handshake(state, key, message)
            self._handshake = result[1]
            self._search(result[1])
            return result

        with patch.object(sealing, "AESGCM", SearchedCipher), patch.object(noise, "_read", handshake):
            yield

    def recruit(self, relay: Machine) -> None:
        """Makes a relay record the CREATE cells that it decrypts. Call this again after each restart."""
        links = relay.node.links
        honestly = links.on_unknown_circuit

        def on_unknown_circuit(link, kind, circuit_id, body, now):
            self._handshake = None
            honestly(link, kind, circuit_id, body, now)
            if kind is CellKind.CREATE and (plain := self._handshake) is not None:
                onward, request = (
                    (plain[16:48], None) if body[0] else (None, Reader(plain).read_length_prefixed())
                )
                held = [now, now]
                self.sightings[body[1:33]] = ObservedCreate(relay, link.address, onward, request, held)
                if hop := link.circuits.get(circuit_id):
                    link.circuits[circuit_id] = _Timed(hop, held)

        links.on_unknown_circuit = on_unknown_circuit

    def trails(self) -> list[TracedCircuit]:
        """Returns every circuit that reached its last hop."""
        found = []
        for sighting in self.sightings.values():
            if user := self.users.get(sighting.source[0]):
                relays, held = [sighting.relay], sighting.held
                while sighting and sighting.onward:
                    if sighting := self.sightings.get(sighting.onward):
                        relays.append(sighting.relay)
                if sighting:
                    found.append(
                        TracedCircuit(
                            user,
                            tuple(relays),
                            ServiceRequest(sighting.request[0]),
                            sighting.request[1:],
                            held,
                        )
                    )
        return found

    def connections(self) -> list[tuple[TracedCircuit, TracedCircuit]]:
        """Returns the downloader's circuit and the seeder's circuit of every connection."""
        trails = self.trails()
        waiting = {trail.cookie: trail for trail in trails if trail.request is ServiceRequest.WAIT}
        return [
            (waiting[t.cookie], t) for t in trails if t.request is ServiceRequest.JOIN and t.cookie in waiting
        ]

    def next_to_both_ends_of_a_connection(self) -> int:
        return sum(near.relays[0] is far.relays[0] for near, far in self.connections())

    def next_to_both_ends_of_anything(self) -> int:
        """Counts the connections whose two users shared a first hop in any of their circuits.

        That includes circuits for lookups, announcements, introductions and rendezvous.
        """
        neighbours = defaultdict(set)
        for trail in self.trails():
            neighbours[trail.user, trail.request in AS_DOWNLOADER].add(trail.relays[0])
        return sum(bool(neighbours[a.user, True] & neighbours[b.user, False]) for a, b in self.connections())

    def at_a_guard_of_the_downloader(self) -> int:
        """Counts connections to public seeders that ended at a relay while it was the downloader's guard.

        If a DESTROY is lost, the seeder's half of a connection remains for a while. Such a connection is not
        counted if the downloader had closed its own half before the relay became its guard.
        """
        spans: defaultdict[tuple[Machine, Machine], list[TracedCircuit]] = defaultdict(list)
        for trail in self.trails():
            if len(trail.relays) > 1:
                spans[trail.user, trail.relays[0]].append(trail)
        return sum(
            any(
                self._overlap(far, own) and own.held[0] < near.held[1]
                for own in spans[near.user, far.relays[0]]
            )
            for near, far in self.connections()
            if len(far.relays) == 1
        )

    def known_to_one_relay(self) -> int:
        """Counts the connections for which one relay saw both users' addresses, in any role at any time."""
        neighbours = defaultdict(set)
        for sighting in self.sightings.values():
            neighbours[self.users.get(sighting.source[0])].add(sighting.relay)
        return sum(bool(neighbours[near.user] & neighbours[far.user]) for near, far in self.connections())

    @staticmethod
    def _overlap(one: TracedCircuit, other: TracedCircuit) -> bool:
        return max(one.held[0], other.held[0]) + CLOSING_TIME_S < min(one.held[1], other.held[1])

    def addresses_were_read(self) -> bool:
        by_chance = self.decrypted_bytes * len(self.users) / 2**32
        return self.spelled_addresses > 0 or self.packed_addresses > by_chance + 6 * by_chance**0.5 + 3

    def _search(self, plain: bytes) -> None:
        self.decrypted_bytes += len(plain)
        for found in BINARY_ADDRESS_PATTERN.findall(plain):
            self.packed_addresses += socket.inet_ntoa(found) in self.users
        for found in TEXT_ADDRESS_PATTERN.findall(plain):
            self.spelled_addresses += found.decode() in self.users
