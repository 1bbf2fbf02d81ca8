"""The responder's end of a link, which follows the initiator to new keys and new addresses."""

import hmac
import math

from lanternfish.link.cell import CELL_KIND_SHIFT, CellKind
from lanternfish.link.encrypted import handshake
from lanternfish.link.encrypted.acceptor import HalfOpenLink, LinkAcceptor
from lanternfish.link.encrypted.sealed import LinkTable, SealedLink
from lanternfish.link.encrypted.session import Session
from lanternfish.wire import Address, Malformed

# Longer than the initiator's idle timeout, so that the initiator is normally the one to close an idle link.
INCOMING_LINK_IDLE_TIMEOUT_S = 360
PATH_CHALLENGE_INTERVAL_S = 0.1
MIN_REKEY_INTERVAL_S = 30


class IncomingLink(SealedLink):
    """A link that a neighbour opened to this node."""

    __slots__ = (
        "_acceptor",
        "_challenge",
        "_challenged_at",
        "_expiry",
        "_pending_session",
        "_rekey_reader",
        "_rekeyed_at",
    )

    def __init__(self, table: LinkTable, acceptor: LinkAcceptor, opened: HalfOpenLink, now: float) -> None:
        super().__init__(table, opened.address, False, now)
        self.rtt = min(now - opened.since, 1.0)
        self._acceptor = acceptor
        self._challenge: tuple[Address, bytes] | None = None
        self._challenged_at = self._rekeyed_at = -math.inf
        self._rekey_reader = handshake.RekeyMessageReassembler()
        # The keys from a rekey that this node has answered, until the neighbour first uses them.
        self._pending_session: Session | None = None
        self._add_session(opened.session)
        self._use(opened.session, now)
        self._expiry = self._host.timer(self._expire, now + INCOMING_LINK_IDLE_TIMEOUT_S)

    @property
    def sent_cell_count(self) -> int:
        """The number of cells sent since the link's keys last changed."""
        return self._session.sealer.count if self._session else 0

    def _on_new_address_or_keys(self, session: Session, source: Address, now: float) -> None:
        if session is self._pending_session:
            self._pending_session = None
            self._use(session, now)
        if source != self.address and now - self._challenged_at >= PATH_CHALLENGE_INTERVAL_S:
            # The new source address may be forged, to direct our traffic at a victim. The link migrates only
            # after that address has answered a challenge.
            if not self._challenge or self._challenge[0] != source:
                self._challenge = source, self._host.random.randbytes(handshake.RESET_TOKEN_SIZE)
            self._challenged_at = now
            self._acceptor.send_path_challenge(
                self._seal(CellKind.CHALLENGE << CELL_KIND_SHIFT, self._challenge[1]),
                self.address,
                source,
                now,
            )

    def _answer_ping(self, mark: bytes, now: float) -> None:
        # Each link has its own queue in the uplink, so many links could crowd out the circuits if their pings
        # were limited only link by link.
        if self._acceptor.charge_ping(self.netblock, now):
            if self.circuits or self._acceptor.may_answer_idle_ping(self.address, now):
                super()._answer_ping(mark, now)
        elif self.circuits and not self.queued_message_count:
            # The link may belong to an innocent user behind the same NAT, so it is answered without priority.
            self.send(CellKind.PONG, 0, mark, now)

    def _on_control(self, kind: int, body: bytes, now: float) -> None:
        if kind == CellKind.RESPONSE:
            if self._challenge and hmac.compare_digest(
                body[: handshake.RESET_TOKEN_SIZE], self._challenge[1]
            ):
                self.address, self._challenge = self._challenge[0], None
                self._uplink.resume(self, now)  # It may have been waiting for a stream that it has left.
        elif kind == CellKind.REKEY:
            message = self._rekey_reader.read(body)
            if message and now - self._rekeyed_at >= MIN_REKEY_INTERVAL_S:
                self._rekey(message, now)
        else:
            self._host.drops["unexpected link cell"] += 1

    def _rekey(self, message: bytes, now: float) -> None:
        """Answers a REKEY with the responder's half of a new handshake.

        The reply is too large to store, so if it is lost, a retransmitted REKEY gets a new handshake.
        """
        self._rekeyed_at = now
        try:
            self._pending_session, reply = self._acceptor.answer_handshake(
                handshake.REKEY_PROLOGUE, message, now
            )
        except Malformed:
            self._host.drops["bad handshake"] += 1
            return
        self._add_session(self._pending_session)
        self._control.push(CellKind.REKEYED, reply, now)

    def _expire(self, now: float) -> None:
        if self.circuits or now < self.heard_at + INCOMING_LINK_IDLE_TIMEOUT_S:
            self._free_idle_memory()
            self._expiry.set(now + INCOMING_LINK_IDLE_TIMEOUT_S / 4)
        else:
            self._end(now)

    def _end(self, now: float) -> None:
        self._expiry.close()
        super()._end(now)
