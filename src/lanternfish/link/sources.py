"""Sources: the parties to which a node charges what its neighbours use, and the rate limits on them.

A source is a listed relay, an IPv4 address or an IPv6 /48. `Links.source_of` names the source of a link.
Many sources are cheapest to get in one subnet, so where sources hold equally much, subnets are compared.
"""

import ipaddress
import math

from lanternfish.host import TokenBucket, budget, evict_oldest_entries
from lanternfish.wire import Address

# A listed relay's address, a listed outbound-only relay's key, or the netblock of anybody else.
Source = Address | bytes | str

IPV6_NETBLOCK_BYTES = 6  # Providers give one subscriber up to a /48.
IPV6_SUBNET_BYTES = 4  # A provider gets at least a /32.
IPV6_HOUSEHOLD_BITS = 56, 64  # Other providers divide a /48 among subscribers, and give each one of these.

# A ration remembers this many sources, and forgets the one that it served longest ago.
MAX_SOURCES_PER_RATION = budget.HALF_OPEN_LINKS.max_entries // 4
# What a source has taken from a ration counts against it for about this long.
RATION_MEMORY_S = 2.0


def netblock_of(address: Address, testing: bool = False) -> str:
    """Returns the block of addresses that one party is assumed to control.

    That is an IPv4 address, an IPv6 /48, or a single port on a testing network.
    """
    if testing:
        return f"{address[0]} {address[1]}"
    if ":" not in address[0]:
        return address[0]
    ip = ipaddress.IPv6Address(address[0])
    return str(ip.ipv4_mapped or ip.packed[:IPV6_NETBLOCK_BYTES].hex())


def subnet_of(source: Source) -> Source:
    """Returns the IPv4 /16 or IPv6 /32 of a netblock. A relay, or a port on a testing network, is its own."""
    if not isinstance(source, str) or " " in source:
        return source
    return source.rsplit(".", 2)[0] if "." in source else source[: 2 * IPV6_SUBNET_BYTES]


def ipv6_number_of(address: Address) -> int:
    """Returns an IPv6 address as a number. That is zero for IPv4, where a netblock has no households."""
    return int(ipaddress.IPv6Address(address[0])) if ":" in address[0] else 0


def household_of(address: Address) -> int:
    """Returns an IPv6 address's /56 as a number, and zero for IPv4."""
    return ipv6_number_of(address) >> 128 - IPV6_HOUSEHOLD_BITS[0]


class SharedRation:
    """One rate limit for all sources, under which those that have lately taken the most are refused first.

    The more a source has taken, the more of the burst it must leave for the others. This is the dynamic
    threshold of Choudhury and Hahne. One source alone can take the whole rate, and half of the burst or more.
    """

    __slots__ = ("_bucket", "_taken")

    def __init__(self, burst: float) -> None:
        self._bucket = TokenBucket(burst)
        self._taken: dict[Source, tuple[float, float]] = {}  # A decaying count, and the time of that count.

    def try_take(self, source: Source, per_second: float, now: float, spare_fraction: float = 0) -> bool:
        """Removes one token if `source` may have one, and returns whether it did.

        The source must leave `spare_fraction` of the burst on top of what its own use requires.
        """
        count, then = self._taken.get(source, (0.0, now))
        count *= math.exp((then - now) / RATION_MEMORY_S)
        burst = self._bucket.burst
        must_leave = burst * (spare_fraction + count / (burst + per_second * RATION_MEMORY_S))
        if self._bucket.available_tokens(per_second, now) < 1 + must_leave:
            return False
        self._bucket.spend()
        self._taken.pop(source, None)
        self._taken[source] = count + 1, now
        evict_oldest_entries(self._taken, MAX_SOURCES_PER_RATION)
        return True


class AllowancePerSource:
    """A rate limit that each source has to itself, so that no source can spend or observe another's."""

    __slots__ = ("_burst", "_full_at", "_max_sources", "_per_second")

    def __init__(self, burst: float, per_second: float, max_sources: int) -> None:
        """Beyond `max_sources`, the source that asked longest ago is forgotten."""
        self._burst, self._per_second, self._max_sources = burst, per_second, max_sources
        self._full_at: dict[Source, float] = {}

    def has_token(self, source: Source, now: float) -> bool:
        return (self._full_at.get(source, now) - now) * self._per_second <= self._burst - 1

    def try_take(self, source: Source, now: float) -> bool:
        """Removes one of the source's tokens if it has one, and returns whether it did."""
        has_token = self.has_token(source, now)
        full_at = max(self._full_at.pop(source, now), now)
        self._full_at[source] = full_at + has_token / self._per_second
        evict_oldest_entries(self._full_at, self._max_sources)
        while self._full_at[oldest := next(iter(self._full_at))] < now:
            del self._full_at[oldest]
        return has_token


class UnprovenRation:
    """A rate limit on answers to addresses that may be forged.

    Half of the answers are shared fairly among sources, and the other half go to whoever asks first. With
    fair shares alone, a forger could use up a victim's share.
    """

    __slots__ = ("_first_come", "_shared")

    def __init__(self, burst: float) -> None:
        self._first_come = TokenBucket(burst / 2)
        self._shared = SharedRation(burst / 2)

    def try_take(self, source: Source, per_second: float, now: float) -> bool:
        return self._first_come.try_take(per_second / 2, now) or self._shared.try_take(
            source, per_second / 2, now
        )
