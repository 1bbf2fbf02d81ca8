"""A compact set of piece numbers, which takes one byte per piece.

A hostile manifest of 150 bytes can claim a million pieces, and a built-in set of that size takes 60 MiB.
"""

import itertools
from collections.abc import Iterable, Iterator, Set


class PieceSet(Set[int]):
    """A mutable set of piece numbers, stored as a byte array."""

    __slots__ = ("_count", "_marks")

    def __init__(self, pieces: Iterable[int] = ()) -> None:
        self._marks = bytearray()
        self._count = 0
        self.update(pieces)

    def __contains__(self, piece: object) -> bool:
        return isinstance(piece, int) and 0 <= piece < len(self._marks) and self._marks[piece] == 1

    def __iter__(self) -> Iterator[int]:
        """Iterates over the piece numbers in ascending order."""
        return itertools.compress(itertools.count(), self._marks)

    def __len__(self) -> int:
        return self._count

    def __sub__(self, other: Iterable[object]) -> "PieceSet":
        rest = self.copy()
        rest.difference_update(other)
        return rest

    def copy(self) -> "PieceSet":
        twin = PieceSet()
        twin._marks, twin._count = self._marks.copy(), self._count
        return twin

    def filter_members(self, pieces: Iterable[int]) -> list[int]:
        """Returns the given pieces that are members of this set, in the order given."""
        return [piece for piece in pieces if piece in self]

    def update(self, pieces: Iterable[int]) -> None:
        marks = self._marks
        for piece in pieces:
            if piece >= len(marks):
                marks += bytes(piece + 1 - len(marks))
            self._count += not marks[piece]
            marks[piece] = 1

    def difference_update(self, pieces: Iterable[object]) -> None:
        for piece in pieces:
            if isinstance(piece, int) and piece in self:
                self._count -= 1
                self._marks[piece] = 0
