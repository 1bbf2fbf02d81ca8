"""The piece picker: a player's pieces first, then the rarest, or in order if there is no swarm."""

from collections.abc import Iterable
from functools import reduce
from operator import or_
from random import Random

from lanternfish.swarm import bits

# Pieces that more than this many peers have are all treated as equally common.
RARITY_LEVELS = 6


class PiecePicker:
    """Chooses which piece to request next from a peer, normally the rarest in the swarm."""

    def __init__(self, random: Random, seeding: bool) -> None:
        self.unstarted = 0
        self.preferred = 0
        self.in_swarm = 0  # The bitset of parcels that at least one incomplete peer has.
        self._random = random
        self._seeding = seeding
        self._held_by_more_than = [0] * RARITY_LEVELS

    def count_availability(self, holdings: Iterable[int], taken: Iterable[int] = ()) -> None:
        """Counts how many peers have each piece, for all pieces at once, with one bitset per count."""
        levels = [0] * RARITY_LEVELS
        for has in holdings:
            # A peer that has every needed piece is skipped, because it makes no piece rarer than another.
            if self.unstarted & ~has:
                carry = has
                for level in range(RARITY_LEVELS):
                    levels[level], carry = levels[level] | carry, levels[level] & carry
        self.in_swarm = levels[0]
        # A piece that a seeder is sending to another downloader ranks between the pieces that no incomplete
        # peer has and those that one has.
        self._held_by_more_than = [reduce(or_, taken, levels[0]), *levels]

    def has_unique_pieces(self, has: int) -> bool:
        """Whether there are incomplete peers, and `has` includes a needed piece that they all lack."""
        return bool(self.in_swarm and self.unstarted & has & ~self.in_swarm)

    def choose(self, has: int) -> int | None:
        if not (candidates := self.unstarted & has):
            return None
        if urgent := candidates & self.preferred:
            return bits.lowest_set_bit(urgent)
        if not self._seeding and not self._held_by_more_than[0]:
            # Without a swarm there is no need for rarest-first, and disks write faster in sequential order.
            return bits.lowest_set_bit(candidates)
        for common in self._held_by_more_than:
            if rare := candidates & ~common:
                return bits.random_set_bit(rare, self._random)
        return bits.random_set_bit(candidates, self._random)
