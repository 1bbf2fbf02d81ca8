"""Calls: how an authority finds out whether strangers can reach a relay.

A firewall lets in replies, and a relay that knocks has just opened the way for replies from the authority's
usual port. So a call leaves from a fresh port, which the relay has never sent anything to.

    CALL    an unused link index | mac | noise

To a relay a call is a cell for an unknown link, which every release answers with a RESET. RESETs are
rate-limited, so a flood of junk could leave calls unanswered. The mac lets a relay tell the two apart.
It covers the address that is called, because anybody can have their own address called in a relay's name.
"""

import hmac
from collections import deque
from collections.abc import Callable

from lanternfish.crypto import PrivateKey, derive
from lanternfish.directory.addresses import pack_address
from lanternfish.host import Host, TokenBucket, trim
from lanternfish.link import Links, handshake
from lanternfish.link.cell import INDEX_SIZE
from lanternfish.wire import Address

COPIES_PER_CALL = 2
MAX_UNANSWERED_CALLS = 16_384  # then the oldest call is forgotten

# What a relay grants each authority, in datagrams.
CALLS_PER_S = 4
CALL_BURST = 8
REMEMBERED_CALLS = 1024  # more than an eavesdropper can collect in a day


def call_secret(ours: PrivateKey, theirs: bytes) -> bytes:
    """The secret that one relay and one authority share. Raises `Malformed` if their key is unusable."""
    return derive(ours.exchange(theirs), b"lanternfish call")


def _call_prefix(secret: bytes, index: bytes, address: Address) -> bytes:
    return index + handshake.mac(secret, b"call", index + pack_address(address))


class CallRateLimiter:
    """A relay's ration for the calls of one authority, which neither replays nor other authorities use up."""

    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self._bucket = TokenBucket(CALL_BURST)
        self._answered: deque[bytes] = deque(maxlen=REMEMBERED_CALLS)  # indexes

    def admits(self, datagram: bytes, address: Address, now: float) -> bool:
        """Whether the datagram is a new call from this authority to our address, and may be answered."""
        index = datagram[:INDEX_SIZE]
        if not hmac.compare_digest(
            datagram[: INDEX_SIZE + handshake.MAC_SIZE], _call_prefix(self._secret, index, address)
        ):
            return False
        if self._answered.count(index) >= COPIES_PER_CALL or not self._bucket.take(CALLS_PER_S, now):
            return False
        self._answered.append(index)
        return True


class ReachabilityCalls:
    """An authority's calls that are waiting for an answer."""

    def __init__(self, host: Host, links: Links) -> None:
        self._host = host
        self._links = links
        self._unanswered: dict[bytes, Callable[[float], object]] = {}  # by index

    def call(self, address: Address, secret: bytes, on_answer: Callable[[float], object]) -> None:
        """Calls an address once. Nothing reports a call that goes unanswered."""
        index = self._links.new_index()
        self._unanswered[index] = on_answer
        trim(self._unanswered, MAX_UNANSWERED_CALLS)
        for _ in range(COPIES_PER_CALL):
            datagram = handshake.pad(_call_prefix(secret, index, address), self._host.random)
            self._host.fresh_port_outbox.append((datagram, address))

    def receive(self, datagram: bytes, now: float) -> bool:
        """Handles the datagram if it answers a call, and says whether it did."""
        if datagram[:INDEX_SIZE] not in self._unanswered or not handshake.read_reset(datagram):
            return False
        self._unanswered.pop(datagram[:INDEX_SIZE])(now)
        return True
