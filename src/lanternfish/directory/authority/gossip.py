"""Sends signed votes and consensus signatures between the authorities, and detects clock skew.

There are no acknowledgements: each message is sent several times within one voting step. A link does not
authenticate its initiator, so the sender signs each message for one specific receiver.
"""

import hashlib
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from statistics import median

from lanternfish.crypto import SIGNATURE_SIZE
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.consensus import DIGEST_SIZE, SignatureSubject, statement_to_sign
from lanternfish.directory.forgeries import RateLimitedVerifier
from lanternfish.directory.keys import AuthorityKey, AuthoritySecret
from lanternfish.directory.messages import MessageType, register_message_handler, split_into_parts
from lanternfish.directory.network import AuthorityInfo, Network
from lanternfish.host import Host, evict_oldest_entries, no_op_callback
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Malformed, Reader

GOSSIP_COPIES_PER_MESSAGE = (
    4  # Each vote or signature is sent this many times, because nothing is acknowledged.
)
RESEND_SPAN_STEP_FRACTION = 0.65  # All copies of a message are sent within this fraction of a voting step.
# The fair-queueing weight of messages between authorities, relative to each client being served. The weight
# is high because a late vote is useless.
GOSSIP_QUEUE_WEIGHT = 1000
GOSSIP_FRAGMENT_SIZE = 1000
MAX_FRAGMENTS_PER_MESSAGE = 97  # Enough fragments for a vote that contains the maximum number of changes.
# When one authority has more partly received messages than this, the oldest is discarded.
MAX_PARTIAL_MESSAGES_PER_SENDER = 32
CLOCK_WARNING_INTERVAL_S = 600.0
# Two clocks disagree if they differ by a voting step plus this much, which allows for rounding and transit.
CLOCK_SLACK_S = 2
CLOCK_MEMORY_PERIODS = 2  # What was seen of a clock counts for this many periods.


@dataclass(frozen=True, slots=True)
class SignedMessage:
    """An authority's signed vote or bans, or its signature of a consensus.

    Each authority computes the consensus itself, so a signature's body is empty, or names only the seats
    whose votes a period's leader merged.
    """

    subject: SignatureSubject
    serial: int
    author: int
    digest: bytes
    signature: bytes = field(repr=False)
    body: bytes = field(repr=False)

    def bytes_to_sign(self, network: Network) -> bytes:
        return statement_to_sign(self.subject, network, self.serial, self.digest)


