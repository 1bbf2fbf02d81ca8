"""The links that neighbours have opened to a node, and which of them gives way when there is no room."""

import itertools
import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Protocol

from lanternfish.host import Host, budget
from lanternfish.link.encrypted.late_arrivals import LateArrivals
from lanternfish.link.encrypted.link import Link
from lanternfish.link.encrypted.sealed import SealedLink
from lanternfish.link.sources import IPV6_HOUSEHOLD_BITS, Source, ipv6_number_of, subnet_of
from lanternfish.wire import Address

# The limit on incoming links. In a full table, `_loser_in_full_table` chooses which link gives way.
MAX_INCOMING_LINKS = budget.INCOMING_LINKS.max_entries
# The limit for each source, listed relays included. It is generous because many users may share one address
# behind NAT. At the limit, `_loser_in_full_source` chooses which of the source's own links gives way.
MAX_INCOMING_LINKS_PER_NETBLOCK = 128
MAX_EVICTION_CANDIDATES = 128
# A search of the whole table takes about 2 ms, so a flood of handshakes must not cause one each.
FAILED_SEARCH_PAUSE_S = 1.0
# An idle link that was heard this recently may be a newcomer's, which is about to carry its first circuit.
RECENTLY_HEARD_S = 10.0
# The links of listed relays are protected from eviction, up to this fraction of the link table. The rest of
# the table stays available to other nodes, such as users and authorities.
MAX_PROTECTED_LINKS_FRACTION = 0.75


def close_oldest(
    links: Collection[SealedLink], is_idle: Callable[[SealedLink], bool], limit: float, now: float
) -> None:
    """Closes the oldest idle links until no more than `limit` links remain."""
    for link in list(itertools.islice(filter(is_idle, links), math.ceil(max(0, len(links) - limit)))):
        link.close(now)


class KnownRelays(Protocol):
    """Says which links belong to listed relays, and may therefore be protected from eviction."""

    is_relay: Callable[[Address], bool]
    is_outbound_relay: Callable[[bytes], bool]
    protects_relay_links: bool
    standing: dict[bytes, Link]


