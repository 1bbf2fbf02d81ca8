"""The piece picker: a player's pieces first, then the rarest, or in order if there is no swarm."""

from collections.abc import Iterable
from functools import reduce
from operator import or_
from random import Random

from lanternfish.swarm import bits

# Beyond this many holders, a piece is simply common.
RARITY_LEVELS = 6


class PiecePicker:
    def __init__(self, random: Random, seeding: bool) -> None:
        self.unstarted = 0
        self.preferred = 0
        self.in_swarm = 0  # the parcels that are held by a peer which is still downloading
        self._random = random
        self._seeding = seeding
        self._held_by_more_than = [0] * RARITY_LEVELS

    def count_availability(self, holdings: Iterable[int], taken: Iterable[int] = ()) -> None:
        """Counts the holders of every piece at once: each level is one bit of a unary counter."""
        levels = [0] * RARITY_LEVELS
        for has in holdings:
            if self.unstarted & ~has:  # a peer that has all we need makes no piece rarer than another
                carry = has
                for level in range(RARITY_LEVELS):
                    levels[level], carry = levels[level] | carry, levels[level] & carry
        self.in_swarm = levels[0]
        # A piece that is on its way to somebody ranks between those that nobody has and those that one has.
        self._held_by_more_than = [reduce(or_, taken, levels[0]), *levels]

    def has_unique_pieces(self, has: int) -> bool:
        """Whether there is a swarm, and these holdings include something we need that it lacks."""
        return bool(self.in_swarm and self.unstarted & has & ~self.in_swarm)

    def choose(self, has: int) -> int | None:
        if not (candidates := self.unstarted & has):
            return None
        if urgent := candidates & self.preferred:
            return bits.lowest(urgent)
        if not self._seeding and not self._held_by_more_than[0]:
            return bits.lowest(candidates)  # no swarm needs variety, and disks write faster in order
        for common in self._held_by_more_than:
            if rare := candidates & ~common:
                return bits.any_of(rare, self._random)
        return bits.any_of(candidates, self._random)
