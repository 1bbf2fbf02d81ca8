"""The authorities' shared random values, one per day, which decide the order of relays on the hash ring.

Seeders and downloaders hold consensuses of different ages, and must still agree on the ring. Each value is
therefore generated well before its day. A day for which the authorities were down never gets its own value,
and uses the previous day's.
"""

from dataclasses import dataclass, field

from lanternfish.directory.periods import DAY, HOUR
from lanternfish.wire import Malformed, Reader

SHARED_RANDOM_SIZE = 16
MIN_SHARED_RANDOM_LEAD_TIME_S = (
    6 * HOUR
)  # A shared random value is generated at least this long before its first use.
# A consensus header holds this many daily values: from yesterday's, for slow clocks, to three days ahead.
MAX_SHARED_RANDOMS_IN_HEADER = 5


@dataclass(frozen=True, slots=True)
class SharedRandom:
    """The daily shared random values that one consensus header contains."""

    # Pairs of a day number and that day's random value, oldest first.
    values: tuple[tuple[int, bytes], ...] = field(default=(), repr=False)

    @classmethod
    def read(cls, reader: Reader) -> "SharedRandom":
        count = reader.uint(1)
        if count > MAX_SHARED_RANDOMS_IN_HEADER:
            raise Malformed("consensus header has too many shared random values")
        return cls(tuple((reader.uint(4), reader.take(SHARED_RANDOM_SIZE)) for _ in range(count)))

    def encode(self) -> bytes:
        return bytes([len(self.values)]) + b"".join(day.to_bytes(4) + value for day, value in self.values)

    def value_for_day(self, day: int) -> bytes:
        """Returns the random value for a day. The value is empty during a network's first two days."""
        return next((value for first_day, value in reversed(self.values) if first_day <= day), b"")

    def with_next_value(self, value: bytes, unix_time: int) -> "SharedRandom":
        """Returns these values with `value` added, if a new day's value is due.

        The value is dated two days ahead, because a collection's day starts up to a day before the calendar
        day.
        """
        day = (unix_time + MIN_SHARED_RANDOM_LEAD_TIME_S) // DAY + 2
        if any(day == known for known, _ in self.values):
            return self
        values = sorted((*self.values, (day, value)))
        if len(values) > MAX_SHARED_RANDOMS_IN_HEADER:
            # A value for a later day than this was made under wrong clocks, and is the first to go.
            del values[-1 if values[-1][0] > day else 0]
        return SharedRandom(tuple(values))


NO_SHARED_RANDOM = SharedRandom()
