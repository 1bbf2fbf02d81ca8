"""Lets a busy user learn within seconds that a newer list has been signed.

The user asks its guards in turn, over links that are open anyway, so nobody new sees it and no silence counts
against a guard. An answer only brings the next round forward, and that round verifies whatever it is sent.
Nothing that a peer or a ring relay says has any part in this.
"""

import math
from collections.abc import Callable

from lanternfish.directory.client.holder import ListHolder
from lanternfish.directory.client.sources import SourceChooser
from lanternfish.directory.messages import NO_DOCUMENT_ID, ConsensusPart, ConsensusRequest, MessageType
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Address

# With three guards, each is asked far more rarely than a relay answers without queueing.
LIST_CHECK_INTERVAL_S = 15.0
# A user without an open link to a guard needs a whole round, which may go to the authorities. It waits this
# many checks after the last round, and for as long as its clock says that no newer list can exist.
CHECKS_BETWEEN_ROUNDS = 4


class ListChecks:
    """Asks between rounds, for as long as the user has circuits or is trying to build one."""

    def __init__(
        self,
        host: Host,
        links: Links,
        held: ListHolder,
        chooser: SourceChooser,
        begin_round: Callable[[float, Address | None], None],
    ) -> None:
        self._links = links
        self._held = held
        self._chooser = chooser
        self._begin_round = begin_round
        self._asked: Link | None = None
        self._turn = 0
        self._wants_path = False
        self._checked_at = self._round_ended_at = math.inf  # Both are infinite while checks are suspended.
        self._timer = host.timer(self._check)

    def suspend(self) -> None:
        self._asked, self._checked_at = None, math.inf
        self._timer.cancel()

    def resume(self, now: float) -> None:
        """Call this at the end of a round that was answered."""
        self._checked_at = self._round_ended_at = now
        self._timer.set(now + LIST_CHECK_INTERVAL_S)

    def note_path_selection(self, now: float) -> None:
        self._wants_path = True
        if not self._timer.armed and self._checked_at < math.inf:
            self._timer.set(max(now, self._checked_at + LIST_CHECK_INTERVAL_S))

    def on_part(self, link: Link, part: ConsensusPart, now: float) -> None:
        if link is self._asked:
            self._asked = None
            if part.count:
                self._begin_round(now, link.address)

    def _check(self, now: float) -> None:
        is_busy, self._wants_path = self._wants_path or self._links.has_outgoing_circuits, False
        if not is_busy or (guards := self._chooser.guards(now)) is None:
            return
        interval_s = LIST_CHECK_INTERVAL_S * self._links.uplink.upkeep_slowdown
        self._checked_at = now
        self._timer.set(now + interval_s)
        open_addresses = self._links.open_outgoing_addresses()
        if linked := [guard for guard in guards if guard.address in open_addresses]:
            self._turn += 1
            guard = linked[self._turn % len(linked)]
            self._asked = self._links.connect(guard.address, guard.key, now)
            ask = ConsensusRequest.from_holder(self._held.consensus, NO_DOCUMENT_ID, (0,))
            self._asked.send_message(MessageType.ASK, ask.encode(), now)
        elif now >= self._round_ended_at + CHECKS_BETWEEN_ROUNDS * interval_s and self._may_be_outdated(now):
            self._begin_round(now, None)

    def _may_be_outdated(self, now: float) -> bool:
        periods, age_s = self._held.periods, self._held.clock.unix_time(now) - self._held.consensus.serial
        return not 0 <= age_s < periods.consensus + 2 * periods.step
