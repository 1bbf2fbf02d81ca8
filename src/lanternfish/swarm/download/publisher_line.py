"""Finds a catalogue's publisher among a collection's seeders, by its voucher, and talks to it."""

import contextlib
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from lanternfish.host import ConditionVariable, Host, TaskGroup
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.swarm.conversation import BrokenOffError, Conversation
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_pool import ConnectionPool, ConnectionPoolOwner, VoucherCheck
from lanternfish.swarm.messages import DownloaderMessage
from lanternfish.wire import Malformed, Reader

MAX_CONVERSATIONS = 4  # After this many have broken off, the publisher counts as unable to answer.
LINE_REVIEW_INTERVAL_S = 0.5

ResultT = TypeVar("ResultT")


class PublisherLine:
    """Owns a pool of connections that fetches nothing, and admits only seeders with a voucher."""

    def __init__(
        self,
        host: Host,
        new_pool: Callable[[ConnectionPoolOwner, float], ConnectionPool],
        is_own_key: Callable[[SeederDescriptor], bool],
        check_voucher: VoucherCheck,
    ) -> None:
        self._host = host
        self._new_pool = new_pool
        self._is_own_key = is_own_key
        self._check_voucher = check_voucher
        self._news = ConditionVariable(host)
        self._talks: dict[DownloadConnection, Conversation] = {}

    async def talk(
        self, script: Callable[[Conversation], Awaitable[ResultT]], patience_s: float
    ) -> ResultT | None:
        """Returns the result of `script`, or None if no publisher is found in time, or sees it through."""
        self._pool = pool = self._new_pool(self, self._host.now)
        pool.check_voucher, pool.on_remark = self._check_voucher, self._on_remark
        try:
            with TaskGroup(self._host) as group:
                group.spawn("reviewing", self._review())
                for _ in range(MAX_CONVERSATIONS):
                    if not (connection := await self._news.wait_until(self._find_publisher, patience_s)):
                        break
                    say, key = partial(self._say, connection), connection.peer.descriptor.key
                    self._talks[connection] = Conversation(self._host, say, key)
                    with contextlib.suppress(BrokenOffError, Malformed):
                        return await script(self._talks[connection])
                    pool.drop_connection(connection, self._host.now)
            return None
        finally:
            pool.close(self._host.now)

    def _find_publisher(self) -> DownloadConnection | None:
        return self._host.random.choice(self._pool.connections) if self._pool.connections else None

    async def _review(self) -> None:
        while True:
            await self._host.sleep(LINE_REVIEW_INTERVAL_S)
            if self._talks:
                self._pool.maintain_while_idle(self._host.now)
            else:
                self._pool.adjust_connections(1, self._host.now)

    def _say(self, connection: DownloadConnection, remark: bytes) -> None:
        if connection in self._talks:
            connection.send_message(DownloaderMessage.REMARK, self._host.now, remark, urgent=True)

    def _on_remark(self, connection: DownloadConnection, remark: bytes) -> None:
        if conversation := self._talks.get(connection):
            try:
                conversation.deliver(Reader(remark))
            except Malformed:
                conversation.end()

    def wants_manifest(self) -> bool:
        return False

    def first_piece_request(self, peer: PeerState, now: float) -> None:
        pass

    def on_open(self, connection: DownloadConnection, enclosure: bytes, now: float) -> None:
        self._news.notify()

    def on_chunk(
        self, connection: DownloadConnection, number: int, index: int, chunk: bytes, label: bytes, now: float
    ) -> None:
        pass

    def on_holdings(self, connection: DownloadConnection, now: float) -> None:
        if self._is_own_key(connection.peer.descriptor):
            self._pool.ban(connection.peer, now)

    def on_lost(self, connection: DownloadConnection, now: float) -> None:
        if conversation := self._talks.pop(connection, None):
            conversation.end()
