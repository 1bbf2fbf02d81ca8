"""The hours of each day in which a relay serves."""

import re
import time
from typing import NamedTuple, Self

_TIME = r"([01]?\d|2[0-4])(?::([0-5]\d))?"
_MINUTES_PER_DAY = 24 * 60


class Hours(NamedTuple):
    """A daily span in the machine's local time, as minutes after midnight. It may include a midnight."""

    start: int
    end: int

    @classmethod
    def parse(cls, text: str) -> Self:
        if found := re.fullmatch(f"{_TIME} ?[-\N{EN DASH}] ?{_TIME}", text.strip()):
            start, end = (60 * int(found[group]) + int(found[group + 1] or 0) for group in (1, 3))
            if max(start, end) <= _MINUTES_PER_DAY and (end - start) % _MINUTES_PER_DAY:
                return cls(start % _MINUTES_PER_DAY, end % _MINUTES_PER_DAY)
        raise ValueError(f"{text!r} is not a part of the day. Give two different times, such as 22:00-07:00.")

    def __str__(self) -> str:
        return "-".join(f"{minutes // 60:02}:{minutes % 60:02}" for minutes in self)

    def begin_in_s(self, unix_time: float) -> int:
        """Returns 0 within the hours, and otherwise the wait, supposing that the clocks do not change."""
        local = time.localtime(unix_time)
        past = (60 * local.tm_hour + local.tm_min - self.start) % _MINUTES_PER_DAY
        is_within = past < (self.end - self.start) % _MINUTES_PER_DAY
        return 0 if is_within else 60 * (_MINUTES_PER_DAY - past) - local.tm_sec
