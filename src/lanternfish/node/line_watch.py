"""Notices that a node has slept, or has heard from no relay for a while, and so may have missed news."""

from lanternfish.host import Host
from lanternfish.link import Link
from lanternfish.onion import CircuitManager

LINE_REVIEW_INTERVAL_S = 1.0
# The guard that was last heard is pinged first, and the others only if it does not answer.
PING_AFTER_SILENCE_S, PING_ALL_AFTER_SILENCE_S = 5.0, 7.0
# A shorter break leaves a lookup's circuits open, and its next poll fetches what it has missed.
BREAK_S = 10.0


class LineWatch:
    """Counts the breaks in a node's contact with its guards on one side. Directories do not count."""

    def __init__(self, host: Host, circuits: CircuitManager) -> None:
        self._host = host
        self._circuits = circuits
        self._breaks = 0
        self._heard_at = self._reviewed_at = host.now
        self._unix_offset = host.unix_offset

    def count_breaks(self) -> int:
        """Returns how many breaks have ended. It is right even for the first request that follows one."""
        host = self._host
        if host.now == self._reviewed_at:
            return self._breaks
        # The monotonic clock of some systems stands still while the machine sleeps.
        has_slept = host.now - self._reviewed_at + max(0, host.unix_offset - self._unix_offset) > BREAK_S
        heard_at = max([self._heard_at, *(link.heard_at for link in self._open_links())])
        if has_slept or heard_at > self._heard_at + BREAK_S:
            self._breaks += 1
        self._heard_at, self._reviewed_at, self._unix_offset = heard_at, host.now, host.unix_offset
        return self._breaks

    @property
    def is_down(self) -> bool:
        """Whether a break has begun, and has not ended."""
        self.count_breaks()
        return self._host.now > self._heard_at + BREAK_S

    async def wait_for_end_of_break(self, breaks: int) -> None:
        """Returns once the count has passed `breaks`. Meanwhile it pings quiet guards."""
        while self.count_breaks() == breaks:
            if (silent_s := self._host.now - self._heard_at) > PING_AFTER_SILENCE_S:
                links = self._open_links()
                links = [link for link in links if link.circuits] or links[-1:]
                links.sort(key=lambda link: -link.heard_at)
                for link in links if silent_s > PING_ALL_AFTER_SILENCE_S else links[:1]:
                    link.ping(self._host.now)
            await self._host.sleep(LINE_REVIEW_INTERVAL_S)

    def _open_links(self) -> list[Link]:
        return [link for link in self._circuits.first_links.values() if link.is_open]
