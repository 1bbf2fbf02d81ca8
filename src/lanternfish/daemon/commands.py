"""The requests that last exactly as long as a command. A daemon stores its transfers, so it takes none."""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from lanternfish.client.client import Client
from lanternfish.client.events import DownloadSaved, Event, RepairingPieces
from lanternfish.client.task import Task, TransferTask
from lanternfish.client.tasks import one_shots
from lanternfish.daemon.followers import OVER, EventStream, Line, OneShotStream
from lanternfish.library.requests import Request, Seconds, TransferRequest
from lanternfish.runtime.errors import Refused

# Whether a command is over depends on all its tasks, so news is batched for this long for each hundred.
CHECK_DELAY_PER_100_TASKS_S = 0.05


class RunTransfers(Request, tag="run_transfers", frozen=True):
    """Runs transfers, and goes on seeding them, until all have finished or one is refused."""

    requests: Sequence[TransferRequest] = ()
    # These two take the place of the requests once a node has accepted them.
    ids: Sequence[str] = ()
    has_succeeded: bool = False


class Ping(Request, tag="ping", frozen=True):
    """Sends probes to a seeder until it is stopped."""

    link: str
    interval: Seconds
    last_seq: int = 0  # That of the last answer that an earlier node reported.


async def run_transfers(client: Client, request: RunTransfers) -> EventStream:
    if request.requests:
        request = RunTransfers(ids=[task.id for task, _ in await client.add_transfers(*request.requests)])
    return _CommandStream(client, request)


async def ping(client: Client, request: Ping) -> EventStream:
    work = partial(
        one_shots.ping, one_shots.parse_share_link(request.link), request.interval, request.last_seq
    )
    stream = _PingStream(client, client.start_one_shot(work, None))
    stream.resumption = request
    return stream


class _PingStream(OneShotStream):
    resumption: Ping

    def take_lines(self) -> list[Line]:
        for line in (lines := super().take_lines()):
            self.resumption = replace(self.resumption, last_seq=line.get("seq", self.resumption.last_seq))
        return lines


class _CommandStream(EventStream):
    """All the events of a client that does nothing but these transfers."""

    resumption: RunTransfers

    def __init__(self, client: Client, accepted: RunTransfers) -> None:
        self._tasks = tasks = [client.transfers[id] for id in accepted.ids if id in client.transfers]
        if not tasks:
            raise Refused("Another download has taken this one's place.")
        super().__init__(client, tasks[0])
        self.resumption, self._is_over = accepted, False
        known = ((*client.latest_events(task, client.host.now), task.success_event) for task in tasks)
        self._backlog += {repr(event): event for events in known for event in events if event}.values()
        self.watch(self._note_end())

    def end_with(self, refusal: Refused) -> None:
        """A command that is stopped while it seeds has done what was asked, unless it is repairing files."""
        has_succeeded = self.resumption.has_succeeded or all(map(_has_succeeded, self._tasks))
        self._is_over |= any(task.refusal_reason for task in self._tasks) or (
            has_succeeded and not any(map(_is_repairing, self._tasks))
        )
        super().end_with(refusal)

    def take_lines(self) -> list[Line]:
        """The caller learns in one reply of its success, and that the next node is to know of it."""
        if not self.resumption.has_succeeded and all(map(_has_succeeded, reversed(self._tasks))):
            self.resumption = RunTransfers(ids=self.resumption.ids, has_succeeded=True)
        return super().take_lines()

    async def _note_end(self) -> None:
        client, tasks = self._client, self._tasks
        while not (any(task.refusal_reason for task in tasks) or all(task.is_finished for task in tasks)):
            await client.news.wait()
            if hundreds := len(tasks) // 100:
                await client.host.sleep(hundreds * CHECK_DELAY_PER_100_TASKS_S)
        self._is_over = True
        self._early_ending = self._ending()
        client.news.notify()

    def _result(self) -> list[Line]:
        if not self._is_over:
            return []
        refusals = (task.refusal_for(task.refusal_reason) for task in self._tasks if task.refusal_reason)
        return [next((refusal.to_json() for refusal in refusals), OVER)]

    def _hears(self, event: Event, tasks: Sequence[Task]) -> bool:
        return not self._early_ending

    def _is_told_at_once(self, event: Event) -> bool:
        return True


def _is_repairing(task: TransferTask) -> bool:
    """After a takeover, a download is also unsaved while it merely looks through its files."""
    known, events = task.resume_data, task.latest_events()
    has_damage = known.verified_bytes != known.total_bytes or any(
        isinstance(one, RepairingPieces) for one in events
    )
    return task.is_seeding_unsaved_files and has_damage


def _has_succeeded(task: Task) -> bool:
    """A download reports being saved one turn of the event loop before it has reached its goal."""
    return task.goal_reached or any(isinstance(event, DownloadSaved) for event in task.latest_events())
