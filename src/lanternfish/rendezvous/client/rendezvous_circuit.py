"""A downloader's circuit to a rendezvous point, at which it invites one seeder to connect."""

from collections.abc import Callable
from dataclasses import dataclass

from lanternfish.crypto import Initiator
from lanternfish.directory import Relay, Side
from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.client.introducer import Introducer, IntroductionBatcher
from lanternfish.rendezvous.connection import Connection
from lanternfish.rendezvous.descriptors import SeederDescriptor
from lanternfish.rendezvous.introduction import (
    MAX_HELLO_BYTES,
    Invitation,
    collection_label,
    initiate_handshake,
)
from lanternfish.rendezvous.messages import RENDEZVOUS_COOKIE_SIZE, ServiceCommand, ServiceRequest
from lanternfish.rendezvous.topic import topic_day_number
from lanternfish.wire import Malformed, Reader

# This exceeds the introduction timeout, so a rendezvous circuit is pinged only while it is an unused spare.
SPARE_PING_INTERVAL_S = 12.0
# When no path can be chosen, the failure is reported after this delay, so that a caller who retries
# immediately does not loop without pause.
NO_PATH_BACKOFF_S = 0.5

# An introduction is sent again if the seeder has not connected after this long. The exchange crosses up to
# twelve links, and usually takes one to two seconds.
INTRODUCTION_RETRY_S = 3.0
INTRODUCTION_TIMEOUT_S = 10.0


@dataclass(frozen=True, slots=True, repr=False)
class _PendingInvitation:
    """The state of an invitation that has been sent to a seeder, and not yet answered."""

    initiator: Initiator
    hello: bytes
    introduction: bytes
    introducer: Introducer
    on_open: Callable[[Connection, float], object]


