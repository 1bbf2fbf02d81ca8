"""Counts the seeders of collections, and of those that this node seeds, the whole copies that are online."""

from collections.abc import Sequence
from statistics import median_high

from lanternfish.client.task import OneShotTask, close_on_exit
from lanternfish.client.tasks.one_shots import query_tallies
from lanternfish.directory import Side
from lanternfish.host import ConditionVariable, evict_oldest_entries, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import SeederLookup
from lanternfish.rendezvous.client.introducer import Introducer
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederDescriptor
from lanternfish.rendezvous.introduction import MIN_INTRODUCTION_BYTES

# A count of complete seeders reads descriptors for at most this long. Any that it has not seen do not count.
DESCRIPTOR_COUNT_PATIENCE_S = 10.0
# A seeder's introduction points are asked in turn, this many times and this far apart.
PROBE_ATTEMPTS, PROBE_INTERVAL_S = 6, 2.0
MAX_SEEDERS_PROBED = 32  # For one collection. Any others do not count.
MAX_REMEMBERED_PROBES = 1024  # Beyond this many, the oldest result is forgotten.


class _Listeners:
    """Finds out which seeders still listen, since a descriptor outlasts its seeder by hours.

    A seeder's collections share a few sets of introduction circuits, and each set is asked about once.
    """

    def __init__(self, user: UserNode, side: Side) -> None:
        self._host = user.host
        self._circuits = user.circuit_manager(side)
        self._known: dict[tuple[IntroCircuitAddress, ...], bool] = {}

    async def still_listening(self, seeders: list[SeederDescriptor]) -> list[SeederDescriptor]:
        host, known = self._host, self._known
        evict_oldest_entries(known, MAX_REMEMBERED_PROBES)
        unknown = [one for one in seeders if one.intro_circuits not in known][-MAX_SEEDERS_PROBED:]
        probes = {one.intro_circuits: Introducer(host, self._circuits, one) for one in unknown}
        # A real introduction would lead to a connection that has both its ends on the seeding side.
        blank = host.random.randbytes(MIN_INTRODUCTION_BYTES)
        try:
            for _ in range(PROBE_ATTEMPTS):
                if not (unanswered := [probe for probe in probes.values() if not probe.is_seeder_listening]):
                    break
                for probe in unanswered:
                    probe.add(blank, no_op_callback)
                    probe.send(host.now, copies=1)
                await host.sleep(PROBE_INTERVAL_S)
        finally:
            for circuits, probe in probes.items():
                probe.withdraw(blank, host.now)
                known[circuits] = probe.is_seeder_listening
        return [one for one in seeders if known.get(one.intro_circuits)]


async def count_seeders(
    links: Sequence[str], counts: dict[str, int], complete: dict[str, int] | None, one_shot: OneShotTask
) -> None:
    """Stores each collection's number of seeders in `counts`, unless no ring relay answered for it.

    For collections that this node seeds, `complete` gets the number of seeders that have every piece.
    """
    assert one_shot.side
    user, side = one_shot.client.user_node, one_shot.side
    listeners = _Listeners(user, side)
    for uri, tallies in (await query_tallies(user, side, [*map(ShareUri.parse, links)])).items():
        if tallies:
            counts[str(uri)] = seeders = median_high(tally.seeders for tally in tallies)
            if (
                complete is not None
                and (whole := await _count_complete(user, side, uri, seeders, listeners)) is not None
            ):
                complete[str(uri)] = whole


async def _count_complete(
    user: UserNode, side: Side, uri: ShareUri, seeders: int, listeners: _Listeners
) -> int | None:
    """Returns how many running seeders say that they have every piece, or None if no ring relay answers.

    Only their descriptors say so, and the ring relays cannot read those. This home's descriptors are left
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
    owners = {one.owner_tag for one in await listeners.still_listening(others)}
    return user.count_whole_copies(uri) + len(owners) if lookup.answered else None
