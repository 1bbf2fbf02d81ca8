"""Which of a user's six guards are in use: the first three that seem to work.

A failed link proves nothing by itself, for it may be our own network that is down. So the guard is only a
suspect until some other relay or authority answers. Then it is taken out of use for a while, and the next in
the sample takes its place.
"""

from lanternfish.directory.relays import Relay
from lanternfish.wire import Address

PRIMARY_GUARD_COUNT = 3
INITIAL_GUARD_BACKOFF_S = 30.0  # doubles with each failure in a row
MAX_GUARD_BACKOFF_S = 900.0
TRY_NEXT_GUARDS_AFTER_S = 8.0  # if nobody at all answers for this long, the next guards are tried anyway


class Guards:
    """Tracks which members of the sample have failed lately."""

    def __init__(self) -> None:
        self._members: list[Relay] = []
        self._suspects: dict[bytes, float] = {}  # since when, by relay id
        self._backoffs: dict[bytes, tuple[float, float]] = {}  # until when, and for how long

    def update(self, members: list[Relay]) -> None:
        """Takes the sample's members.

        A relay that was delisted and is listed again starts without failures.
        """
        self._members = members
        ids = {relay.id for relay in members}
        self._suspects = {id: since for id, since in self._suspects.items() if id in ids}
        self._backoffs = {id: rest for id, rest in self._backoffs.items() if id in ids}

    def in_use(self, now: float) -> list[Relay]:
        """The guards to use now.

        There is at least one unless the sample is empty, even if all have failed.
        """
        usable = [
            relay for relay in self._members if not self._is_backing_off(relay.id, now)
        ] or self._members
        chosen = [
            relay for relay in usable if now < self._suspects.get(relay.id, now) + TRY_NEXT_GUARDS_AFTER_S
        ] or usable
        chosen = chosen[:PRIMARY_GUARD_COUNT]
        return [relay for relay in chosen if relay.id not in self._suspects] or chosen

    def failed(self, relay: Relay, now: float) -> None:
        if self._is_backing_off(relay.id, now) or all(member.id != relay.id for member in self._members):
            return
        self._suspects.setdefault(relay.id, now)
        if len(self._suspects) == len(self._members):
            self._suspects.clear()  # all have failed, so the fault is ours: start again from the first three

    def heard(self, address: Address, now: float) -> None:
        """Notes an answer, which shows that our network works, and so takes the suspects out of use.

        If a suspect itself answered, the fault was ours, and they are all cleared.
        """
        id = next((relay.id for relay in self._members if address in relay.addresses), b"")
        if id not in self._suspects:
            for suspect in self._suspects:
                self.back_off(suspect, now)
        self._suspects.clear()
        self._backoffs.pop(id, None)

    def back_off(self, id: bytes, now: float) -> None:
        """Takes a guard out of use for a while, so that the next in the sample stands in for it."""
        if not self._is_backing_off(id, now):
            _, last = self._backoffs.get(id, (now, INITIAL_GUARD_BACKOFF_S / 2))
            length = min(2 * last, MAX_GUARD_BACKOFF_S)
            self._backoffs[id] = now + length, length

    def _is_backing_off(self, id: bytes, now: float) -> bool:
        return id in self._backoffs and now < self._backoffs[id][0]
