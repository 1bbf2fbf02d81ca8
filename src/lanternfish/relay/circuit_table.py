"""A relay's circuit table, which creates a hop for each CREATE cell and removes abandoned circuits."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

from lanternfish.crypto import PrivateKey
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, budget
from lanternfish.link import CELL_WIRE_BYTES, CellKind, Link, Links
from lanternfish.onion import LastHopService
from lanternfish.onion.handshake import HOPS_AFTER_GUARD, HopHandshake, HopVerdict
from lanternfish.onion.outbound import NO_DESTROY_REPLY_ID_BIT
from lanternfish.onion.unknown_circuits import UnknownCircuitResponder
from lanternfish.relay.admission import AdmissionControl, CircuitRefusal
from lanternfish.relay.closed_hops import ClosedHops
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.relay.hop import Hop
from lanternfish.relay.last_hop import LastHop
from lanternfish.relay.load import LoadMeter
from lanternfish.relay.next_hops import NextHopHandshake, NextHops
from lanternfish.relay.padding import DelayLine, PaddedForwardingHop
from lanternfish.relay.refusals import Refusals
from lanternfish.relay.replays import ReplayLog
from lanternfish.relay.waiting_creates import WaitingCreates
from lanternfish.wire import Address, Malformed

IDLE_CIRCUIT_SWEEP_INTERVAL_S = 3.0
# Two ciphers make a hop half as large again, so they are kept only in memory that the table is not using.
# With more circuits than this, a cipher is created for every cell.
MAX_CIRCUITS_WITH_CIPHERS = budget.HOPS.max_entries // 3

# A relay that is shutting down closes its circuits gradually over this time, so that each user can replace
# one circuit while the others still work.
SHUTDOWN_DRAIN_TIME_S = 20.0
SHUTDOWN_DRAIN_STEP_S = 0.25


class CircuitTable:
    """Holds all the circuits through one relay, and handles the cells that belong to no known circuit."""

    def __init__(
        self,
        host: Host,
        links: Links,
        onion_keys: Iterable[PrivateKey],
        directory_client: DirectoryClient,
        services: Mapping[int, LastHopService],
    ) -> None:
        self.host = host
        self.links = links
        self.closed_hops = ClosedHops()
        self.load = LoadMeter(links.uplink, host.random)
        self._onion_keys = onion_keys
        self._directory_client = directory_client
        self._services = services
        self._admission = AdmissionControl(host, links)
        self._replay_log = ReplayLog(host)
        self._replays = self._replay_log.restore_cache()
        self._waiting_creates = WaitingCreates(host, self._create)
        self._next_hops = NextHops(links)
        self._delay_line = DelayLine(host)
        self._unknown_circuits = UnknownCircuitResponder(links)
        self._refusals = Refusals(host, links, directory_client)
        self._admitted = 0
        self._cells_of_closed_hops = 0
        self._refused: Counter[str] = Counter()
        self._sweeper = host.timer(self._sweep)
        self._drainer = host.timer(self._close_some)
        self._drained_by = math.inf
        links.protects_relay_links = True
        links.on_unknown_circuit = self._on_unknown_circuit

    @property
    def has_room_for_ciphers(self) -> bool:
        return self.circuit_count <= MAX_CIRCUITS_WITH_CIPHERS * self.host.room

    @property
    def circuit_count(self) -> int:
        return len(self._admission.hops)

    @property
    def has_forgotten_creates(self) -> bool:
        """Whether an earlier run accepted CREATE cells that it could not save, and that could be replayed."""
        return self._replay_log.has_gap

    def drain(self, now: float) -> None:
        """Stops admitting circuits, and closes the existing circuits within `SHUTDOWN_DRAIN_TIME_S`."""
        if not self._admission.leaving:
            self._admission.leaving = True
            self._replay_log.save(now)
            self._drained_by = now + SHUTDOWN_DRAIN_TIME_S
            self._drainer.set(now)

    def cancel_drain(self) -> None:
        self._admission.leaving = False
        self._drainer.cancel()

    def shrink_to_memory_limit(self, now: float) -> None:
        self._admission.shrink_to_memory_limit(now)

    def status(self) -> dict[str, Any]:
        cells = self._cells_of_closed_hops + sum(hop.carried_cells for hop in self._admission.hops)
        return {
            "carried_bytes": cells * CELL_WIRE_BYTES,
            "circuits": self.circuit_count,
            "circuits_admitted": self._admitted,
            "circuits_refused": dict(self._refused),
            "draining": self._admission.leaving,
        }

    def allows_repeat(self, link: Link, now: float, earlier_repeats: int) -> bool:
        return self._admission.allows_repeat(link, now, earlier_repeats)

    def answers_unknown_circuits(self, link: Link) -> bool:
        """Whether a cell for an unknown circuit is answered with DESTROY. On a user's link it never is.

        A peer can cause a user to send cells on a circuit that the user's guard has already closed. If those
        cells used up the guard's rate limit on answers, the peer could find the guard by measuring each
        candidate's remaining allowance.
        """
        return self.links.is_relay(link.address)

    def forget(self, hop: Hop) -> None:
        self._cells_of_closed_hops += hop.carried_cells
        self._admission.remove(hop)

    def _on_unknown_circuit(
        self, link: Link, kind: CellKind, circuit_id: int, body: bytes, now: float
    ) -> None:
        if kind is CellKind.CREATE and (link.standing or not link.outgoing) and body not in self._replays:
            self._waiting_creates.add(link, self.links.source_of(link), circuit_id, body, now)
        else:
            if kind is CellKind.DESTROY:
                self._waiting_creates.cancel(link, circuit_id)
            self.host.drops["no such circuit"] += 1
            if kind is CellKind.DESTROY or not self.answers_unknown_circuits(link):
                return
            if circuit_id & NO_DESTROY_REPLY_ID_BIT:
                self.closed_hops.repeat_destroy(link, circuit_id, now)
            else:
                self._unknown_circuits.answer_with_destroy(link, kind, circuit_id, body, now)

    def _create(self, link: Link, circuit_id: int, create: bytes, now: float) -> None:
        if create in self._replays or circuit_id in link.circuits:  # This may have changed while it waited.
            self.host.drops["no such circuit"] += 1
            return
        self._sweeper.set_no_later_than(now + IDLE_CIRCUIT_SWEEP_INTERVAL_S)
        source = self._admission.admit_or_refuse(link, now)
        if isinstance(source, CircuitRefusal):
            self._refused[source.value] += 1
            self._refusals.refuse(link, circuit_id, now)
            return
        self._waiting_creates.count_handshake()
        proposed = self._open(create)
        if proposed is None:
            self.host.drops["bad CREATE"] += 1
            self._unknown_circuits.answer(link, circuit_id, CellKind.DESTROY, b"", now)
            return
        self._replays.add(create)
        self._replay_log.append(create, now)
        self._admitted += 1
        if proposed.depth:
            transit = (
                PaddedForwardingHop(self, link, circuit_id, proposed, now, self._delay_line)
                if proposed.padded
                else ForwardingHop(self, link, circuit_id, proposed, now)
            )
            self._admission.add(transit, source, now, link.address)
            self._extend(
                transit, proposed.next_id, link.address if proposed.depth == HOPS_AFTER_GUARD else None, now
            )
        else:
            last = LastHop(self, link, circuit_id, proposed, now)
            self._admission.add(last, source, now, link.address)
            service = self._services.get(proposed.inner[0]) if proposed.inner else None
            last.start_service(service, proposed.inner[1:], now)

    def _open(self, create: bytes) -> HopHandshake | None:
        """Decrypts a CREATE cell by trying each of the relay's onion keys.

        A CREATE does not say which key it uses, because that would show the previous hop how old the user's
        consensus is.
        """
        for key in self._onion_keys:
            with suppress(Malformed):
                return HopHandshake(key, create)
        return None

    def _extend(self, transit: ForwardingHop, relay_id: bytes, user: Address | None, now: float) -> None:
        """Extends a circuit to a listed relay.

        The address comes from the consensus, so a user cannot direct this relay's traffic at an arbitrary
        host.
        """
        listed = self._directory_client.current
        relay = listed.get_reachable_or_outbound(relay_id) if listed is not None else None
        if relay is None:
            transit.abandon_extension(HopVerdict.NEXT_NOT_LISTED, now)
        elif not relay.outbound_only:
            transit.extend(*self._next_hops.connect_for_user(relay, user, now), now)
        elif user and (link := self.links.standing.get(relay.key)):
            # No dummy handshake is needed, because a standing link is always open and so reveals nothing
            # about other users.
            transit.extend(link, NextHopHandshake(now, link.rtt), now)
        else:
            transit.abandon_extension(HopVerdict.NEXT_UNREACHABLE, now)

    def _sweep(self, now: float) -> None:
        has_room = self.has_room_for_ciphers
        for hop in list(self._admission.hops):
            hop.expire_idle_state(now)
            hop.keep_ciphers(has_room and hop.heard_at > now - IDLE_CIRCUIT_SWEEP_INTERVAL_S)
        self._admission.forget_idle_sources(now)
        self._sweeper.set(now + IDLE_CIRCUIT_SWEEP_INTERVAL_S)

    def _close_some(self, now: float) -> None:
        hops = list(self._admission.hops)
        steps_left = max(1.0, (self._drained_by - now) / SHUTDOWN_DRAIN_STEP_S)
        for hop in self.host.random.sample(hops, math.ceil(len(hops) / steps_left)):
            hop.destroy(now)
        if self._admission.hops:
            self._drainer.set(now + SHUTDOWN_DRAIN_STEP_S)
