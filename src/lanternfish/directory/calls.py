"""Calls: the test packets by which an authority finds out whether strangers can reach a relay.

A firewall admits replies, so a relay that has contacted an authority can always receive from that authority's
usual port. A call is therefore sent from a fresh port, to which the relay has never sent anything.

    CALL    an unused link index | mac | noise

To a relay a call is a cell for an unknown link, which every release answers with a RESET. RESETs are
rate-limited, so a flood of junk could leave calls unanswered. The mac lets a relay tell a call from junk. The
mac covers the called address, because anybody can have their own address called in a relay's name.
"""

import hmac
from collections import deque
from collections.abc import Callable

from lanternfish.crypto import PrivateKey, derive_key
from lanternfish.directory.addresses import pack_address
from lanternfish.host import Host, TokenBucket, evict_oldest_entries
from lanternfish.link import Links
from lanternfish.link.cell import SESSION_INDEX_SIZE
from lanternfish.link.encrypted import handshake
from lanternfish.wire import Address

COPIES_PER_REACHABILITY_CALL = 2
MAX_UNANSWERED_CALLS = 16_384  # When more calls than this are unanswered, the oldest is forgotten.

# The rate and burst, in datagrams, at which a relay answers the calls of each authority.
REACHABILITY_CALLS_PER_S = 4
REACHABILITY_CALL_BURST = 8
# A relay remembers this many answered calls, to reject replays. An eavesdropper cannot collect this many in a
# day.
CALL_REPLAY_CACHE_SIZE = 1024


def reachability_call_secret(ours: PrivateKey, theirs: bytes) -> bytes:
    """Derives the secret shared by one relay and one authority.

    Raises `Malformed` if the other party's public key is invalid.
    """
    return derive_key(ours.exchange(theirs), b"lanternfish call")


def _call_prefix(secret: bytes, index: bytes, address: Address) -> bytes:
    return index + handshake.keyed_blake2s(secret, b"call", index + pack_address(address))


class ReachabilityCallFilter:
    """Limits the rate at which a relay answers one authority's reachability calls.

    Neither replayed calls nor other authorities can use up the limit.
    """

    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self._bucket = TokenBucket(REACHABILITY_CALL_BURST)
        # The link indexes of recently answered calls.
        self._answered: deque[bytes] = deque(maxlen=CALL_REPLAY_CACHE_SIZE)

    def admit_call(self, datagram: bytes, address: Address, now: float) -> bool:
        """Whether a datagram is a new call from this authority to our address, and within the rate limit."""
        index = datagram[:SESSION_INDEX_SIZE]
        if not hmac.compare_digest(
            datagram[: SESSION_INDEX_SIZE + handshake.MAC_SIZE], _call_prefix(self._secret, index, address)
        ):
            return False
        if self._answered.count(index) >= COPIES_PER_REACHABILITY_CALL or not self._bucket.try_take(
            REACHABILITY_CALLS_PER_S, now
        ):
            return False
        self._answered.append(index)
        return True


class ReachabilityCalls:
    """Sends an authority's reachability calls to relays, and matches the answers to them."""

    def __init__(self, host: Host, links: Links) -> None:
        self._host = host
        self._links = links
        # The callback of each unanswered call, by the link index that the call used.
        self._unanswered: dict[bytes, Callable[[float], object]] = {}

    def call(self, address: Address, secret: bytes, on_answer: Callable[[float], object]) -> None:
        """Sends one reachability call to an address. If no answer arrives, no callback is made."""
        index = self._links.new_session_index()
        self._unanswered[index] = on_answer
        evict_oldest_entries(self._unanswered, MAX_UNANSWERED_CALLS)
        for _ in range(COPIES_PER_REACHABILITY_CALL):
            datagram = handshake.pad_to_cell_size(_call_prefix(secret, index, address), self._host.random)
            self._host.fresh_port_outbox.append((datagram, address))

    def receive(self, datagram: bytes, now: float) -> bool:
        """Handles a datagram if it answers a reachability call. Returns whether it did."""
        if datagram[:SESSION_INDEX_SIZE] not in self._unanswered or not handshake.read_link_reset(datagram):
            return False
        self._unanswered.pop(datagram[:SESSION_INDEX_SIZE])(now)
        return True
