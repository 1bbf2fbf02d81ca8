"""Counts the seeders of collections, and of those that this node seeds, the whole copies that are online."""

from collections.abc import Sequence
from functools import partial
from statistics import median_high
from typing import NamedTuple

from lanternfish.client.task import OneShotTask, close_on_exit
from lanternfish.client.tasks.one_shots import query_tallies
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, evict_oldest_entries
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import SeederLookup
from lanternfish.rendezvous.client.introducer import Introducer
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederDescriptor
from lanternfish.rendezvous.introduction import collection_label
from lanternfish.rendezvous.messages import ServiceCommand
from lanternfish.rendezvous.roll_call import TICKET_SIZE, answer_to, make_roll_call

# A count of complete seeders reads descriptors for at most this long. Any that it has not seen do not count.
DESCRIPTOR_COUNT_PATIENCE_S = 10.0
# A seeder's introduction points are given a roll call in turn, this many times and this far apart.
ROLL_CALL_ATTEMPTS, ROLL_CALL_INTERVAL_S = 6, 2.0
MAX_SEEDERS_CALLED = 32  # For one collection. Any others do not count.
MAX_REMEMBERED_ABSENCES = 1024  # Beyond this many, the oldest is forgotten.


class SeederCount(NamedTuple):
    seeders: int
    counted_at: float


class _RollCalls:
    """Asks seeders whether they still have a collection, since a descriptor outlasts its offer by hours."""

    def __init__(self, user: UserNode, side: Side) -> None:
        self._host = user.host
        self._circuits = user.circuit_manager(side)
        # The sets of introduction circuits at which nobody listens. Thousands of collections may share one.
        self._absent: dict[tuple[IntroCircuitAddress, ...], None] = {}

    async def count_owners(self, uri: ShareUri, seeders: list[SeederDescriptor]) -> int:
        """Returns how many homes answer that they offer the whole collection."""
        host, news = self._host, ConditionVariable(self._host)
        owners: set[bytes] = set()
        calls: dict[bytes, tuple[SeederDescriptor, Introducer]] = {}

        def on_answer(call: bytes, command: int, payload: bytes, now: float) -> None:
            if command == ServiceCommand.PRESENT and payload.startswith(answer_to(uri, call)):
                owners.add(calls[call][0].owner_tag)
                news.notify()

        def note_absence(seeder: SeederDescriptor, now: float) -> None:
            self._absent[seeder.intro_circuits] = None
            news.notify()

        def is_awaited(seeder: SeederDescriptor) -> bool:
            return seeder.owner_tag not in owners and seeder.intro_circuits not in self._absent

        def unanswered() -> list[tuple[SeederDescriptor, Introducer]]:
            return [one for one in calls.values() if is_awaited(one[0])]

        evict_oldest_entries(self._absent, MAX_REMEMBERED_ABSENCES)
        for seeder in [*filter(is_awaited, seeders)][-MAX_SEEDERS_CALLED:]:
            call = make_roll_call(uri, collection_label(uri, seeder.key), host.random.randbytes(TICKET_SIZE))
            introducer = Introducer(host, self._circuits, seeder, on_answer=partial(on_answer, call))
            introducer.add(call, partial(note_absence, seeder))
            calls[call] = seeder, introducer
        try:
            for _ in range(ROLL_CALL_ATTEMPTS):
                for _seeder, introducer in unanswered():
                    introducer.send(host.now, copies=1)
                await news.wait_until(lambda: not unanswered(), ROLL_CALL_INTERVAL_S)
            for seeder, introducer in unanswered():
                if not introducer.is_seeder_listening:
                    note_absence(seeder, host.now)
        finally:
            for call, (_seeder, introducer) in calls.items():
                introducer.withdraw(call, host.now)
        return len(owners)


async def count_seeders(
    links: Sequence[str],
    counts: dict[str, int],
    complete: dict[str, SeederCount] | None,
    one_shot: OneShotTask,
) -> None:
    """Stores each collection's number of seeders in `counts`, unless no ring relay answered for it.

    For collections that this node seeds, `complete` gets the number of seeders that have every piece.
    """
    assert one_shot.side
    user, side = one_shot.client.user_node, one_shot.side
    roll_calls = _RollCalls(user, side)
    for uri, tallies in (await query_tallies(user, side, [*map(ShareUri.parse, links)])).items():
        if tallies:
            counts[str(uri)] = seeders = median_high(tally.seeders for tally in tallies)
            if (
                complete is not None
                and (whole := await _count_complete(user, side, uri, seeders, roll_calls)) is not None
            ):
                complete[str(uri)] = SeederCount(whole, one_shot.host.now)


async def _count_complete(
    user: UserNode, side: Side, uri: ShareUri, seeders: int, roll_calls: _RollCalls
) -> int | None:
    """Returns how many running seeders say that they have every piece, or None if no ring relay answers.

    A descriptor only says whom to ask, and the ring relays cannot read it. This home's descriptors are left
    out, since one may be from before a restart, and its copies are counted directly. Another home
    counts once, however many descriptors its restarts have left.
    """
    if seeders <= min(1, user.count_whole_copies(uri)):
        return user.count_whole_copies(uri)
    host, news, latest = user.host, ConditionVariable(user.host), dict[bytes, SeederDescriptor]()

    def found(descriptor: SeederDescriptor, now: float) -> None:
        latest[descriptor.key] = descriptor
        news.notify()

    def has_read_everybody() -> bool:
        # Partial copies have no tags, and one may have left several descriptors, so none ends the wait.
        return len({one.owner_tag for one in latest.values() if one.complete}) >= seeders

    lookup = SeederLookup(host, user.circuit_manager(side), user.directory_client, uri, host.now, found)
    lookup.counts_as_download = False
    with close_on_exit(host, lookup):
        await news.wait_until(has_read_everybody, DESCRIPTOR_COUNT_PATIENCE_S)
    others = [*filter(user.is_whole_copy_of_another_home, latest.values())]
    owners = await roll_calls.count_owners(uri, others)
    return user.count_whole_copies(uri) + owners if lookup.answered else None
