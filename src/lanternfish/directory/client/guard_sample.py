"""The guard sample: a few entry relays that a user chooses once and then keeps, as in Tor.

Circuit and link failures never remove a guard. A guard is replaced when its lifetime ends, when it has been
missing from the consensus for a long time, or when the total capacity of the candidates has doubled since it
was chosen. Replacements are rate-limited. When every guard is dead, a spare may be added at the end.

Time is taken from the consensus, so that whoever can set the user's clock cannot make it draw new guards.
"""

import struct
from collections.abc import Callable
from itertools import starmap

from lanternfish.directory.client.guard_rows import GuardRows
from lanternfish.directory.client.tenure import DrawRateLimiter, ListTime, RelayListingHistory
from lanternfish.directory.periods import DAY, DirectoryTimings
from lanternfish.directory.relays import RELAY_ID_SIZE, Relay
from lanternfish.host import Host
from lanternfish.wire import Malformed, Reader

GUARD_SAMPLE_SIZE = 6
# Enough listed guards for the primary guards and one spare. With fewer, the user draws new guards without
# waiting for delisted ones to return.
MIN_LISTED_GUARDS = 4
MAX_GUARD_LIFETIME_S = 120 * DAY
# A guard's lifetime is random, between this fraction of the maximum and the maximum, so that the guards do
# not all expire together.
MIN_GUARD_LIFETIME_FRACTION = 1 / 3
# Delisted guards are remembered because they may return. Beyond this many guards in all, the oldest delisted
# guard is forgotten.
MAX_REMEMBERED_GUARDS = 24
# A user with this many adopted spares, dead or alive, adopts no other until the term of one has ended.
MAX_ADOPTED_SPARES = 2

_TERM = struct.Struct(f">{RELAY_ID_SIZE}sQ")
_TENURE = struct.Struct(f">{RELAY_ID_SIZE}sQQ")

# A function that draws a random relay, given the relays to avoid.
DrawRelay = Callable[[list[Relay]], Relay | None]


def _has_expired(end: int, listed_time: float, local_time: float) -> bool:
    """Whether a guard's lifetime has ended by the consensus's time, and the local clock does not dispute it.

    The authorities' clocks can slip too. A local clock that is earlier than the guard's whole lifetime is
    itself wrong, and is ignored.
    """
    return end <= listed_time and not end - MAX_GUARD_LIFETIME_S - DAY <= local_time < end


