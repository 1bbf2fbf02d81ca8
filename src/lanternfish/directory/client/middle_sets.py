"""Limits how fast one collection's circuits reach new middle relays.

Each new middle may be a hostile seeder's own relay, which then sees the downloader's guard, and that seeder
can make a download build thousands of circuits an hour. So a collection gets a first set of middles, and
then only a few more an hour. The sets of different collections are unrelated, and are not saved, so that
middles never become a mark of their reader.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from random import Random

from lanternfish.directory.relays import Relay, RelayList
from lanternfish.host import TokenBucket, evict_oldest_entries

FIRST_MIDDLES = 32  # As many as a download may have connections.
NEW_MIDDLES_PER_S = 1 / 1200
MAX_MIDDLES_PER_SET = 64  # Beyond this many, the oldest is forgotten.
MAX_MIDDLE_SETS = 256  # Beyond this many, the least recently used is forgotten.


@dataclass(slots=True, repr=False)
class _MiddleSet:
    """The middles that one collection has used for one purpose."""

    draws: TokenBucket = field(default_factory=lambda: TokenBucket(FIRST_MIDDLES))
    # By each middle's id, the id of the guard that it last followed.
    guards: dict[bytes, bytes] = field(default_factory=dict)


class MiddleSets:
    """Holds a downloader's sets of middles."""

    def __init__(self, random: Random) -> None:
        self._random = random
        self._sets: dict[Hashable, _MiddleSet] = {}

    def substitute(
        self,
        key: Hashable,
        guard: Relay,
        drawn: Relay,
        listed: RelayList,
        weight: Callable[[Relay], float],
        now: float,
    ) -> Relay | None:
        """Returns a member of the set to use in place of a middle that was drawn, or None to use that one."""
        known = self._sets[key] = self._sets.pop(key, _MiddleSet())
        evict_oldest_entries(self._sets, MAX_MIDDLE_SETS)
        is_allowed = drawn.id in known.guards or known.draws.try_take(NEW_MIDDLES_PER_S, now)
        if not is_allowed and (members := _usable(known, guard, listed, weight)):
            return self._random.choices([*members], [*members.values()])[0]
        known.guards[drawn.id] = guard.id
        evict_oldest_entries(known.guards, MAX_MIDDLES_PER_SET)
        return None


def _usable(
    known: _MiddleSet, guard: Relay, listed: RelayList, weight: Callable[[Relay], float]
) -> dict[Relay, float]:
    """An outbound-only relay can follow only its anchors."""
    members = filter(None, map(listed.get_reachable_or_outbound, known.guards))
    suited = (one for one in members if not one.outbound_only or known.guards[one.id] == guard.id)
    return {one: factor for one in suited if (factor := weight(one))}
