"""What the home's node does for one running command or program, and for no longer than that runs.

The caller sends messages with an `id` and an `op`, and each gets one reply with that `id`. Replies also carry
the changes to the session's **memory**: its accepted transfers, and its open streams. Only the caller keeps
that, and gives it to the next node, which goes on as a daemon does after a restart. An accepted request is
thus never made again, which might lift a later exclusion, and nothing is left of a command that has ended.
"""

import contextlib
from collections.abc import Callable, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from lanternfish.client.catalogue_finder import origins_in
from lanternfish.client.client import Client
from lanternfish.client.limits import Limits
from lanternfish.client.task import COMMIT_PATIENCE_S
from lanternfish.daemon import commands, standpoint
from lanternfish.daemon.api import Api
from lanternfish.daemon.followers import HEARTBEAT_INTERVAL_S, EventStream, Line, OneShotStream
from lanternfish.daemon.standpoint import Sights, Standpoint
from lanternfish.directory import Network
from lanternfish.host import PathQueue, Task
from lanternfish.library.changes import changed_keys
from lanternfish.library.library import Library
from lanternfish.library.records import ResumeData, Transfer
from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest, takes_something_back
from lanternfish.manifest import ShareUri
from lanternfish.runtime.control_socket import refusal_of
from lanternfish.runtime.errors import Refused
from lanternfish.swarm.download import wait_for_disk_jobs

if TYPE_CHECKING:
    from lanternfish.daemon.calls import Calls
    from lanternfish.daemon.runner import NodeRunner

Message = dict[str, Any]
Memory = dict[str, dict[str, Any]]  # Records, by table and key.

CLOSED_MESSAGE = "This Lanternfish has been closed."
PROGRAM = "python"  # The `command` of a program's session.
# These count their traffic only if there is a monthly limit, because counting costs a disk write at start-up.
COMMANDS_WITHOUT_TRAFFIC_METER = ("get", "share", "files", "ping", PROGRAM)
MEMORY_DELAY_S = 0.05  # The changes of a session's transfers are gathered for this long.


class Envelope(msgspec.Struct):
    """The form of a caller's message."""

    op: Literal["call", "open", "read", "finish", "cancel", "stop", "end"]
    id: int = -1
    stream: str = ""
    request: Message | None = None
    sights: Sights = {}  # What the caller finds at the request's paths, if the node may find something else.


class Terms(msgspec.Struct, kw_only=True):
    """Who asks for a session, and on what terms."""

    command: str
    pid: int
    standpoint: Standpoint
    sights: Sights = {}  # As in an envelope, for the requests in `memory`.
    began_at: float
    limits: Limits
    network: str | None  # The text of the network file, or else `why_offline`.
    why_offline: str | None = None
    can_ask: bool = False
    proxy_variables: dict[str, str] = {}
    memory: Memory = {}

    def describe(self, now: float) -> dict[str, Any]:
        return {"command": self.command, "pid": self.pid, "uptime_s": round(now - self.began_at, 1)}

    def restore(self, library: Library) -> None:
        # Load the database first, because the traffic limits saved in it apply to every command.
        with contextlib.suppress(OSError):
            library.reload_from_database()
        if transfers := self.memory.get("transfers"):
            library.waits_for_destinations = True  # The last node may still be closing them.
            with library.database.transaction(transfers_only=True) as draft:
                draft.transfers.update(msgspec.convert(transfers, dict[str, Transfer]))
                draft.resume_data.update(msgspec.convert(self.memory["progress"], dict[str, ResumeData]))
                # The last node may have signed an edition, and ended before it could say so.
                id, round = (draft.published_edition and draft.published_edition.signed_for) or ("", 0)
                if id in draft.transfers and draft.transfers[id].round == round:
                    draft.transfers[id] = draft.transfers[id].as_answered()


def requests_in(memory: Memory) -> list[Message]:
    return [
        *(one["request"] for one in memory.get("transfers", {}).values()),
        *memory.get("streams", {}).values(),
    ]


