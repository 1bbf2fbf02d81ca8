"""Limits what one visitor can take of a gateway. Visitors are told apart by address, in memory only."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Collection
from functools import lru_cache
from ipaddress import IPv4Address, IPv6Address, ip_address

from aiohttp import web

from lanternfish.daemon.page.connection_limiter import ConnectionLimiter, is_open
from lanternfish.host.bounds import TokenBucket, evict_oldest_entries
from lanternfish.system import tcp

MAX_VISITORS = 4096  # Beyond this, the allowance of the visitor who has been away longest is forgotten.
MAX_REQUESTS_AT_ONCE = 24  # A visitor's further requests are refused. One browser makes six.
# A visitor who asks faster than this waits.
REQUESTS_PER_S, REQUEST_BURST = 30, 200
BURST_BYTES = 8_000_000
# A connection ends if its visitor has taken nothing for this long. Browsers can resume a download.
STALLED_AFTER_S = 120
STALL_CHECKS = 24  # How often a connection is looked at in that time.

IpAddress = IPv4Address | IPv6Address


class Visitor:
    """One visitor's allowance of requests and of bytes."""

    def __init__(self, bytes_per_s: float) -> None:
        self.requests = 0  # How many are in progress.
        self.one_query = asyncio.Lock()  # Everybody's searches and listings share a thread.
        self._bytes_per_s = bytes_per_s
        self._asked, self._sent = TokenBucket(REQUEST_BURST), TokenBucket(BURST_BYTES)

    async def wait_to_ask(self) -> None:
        await _pay(self._asked, REQUESTS_PER_S, 1)

    async def wait_to_receive(self, size: int) -> None:
        await _pay(self._sent, self._bytes_per_s, size)


class Visitors:
    """The recent visitors. Only a proxy on this machine, or one of `proxies`, may say who a visitor is."""

    def __init__(self, bytes_per_s: float, proxies: Collection[IpAddress]) -> None:
        self._bytes_per_s = bytes_per_s
        self._proxies = proxies
        self._known: dict[bytes, Visitor] = {}

    def of(self, request: web.Request) -> Visitor:
        address = _parse_address(request.remote or "::")
        if address.is_loopback or address in self._proxies:
            # The proxy appends the last address. Any before it are the visitor's own claims.
            with contextlib.suppress(ValueError):
                forwarded = ",".join(request.headers.getall("X-Forwarded-For", ()))
                address = _parse_address(forwarded.rpartition(",")[2].strip())
        key = _subscriber(address)
        self._known[key] = visitor = self._known.pop(key, None) or Visitor(self._bytes_per_s)
        evict_oldest_entries(self._known, MAX_VISITORS)
        return visitor


class VisitorConnections(ConnectionLimiter):
    """Ends stalled connections, and makes room at the cost of the visitor who has the most."""

    def admit(self, transport: asyncio.Transport) -> None:
        # The kernel would take megabytes at a time, which hides the progress of a slow visitor.
        tcp.limit_unsent_bytes(transport.get_extra_info("socket"))
        _end_when_stalled(transport)
        super().admit(transport)

    def choose_victim(self, is_kept: dict[asyncio.BaseTransport, bool]) -> asyncio.BaseTransport:
        """Returns that visitor's oldest connection, an idle one if there is any."""
        peers = {one: _subscriber_at((one.get_extra_info("peername") or ["::"])[0]) for one in is_kept}
        counts = Counter(peers.values())
        return max(is_kept, key=lambda one: (counts[peers[one]], not is_kept[one]))


def _end_when_stalled(transport: asyncio.Transport, backlog: int = 0, checks: int = 0) -> None:
    """Watches a connection for as long as it lasts, which may be longer than its last request."""
    if is_open(transport):
        unsent = transport.get_write_buffer_size()
        checks = checks + 1 if unsent and unsent == backlog else 0
        if checks < STALL_CHECKS:
            loop = asyncio.get_running_loop()
            loop.call_later(STALLED_AFTER_S / STALL_CHECKS, _end_when_stalled, transport, unsent, checks)
        else:
            tcp.reset_on_close(transport.get_extra_info("socket"))
            transport.abort()


def _parse_address(text: str) -> IpAddress:
    """A socket that listens for both families writes IPv4 addresses as IPv6 ones."""
    address = ip_address(text)
    return getattr(address, "ipv4_mapped", None) or address


@lru_cache(MAX_VISITORS)
def _subscriber_at(host: str) -> bytes:
    return _subscriber(_parse_address(host))


def _subscriber(address: IpAddress) -> bytes:
    """On the internet, whoever has one IPv6 address has the 2**64 beside it."""
    return address.packed[:8] if address.is_global else address.packed


async def _pay(bucket: TokenBucket, per_second: float, amount: float) -> None:
    debt = amount - bucket.available_tokens(per_second, time.monotonic())
    bucket.spend(amount)
    try:
        await asyncio.sleep(max(0, debt) / per_second)
    except asyncio.CancelledError:
        bucket.spend(-amount)  # The visitor has left, and gets nothing.
        raise
