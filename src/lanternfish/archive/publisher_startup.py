"""A publisher's start: it hears what the ring holds, and only then announces its own pointer.

A home that was restored from a backup may hold a replaced key, or an edition that has had a successor.
Readers would ignore what it announced, and it might take the newer pointer's place on the ring.
"""

from collections.abc import Callable
from functools import partial

from lanternfish.archive.pointer import CatalogueUri, Pointer
from lanternfish.archive.publisher import CataloguePublisher
from lanternfish.archive.subscriber import SETTLING
from lanternfish.directory import Side
from lanternfish.node.user import UserNode
from lanternfish.rendezvous.client import Lookup

WATCH_INTERVAL = 0.25


class PublisherStartup:
    def __init__(
        self,
        user: UserNode,
        pointer: Pointer,
        now: float,
        on_findable: Callable[[float], object],
        on_outranked: Callable[[Pointer, float], object],
    ) -> None:
        self._user = user
        self._pointer = self._newest = pointer
        self._on_findable = on_findable
        self._on_outranked = on_outranked
        self._publisher: CataloguePublisher | None = None
        self._answered = False
        self._timer = user.host.timer(self._watch, now)
        uri, circuits = CatalogueUri(pointer.key), user.circuits(Side.SEED)
        decode = partial(Pointer.decode, uri)
        self._lookup = Lookup(user.host, circuits, user.directory_client, uri.topic, now, decode, self._hear)

    def close(self, now: float) -> None:
        self._timer.cancel()
        self._lookup.close(now)
        if self._publisher:
            self._publisher.close(now)

    def _hear(self, pointer: Pointer, now: float) -> None:
        if pointer.version > self._newest.version:
            self._newest = pointer

    def _watch(self, now: float) -> None:
        if not self._answered:
            self._answered = self._lookup.answered
            self._timer.set(now + (SETTLING if self._answered else WATCH_INTERVAL))
            return
        self._lookup.close(now)
        if self._newest is self._pointer:
            self._publisher = CataloguePublisher(self._user, self._pointer, now, self._on_findable)
        else:
            self._on_outranked(self._newest, now)