class RendezvousCircuit:
    """Builds a circuit to a rendezvous point, invites a seeder to it, and completes the handshake.

    `on_failed` is called at most once, and never after the connection has opened.
    """

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        now: float,
        *,
        seed_side: bool,
        on_ready: Callable[["RendezvousCircuit", float], object],
        on_failed: Callable[["RendezvousCircuit", float], object],
        collection: ShareUri | None = None,
        beside: "RendezvousCircuit | None" = None,
    ) -> None:
        """`collection` is the one for which the circuit is built, if that is known yet.

        A circuit that is built `beside` another has the same guard and middle.
        """
        self._circuit: Circuit | None = None
        self.cause = "too few relays are usable"  # The reason for a failure, as a phrase to show to the user.
        self.begun_at = self.invited_at = now
        self._is_levelled: bool = beside is not None and beside._is_levelled
        self._host = host
        self._circuits = circuits
        self._on_ready = on_ready
        self._on_failed = on_failed
        self._cookie = host.random.randbytes(RENDEZVOUS_COOKIE_SIZE)
        self._invited: _PendingInvitation | None = None
        self._deadline = host.timer(self._fail)
        self._retry = host.timer(self._send_again)
        own_guards = circuits.seed_guards
        last = own_guards.choose_rendezvous_point(circuits.paths, now) if own_guards and seed_side else None
        path = None
        if last or not (own_guards and seed_side):
            last_side = Side.SEED if seed_side else None
            if beside is None:
                path = circuits.paths.choose_path(
                    now, last=last, last_side=last_side, busy=circuits.circuits_per_relay
                )
            elif last := last or circuits.paths.pick_relay(now, side=last_side, avoid=beside.circuit.path):
                path = circuits.paths.replace_last_hop(beside.circuit.path, last, now)
        # True if the last hop is one of the home's seeding guards, because no other relay was available.
        self._is_last_resort = bool(own_guards and last and own_guards.is_avoided(last))
        if path is None:
            self._deadline.set(now + NO_PATH_BACKOFF_S)
            return
        if own_guards and path[-1].side is Side.SEED:
            # Drawing the sample only at the invitation could fail that, and the seeder would be blamed.
            own_guards.paths.sampled_guards(now)
        if beside is None:
            path = circuits.paths.with_outbound_middle(path, now)
            known = collection and circuits.paths.with_known_middle(
                (ServiceRequest.WAIT, collection), path, now, circuits.circuits_per_relay
            )
            self._is_levelled = bool(known) or any(hop.outbound_only for hop in path)
            path = known or path
        request = bytes([ServiceRequest.WAIT]) + self._cookie
        self._circuit = circuits.build(
            path,
            request,
            now,
            on_open=self._on_circuit_open,
            on_cell=self._receive,
            on_close=self._on_circuit_failed,
            levelled=self._is_levelled,
        )
        self.circuit.spare = True
        self.circuit.set_ping_interval(SPARE_PING_INTERVAL_S, now)

    @property
    def circuit(self) -> Circuit:
        """The underlying circuit, which exists once `on_ready` is called or `is_usable_for` is true."""
        assert self._circuit is not None
        return self._circuit

    @property
    def is_invitation_pending(self) -> bool:
        """Whether a seeder has been invited, and the invitation has not yet succeeded or timed out."""
        return self._invited is not None and self._deadline.armed

    @property
    def is_invitation_delivered(self) -> bool:
        """Whether the invitation has reached one of the seeder's introduction points."""
        return self._invited is not None and self._invited.introducer.reached_intro_point

    def is_usable_for(self, descriptor: SeederDescriptor) -> bool:
        """Returns whether this seeder may be invited to this circuit's rendezvous point.

        A public seeder connects to the rendezvous point directly. For such a seeder, the relay must be on the
        `seed` side, and must not be one of our own guards.
        """
        if self._circuit is None or not descriptor.public:
            return self._circuit is not None
        return self.circuit.path[-1].side is Side.SEED and not self._ends_at_own_guard()

    def passes_through(self, relay: Relay) -> bool:
        return self._circuit is not None and relay in self._circuit.path

    def invite(
        self,
        descriptor: SeederDescriptor,
        uri: ShareUri,
        hello: bytes,
        now: float,
        *,
        via: Callable[[bytes, float], object] | None = None,
        introducers: IntroductionBatcher | None = None,
        clock_error_s: float = 0,
        on_open: Callable[[Connection, float], object],
    ) -> None:
        """Invites a seeder through its introduction points, or over an existing connection with `via`.

        This may be called before `on_ready`. Invitations that pass the same `introducers` may be bundled
        together. `clock_error_s` is how far the local clock is known to be ahead.
        """
        assert self._invited is None and len(hello) <= MAX_HELLO_BYTES
        self.circuit.spare = False
        own_guards = self._circuits.seed_guards
        if (
            descriptor.public
            and own_guards
            and (not own_guards.claim_rendezvous_point(self.circuit, uri, now) or self._ends_at_own_guard())
        ):
            self.cause = "the rendezvous point has become one of your entry relays"
            self._deadline.set(now)
            return
        day = topic_day_number(uri, self._host.unix_time(now) - clock_error_s)
        invitation = Invitation(day, self.circuit.path[-1].id, self._cookie, hello).encode()
        try:
            initiator = initiate_handshake(
                uri, descriptor.key, descriptor.connection_key, invitation, self._host.random
            )
        except Malformed:
            self.cause = "the seeder's key is unusable"
            self._deadline.set(now)
            return
        introduction = collection_label(uri, descriptor.key) + initiator.message
        self.cause = "the seeder does not answer"
        self._deadline.set(now + INTRODUCTION_TIMEOUT_S)
        if via is None:
            self._retry.set(now + INTRODUCTION_RETRY_S)
            introducers = introducers or IntroductionBatcher(self._host, self._circuits, collection=uri)
            introducer = introducers.send(descriptor, introduction, self._on_undeliverable, now)
        else:
            introducer = Introducer(self._host, self._circuits, descriptor, uri)
            introducer.add(introduction, self._on_undeliverable)
            # Wait longer before resending, because a working connection retransmits lost messages itself.
            self._retry.set(now + 2 * INTRODUCTION_RETRY_S)
            via(introduction, now)
        self._invited = _PendingInvitation(initiator, hello, introduction, introducer, on_open)
        self.invited_at = now

    def resend_via_intro_points(self, now: float) -> None:
        """Resends the invitation through the introduction points, in case its connection has failed."""
        if self.is_invitation_pending:
            self._retry.set(now)

    def update_descriptor(self, descriptor: SeederDescriptor, now: float) -> None:
        """Takes a newer descriptor from the invited seeder, which may list other introduction circuits."""
        if self._invited is not None and self.is_invitation_pending:
            self._invited.introducer.update_descriptor(descriptor, now)

    def close(self, now: float) -> None:
        self._stop(now)
        if self._circuit is not None:
            self.circuit.close(now)

    def _ends_at_own_guard(self) -> bool:
        point, own = self.circuit.path[-1], self._circuits.seed_guards
        return bool(own and (own.is_barred(point) or (own.is_avoided(point) and not self._is_last_resort)))

    def _on_circuit_open(self, _reply: bytes, now: float) -> None:
        self._on_ready(self, now)

    def _send_again(self, now: float) -> None:
        assert self._invited is not None
        if self._deadline.due > now + 2 * INTRODUCTION_RETRY_S:
            self._retry.set(now + INTRODUCTION_RETRY_S)
        if not self._circuits.build_delay_s(now):
            self._invited.introducer.send(now)

    def _on_undeliverable(self, now: float) -> None:
        self.cause = "the seeder is no longer connected to its introduction points"
        self._deadline.set(now)

    def _receive(self, command: int, payload: bytes, now: float) -> None:
        invited = self._invited
        if command != ServiceCommand.GREETING or invited is None:
            return  # Data cells that arrive before the greeting are dropped, and the seeder retransmits them.
        try:
            keys, greeting = invited.initiator.finish(Reader(payload).read_length_prefixed())
        except Malformed:
            self._host.drops["forged greeting"] += 1
            return
        self._stop(now)
        self.circuit.on_cell = no_op_callback
        self.circuit.on_close = no_op_callback
        invited.on_open(Connection(self.circuit, keys, invited.hello, greeting), now)

    def _on_circuit_failed(self, why: CloseReason, now: float) -> None:
        self.cause = why.value
        self._fail(now)

    def _fail(self, now: float) -> None:
        self.close(now)
        self._on_failed(self, now)

    def _stop(self, now: float) -> None:
        self._deadline.cancel()
        self._retry.cancel()
        if self._invited is not None:
            self._invited.introducer.withdraw(self._invited.introduction, now)
