"""The authorities' shared random values, one for each day, which put the relays in order on the ring.

Seeders and readers hold lists of different ages, and must still agree. So a value is drawn well before its
day, and a day that the authorities missed gets none: it keeps the value before, whenever they return.
"""

from dataclasses import dataclass, field

from lanternfish.directory.periods import DAY, HOUR
from lanternfish.wire import Malformed, Reader

VALUE_SIZE = 16
MIN_LEAD_TIME_S = 6 * HOUR  # the least time between drawing a value and its first use
MAX_VALUES_IN_HEADER = 5  # values in a header: from yesterday's, for slow clocks, to three days ahead


@dataclass(frozen=True, slots=True)
class SharedRandom:
    values: tuple[tuple[int, bytes], ...] = field(default=(), repr=False)  # each with its day, oldest first

    @classmethod
    def read(cls, reader: Reader) -> "SharedRandom":
        count = reader.uint(1)
        if count > MAX_VALUES_IN_HEADER:
            raise Malformed("too many shared random values")
        return cls(tuple((reader.uint(4), reader.take(VALUE_SIZE)) for _ in range(count)))

    def encode(self) -> bytes:
        return bytes([len(self.values)]) + b"".join(day.to_bytes(4) + value for day, value in self.values)

    def of(self, day: int) -> bytes:
        """The value for that day. It is empty in a network's first two days."""
        return next((value for first_day, value in reversed(self.values) if first_day <= day), b"")

    def drawn(self, value: bytes, unix_time: int) -> "SharedRandom":
        """Adds this value if another is due. A collection's day begins up to a day before the calendar's."""
        day = (unix_time + MIN_LEAD_TIME_S) // DAY + 2
        if self.values and self.values[-1][0] >= day:
            return self
        return SharedRandom((*self.values, (day, value))[-MAX_VALUES_IN_HEADER:])


NO_SHARED_RANDOM = SharedRandom()
