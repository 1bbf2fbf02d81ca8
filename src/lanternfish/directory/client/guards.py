"""Chooses the primary guards: the first three of a user's six sampled guards that seem to work.

A failed link does not prove that the guard is down, because the user's own connection may be down. The guard
is therefore only a suspect until some other relay or authority answers. The guard is then taken out of use
for a backoff period, and the next guard in the sample replaces it.
"""

from collections.abc import Container

from lanternfish.directory.relays import Relay
from lanternfish.wire import Address

PRIMARY_GUARD_COUNT = 3
# A failed guard is unused for this long. The time doubles with each consecutive failure.
INITIAL_GUARD_BACKOFF_S = 30.0
MAX_GUARD_BACKOFF_S = 900.0
# If no node at all answers for this long after a guard fails, the next guards are tried anyway.
TRY_NEXT_GUARDS_AFTER_S = 8.0


class Guards:
    """Tracks which guards in the sample have failed recently, and chooses the guards to use."""

    def __init__(self) -> None:
        self._members: list[Relay] = []
        self._suspects: dict[bytes, float] = {}  # The time of each guard's unconfirmed failure, by relay id.
        # The end time and the length of each failed guard's backoff, by relay id.
        self._backoffs: dict[bytes, tuple[float, float]] = {}

    def set_sampled_guards(self, members: list[Relay]) -> None:
        """Replaces the list of sampled guards.

        A guard that was delisted and is listed again starts with no recorded failures.
        """
        self._members = members
        ids = {relay.id for relay in members}
        self._suspects = {id: since for id, since in self._suspects.items() if id in ids}
        self._backoffs = {id: rest for id, rest in self._backoffs.items() if id in ids}

    def in_use(self, now: float, barred: Container[bytes] = ()) -> list[Relay]:
        """Returns the guards to use now.

        At least one guard is returned, even if all have failed, unless every id in the sample is `barred`.
        """
        members = [relay for relay in self._members if relay.id not in barred]
        usable = [relay for relay in members if not self._is_backing_off(relay.id, now)] or members
        chosen = [
            relay for relay in usable if now < self._suspects.get(relay.id, now) + TRY_NEXT_GUARDS_AFTER_S
        ] or usable
        chosen = chosen[:PRIMARY_GUARD_COUNT]
        return [relay for relay in chosen if relay.id not in self._suspects] or chosen

    def on_guard_failed(self, relay: Relay, now: float) -> None:
        if self._is_backing_off(relay.id, now) or all(member.id != relay.id for member in self._members):
            return
        self._suspects.setdefault(relay.id, now)
        if len(self._suspects) == len(self._members):
            # Every guard has failed, so the user's own connection is probably down. Start again from the
            # first three guards.
            self._suspects.clear()

    def on_any_node_answered(self, address: Address, now: float) -> None:
        """Records an answer from any node, which confirms the failures of the suspected guards.

        The answer shows that the user's own connection works. If a suspected guard itself answered, the
        earlier fault was local, and all suspected guards are cleared.
        """
        id = next((relay.id for relay in self._members if address in relay.addresses), b"")
        if id not in self._suspects:
            for suspect in self._suspects:
                self.back_off(suspect, now)
        self._suspects.clear()
        self._backoffs.pop(id, None)

    def back_off(self, id: bytes, now: float) -> None:
        """Takes a guard out of use for a backoff period, during which the next sampled guard replaces it."""
        if not self._is_backing_off(id, now):
            _, last = self._backoffs.get(id, (now, INITIAL_GUARD_BACKOFF_S / 2))
            length = min(2 * last, MAX_GUARD_BACKOFF_S)
            self._backoffs[id] = now + length, length

    def _is_backing_off(self, id: bytes, now: float) -> bool:
        return id in self._backoffs and now < self._backoffs[id][0]
