"""Answers datagrams that belong to no link: accepts new links, and defends against handshake floods.

No answer is longer than the datagram that caused it, so the node cannot be used to amplify a flood. Under
load, the sender of a HELLO must first echo a cookie, which proves its address and allows a rate limit per
address. A handshake becomes a link only when a cell encrypted with its keys arrives. Until then it occupies
one entry in a small table.
"""

import hmac
from collections.abc import Callable
from dataclasses import dataclass

from lanternfish.crypto import PrivateKey, derive_key, hybrid
from lanternfish.host import Host, TokenBucket, budget, evict_oldest_entries
from lanternfish.link.cell import CELL_WIRE_BYTES, SESSION_INDEX_SIZE
from lanternfish.link.encrypted import handshake, probe
from lanternfish.link.encrypted.session import Session
from lanternfish.link.encrypted.streams import StreamAddress
from lanternfish.link.scheduling.uplink import Uplink
from lanternfish.link.sources import SharedRation, Source, UnprovenRation, household_of, netblock_of
from lanternfish.wire import Address, Malformed

# The rate limits on handshakes, each of which takes about 0.2 ms of processor time. An address is "proven"
# once it has echoed a cookie.
UNPROVEN_HANDSHAKES_PER_S = 50  # Above this rate of handshakes, initiators must first echo a cookie.
PROVEN_HANDSHAKES_PER_S = 500
HANDSHAKES_PER_NETBLOCK_PER_S = 4
HANDSHAKE_BURST = 256
HANDSHAKE_BURST_PER_NETBLOCK = 16
REQUIRE_COOKIES_ABOVE_CPU_LOAD = 0.95

# The largest fraction of the uplink that each kind of answer may use.
# Handshake replies may use this fraction for proven addresses, and the same again for unproven addresses.
REPLY_UPLINK_FRACTION = 0.1
COOKIE_UPLINK_FRACTION = 0.2
RESET_UPLINK_FRACTION = 0.02
IDLE_PONG_UPLINK_FRACTION = 0.05

# The answers to pings that all the links of one netblock may have sent ahead of the circuits. That is as many
# as two links need when both suspect that this node is dead.
PONGS_PER_NETBLOCK_PER_S = 24
PONG_BURST_PER_NETBLOCK = 48
MAX_PINGING_NETBLOCKS = 512  # Beyond this many, the netblock that has not pinged for longest is forgotten.

COOKIE_ROTATION_PERIOD_S = 120

# Stateless-reset tokens change at this interval, because anybody can collect them. Until it next rekeys, a
# link that was opened before the change can detect a restart of its neighbour only by a timeout.
RESET_TOKEN_PERIOD_S = 86_400

# When the table of half-open links or of netblocks is full, its oldest entry is dropped.
MAX_HALF_OPEN_LINKS = budget.HALF_OPEN_LINKS.max_entries
MAX_TRACKED_NETBLOCKS = 2 * MAX_HALF_OPEN_LINKS


@dataclass(frozen=True, slots=True, repr=False)
class HalfOpenLink:
    """A handshake that has been answered, but whose initiator has not yet sent a cell with the new keys."""

    session: Session
    address: Address
    hello_mac: bytes
    reply: bytes
    since: float


