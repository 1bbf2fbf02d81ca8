"""Chooses the primary guards: the first three of a user's sampled guards that have not failed.

A failed link does not prove that the guard is down, because the user's own connection may be down. The guard
is therefore only a suspect until some other relay or authority answers. The next guard in the sample then
replaces it, until it passes a test. `node/guard_recovery.py` tests links, and a seeder's lane tester tests
lanes.
"""

import math
from collections.abc import Callable, Container
from enum import Enum, auto

from lanternfish.directory.relays import Relay
from lanternfish.host import no_op_callback
from lanternfish.wire import Address

PRIMARY_GUARD_COUNT = 3
# A failed guard is tested after this long. The time doubles with each consecutive failure.
INITIAL_GUARD_BACKOFF_S = 30.0
MAX_GUARD_BACKOFF_S = 900.0
# While every guard is dead, all of them are tested this often.
STRANDED_RETEST_INTERVAL_S = 5.0


class GuardFault(Enum):
    """The reason that a guard is out of use."""

    SILENT = auto()
    MIDDLE_DEAD = auto()
    BUSY = auto()  # The lane refused a circuit, or was too slow to build one.


class Guards:
    """Tracks which guards in the sample have failed, and chooses the guards to use and to test."""

    def __init__(self) -> None:
        self.on_failure: Callable[[], object] = no_op_callback
        # Whether a guard's silence may be due to a block of UDP. It then keeps its place, as a suspect.
        self.is_excused: Callable[[Relay, float], bool] = lambda relay, now: False
        self.answered_at = -math.inf  # The time at which the user's own connection was last seen to work.
        self._members: list[Relay] = []
        self._suspects: dict[bytes, None] = {}  # The ids of the guards whose failures are unconfirmed.
        # Each failed guard's fault, and the time at which it was last seen, by relay id.
        self._faults: dict[bytes, tuple[GuardFault, float]] = {}
        # The end time and the length of each failed guard's backoff, by relay id.
        self._backoffs: dict[bytes, tuple[float, float]] = {}

    @property
    def has_failures(self) -> bool:
        return bool(self._suspects or self._faults)

    @property
    def not_known_to_fail(self) -> list[Relay]:
        """The guards that work, or whose silence may be due to the user's own line."""
        return self._sound(self._members)

    @property
    def unreachable(self) -> list[Relay]:
        """The guards whose links have failed, whether through their fault or the user's."""
        return [
            relay
            for relay in self._members
            if relay.id in self._suspects or self._fault(relay.id) is GuardFault.SILENT
        ]

    @property
    def resting(self) -> list[Relay]:
        """The guards that answer, but are out of use because their lanes have failed."""
        return [relay for relay in self._members if self._fault(relay.id) not in (None, GuardFault.SILENT)]

    @property
    def witnesses(self) -> list[Relay]:
        """The guards whose answers would confirm the suspects' failures. Those in use are asked first."""
        sound = self._sound(self._members) if self._suspects else []
        primaries, reserves = (
            [relay for relay in group if relay.id not in self._suspects]
            for group in (sound[:PRIMARY_GUARD_COUNT], sound[PRIMARY_GUARD_COUNT:])
        )
        return primaries or reserves[:PRIMARY_GUARD_COUNT]

    def are_all_dead(self, tested_since: float = -math.inf) -> bool:
        """Whether every guard is unreachable, or has a middle that was found dead after the given time."""
        dead = {relay.id for relay in self.unreachable} | {
            id
            for id, (fault, at) in self._faults.items()
            if fault is GuardFault.MIDDLE_DEAD and at > tested_since
        }
        return bool(dead) and len(dead) == len(self._members)

    def set_sampled_guards(self, members: list[Relay]) -> None:
        """Replaces the list of sampled guards.

        A guard that was delisted and is listed again starts with no recorded failures.
        """
        self._members = members
        ids = {relay.id for relay in members}
        self._suspects = {id: None for id in self._suspects if id in ids}
        self._faults = {id: fault for id, fault in self._faults.items() if id in ids}
        self._backoffs = {id: rest for id, rest in self._backoffs.items() if id in ids}

    def in_use(self, now: float, barred: Container[bytes] = ()) -> list[Relay]:
        """Returns the guards to use now.

        At least one guard is returned, even if all have failed, unless every id in the sample is `barred`.
        """
        members = [relay for relay in self._members if relay.id not in barred]
        chosen = (
            self._sound(members)
            or [relay for relay in members if self._fault(relay.id) is not GuardFault.SILENT]
            or members
        )[:PRIMARY_GUARD_COUNT]
        return [relay for relay in chosen if relay.id not in self._suspects] or chosen

    def links_to_test(self, now: float) -> list[Relay]:
        suspects = [relay for relay in self._members if relay.id in self._suspects]
        due = [relay for relay in self._due(now) if self._fault(relay.id) is GuardFault.SILENT]
        return suspects + self.witnesses + due

    def lanes_to_test(self, now: float) -> list[Relay]:
        return [relay for relay in self._due(now) if self._fault(relay.id) is not GuardFault.SILENT]

    def on_guard_failed(self, relay: Relay, now: float) -> None:
        if self._fault(relay.id) is GuardFault.SILENT:
            self.take_out_of_use(relay.id, GuardFault.SILENT, now)
        elif any(member.id == relay.id for member in self._members):
            self._suspects[relay.id] = None
            self.on_failure()

    def on_link_answered(self, id: bytes) -> None:
        """Clears the failure of a guard's link.

        If the guard was a suspect, the fault was local, and all the suspects are cleared.
        """
        if id in self._suspects:
            self._suspects.clear()
        elif self._fault(id) is GuardFault.SILENT:
            del self._faults[id]

    def on_line_works(self, now: float) -> None:
        """Records evidence that the user's own connection works, which confirms the suspects' failures."""
        self.answered_at = now
        for id in list(self._suspects):
            if any(relay.id == id and self.is_excused(relay, now) for relay in self._members):
                continue
            del self._suspects[id]
            self.take_out_of_use(id, GuardFault.SILENT, now)

    def on_any_node_answered(self, address: Address, now: float) -> None:
        self.on_link_answered(next((relay.id for relay in self._members if address in relay.addresses), b""))
        self.on_line_works(now)

    def on_circuit_opened(self, guard: Relay, now: float) -> None:
        self._faults.pop(guard.id, None)
        self._backoffs.pop(guard.id, None)
        self.on_any_node_answered(guard.address, now)

    def take_out_of_use(self, id: bytes, fault: GuardFault, now: float) -> None:
        if any(member.id == id for member in self._members):
            self._faults[id] = fault, now
            end, length = self._backoffs.get(id, (now, INITIAL_GUARD_BACKOFF_S / 2))
            if now >= end:
                length = min(2 * length, MAX_GUARD_BACKOFF_S)
                self._backoffs[id] = now + length, length
            self.on_failure()

    def _due(self, now: float) -> list[Relay]:
        """Returns the failed guards that are due for a test, and that would be used if they passed it."""
        sound, members = self._sound(self._members), self._members
        if not sound and self.are_all_dead():
            return [each for each in members if now >= self._faults[each.id][1] + STRANDED_RETEST_INTERVAL_S]
        if len(sound) >= PRIMARY_GUARD_COUNT:
            members = members[: members.index(sound[PRIMARY_GUARD_COUNT - 1])]
        return [each for each in members if each.id in self._faults and now >= self._backoffs[each.id][0]]

    def _sound(self, members: list[Relay]) -> list[Relay]:
        return [relay for relay in members if relay.id not in self._faults]

    def _fault(self, id: bytes) -> GuardFault | None:
        return self._faults[id][0] if id in self._faults else None