class Session:
    """Answers one caller's messages on the event loop."""

    def __init__(
        self,
        runner: "NodeRunner",
        library: Library,
        terms: Terms,
        send: Callable[[Message], object],
        is_guest: bool,
    ) -> None:
        self.terms, self.is_guest = terms, is_guest
        self._runner, self._send, self._host = runner, send, runner.driver.host
        self.client = client = Client(
            self._host, None, library, terms.limits, runner.driver.now(), runner.node
        )
        client.connect_on_demand = self._go_online
        self._api = Api(client)
        self._api.register_stream(partial(commands.run_transfers, client), commands.RunTransfers)
        self._api.register_stream(partial(commands.ping, client), commands.Ping)
        self._calls: Calls | None = None
        if terms.command == PROGRAM:
            from lanternfish.daemon import calls

            self._calls = calls.Calls(self._api, client)
        self._streams: dict[str, EventStream | Refused] = {}  # By the name that the caller has given each.
        self._answering: dict[int, Task] = {}
        self._starting: dict[int, str] = {}  # The stream, if any, of each of those that brought a request.
        self._told: Memory = {table: dict(records) for table, records in terms.memory.items()}
        self._is_restored = self._is_stopped = False
        runner.sessions[self] = None
        runner.add(client)
        runner.node.inherit(terms.memory.get("points", {}), runner.driver.now())
        origins_in(library.home).update(terms.memory.get("origins", {}))
        client.on_failure = self.fail
        self._background = self._host.spawn(self._restore_and_keep_told(), self._on_background_end)

    def take(self, message: Envelope | None, now: float) -> None:
        self._host.now = now
        if message is None:
            self._close(now)
        elif message.op == "stop" and self._is_committing():
            self._host.spawn(self._stop_after_commits(), self._on_background_end)
        elif message.op == "stop":
            self.stop(now)
        elif message.op == "cancel":
            self._abandon(message.id)
        else:
            answer = self._answer(message.op, message.stream, message.request, message.sights)
            self._answering[message.id] = self._host.spawn(answer, partial(self._reply, message.id))
            if message.request:
                self._starting[message.id] = message.stream

    def stop(self, now: float) -> None:
        """Ends every request and all seeding. What the streams have left to say can still be read."""
        self._is_stopped = True
        for stream in self._open_streams():
            stream.end_with(Refused(CLOSED_MESSAGE, "stopped"))
        for id in [id for id, name in self._starting.items() if name not in self._streams]:
            self._reply(id, None, Refused(CLOSED_MESSAGE, "stopped"))
        self.client.stop(now)
        self.client.news.notify()

    def fail(self, error: Exception) -> None:
        """Ends this session with an error. The node and its other sessions go on."""
        self._send(refusal_of(error))
        self._cancel_work()
        self.stop(self._host.now)

    def _on_background_end(self, _: object, error: Exception | None) -> None:
        if error:
            self.fail(error)

    def _is_committing(self) -> bool:
        return any(one.is_committing for one in self.client.one_shot_tasks.values())

    async def _stop_after_commits(self) -> None:
        await self.client.news.wait_until(lambda: not self._is_committing(), COMMIT_PATIENCE_S)
        self.stop(self._host.now)

    @property
    def accepted_requests(self) -> list[Message]:
        is_running = self._is_restored and not self._is_stopped
        return requests_in(msgspec.to_builtins(self._told)) if is_running else []

    @property
    def is_self_contained(self) -> bool:
        """Whether all its work is a check that has not needed the network, and so needs no node."""
        checks = self.client.one_shot_tasks.values()
        is_checking = self.terms.command == "verify" and any(one.is_running for one in checks)
        return is_checking and not (self.client.network or any(one.finishes_if_abandoned for one in checks))

    def hand_over(self) -> None:
        """Tells the caller its memory for the last time. Unanswered messages go to the next node."""
        if self._is_restored:
            self._tell({})
        self._cancel_work()

    def _cancel_work(self) -> None:
        self._background.cancel(self._host.now)
        for id in [*self._answering]:
            self._abandon(id)

    def _abandon(self, id: int) -> None:
        self._starting.pop(id, None)
        if task := self._answering.pop(id, None):
            task.cancel(self._host.now)

    def _close(self, now: float) -> None:
        self._cancel_work()
        self.stop(now)
        for stream in self._open_streams():
            stream.close(now)
        self._runner.remove(self.client)
        del self._runner.sessions[self]

    def _open_streams(self) -> list[EventStream]:
        return [one for one in self._streams.values() if isinstance(one, EventStream)]

    def _go_online(self) -> None:
        if self.terms.network is None:
            raise Refused(self.terms.why_offline)
        self._require_running()
        if self._runner.has_let_go:
            self._runner.stop(self._host.now)  # The work begins again on the home's node.
            return
        self.terms.standpoint.require_route_of(self._runner.standpoint)
        if self._is_restored and not self._calls:  # A command that is starting waits for room for this.
            self._runner.listen()
        network = self._runner.go_online(Network.parse(self.terms.network))
        if self.terms.command not in COMMANDS_WITHOUT_TRAFFIC_METER:
            self._runner.count_traffic()
        if self.terms.proxy_variables:
            self.client.use_proxy(self.terms.proxy_variables)
        self.client.connect_to_network(network, self._runner.driver.now())

    async def _restore_and_keep_told(self) -> None:
        client, memory = self.client, self.terms.memory
        await self._admit(requests_in(memory), self.terms.sights)
        # A program's first call then finds the list of relays already there.
        if client.transfers or (self._calls and self.terms.standpoint.route == self._runner.standpoint.route):
            client.go_online()
        if self._calls:
            self._calls.restore(memory.get("seeding", ()))
        for name, request in memory.get("streams", {}).items():
            try:
                await self._open(name, request)
            except Exception as error:
                self._streams[name] = Refused.from_json(refusal_of(error))
        if self._calls:
            await self._calls.end_abandoned()
        self._is_restored = True
        client.news.notify()
        while True:
            self._runner.try_to_listen()
            self._tell({})
            told = client.choices
            if await client.news.wait_until(lambda: client.choices is not told, HEARTBEAT_INTERVAL_S):  # noqa: B023
                await self._host.sleep(MEMORY_DELAY_S)

    async def _admit(self, requests: list[Message], sights: Sights, *, is_urgent: bool = False) -> None:
        """Returns once this process can do for some requests just what their caller's would do."""
        runner, caller = self._runner, self.terms.standpoint
        if any(map(standpoint.may_send, requests)):
            caller.require_route_of(runner.standpoint)
        paths = standpoint.paths_named_by(requests)
        if caller.files != runner.standpoint.files and (paths or sights):
            paths = dict.fromkeys(sights, False) | paths
            queue = PathQueue("validating", next(reversed(paths)))
            own = await self._host.await_blocking_job(queue, partial(standpoint.look_at, paths))
            standpoint.require_same_files(caller, runner.standpoint, paths, sights, own)
        if runner.disk_sharing and not is_urgent:
            await runner.disk_sharing.admit(paths, is_guest=self.is_guest)

    async def _answer(self, op: str, name: str, request: Message | None, sights: Sights) -> Any:
        await self.client.news.wait_until(lambda: self._is_restored)
        if request and name not in self._streams:
            if self._runner.has_let_go:
                self._runner.stop(self._host.now)
                await self._host.wait_until_cancelled()
            offer = getattr(self._api.decode(request), "request", None)
            restricts = isinstance(offer, ShareRequest | PublishCatalogueRequest) and takes_something_back(
                offer
            )
            await self._admit([request], sights, is_urgent=restricts)
        if op == "call":
            assert request
            self._require_running()
            return await self._api.handle(self._api.decode(request))
        if op == "end":
            self.stop(self._host.now)
            await self.client.home_news.wait_until(
                lambda: not self.client.checks.unlogged_repairs, COMMIT_PATIENCE_S
            )
            for link in filter(None, [task.link for task in self.client.transfers.values()]):
                with contextlib.suppress(ValueError):  # A catalogue's link.
                    await wait_for_disk_jobs(self._host, ShareUri.parse(link))
            return None
        if op == "finish":
            stream = self._streams.pop(name, None)
            return await stream.finish() if isinstance(stream, EventStream) else None
        if request and name not in self._streams:
            await self._open(name, request)
        return await self._read(name) if op == "read" else None

    def _require_running(self) -> None:
        if self._is_stopped:
            raise Refused(CLOSED_MESSAGE, "stopped")

    async def _open(self, name: str, request: Message) -> None:
        self._require_running()
        self._streams[name] = stream = await self._api.open(decoded := self._api.decode(request))
        stream.resumption = stream.resumption or decoded

    async def _read(self, name: str) -> list[Line]:
        if isinstance(stream := self._streams[name], Refused):
            raise stream
        lines = await stream.wait_for_events()
        if isinstance(stream, OneShotStream) and lines and "event" not in lines[-1]:
            del self._streams[name]
            stream.close(self._host.now)
        return lines

    def _reply(self, id: int, result: object, error: Exception | None) -> None:
        self._abandon(id)
        self._tell({"id": id} | (refusal_of(error) if error else {"result": result}))

    def _tell(self, message: Message) -> None:
        streams = {
            name: one.resumption for name, one in self._streams.items() if isinstance(one, EventStream)
        }
        told_points = self._told.get("points", {})
        tables: dict[str, Mapping[str, Any]] = {
            "transfers": self.client.library.database.choices.transfers,
            "progress": self.client.library.resume_data,
            "streams": streams,
            "seeding": self._calls.seeding if self._calls else {},
            "points": told_points if told_points == (points := self._runner.node.points) else points,
            "origins": origins_in(self.client.library.home),
        }
        changes: Memory = {}
        for table, records in tables.items():
            if keys := changed_keys(self._told.get(table, {}), records):
                changes[table], self._told[table] = {key: records.get(key) for key in keys}, dict(records)
        self._send(message | {"memory": changes})
