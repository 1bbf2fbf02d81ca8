"""Notices when readers who pass nothing on have filled a seeder's uplink, so that mirrors can be called."""

from collections import Counter
from collections.abc import Iterable
from typing import Generic, TypeVar

MIN_CROWD = 4
# An uplink is crowded once it has been this full for this much longer than it has had more room.
CROWDED_UPLINK_FRACTION, CROWDED_AFTER_S = 0.85, 10.0

KeyT = TypeVar("KeyT")


class Crowds(Generic[KeyT]):
    """Counts the crowd at each of a seeder's collections."""

    def __init__(self) -> None:
        self.sizes: dict[KeyT, int] = {}
        self._full_for_s = 0.0

    def review(self, busy: Iterable[tuple[KeyT, bool]], is_full: bool, elapsed_s: float) -> None:
        """`busy` has each download that is being served: its collection, and whether it seeds."""
        self._full_for_s = min(
            max(0, self._full_for_s + (elapsed_s if is_full else -elapsed_s)), CROWDED_AFTER_S
        )
        counts = Counter(busy) if self._full_for_s else Counter()
        # A crowd that mostly seeds helps itself. Mirrors seed too, so that is asked only as a crowd begins.
        self.sizes = {
            key: count
            for (key, seeds), count in counts.items()
            if not seeds
            and count >= MIN_CROWD
            and (key in self.sizes or (self._full_for_s >= CROWDED_AFTER_S and count > counts[key, True]))
        }
