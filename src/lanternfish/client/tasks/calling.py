"""A publisher's calls for mirrors, each of which lasts for as long as a crowd fills its uplink."""

from collections.abc import Callable
from statistics import median_high

from lanternfish.archive.notices import CERTAIN, HOUR_S, NOTICE_NONCE_SIZE, Notice
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.client.task import close_on_exit
from lanternfish.client.tasks.announcing import announce_record
from lanternfish.client.tasks.one_shots import query_tallies
from lanternfish.directory import Side
from lanternfish.host import TaskGroup
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.swarm.upload import Seeding

CROWD_POLL_INTERVAL_S = 1.0
MAX_CALLS = 4  # Further crowds wait until one of these has gone.
# A call asks for one mirror for each reader in the crowd, within these bounds.
MIN_MIRRORS_CALLED, MAX_MIRRORS_CALLED = 8, 32
# If too few have come after a round, the next asks this many times as many.
CALL_ROUND_S, CALL_WIDENING_FACTOR = 30.0, 2


class Caller:
    """Calls the mirrors of one edition."""

    def __init__(
        self, user: UserNode, signer: CatalogueSigner, edition: ShareUri, count_reports: Callable[[], int]
    ) -> None:
        """`count_reports` returns how many mirrors have reported. The ring counts only a few dozen."""
        self._user = user
        self._host = user.host
        self._signer = signer
        self._edition = edition
        self._count_reports = count_reports
        self.called: dict[Seeding, None] = {}

    async def run(self) -> None:
        with TaskGroup(self._host) as calls:
            while True:
                await self._host.sleep(CROWD_POLL_INTERVAL_S)
                crowds = self._user.crowds()
                for seeding in sorted(crowds, key=crowds.__getitem__, reverse=True):
                    if seeding not in self.called and len(self.called) < MAX_CALLS:
                        self.called[seeding] = None
                        calls.spawn(seeding, self._call(seeding))

    async def _call(self, seeding: Seeding) -> None:
        host, user, uri, chance = self._host, self._user, seeding.manifest.uri, 0.0
        nonce = host.random.randbytes(NOTICE_NONCE_SIZE)
        try:
            while crowd := user.crowds().get(seeding):
                seeding.is_calling = True
                tallies = await query_tallies(user, Side.SEED, [self._edition, uri])
                mirrors, helpers = (
                    median_high([one.seeders - 1 for one in tallies[topic]] or [0])
                    for topic in (self._edition, uri)
                )
                wanted = min(max(crowd, MIN_MIRRORS_CALLED), MAX_MIRRORS_CALLED)
                if helpers < wanted or not chance:
                    least = wanted / max(1, mirrors, self._count_reports())
                    chance = min(1, max(least, CALL_WIDENING_FACTOR * chance))
                hour = int(user.directory_client.clock.unix_time(host.now) // HOUR_S)
                call = Notice.sign(self._signer, hour, nonce, uri.info_hash, int(chance * CERTAIN))
                with close_on_exit(host, announce_record(user, self._signer.uri, call)):
                    await host.sleep(CALL_ROUND_S)
        finally:
            seeding.is_calling = False
            del self.called[seeding]
