"""Chooses whom a directory client asks for the consensus, and over which version of IP.

A user's sources are its own guards. A user asks the authorities only if it has no consensus, or gets no
answer from any guard. After a round without answers, the user also tries the authorities' IPv6 addresses. It
uses IPv6 for as long as only that answers, if it can have guards there, and goes on trying IPv4 in every
round.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from lanternfish.directory.addresses import is_ipv6
from lanternfish.directory.client.connectivity import Connectivity
from lanternfish.directory.client.holder import ListHolder
from lanternfish.directory.periods import HOUR
from lanternfish.directory.relays import Relay, Side, relay_id
from lanternfish.host import Host
from lanternfish.wire import Address

SILENT_ROUNDS_BEFORE_AUTHORITIES = 2
# When an authority is too busy to serve the consensus, a relay asks this many other relays instead.
FALLBACK_RELAYS_ASKED = 3
# It does the same if its list is this old and no authority answers, since all may have been replaced.
LONG_ABSENCE_S = 3 * HOUR

# A node's network address, and the public key with which to open a link to it.
AddressAndKey = tuple[Address, bytes]


@dataclass(slots=True)
class RoundSources:
    """The sources of one round of requests."""

    untried: list[AddressAndKey] = field(default_factory=list)  # The last is asked first.
    # Those that are asked too, if no usual source has answered by then: authorities, or a relay's colleagues.
    last_resorts: list[AddressAndKey] = field(default_factory=list)
    guard_keys: list[bytes] = field(default_factory=list)
    further_guards: list[AddressAndKey] = field(default_factory=list)  # See `add_further_guards`.
    has_both_families: bool = False  # Whether the round tries both IPv4 and IPv6.


class SourceChooser:
    """Draws up the sources of each round. `DirectoryClient` describes `caches` and `authorities`."""

    def __init__(
        self,
        host: Host,
        held: ListHolder,
        connectivity: Connectivity,
        caches: Callable[[float], list[Relay] | None] | None,
        authorities: Callable[[], list[AddressAndKey]] | None,
    ) -> None:
        self.is_user = caches is not None
        self.is_authority = authorities is not None
        self.sides_in_use: Callable[[], list[Side]] = lambda: [Side.DOWNLOAD]  # A user's node sets this.
        self.answering_guards: Callable[[float], list[Relay]] = lambda now: []  # And this.
        # Whether the machine began with a route to IPv4, or has had an answer there. The first round sets it.
        self._has_had_ipv4: bool | None = None
        self._host = host
        self._held = held
        self._connectivity = connectivity
        self._caches = caches
        self._authorities = authorities or self.listed_authorities
        self._authorities_at = -math.inf  # A user who has guards does not ask an authority before this time.

    def guards(self, now: float) -> list[Relay] | None:
        """Returns a user's guards, or None while the user is idle."""
        return self._caches(now) if self._caches else []

    def for_round(self, preferred: Address | None, now: float) -> RoundSources:
        chosen = RoundSources()
        chosen.untried = self._with_ipv4_addresses(self._usual_sources(chosen, now), chosen)
        self._host.random.shuffle(chosen.untried)
        chosen.untried.sort(key=lambda source: source[0] == preferred)
        if self._connectivity.was_refused_as_busy and not self._held.current:
            # Only one authority is asked, because the handshakes of many waiting users are enough to overload
            # an authority.
            del chosen.untried[1:]
        return chosen

    def add_further_guards(self, chosen: RoundSources, now: float) -> bool:
        """Adds the guards that answer but are not in use, ahead of any authority. Says whether it has."""
        unasked = (
            (one.address, one.key) for one in self.answering_guards(now) if one.key not in chosen.guard_keys
        )
        further = [source for source in unasked if source not in chosen.further_guards]
        chosen.further_guards += further
        chosen.untried += further
        return bool(further)

    def other_relays(self) -> list[AddressAndKey]:
        """Returns a few relays for a relay to ask, because the authorities are busy or gone.

        A relay need not hide its address, and the relays together have more bandwidth than the authorities.
        """
        if self.is_user or not (self._held.current and self._held.current.relays):
            return []
        relays = self._host.random.choices(self._held.current.relays, k=FALLBACK_RELAYS_ASKED)
        return [(relay.address, relay.key) for relay in dict.fromkeys(relays)]

    def listed_authorities(self) -> list[AddressAndKey]:
        members, choice = self._held.network.authorities, 0 if self._host.has_ipv4 else -1
        return [(member.addresses[choice], member.key.link) for member in members]

    def choose_ip_version(self, asked: RoundSources, answered_by: list[Address]) -> None:
        host, listed = self._host, self._held.current
        if self._has_had_ipv4 is None:
            self._has_had_ipv4 = host.has_ipv4
        has_ipv4_answered = not all(map(is_ipv6, answered_by))
        self._has_had_ipv4 |= has_ipv4_answered
        if answered_by and asked.has_both_families:
            # Without a guard, IPv6 is of no use, whereas TCP may still reach the guards of IPv4. Nothing is
            # seeded over TCP, so a machine that may have no IPv4 keeps downloads that work over IPv6.
            in_use = set(self.sides_in_use())
            lacking = in_use - listed.sides_with_ipv6 if listed is not None else set()
            keeps_downloads = not self._has_had_ipv4 and Side.DOWNLOAD in in_use - lacking
            host.has_ipv4 = has_ipv4_answered or (bool(lacking) and not keeps_downloads)

    def note_silent_authorities(self, now: float) -> None:
        backoff = 2.0 ** min(self._connectivity.silent_rounds, 16)
        self._authorities_at = now + min(backoff, self._held.periods.follow)

    def _usual_sources(self, chosen: RoundSources, now: float) -> list[AddressAndKey]:
        if self._caches is None:
            is_old = self._held.clock.unix_time(now) > self._held.consensus.serial + LONG_ABSENCE_S
            if (
                is_old
                and not self.is_authority
                and self._connectivity.silent_rounds >= SILENT_ROUNDS_BEFORE_AUTHORITIES
            ):
                chosen.last_resorts = self.other_relays()
            return self._authorities()
        if self._held.current is None:
            return self._authorities_for_user(chosen)
        caches = [(relay.address, relay.key) for relay in self._caches(now) or ()]
        if not caches:
            return self._authorities_for_user(chosen)
        chosen.guard_keys = [key for _, key in caches]
        if (
            self._connectivity.silent_rounds >= SILENT_ROUNDS_BEFORE_AUTHORITIES
            and now >= self._authorities_at
        ):
            chosen.last_resorts = self._with_ipv4_addresses(self._authorities_for_user(chosen), chosen)
            self._host.random.shuffle(chosen.last_resorts)
        return caches

    def _authorities_for_user(self, chosen: RoundSources) -> list[AddressAndKey]:
        """Returns the authorities' addresses, in both IP versions if the last round got no answer."""
        usual = self._authorities()
        if not self._connectivity.silent_rounds or self._connectivity.was_refused_as_busy:
            return usual
        everywhere = [
            (at, member.key.link) for member in self._held.network.authorities for at in member.addresses
        ]
        others = [address_and_key for address_and_key in everywhere if address_and_key not in usual]
        chosen.has_both_families = bool(others)
        return usual + others

    def _with_ipv4_addresses(self, sources: list[AddressAndKey], chosen: RoundSources) -> list[AddressAndKey]:
        """Adds the same sources' IPv4 addresses for a user who is on IPv6, to notice when IPv4 is back."""
        if self._caches is None or self._host.has_ipv4 or self._connectivity.was_refused_as_busy:
            return sources
        members = {member.key.link: member.address for member in self._held.network.authorities}
        others = []
        for _, key in sources:
            relay = self._held.current.get_reachable(relay_id(key)) if self._held.current else None
            address = relay.address if relay else members.get(key)
            if address and not is_ipv6(address):
                others.append((address, key))
        chosen.has_both_families |= bool(others)
        return list(dict.fromkeys(sources + others))