class LinkAcceptor:
    """Performs the responder's side of link handshakes, with cookies, rate limits and stateless resets."""

    def __init__(
        self,
        host: Host,
        identity: PrivateKey,
        uplink: Uplink,
        new_index: Callable[[], bytes],
        is_relay: Callable[[Address], bool],
        is_busy: Callable[[], bool],
        testing: bool,
    ) -> None:
        self.identity = identity
        # The answered handshakes that are not yet links, by the local session index.
        self.half_open: dict[bytes, HalfOpenLink] = {}
        # A callback that recognises an authority's reachability call. A call is answered with a RESET even
        # when a flood has exhausted the rate limit on RESETs.
        self.admits_call: Callable[[bytes, float], bool] = lambda datagram, now: False
        self._host = host
        self._uplink = uplink
        self._new_index = new_index
        self._is_relay = is_relay
        self._is_busy = is_busy
        self._testing = testing
        # Half-open links by HELLO and source address. Including the address stops a HELLO that is replayed
        # from elsewhere from obtaining the original's reply.
        self._by_hello: dict[tuple[bytes, Address], HalfOpenLink] = {}
        # The key for reset tokens is derived from the node's identity, so that the tokens stay valid after a
        # restart.
        self._reset_key = derive_key(identity.secret, b"lanternfish reset")
        self._cookie_key = host.random.randbytes(32)
        self._netblocks: dict[str, TokenBucket] = {}
        self._unproven = TokenBucket(HANDSHAKE_BURST)
        self._proven = SharedRation(HANDSHAKE_BURST)
        # The token buckets for each kind of answer. Their burst sizes are in cells.
        self._unproven_replies = TokenBucket(128)
        self._proven_replies = SharedRation(64)
        self._cookies = UnprovenRation(32)
        self._resets = UnprovenRation(32)
        self._idle_pongs = TokenBucket(128)
        self._pongs: dict[str, TokenBucket] = {}

    def receive(self, datagram: bytes, source: Address, now: float) -> None:
        index = datagram[:SESSION_INDEX_SIZE]
        hello = handshake.read_link_hello(self.identity.public, datagram)
        if hello is None:
            self._host.drops["unknown link"] += 1
            if self._may_send_reset(source, now) or self.admits_call(datagram, now):
                self._answer(handshake.encode_link_reset(index, self._token(index, now)), source, now)
            return
        known = self._by_hello.get((hello.mac, source))
        period = int(now // COOKIE_ROTATION_PERIOD_S)
        if any(hmac.compare_digest(hello.cookie, self._cookie(source, at)) for at in (period, period - 1)):
            if not self._admits_proven(source, now):
                self._host.drops["too many handshakes"] += 1
                return
        elif not self._admits_unproven(known is not None, now):
            self._host.drops["handshake without cookie"] += 1
            if self._may_send_cookie(source, now):
                self._answer(
                    handshake.encode_cookie_reply(hello.message, self._cookie(source, period)), source, now
                )
            return
        try:
            known = known or self._open(hello, source, now)
        except Malformed:
            self._host.drops["bad handshake"] += 1
            return
        self._answer(index + known.reply, source, now)

    def source_at(self, address: Address) -> Source:
        """Returns the source of a neighbour that is known only by its address."""
        return address if self._is_relay(address) else netblock_of(address, self._testing)

    def answer_probe(self, datagram: bytes, source: Address, now: float) -> bool:
        """Answers a datagram if it is a path-MTU PROBE. Returns whether it was one."""
        answer = probe.mtu_probe_answer(self.identity.public, datagram)
        if answer and self._may_send_reset(source, now):
            self._uplink.send_handshake(answer, source, now)
        return bool(answer)

    def answer_handshake(self, prologue: bytes, message: bytes, now: float) -> tuple[Session, bytes]:
        """Performs the responder's half of a handshake. Raises `Malformed` if the message is invalid."""
        index = self._new_index()
        payload = index + self._token(index, now)
        keys, reply = hybrid.answer_hybrid_handshake(
            self.identity, prologue, message, payload, self._host.random
        )
        return Session(keys, index, message[:SESSION_INDEX_SIZE]), reply

    def send_path_challenge(self, cell: bytes, old: Address, address: Address, now: float) -> None:
        """Sends a path challenge to an address that a link's neighbour may have moved to from `old`."""
        if self._proven_replies.try_take(self.source_at(old), self._cells_per_s(REPLY_UPLINK_FRACTION), now):
            self._uplink.send_handshake(cell, address, now)

    def charge_ping(self, netblock: str, now: float) -> bool:
        """Charges a ping to its netblock, and returns whether the answer may go ahead of the circuits."""
        bucket = self._pongs.pop(netblock, None) or TokenBucket(PONG_BURST_PER_NETBLOCK)
        self._pongs[netblock] = bucket
        evict_oldest_entries(self._pongs, MAX_PINGING_NETBLOCKS)
        return bucket.try_take(PONGS_PER_NETBLOCK_PER_S, now)

    def may_answer_idle_ping(self, address: Address, now: float) -> bool:
        """Whether the rate limit allows answering a ping on a link that carries no circuits."""
        return self._is_relay(address) or self._within_rate_limit(
            self._idle_pongs, IDLE_PONG_UPLINK_FRACTION, now
        )

    def forget_half_open_link(self, index: bytes) -> None:
        entry = self.half_open.pop(index)
        del self._by_hello[entry.hello_mac, entry.address]

    def _open(self, hello: handshake.LinkHello, source: Address, now: float) -> HalfOpenLink:
        session, reply = self.answer_handshake(handshake.LINK_NOISE_PROLOGUE, hello.message, now)
        if len(self.half_open) >= MAX_HALF_OPEN_LINKS:
            self.forget_half_open_link(next(iter(self.half_open)))
        entry = HalfOpenLink(session, source, hello.mac, reply, now)
        self.half_open[session.index] = self._by_hello[hello.mac, source] = entry
        return entry

    def _admits_unproven(self, repeat: bool, now: float) -> bool:
        if not repeat and (
            self._host.load > REQUIRE_COOKIES_ABOVE_CPU_LOAD
            or self._is_busy()
            or not self._unproven.try_take(UNPROVEN_HANDSHAKES_PER_S, now)
        ):
            return False
        return self._within_rate_limit(self._unproven_replies, REPLY_UPLINK_FRACTION, now)

    def _admits_proven(self, source: Address, now: float) -> bool:
        if not self._is_relay(source):
            netblock = netblock_of(source, self._testing)
            # An IPv6 household has the limit to itself, and its /48 has twice that, so one cannot spend all.
            limits = [(netblock, 1)]
            if household := household_of(source):
                limits = [(f"{netblock} {household}", 1), (netblock, 2)]
            if self._is_busy() or not all(self._take_handshake(*limit, now) for limit in limits):
                return False
        charged = self.source_at(source)
        return self._proven.try_take(charged, PROVEN_HANDSHAKES_PER_S, now) and self._proven_replies.try_take(
            charged, self._cells_per_s(REPLY_UPLINK_FRACTION), now
        )

    def _take_handshake(self, payer: str, shares: int, now: float) -> bool:
        if payer not in self._netblocks:
            self._netblocks[payer] = TokenBucket(shares * HANDSHAKE_BURST_PER_NETBLOCK)
        bucket = self._netblocks[payer] = self._netblocks.pop(payer)
        evict_oldest_entries(self._netblocks, MAX_TRACKED_NETBLOCKS)
        return bucket.try_take(shares * HANDSHAKES_PER_NETBLOCK_PER_S, now)

    def _may_send_cookie(self, address: Address, now: float) -> bool:
        return self._cookies.try_take(self.source_at(address), self._cells_per_s(COOKIE_UPLINK_FRACTION), now)

    def _may_send_reset(self, address: Address, now: float) -> bool:
        return self._resets.try_take(self.source_at(address), self._cells_per_s(RESET_UPLINK_FRACTION), now)

    def _within_rate_limit(self, bucket: TokenBucket, fraction: float, now: float) -> bool:
        return bucket.try_take(self._cells_per_s(fraction), now)

    def _cells_per_s(self, uplink_fraction: float) -> float:
        return uplink_fraction * self._uplink.rate / CELL_WIRE_BYTES

    def _answer(self, start: bytes, address: Address, now: float) -> None:
        self._uplink.send_handshake(handshake.pad_to_cell_size(start, self._host.random), address, now)

    def _cookie(self, address: Address, period: int) -> bytes:
        label = b"stream" if type(address) is StreamAddress else b"address"
        return handshake.keyed_blake2s(
            self._cookie_key, label, f"{period} {address[0]} {address[1]}".encode()
        )

    def _token(self, index: bytes, now: float) -> bytes:
        day = int(self._host.unix_time(now) // RESET_TOKEN_PERIOD_S)
        return handshake.keyed_blake2s(
            self._reset_key, b"token", index + day.to_bytes(8), handshake.RESET_TOKEN_SIZE
        )
