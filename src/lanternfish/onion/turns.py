"""A user's ticket in the lines at its guards, and the two messages about it. `relay/turns.py` is their side.

A user asks all its guards at once, and the first call begins its turn. The turn holds for circuits through
every guard, so a guard that calls, or does not, changes no path. A call cannot be taken back, so a guard
cannot use one to send a user to the back of the other lines.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum

from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, TokenBucket
from lanternfish.link import Link
from lanternfish.onion.circuits import CircuitManager

TURN_ASK_MESSAGE_TYPE, TURN_ANSWER_MESSAGE_TYPE = 41, 42

TURN_S = 180.0
MAX_TURN_WAIT_S = 960.0  # A user who has waited this long takes a turn without being called.
TICKET_LIFETIME_S = 50.0  # Each end forgets a ticket that the other has not mentioned for this long.
TICKET_REFRESH_S = 20.0

FIRST_ASK_RETRY_S = 0.6  # The interval doubles while a guard does not answer.
# After this long, a user stops waiting for answers. It then stands in line only if two guards have said so.
ANSWERS_DUE_S = 1.5

# Without a turn, a user may fetch so many parcels in so many seconds, if they complete a download.
ALLOWANCE_PARCELS, ALLOWANCE_REFILL_S = 2, 120.0

Holder = Callable[[float], object]  # Stands for one download, and is called when there is news for it.


class TurnWish(IntEnum):
    """What a user tells a guard about its ticket."""

    LEAVE = 0
    FIRST = 1
    AGAIN = 2  # The user has just had a turn, perhaps at another guard.


@dataclass(slots=True)
class _Line:
    """What a user knows about its ticket at one guard."""

    ask_at: float
    retry_s: float = FIRST_ASK_RETRY_S
    answered_at: float = -math.inf
    due_at: float = math.inf


class Ticket:
    """The one ticket that all of a user's downloads share, so that no guard learns how many there are."""

    def __init__(self, host: Host, circuits: CircuitManager, directory_client: DirectoryClient) -> None:
        self.is_in_line = False  # Whether the guards say to wait.
        self._host = host
        self._circuits = circuits
        self._holders: dict[Holder, None] = {}
        self._serial = 0
        self._wish = TurnWish.FIRST
        self._lines: dict[Link, _Line] = {}
        self._asked_at = math.inf
        self._turn_until: float | None = None
        self._allowance = TokenBucket(ALLOWANCE_PARCELS)
        circuits.links.message_handlers[TURN_ANSWER_MESSAGE_TYPE] = self._on_answer
        directory_client.listeners.append(self._tell_holders)

    @property
    def is_crowded(self) -> bool:
        """Whether the user stands in line, or has had to for its present turn."""
        return self._circuits.is_sparing

    def awaits_answers(self, now: float) -> bool:
        return self._turn_until is None and not self.is_in_line and now < self._asked_at + ANSWERS_DUE_S

    def wait_s(self, now: float) -> float:
        """Returns the shortest wait that a guard has quoted, less the time since."""
        due_at = min((line.due_at for line in self._lines.values()), default=now)
        return max(0, min(due_at, self._asked_at + MAX_TURN_WAIT_S) - now)

    def take_from_allowance(self, parcels: int, now: float) -> bool:
        if parcels > self._allowance.available_tokens(ALLOWANCE_PARCELS / ALLOWANCE_REFILL_S, now):
            return False
        self._allowance.spend(parcels)
        return True

    def hold(self, holder: Holder, now: float) -> None:
        """Asks for a turn, or keeps the present one. A download that needs turns calls this regularly."""
        if not self._holders:
            self._renew(TurnWish.FIRST)
        elif self._turn_until is not None and now >= self._turn_until:
            self._renew(TurnWish.AGAIN)
        self._holders[holder] = None
        if self._turn_until is None:
            self._find_lines(now)
            self._await_call(now)
        for link, line in self._lines.items():
            if now >= line.ask_at:
                self._send(link, self._wish, now)
                line.ask_at = now + line.retry_s + link.rtt
                line.retry_s = min(2 * line.retry_s, TICKET_REFRESH_S)

    def release(self, holder: Holder, now: float) -> None:
        if holder in self._holders:
            del self._holders[holder]
            if not self._holders:
                self._leave_lines(None, now)
                self.is_in_line = self._circuits.is_sparing = False

    def _renew(self, wish: TurnWish) -> None:
        self._serial, self._wish = (self._serial + 1) % 256, wish
        self._lines, self._turn_until, self._asked_at = {}, None, math.inf

    def _find_lines(self, now: float) -> None:
        """Dials each guard once. After that only circuits do, because they judge whether it has failed."""
        guards = self._circuits.paths.refresh_guards(now)
        links = [self._circuits.first_links.get(guard.id) for guard in guards]
        if guards and self._asked_at == math.inf:
            self._asked_at = now
            links = [self._circuits.links.connect(guard.address, guard.key, now) for guard in guards]
        self._lines = {
            link: self._lines.get(link) or _Line(now)
            for link in (*self._lines, *links)
            if link and not link.closed
        }

    def _await_call(self, now: float) -> None:
        told = sum(now < line.answered_at + TICKET_LIFETIME_S for line in self._lines.values())
        is_late = now >= self._asked_at + ANSWERS_DUE_S
        self.is_in_line = told > 1 and (is_late or told == len(self._lines))
        if self.is_in_line or is_late:
            self._circuits.is_sparing = self.is_in_line
        if now > self._asked_at + MAX_TURN_WAIT_S:  # Whatever guards and strangers do, nobody starves.
            self._start_turn(None, now)

    def _on_answer(self, link: Link, body: bytes, now: float) -> None:
        if len(body) != 3:
            self._host.drops["malformed turn"] += 1
        elif body[0] == self._serial and (line := self._lines.get(link)):
            line.answered_at, line.ask_at = now, now + TICKET_REFRESH_S
            line.retry_s = 2 * FIRST_ASK_RETRY_S
            if self._turn_until is not None:
                return
            if wait_s := int.from_bytes(body[1:]):
                line.due_at = now + wait_s
            else:
                self._start_turn(link, now)
            self._tell_holders(now)

    def _tell_holders(self, now: float) -> None:
        for holder in self._holders:
            holder(now)

    def _start_turn(self, caller: Link | None, now: float) -> None:
        self._circuits.is_sparing, self.is_in_line = self.is_in_line, False
        self._turn_until = now + TURN_S
        self._leave_lines(caller, now)

    def _leave_lines(self, kept: Link | None, now: float) -> None:
        for link in [each for each in self._lines if each is not kept]:
            del self._lines[link]
            self._send(link, TurnWish.LEAVE, now)

    def _send(self, link: Link, wish: TurnWish, now: float) -> None:
        if not link.closed:
            link.send_message(TURN_ASK_MESSAGE_TYPE, bytes([self._serial, wish]), now)
