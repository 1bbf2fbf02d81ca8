"""Tells the time of day on which the network agrees, even if this machine's clock is wrong by hours.

A consensus is dated, but its date alone is only a lower bound: the authorities may have been down for days
since they signed it. The date is also an upper bound if the node watched the consensus appear, that is, if a
source had nothing newer shortly before. The local clock is believed unless these bounds contradict it.

That source may itself have been out of date, and the consensus days old. Putting the clock back is therefore
provisional until fresh consensuses have gone on arriving for hours, and is undone if they stop before that.
"""

import math

from lanternfish.directory.periods import HOUR, MINUTE
from lanternfish.host import Host

# A consensus counts as fresh if a source had nothing newer at most this long before it arrived. That covers
# the polling interval of a user who is idle.
FRESH_CONSENSUS_WITHIN_S = 40 * MINUTE
# The local clock is believed while it is within this much of the time that the consensus shows.
BELIEVED_CLOCK_ERROR_S = 40 * MINUTE
CORRECTION_CONFIRMED_AFTER_S = 3 * HOUR
# A provisional correction ends when a source has nothing newer than a consensus that seems this old. Until
# then, a downloader that was misled still finds the seeders, which also announce for that consensus's date.
PROVISIONAL_CORRECTION_LAPSES_S = 80 * MINUTE
# The wall clock has been set, or the machine has slept, if it moves this far against the monotonic clock.
CLOCK_JUMP_S = MINUTE


class NetworkClock:
    """The local wall clock, corrected by the dates of signed consensuses."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._error_s = 0.0
        self._serial = 0
        # The last time at which the node is known to have held the newest consensus.
        self._current_at = -math.inf
        self._unix_offset = host.unix_offset
        # When a fresh consensus first showed the present error, and when one last did.
        self._first_shown_at = self._last_shown_at = 0.0

    def unix_time(self, now: float) -> float:
        """Returns the best estimate of the Unix time. It can move backwards when it is corrected."""
        return self._host.unix_time(now) - self.error_s(now)

    def error_s(self, now: float) -> float:
        """Returns how far the local clock is ahead (positive) or behind, or 0 while it is believed."""
        self._notice_jump()
        lead = self._host.unix_time(now) - self._error_s - self._serial
        if lead < -BELIEVED_CLOCK_ERROR_S:
            self._error_s += lead
        return self._error_s

    def may_be_right_after_all(self, now: float) -> bool:
        """Whether the local clock has been put back, but only provisionally."""
        return self.error_s(now) > 0 and self._is_provisional()

    def note_nothing_newer(self, now: float) -> None:
        """Records that a source has just had no newer consensus than the node's."""
        if self.unix_time(now) > self._serial + PROVISIONAL_CORRECTION_LAPSES_S and self._is_provisional():
            self._error_s = 0.0
        self._current_at = now

    def note_consensus(self, serial: int, now: float) -> None:
        """Records the date of the consensus that the node now holds."""
        earlier_error = self.error_s(now)
        if serial < self._serial:
            self._error_s = 0.0  # The authorities' own clocks were wrong, and have been corrected.
        self._serial = serial
        if (gap := now - self._current_at) <= FRESH_CONSENSUS_WITHIN_S:
            error = self._host.unix_time(now) - (serial + gap / 2)
            self._error_s = error if abs(error) > BELIEVED_CLOCK_ERROR_S else 0.0
            if abs(self._error_s - earlier_error) > BELIEVED_CLOCK_ERROR_S:
                self._first_shown_at = now
            self._last_shown_at = now

    def _is_provisional(self) -> bool:
        return self._error_s > 0 and self._last_shown_at < self._first_shown_at + CORRECTION_CONFIRMED_AFTER_S

    def _notice_jump(self) -> None:
        if abs(self._host.unix_offset - self._unix_offset) > CLOCK_JUMP_S:
            self._unix_offset, self._error_s, self._current_at = self._host.unix_offset, 0.0, -math.inf
