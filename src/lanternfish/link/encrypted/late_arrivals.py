"""Shares the places of a full link table when no source holds more than the others.

Addresses and arrivals cost a stranger nothing, so no single rule serves: if arriving wins a place, a flood
displaces every user, and if it does not, whoever came first shuts everybody out. The places are therefore
divided. The earlier half of the users keep theirs, whoever arrives. The later half take turns.
"""

from collections import Counter
from collections.abc import Iterable, Iterator

from lanternfish.link.sources import SharedRation, Source, subnet_of

# Turns end only so fast that each lasts about this long, because a displaced user soon comes back.
LATE_ARRIVALS_TURN_S = 120.0
ENDED_TURNS_BURST = 16


class LateArrivals:
    """Names the users that may give way to a newcomer, best first, given all sources in order of arrival."""

    def __init__(self) -> None:
        self._ended_turns = SharedRation(ENDED_TURNS_BURST)

    def in_largest_subnet(self, sources: Iterable[Source], newcomer: Source) -> Iterator[Source]:
        """Yields the latest arrivals of the subnet that has the most, if the newcomer's has clearly fewer."""
        late = _subnets_of_late_users(sources)
        counts = Counter(late.values())
        for largest, count in counts.most_common(1):
            if count > counts[subnet_of(newcomer)] + 1:
                yield from (source for source in reversed(late) if late[source] == largest)

    def at_end_of_turn(self, sources: Iterable[Source], newcomer: Source, now: float) -> list[Source]:
        """Returns the users whose turns end first, if one may end, and the newcomer's subnet has no turn."""
        late, own = _subnets_of_late_users(sources), subnet_of(newcomer)
        per_s = len(late) / LATE_ARRIVALS_TURN_S
        return list(late) if own not in late.values() and self._ended_turns.try_take(own, per_s, now) else []


def _subnets_of_late_users(sources: Iterable[Source]) -> dict[Source, Source]:
    users = [source for source in sources if isinstance(source, str)]
    return {user: subnet_of(user) for user in users[len(users) // 2 :]}