class Gossip:
    """Broadcasts an authority's signed messages in fragments, and reassembles those of the others."""

    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        secret: AuthoritySecret,
        locate: Callable[[AuthorityInfo], Address],
        now: float,
    ) -> None:
        self.on_signed_message: Callable[[SignedMessage, int, float], None] = no_op_callback
        self.on_bans: Callable[[SignedMessage, float], None] = no_op_callback
        # Says whether messages with a serial are of any use now. Others are not remembered as received, so a
        # copy that arrives at the right time still counts.
        self.is_timely: Callable[[int, float], bool] = lambda serial, now: True
        # Called while all the other authorities are being heard.
        self.on_heard: Callable[[float], None] = no_op_callback
        self.heard_from: set[AuthorityKey] = set()  # Whoever watches for silence empties this.
        self._host = host
        self._links = links
        self._directory_client = directory_client
        self._secret = secret
        self._locate = locate
        self._verifier = RateLimitedVerifier()
        # Received message fragments, keyed by sender, then by message label, then by fragment number.
        self._fragments: dict[int, dict[bytes, dict[int, bytes]]] = {}
        # For each other authority: how many seconds our clock is ahead of its clock, and when that was
        # measured.
        self._clock_offsets: dict[int, tuple[float, float]] = {}
        self._unix_offset = host.unix_offset  # The setting of our clock that those figures refer to.
        self._clock_reported_at = -CLOCK_WARNING_INTERVAL_S
        self._leapt_at = -math.inf  # When our clock last jumped forwards.
        self._watched_at = now
        self._stalled_at = -math.inf  # When this process last stood still, or its clock jumped.
        self._clock_timer = host.timer(self._watch_own_clock, now)
        register_message_handler(host, links, MessageType.GOSSIP, self._on_message)

    def broadcast(self, signed_message: SignedMessage, now: float) -> None:
        """Sends a signed message to every authority except the message's author."""
        network = self._directory_client.network
        sender = network.authority_index(self._secret.public)
        if sender is None:
            return
        fragments = split_into_parts(signed_message.body, GOSSIP_FRAGMENT_SIZE) or [b""]
        label = bytes(
            [signed_message.subject, signed_message.author, len(fragments)]
        ) + signed_message.serial.to_bytes(8)
        label += signed_message.digest + signed_message.signature
        clock = int(self._host.unix_time(now)).to_bytes(8)
        messages = []
        for seat, member in enumerate(network.authorities):
            for number, fragment in enumerate(
                fragments if seat not in (sender, signed_message.author) else ()
            ):
                content = bytes([sender]) + clock + label + bytes([number]) + fragment
                messages.append((member, self._secret.sign(_bytes_to_sign(member, content)) + content))

        def send(now: float) -> None:
            for member, message in messages:
                link = self._links.connect(self._locate(member), member.key.link, now)
                link.set_message_weight(GOSSIP_QUEUE_WEIGHT)
                link.send_message(MessageType.GOSSIP, message, now)

        for copy in range(GOSSIP_COPIES_PER_MESSAGE):
            self._host.timer(
                send,
                now
                + self._directory_client.periods.step
                * RESEND_SPAN_STEP_FRACTION
                * copy
                / (GOSSIP_COPIES_PER_MESSAGE - 1),
            )

    def is_clock_outvoted(self, now: float) -> bool:
        """Whether some authority's clock disagrees with ours, and no majority is known to agree with it.

        Just after our clock has jumped forwards, none may disagree, so that no list is dated in the future.
        """
        network, periods = self._directory_client.network, self._directory_client.periods
        agrees = [abs(lead) < periods.step + CLOCK_SLACK_S for lead in self._recent_leads(now)]
        has_leapt = now - self._leapt_at < CLOCK_MEMORY_PERIODS * periods.consensus
        return not all(agrees) and (has_leapt or 1 + sum(agrees) < network.majority_size)

    def announce_clock(self, now: float) -> None:
        """Shows the others our time, which every message carries. One for serial 0 has no other effect."""
        network = self._directory_client.network
        if (seat := network.authority_index(self._secret.public)) is not None:
            subject, digest = SignatureSubject.LIST, bytes(DIGEST_SIZE)
            signature = self._secret.sign(statement_to_sign(subject, network, 0, digest))
            self.broadcast(SignedMessage(subject, 0, seat, digest, signature, b""), now)

    def _recent_leads(self, now: float) -> list[float]:
        self._follow_own_clock(now)
        lifetime = CLOCK_MEMORY_PERIODS * self._directory_client.periods.consensus
        return [lead for lead, then in self._clock_offsets.values() if now - then < lifetime]

    def _watch_own_clock(self, now: float) -> None:
        if self._has_stalled(now):
            self._stalled_at = now
        self._follow_own_clock(now)
        self._watched_at = now
        self._clock_timer.set(now + self._directory_client.periods.retry)

    def _has_stalled(self, now: float) -> bool:
        """Whether the regular check of our clock is overdue, as it is after the process has been paused."""
        return now > self._watched_at + self._directory_client.periods.retry + CLOCK_SLACK_S

    def _follow_own_clock(self, now: float) -> None:
        """Corrects the offsets for any change to our clock, and shows the others our time after a jump."""
        jump, self._unix_offset = self._host.unix_offset - self._unix_offset, self._host.unix_offset
        self._clock_offsets = {seat: (lead + jump, at) for seat, (lead, at) in self._clock_offsets.items()}
        if abs(jump) > self._directory_client.periods.step:
            self._leapt_at = now if jump > 0 else -math.inf
            self._stalled_at = now  # A suspension looks like a jump, though the clock is right afterwards.
            self.announce_clock(now)

    def clock_skew_warning(self, now: float) -> str | None:
        """Returns a rate-limited warning if most other authorities' clocks disagree with ours."""
        periods = self._directory_client.periods
        leads = self._recent_leads(now)
        # Messages that waited during a pause make their senders' clocks seem slow, until they are forgotten.
        forgotten_at = self._stalled_at + CLOCK_SLACK_S + CLOCK_MEMORY_PERIODS * periods.consensus
        if self._has_stalled(now) or now < forgotten_at:
            return None
        lead = median([0, *leads]) if len(leads) >= self._directory_client.network.majority_size else 0
        if (
            abs(lead) < periods.step + CLOCK_SLACK_S
            or now < self._clock_reported_at + CLOCK_WARNING_INTERVAL_S
        ):
            return None
        self._clock_reported_at = now
        how = "ahead of" if lead > 0 else "behind"
        return (
            f"this machine's clock is {abs(lead):.0f} s {how} the other directories':"
            " correct it, so that this directory can vote again"
        )

    def _on_message(self, link: Link, reader: Reader, now: float) -> None:
        network = self._directory_client.network
        signature, content = reader.take(SIGNATURE_SIZE), reader.read_remaining()
        reader = Reader(content)
        sender, clock, label = reader.uint(1), reader.uint(8), reader.take(11 + DIGEST_SIZE + SIGNATURE_SIZE)
        number, fragment = reader.uint(1), reader.read_remaining()
        subject, author, count = label[:3]
        seats, our_seat = len(network.authorities), network.authority_index(self._secret.public)
        if (
            max(sender, author) >= seats
            or subject not in tuple(SignatureSubject)
            or not number < count <= MAX_FRAGMENTS_PER_MESSAGE
        ):
            raise Malformed("gossip message has an invalid authority number, subject or fragment number")
        if len(fragment) > GOSSIP_FRAGMENT_SIZE:
            raise Malformed("gossip message is part of a vote that could be too large to forward")
        unfinished = self._fragments.setdefault(sender, {})
        if our_seat is None or number in unfinished.get(label, ()):
            return  # The fragment is a duplicate, or this node is no longer an authority.
        key = network.authorities[sender].key
        addressed = _bytes_to_sign(network.authorities[our_seat], content)
        if not self._verifier.is_genuine(key, addressed, signature, link.address, now):
            raise Malformed("gossip message is not signed by the authority that it names as sender")
        self.heard_from.add(key)
        self._follow_own_clock(now)
        self._clock_offsets[sender] = self._host.unix_time(now) - clock, now
        step = self._directory_client.periods.step
        if sum(now - then < step for _, then in self._clock_offsets.values()) >= seats - 1:
            self.on_heard(now)
        serial = int.from_bytes(label[3:11])
        # Bans belong to no period, so those that were sent just before this one began still count.
        slack_s = self._directory_client.periods.consensus * (subject == SignatureSubject.BANS)
        if not (self.is_timely(serial, now) or self.is_timely(serial + slack_s, now)):
            return
        fragments = unfinished.setdefault(label, {})
        fragments[number] = fragment
        evict_oldest_entries(unfinished, MAX_PARTIAL_MESSAGES_PER_SENDER)
        if len(fragments) == count:
            body = b"".join(fragments[number] for number in range(count))
            signed_message = _parse_and_verify(label, body, network)
            if subject != SignatureSubject.BANS:
                self.on_signed_message(signed_message, sender, now)
            elif sender == author:
                self.on_bans(signed_message, now)


def _bytes_to_sign(receiver: AuthorityInfo, content: bytes) -> bytes:
    return b"lanternfish gossip" + receiver.key.signing + content


def _parse_and_verify(label: bytes, body: bytes, network: Network) -> SignedMessage:
    reader = Reader(label)
    subject = SignatureSubject(reader.uint(1))
    author = reader.uint(1)
    _ = reader.uint(1)
    serial = reader.uint(8)
    signed_message = SignedMessage(
        subject, serial, author, reader.take(DIGEST_SIZE), reader.read_remaining(), body
    )
    whole = (
        hashlib.sha256(body).digest() == signed_message.digest
        if subject is not SignatureSubject.LIST
        else len(body) <= len(network.authorities)
    )
    if not whole or not network.authorities[author].key.verify_signature(
        signed_message.bytes_to_sign(network), signed_message.signature
    ):
        raise Malformed("vote or signature does not match what its author signed")
    return signed_message
