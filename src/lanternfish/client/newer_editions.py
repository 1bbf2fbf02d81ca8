"""Keeps track of the downloads that a followed catalogue has replaced or taken down.

Only stored catalogues are consulted. If a stalled download made the node look its catalogues up, a seeder
could stall it on purpose, and so learn which catalogues its reader follows. `source_watch.py` keeps those of
seeded downloads up to date.
"""

import contextlib
from functools import partial

from lanternfish import system
from lanternfish.client.events import NewerEditionListed
from lanternfish.client.task import TaskContext
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.library import followed_takedowns
from lanternfish.library.subscriptions import NewerEdition, SubscriptionTable
from lanternfish.runtime.errors import Refused

NEWER_EDITION_POLL_INTERVAL_S = 1


class NewerEditionWatcher:
    """Follows the home's catalogues, for as long as `run` is running."""

    def __init__(self, client: TaskContext) -> None:
        self.by_link: dict[str, NewerEdition] = {}  # By the link of a download.
        self._client = client
        self._judged: object = None  # The catalogues and the links from which `by_link` was worked out.
        self._obeyed: object = None  # The choices in which no seeded download has an edition left to read.

    def downloads_replaced_by(self, link: str) -> list[DownloadTask]:
        replaced = {old for old, newer in self.by_link.items() if newer.link == link}
        return [task for task in self._downloads() if task.request.link in replaced] if replaced else []

    def _downloads(self) -> list[DownloadTask]:
        return [task for task in self._client.transfers.values() if isinstance(task, DownloadTask)]

    async def run(self) -> None:
        while True:
            await self._client.host.sleep(NEWER_EDITION_POLL_INTERVAL_S)
            with contextlib.suppress(OSError, Refused):  # The next round tries again.
                await self.obey_takedowns()
            with contextlib.suppress(OSError, Refused):
                await self.refresh()
            for task in self._downloads() if self.by_link else ():
                if (
                    task.is_running
                    and not task.goal_reached
                    and (newer := self.by_link.get(task.request.link))
                ):
                    self._tell(task, newer.link)

    async def obey_takedowns(self) -> None:
        database = self._client.library.database
        if (choices := database.choices) is not self._obeyed:
            if any(followed_takedowns.has_unread_edition(choices, one) for one in choices.transfers.values()):
                obey = partial(followed_takedowns.obey, database)
                await self._client.run_library_transaction(obey, "newer editions")
            self._obeyed = choices

    async def refresh(self) -> None:
        host, library = self._client.host, self._client.library
        # Without a daemon, it is another command that updates the catalogues.
        if not library.database.for_daemon and any(task.is_stalled(host.now) for task in self._downloads()):
            await host.await_blocking_job("newer editions", library.reload_from_database)
        followed = library.database.choices.catalogues
        has_replaced = any(one.former_links for one in followed.values())
        links = [task.request.link for task in self._downloads()] if has_replaced else []
        links = [link for link in links if any(link in one.former_links for one in followed.values())]
        if not links:
            self.by_link, self._judged = {}, None
        elif (followed, links) != self._judged:
            find = partial(SubscriptionTable(library.database).find_newer_editions, links)
            self.by_link, self._judged = (
                await host.await_blocking_job("newer editions", find),
                (followed, links),
            )

    def _tell(self, task: DownloadTask, newer: str) -> None:
        first = "" if self._client.library.database.for_daemon else "stop this command, and "
        message = (
            "Its publisher has replaced this edition, so it may never finish. To go on with the new one, and"
            f" keep what has arrived, {first}run: lanternfish get {newer}"
            f" --to {system.quote_for_shell(str(task.path))} --update"
        )
        if (event := NewerEditionListed(task.request.link, newer, message)) not in task.latest_events():
            task.emit_event(event)
