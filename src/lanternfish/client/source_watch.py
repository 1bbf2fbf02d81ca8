"""Makes a reader who seeds obey the catalogues that its downloads came from, as a mirror does.

The watch is steady, so no peer can provoke a lookup. It goes through the seeding side's guards, since a home
that only seeds must have no link to the others. Those are used only to fetch a new edition.
"""

from collections.abc import Sequence
from functools import lru_cache, partial
from typing import TYPE_CHECKING

from lanternfish.client.services import ServiceContext
from lanternfish.client.task import OneShotTask
from lanternfish.directory import Side
from lanternfish.library import followed_takedowns
from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.own_links import holds_own_edition
from lanternfish.library.records import Transfer
from lanternfish.manifest import ShareUri

if TYPE_CHECKING:
    from lanternfish.client.edition_watch import EditionWatch

MAX_CONCURRENT_UPDATES = 4  # Another edition waits for its next attempt.
UNREAD_EDITION_CAUSE = "its catalogue's new edition has yet to be read"

_parse_link = lru_cache(maxsize=1024)(ShareUri.parse)


class SourceWatch:
    """Watches the sources of the downloads that are being seeded, for as long as `run` is running."""

    def __init__(self, client: ServiceContext) -> None:
        self._client = client
        self._watch: EditionWatch | None = None
        self._updates: dict[str, OneShotTask] = {}
        self._sources: tuple[LibrarySnapshot | None, set[str]] = None, set()

    def why_dark(self, transfer: Transfer) -> str | None:
        """Says why a download may have been taken down. Every connection asks several times a second."""
        if not transfer.sources:
            return None
        if followed_takedowns.has_unread_edition(self._client.choices, transfer):
            return UNREAD_EDITION_CAUSE
        watched = (link for link in transfer.sources if link in self._links())
        uri = _parse_link(transfer.subject())
        return next(filter(None, (self._started_watch().why_dark(link, uri) for link in watched)), None)

    async def run(self) -> None:
        await self._client.news.wait_until(self._links)
        from lanternfish.client.edition_watch import REVIEW_INTERVAL_S

        while True:
            self._started_watch().review()
            for link in [
                link for link in self._updates if not (self.is_updating(link) and link in self._links())
            ]:
                self._client.release_one_shot(self._updates.pop(link), self._client.host.now)
            await self._client.host.sleep(REVIEW_INTERVAL_S)

    def is_updating(self, link: str) -> bool:
        return bool((update := self._updates.get(link)) and not (update.is_finished or update.error))

    def start_updates(self, links: Sequence[str], patience: float | None = None) -> None:
        from lanternfish.client.tasks.catalogue_update import update_catalogues

        for link in links:
            if link not in self._updates and len(self._updates) < MAX_CONCURRENT_UPDATES:
                update = partial(update_catalogues, [link], patience, purpose="update", makes_do=False)
                self._updates[link] = self._client.start_one_shot(update, None)

    def _started_watch(self) -> "EditionWatch":
        if not self._watch:
            # Imported here, so that downloads that use no catalogue start faster.
            from lanternfish.client.edition_watch import EditionWatch

            self._watch = EditionWatch(self._client, self, self._links, Side.SEED)
        return self._watch

    def _links(self) -> set[str]:
        choices = self._client.choices
        if self._sources[0] is not choices:
            seeding = choices.derived.select(choices.transfers, Transfer.is_seeded_from_catalogue).values()
            followed = {link for one in seeding for link in one.sources} & choices.catalogues.keys()
            self._sources = choices, {link for link in followed if not holds_own_edition(choices, link)}
        return self._sources[1]
