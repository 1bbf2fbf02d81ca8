"""Keeps a gateway's catalogues up to date, since a correction ends the links that an older edition lists.

Nothing here depends on what visitors do. A lookup that followed a stalled request would tell the relays
which catalogue lists the collection that is being read.
"""

from collections.abc import Callable, Collection
from functools import partial

from lanternfish.archive.pointer import CatalogueUri, SignedEditionPointer
from lanternfish.client.client import Client
from lanternfish.client.task import OneShotTask, close_on_exit
from lanternfish.client.tasks.announcing import look_up_catalogue_pointer
from lanternfish.daemon.catalogues import CatalogueService
from lanternfish.directory import Side

# Each watched catalogue keeps three circuits, over which ring relays pass on a new pointer at once. If there
# are more catalogues than this, they take turns.
MAX_WATCHED_CATALOGUES = 24
TURN_S = 20
REVIEW_INTERVAL_S = 1
# An edition that could not be had is tried again after this long, and then after twice as long each time.
FIRST_RETRY_S, LONGEST_RETRY_S = 15.0, 600.0
# Nobody waits for the answer, and an update that gives up loses its pieces, so it outlasts a long stall.
EDITION_PATIENCE_S = 3600.0


class EditionWatch:
    """Listens for the pointers of some catalogues, and updates each that has a newer edition."""

    def __init__(
        self, client: Client, catalogues: CatalogueService, links: Callable[[], Collection[str]]
    ) -> None:
        self._client = client
        self._host = client.host
        self._catalogues = catalogues
        self._links = links
        self._watched: dict[str, OneShotTask] = {}
        self._heard: dict[str, int] = {}  # The newest version of each catalogue.
        self._next_tries: dict[str, tuple[float, float]] = {}  # When to fetch it, and the pause after that.

    async def run(self) -> None:
        begun = None
        while True:
            if begun != (turn := (int(self._host.now / TURN_S), sorted(self._links()))):
                self._begin_turn(*turn)
                begun = turn
            self._fetch_new_editions()
            await self._host.sleep(REVIEW_INTERVAL_S)

    def _begin_turn(self, number: int, links: list[str]) -> None:
        """Also renews the watches that have failed, as all do at the monthly limit."""
        self._heard = {link: self._heard.get(link, 0) for link in links}
        first = number * MAX_WATCHED_CATALOGUES % max(1, len(links))
        chosen = (links[first:] + links[:first])[:MAX_WATCHED_CATALOGUES]
        for link in [link for link, task in self._watched.items() if task.error or link not in chosen]:
            self._client.release_one_shot(self._watched.pop(link), self._host.now)
        for link in chosen:
            if link not in self._watched:
                self._watched[link] = self._client.start_one_shot(partial(self._watch, link))

    def _fetch_new_editions(self) -> None:
        for link, (at, pause) in list(self._next_tries.items()):
            followed = self._client.choices.catalogues.get(link)
            if not followed or self._heard.get(link, 0) <= (followed.version or 0):
                del self._next_tries[link]
            elif self._host.now >= at and not self._catalogues.is_updating(link):
                self._next_tries[link] = self._host.now + pause, min(2 * pause, LONGEST_RETRY_S)
                self._catalogues.start_updates([link], EDITION_PATIENCE_S)

    async def _watch(self, link: str, one_shot: OneShotTask) -> None:
        def on_pointer(pointer: SignedEditionPointer, now: float) -> None:
            if pointer.version > self._heard[link]:
                self._heard[link], self._next_tries[link] = pointer.version, (now, FIRST_RETRY_S)

        user, uri = self._client.user_node, CatalogueUri.parse(link)
        lookup = look_up_catalogue_pointer(user, uri, Side.DOWNLOAD, on_pointer)
        lookup.wants_more_seeders = lookup.counts_as_download = False
        with close_on_exit(self._host, lookup):
            await self._host.wait_until_cancelled()
