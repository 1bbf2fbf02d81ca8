"""The one node of a home, on which the clients of all its running commands and programs work.

It keeps links to guards only on the sides that some client uses. A guard can identify a seeder among its
users by timing their links, so a home that only seeds must have no link to a guard on the download side.
"""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from lanternfish.client.catalogue_finder import find_catalogue
from lanternfish.client.limits import Limits
from lanternfish.client.permit import SeedingPermit
from lanternfish.client.task import ChecksInHome, TaskContext, TransferTask
from lanternfish.directory import Network, Side
from lanternfish.host import ConditionVariable, Host, no_op_callback
from lanternfish.library.requests import SeederVisibility
from lanternfish.library.roles import SeedingRoles
from lanternfish.manifest import ShareUri
from lanternfish.node.user import UserNode
from lanternfish.swarm.download import ViewedPieces
from lanternfish.wire import Address

Points = Mapping[
    str, Sequence[str]
]  # `SeedGuards.points` as text, which is how a home's next node gets them.


class Needs(NamedTuple):
    """What one client asks of the node."""

    limits: Limits  # Only those that it was given. The home's settings supply the others.
    seeds: frozenset[SeederVisibility] = frozenset()
    fetches: bool = False  # Whether any of its tasks needs guards on the download side.
    is_downloading: bool = False
    is_suspended: bool = False


class SharedNode:
    """Answers every question about the whole home, and gives the user's node what all its clients need."""

    def __init__(self, host: Host, keep_circuits_ready_s: float = 0) -> None:
        """Spare circuits are kept for `keep_circuits_ready_s` after a download, for the next one."""
        self.user: UserNode | None = None
        self.viewed_pieces = ViewedPieces()
        self.limits = Limits()
        self.on_limits: Callable[[float], object] = no_op_callback  # Called after they have changed.
        self.clients: list[TaskContext] = []
        self.news = ConditionVariable(host)  # Notified with the news of every client.
        self.couriers: list[object] = []  # Those that are at work. See `courier.py`.
        self.checks = ChecksInHome(host)
        self.stored_limits = Limits()  # Those in the home's settings.
        self._permits: dict[object, SeedingPermit] = {}
        self._roles: list[SeedingRoles] = []
        self._needs: dict[object, Needs] = {}  # Those of the clients that are online.
        self._inherited: list[Points] = []
        self.host = host
        self._keep_circuits_ready_s = keep_circuits_ready_s
        self._circuits_ready_until = -math.inf
        self._was_downloading = False

    def receive(self, datagram: bytes, source: Address, now: float) -> None:
        if self.user:
            self.user.receive(datagram, source, now)

    def status(self, now: float) -> dict[str, Any]:
        status: dict[str, Any] = self.user.status(now) if self.user else {"role": "user"}
        for task in self.publications():
            status["mirrors"] = task.extra_summary().get("mirrors") or status.get("mirrors")
        return status

    def transfers(self) -> Iterator[TransferTask]:
        """Yields the transfers of the daemon, if it is running, and of every command and program."""
        for client in self.clients:
            yield from client.transfers.values()

    def publications(self) -> list[TransferTask]:
        tasks = (one.transfers.get(id) for one in self.clients for id in one.choices.publications())
        return [task for task in tasks if task]

    def may_seed(self, now: float) -> bool:
        return all(permit.stands(now) for permit in self._permits.values())

    def start(self, network: Network, now: float) -> UserNode:
        if not self.user:
            self.user = UserNode(self.host, network, now, self.viewed_pieces)
            self.user.keep_guards_only_for([], now)
            self.user.seed_only_while(self.may_seed)
            self.user.find_catalogue = lambda uri, done: find_catalogue(
                self.host, [one.library.database for one in self.clients], uri, done
            )
            while self._inherited:
                self.inherit(self._inherited.pop(), now)
        return self.user

    @property
    def points(self) -> Points:
        points = self.user.seed_guards.points if self.user else {}
        return {str(uri): sorted({id.hex() for id in ids}) for uri, ids in points.items()}

    def inherit(self, points: Points, now: float) -> None:
        if self.user:
            ids = {ShareUri.parse(link): [*map(bytes.fromhex, ids)] for link, ids in points.items()}
            self.user.seed_guards.inherit_points(ids, now)
        else:
            self._inherited.append(points)

    def join(self, client: TaskContext, permit: SeedingPermit) -> None:
        self.clients.append(client)
        self._permits[client] = permit
        self._roles.append(client.library.roles)
        client.library.roles.all_in_home = self._roles

    def declare(self, client: object, needs: Needs, now: float) -> None:
        self._needs[client] = needs
        self._meet_needs(now)

    def withdraw(self, client: object, now: float) -> None:
        self._permits.pop(client, None)
        if self._needs.pop(client, None):
            self._meet_needs(now)

    def leave(self, client: TaskContext) -> None:
        self.clients.remove(client)
        self._roles.remove(client.library.roles)
        self.host.run("roles", client.library.roles.release_all, no_op_callback)

    def _meet_needs(self, now: float) -> None:
        assert self.user
        needs = self._needs.values()
        each = [one.limits.or_else(self.stored_limits) for one in needs]
        if needs and (limits := Limits.strictest(each)) != self.limits:
            self.limits = limits
            self.user.set_rate_limits(limits.upload, limits.download)
            self.on_limits(now)
        is_downloading = any(one.is_downloading for one in needs)
        if is_downloading or self._was_downloading:
            self._circuits_ready_until = now + self._keep_circuits_ready_s
        self._was_downloading = is_downloading
        standing_by = now < self._circuits_ready_until and not all(one.is_suspended for one in needs)
        self.user.keep_circuits_ready(standing_by, now)
        seeds = {kind for one in needs for kind in one.seeds}
        fetches = standing_by or any(one.fetches for one in needs)
        sides = [Side.DOWNLOAD] * fetches + [Side.SEED] * bool(seeds)
        self.user.keep_guards_only_for(sides, now, public=seeds == {"public"})