class GuardSample:
    """A user's guards for downloading or for seeding, in order of preference, saved across restarts."""

    def __init__(self, host: Host, name: str, periods: DirectoryTimings, *, seeds: bool = False) -> None:
        """With `seeds`, the sample records which guards have seen the home's address, and which have not."""
        # The sampled guards that are in the current consensus, in order of preference.
        self.members: list[Relay] = []
        self.awaits_room = False  # Whether the sample is empty because a draw cannot be saved.
        self._host = host
        self._name = name
        self._absence = periods.absence
        self._budget = DrawRateLimiter(periods.new_guard, burst=2 * GUARD_SAMPLE_SIZE)
        # The Unix time at which each guard's lifetime ends, by relay id.
        self._expiry_times: dict[bytes, int] = {}
        self._tenures: dict[bytes, RelayListingHistory] = {}
        # A guard is listed when it is drawn, and struck off before its first use. A record that is missing,
        # damaged or from an earlier release therefore makes every member count as used, the safe error.
        self._unused = GuardRows(host, f"unused-{name}") if seeds else None
        # This record outlasts a guard's membership, and is shared by the samples of both IP versions.
        self._used = GuardRows(host, "used seeding guards") if seeds else None
        self._drawn: list[bytes] = []  # The rows of the guards that have been drawn since the last save.
        self._earlier_terms: dict[bytes, int] = {}  # The expiry times from before the current update.
        self._restore()

    @property
    def may_adopt(self) -> bool:
        return sum(id in self for id in self._adopted()) < MAX_ADOPTED_SPARES

    def adopt(self, spare: Relay, unix: float) -> None:
        """Adds a spare guard at the next update."""
        adopted = {id: end for id, end in self._adopted().items() if id in self}
        adopted[spare.id] = self._term_end(unix)
        self._host.save_at_once(f"adopted-{self._name}", b"".join(starmap(_TERM.pack, adopted.items())))

    def empty_if_forgotten(self) -> None:
        """Empties the sample if its owner has had the saved one erased."""
        if self._host.load_saved_value(self._name) == b"":
            self._budget.paid_until = 0
            self._restore()

    def is_unused(self, guard: Relay) -> bool:
        """Whether the home has never seeded through a guard."""
        return self._unused is not None and self._row(guard.id) in self._unused

    @property
    def used_ids(self) -> list[bytes]:
        """The latest relays through which the home has seeded, whether or not they are still members."""
        return self._used.ids + self._host.former_guards if self._used else []

    def record_use(self, guard: Relay) -> bool:
        """Records that the home is about to seed through a relay. Returns False if that cannot be saved."""
        if not (self._unused and self._used):
            return True
        row = _TERM.pack(guard.id, self._expiry_times.get(guard.id, 0))
        if not self._unused.remove(row):
            return False
        self._host.note_former_guard(guard.id)
        if row not in self._used:
            self._used.add([row])
        return True

    def __contains__(self, relay_id: object) -> bool:
        """Whether the relay is in the guard sample, even if it is currently missing from the consensus."""
        return relay_id in self._expiry_times

    def update_from_consensus(
        self, listed: Callable[[bytes], Relay | None], draw: DrawRelay, pool: int, time: ListTime, now: float
    ) -> None:
        """Updates the sample from the consensus.

        `pool` is the total capacity of the listed relays on this side of the network.
        """
        self._update(listed, (lambda _: None) if self._host.is_onlooker else draw, pool, time, now)
        # A draw counts only once it is saved, or the home would make another at each start.
        if not (is_saved := self._save()):
            self._budget.paid_until = 0
            self._restore()
            self._update(listed, lambda _: None, pool, time, now)
        self.awaits_room = not (is_saved or self.members)

    def _update(
        self, listed: Callable[[bytes], Relay | None], draw: DrawRelay, pool: int, time: ListTime, now: float
    ) -> None:
        unix, local = time.unix_time(now), self._host.unix_time(now)
        # A consensus from the disk, or from authorities whose clocks are behind, must not shorten a lifetime.
        # A lifetime that started at a time too far ahead is cut to the maximum.
        latest = max(unix, local) if time.may_be_behind else unix
        self._earlier_terms = self._expiry_times
        self._expiry_times = {
            id: end if end < latest + MAX_GUARD_LIFETIME_S + DAY else int(latest + MAX_GUARD_LIFETIME_S)
            for id, end in self._expiry_times.items()
            if not _has_expired(end, unix, local)
        }
        adopted = self._adopted()
        for id, end in adopted.items():
            if unix < end < latest + MAX_GUARD_LIFETIME_S + DAY:
                self._expiry_times.setdefault(id, end)
        self._tenures = {id: self._tenures.get(id) or RelayListingHistory(pool) for id in self._expiry_times}
        for id, tenure in self._tenures.items():
            tenure.record_listing(listed(id) is not None, unix)
        present = [relay for id in self._expiry_times if (relay := listed(id))]

        for place, old in enumerate(present[:GUARD_SAMPLE_SIZE]):
            if self._tenures[old.id].has_pool_doubled(pool) and self._budget.allows(unix):
                present[place] = draw([relay for relay in present if relay is not old]) or old
                self._admit(present[place], pool, latest, in_place_of=old)

        awaited = sum(tenure.is_briefly_absent(self._absence, unix) for tenure in self._tenures.values())
        while len(present) < max(MIN_LISTED_GUARDS, GUARD_SAMPLE_SIZE - awaited) and self._budget.allows(
            unix
        ):
            if (new := draw(present)) is None:
                break
            present.append(new)
            self._admit(new, pool, latest)

        for id in [id for id in self._expiry_times if not listed(id) and id not in adopted][
            : max(0, len(self._expiry_times) - MAX_REMEMBERED_GUARDS)
        ]:
            del self._expiry_times[id], self._tenures[id]
        self.members = [
            each for place, each in enumerate(present) if place < GUARD_SAMPLE_SIZE or each.id in adopted
        ]

    def _admit(self, relay: Relay, pool: int, unix: float, in_place_of: Relay | None = None) -> None:
        self._budget.spend()
        is_unused = relay is not in_place_of and all(relay.id != member.id for member in self.members)
        if not is_unused and self._unused and (end := self._earlier_terms.get(relay.id)):
            # A guard that is drawn again is as unused as in its last term.
            is_unused = _TERM.pack(relay.id, end) in self._unused
        if in_place_of is not None:
            self._expiry_times = {
                relay.id if id == in_place_of.id else id: end for id, end in self._expiry_times.items()
            }
            del self._tenures[in_place_of.id]
        self._expiry_times[relay.id] = self._term_end(unix)
        self._tenures[relay.id] = RelayListingHistory(pool)
        if is_unused:
            self._drawn.append(self._row(relay.id))

    def _term_end(self, unix: float) -> int:
        return int(unix + MAX_GUARD_LIFETIME_S * self._host.random.uniform(MIN_GUARD_LIFETIME_FRACTION, 1))

    def _row(self, id: bytes) -> bytes:
        return _TERM.pack(id, self._expiry_times[id])

    def _adopted(self) -> dict[bytes, int]:
        """Returns the end of each adopted spare's term, by relay id."""
        return dict(_TERM.iter_unpack(self._host.load_saved_value(f"adopted-{self._name}") or b""))

    def _restore(self) -> None:
        self._expiry_times, self._tenures = {}, {}
        reader = Reader(self._host.load_saved_value(self._name) or b"")
        try:
            self._budget.paid_until = reader.uint(8)
            while reader.remaining:
                id = reader.take(RELAY_ID_SIZE)
                self._expiry_times[id] = reader.uint(8)
        except Malformed:
            pass  # No guards have been saved yet, so this is a first start.
        for id, *figures in _TENURE.iter_unpack(self._host.load_saved_value(f"tenures-{self._name}") or b""):
            self._tenures[id] = RelayListingHistory(*figures)

    def _save(self) -> bool:
        """Saves any change. Returns False if it cannot be saved."""
        drawn, self._drawn = self._drawn, []
        if drawn and self._unused:
            self._unused.add(drawn)
        members = b"".join(map(self._row, self._expiry_times))
        changed = members != (self._host.load_saved_value(self._name) or b"")[8:]
        record = self._budget.paid_until.to_bytes(8) + members
        if changed and not self._host.save_at_once(self._name, record, or_later=False):
            return False
        tenures = b"".join(
            _TENURE.pack(id, t.pool_at_draw, t.absent_since) for id, t in self._tenures.items()
        )
        if tenures != (self._host.load_saved_value(f"tenures-{self._name}") or b""):
            self._host.save_value(f"tenures-{self._name}", tenures)
        return True