class IncomingLinks(Collection[SealedLink]):
    """A bounded table of links, each of which is charged to the source that opened it."""

    def __init__(self, host: Host, relays: KnownRelays) -> None:
        self._host = host
        self._relays = relays
        # The links, oldest first, each with its opener's address, source and IPv6 number.
        self._links: dict[SealedLink, tuple[Address, Source, int]] = {}
        self._by_source: dict[Source, dict[SealedLink, None]] = {}
        self._links_per_subnet: Counter[Source] = Counter()  # Listed relays are not counted.
        self._late_arrivals = LateArrivals()
        self._newest_by_address: dict[Address, SealedLink] = {}
        # The relays' links that are protected from eviction when the table is full.
        self._protected: set[SealedLink] = set()
        self._may_search_table_at = -math.inf

    def __len__(self) -> int:
        return len(self._links)

    def __contains__(self, link: object) -> bool:
        return link in self._links

    def __iter__(self) -> Iterator[SealedLink]:
        return iter(self._links)

    def __reversed__(self) -> Iterator[SealedLink]:
        return reversed(self._links)

    def from_source_of(self, link: SealedLink) -> Collection[SealedLink]:
        return self._by_source[self._links[link][1]]

    def add(self, link: SealedLink, opened_from: Address, source: Source) -> None:
        """Adds a link for which `make_room` has found a place."""
        self._links[link] = opened_from, source, ipv6_number_of(opened_from)
        self._by_source.setdefault(source, {})[link] = None
        self._count_in_subnet(source, 1)
        self._newest_by_address[opened_from] = link

    def remove(self, link: SealedLink) -> None:
        self._protected.discard(link)
        opened_from, source, _ = self._links.pop(link)
        if self._newest_by_address.get(opened_from) is link:
            del self._newest_by_address[opened_from]
        del self._by_source[source][link]
        if not self._by_source[source]:
            del self._by_source[source]
        self._count_in_subnet(source, -1)

    def shrink_to_memory_limit(self, now: float) -> None:
        close_oldest(self._links, self._is_idle, MAX_INCOMING_LINKS * self._host.room, now)

    def _count_in_subnet(self, source: Source, change: int) -> None:
        if isinstance(source, str):
            self._links_per_subnet[subnet := subnet_of(source)] += change
            if not self._links_per_subnet[subnet]:
                del self._links_per_subnet[subnet]

    def _is_idle(self, link: SealedLink) -> bool:
        """Whether a link may be closed to make room for another."""
        return not (link.circuits or link.standing or self._protect_from_eviction(link))

    def _protect_from_eviction(self, link: SealedLink) -> bool:
        """Protects a listed relay's link from eviction, if the quota allows.

        Returns whether the link is protected.
        """
        self._protected.discard(link)
        key = link.neighbour_key
        has_place = len(self._protected) < MAX_PROTECTED_LINKS_FRACTION * MAX_INCOMING_LINKS * self._host.room
        is_standing = self._relays.standing.get(key) is link and self._relays.is_outbound_relay(key)
        is_newest = self._relays.protects_relay_links and self._newest_by_address.get(link.address) is link
        if has_place and (is_standing or (is_newest and self._relays.is_relay(link.address))):
            self._protected.add(link)
        return link in self._protected

    def make_room(self, source: Source, address: Address, now: float) -> bool:
        """Closes a link if that is needed for `source` to have one more. Returns whether there is room."""
        own = self._by_source.get(source, {})
        if len(own) >= MAX_INCOMING_LINKS_PER_NETBLOCK:
            loser = self._loser_in_full_source(own, address)
        elif len(self._links) >= int(MAX_INCOMING_LINKS * self._host.room):
            loser = self._loser_in_full_table(source, now)
        else:
            return True
        if loser:
            loser.close(now)
        return loser is not None

    def _loser_in_full_source(self, links: Collection[SealedLink], address: Address) -> SealedLink | None:
        """Chooses the link that gives way to a newcomer at `address` among those of its own source.

        That is the oldest idle link, or else the least used link of the household that holds the most.
        """
        if idle := next(filter(self._is_idle, links), None):
            return idle
        own = ipv6_number_of(address)
        for bits in IPV6_HOUSEHOLD_BITS:
            groups: dict[int, list[SealedLink]] = {}
            for link in links:
                groups.setdefault(self._links[link][2] >> 128 - bits, []).append(link)
            most, links = max(groups.values(), key=len), groups.get(own >> 128 - bits, [])
            if len(most) > len(links) + 1:
                return self._least_used(most)
            if not links:
                break
        return None

    def _loser_in_full_table(self, newcomer: Source, now: float) -> SealedLink | None:
        """Chooses the link that gives way to a source, if any does.

        The first choice is an idle link that has been silent for some time. The second is the least used link
        of the source that holds the most. The third, only for a newcomer's first link, is a late arrival's
        in the subnet that has the most of them. The next is any idle link of a source that holds more than
        the newcomer, in a subnet that holds no fewer. The last is the late arrival's whose turn has ended.
        """
        held, held_nearby = (
            len(self._by_source.get(newcomer, ())),
            self._links_per_subnet[subnet_of(newcomer)],
        )
        just_used = None
        for link in list(itertools.islice(self._links, MAX_EVICTION_CANDIDATES)):
            if self._is_idle(link):
                if now - link.heard_at >= RECENTLY_HEARD_S:
                    return link
                count = len(self._by_source[holder := self._links[link][1]])
                if count > held and max(count, self._links_per_subnet[subnet_of(holder)]) >= held_nearby:
                    just_used = just_used or link
            # The link moves to the back, so that the next eviction search examines other links.
            self._links[link] = self._links.pop(link)
        if silent := self._silent_idle_link(now):
            return silent
        most = max(self._by_source.values(), key=len, default={})
        loser = self._least_used(most if len(most) > held + 1 else ())
        if loser or held:
            return loser or just_used
        return (
            self._first_loser(self._late_arrivals.in_largest_subnet(self._by_source, newcomer))
            or just_used
            or self._first_loser(self._late_arrivals.at_end_of_turn(self._by_source, newcomer, now))
        )

    def _silent_idle_link(self, now: float) -> SealedLink | None:
        """Searches the whole table for a long-silent idle link, unless such a search has just failed."""
        if now >= self._may_search_table_at:
            for link in self._links:
                is_silent = now - link.heard_at >= RECENTLY_HEARD_S
                if is_silent and link not in self._protected and self._is_idle(link):
                    return link
            self._may_search_table_at = now + FAILED_SEARCH_PAUSE_S
        return None

    def _first_loser(self, sources: Iterable[Source]) -> SealedLink | None:
        return next(filter(None, (self._least_used(self._by_source[source]) for source in sources)), None)

    def _least_used(self, links: Iterable[SealedLink]) -> SealedLink | None:
        exposed = (link for link in links if not self._protect_from_eviction(link))
        return min(exposed, key=lambda link: (bool(link.circuits), link.heard_at), default=None)
