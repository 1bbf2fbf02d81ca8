"""Reads its owner's paths when that is asked for, and then tells how their links are doing.

The links themselves are served by `seeds`, also while a path is being read again.
"""

import contextlib
from abc import abstractmethod
from collections.abc import Collection, Iterator
from functools import partial
from pathlib import PurePath
from typing import TYPE_CHECKING, Any

from lanternfish.client.events import Changed, Damaged, Event, Failed, Reading, Sharing, Waiting
from lanternfish.client.seeds import Seed
from lanternfish.client.task import TransferTask, message_of
from lanternfish.library import links
from lanternfish.library.choices import ResumeData, Transfer
from lanternfish.library.roles import roles_of
from lanternfish.manifest import Manifest, shown
from lanternfish.store.selection import join_truncated

if TYPE_CHECKING:
    from lanternfish.client.client import Client

DISK_RETRY = 30


class OfferingTask(TransferTask):
    """What a share and a publication have in common."""

    def __init__(self, client: "Client", id: str, transfer: Transfer) -> None:
        super().__init__(client, id, transfer)
        self._remarks: str | None = None  # on its paths, as they were when it began
        self._outcome: Event | None = None

    @abstractmethod
    async def _issue(self, transfer: Transfer, readings: dict[str, links.ScannedPath]) -> str | None:
        """Commits the new links, and returns any remark on the request as a whole."""

    @abstractmethod
    def _reached(self) -> Event | None:
        """The outcome, if others can now find what they should."""

    def _unserved(self) -> str | None:
        """What to say of links that it has given out and does not serve, while others are served."""
        return None

    async def _prepare(self) -> None:
        """Only its owner's asking gives a path a new link. A restart keeps to the links that were issued."""
        while self.transfer.unanswered:
            try:
                await self._read_and_issue()
                return
            except links.Superseded:
                await self.client.commit(self.client.library.database.read)
            except Exception as error:
                if not self.transfer.answered:
                    raise
                await self._give_up_round(message_of(error))
        remarks = []
        for root, link in self._main_links():
            await self.news.until(partial(self._is_opened, root, link))
            if (seed := self.client.seeds.get(root, link)) and seed.shared_path:
                work = partial(links.warnings_for, seed.shared_path, self.client.choices)
                remarks.append(await self.host.job("survey", work))
        self._remarks = _joined(remarks)

    async def _read_and_issue(self) -> None:
        host, transfer, readings = self.host, self.transfer, {}
        for path in transfer.roots:
            self.report(Reading(f"Reading {path}"))
            reading = partial(links.scan_path, self.client.library, self.id, transfer, path)
            readings[path] = await host.job("hashing", reading)  # one queue, as a disk reads fastest in order
        remark = await self._issue(transfer, readings)
        for root, link in self._main_links():  # issuing a link again mends its record
            self.client.seeds.retry(root, link, host.now)
        self._remarks = _joined([remark, *(reading.notice for reading in readings.values())])

    async def _give_up_round(self, refusal: str) -> None:
        """Goes on with the links that it had. If even that cannot be recorded, the round is tried again."""
        library = self.client.library
        try:
            await self.client.commit(partial(links.commit_refusal, library, self.id, self.transfer, refusal))
        except links.Superseded:
            await self.client.commit(library.database.read)
        except OSError as error:
            self.report(Waiting("disk", message_of(error), DISK_RETRY, self.link))
            await self.host.sleep(DISK_RETRY)

    async def _narrate(self) -> None:
        """Reports each change in what its seeds are doing, for as long as it runs."""
        findable: set[str] = set()
        told_notice = told_error = None
        while True:
            if (notice := self._notice()) != told_notice and notice:
                self.report(Changed(self.link or "", notice))
            if (error := self.error) != told_error and error:
                self.report(Failed(self.link, error))
            told_notice, told_error = notice, error
            for seed in self._seeds():
                if seed.shared_path and seed.findable and seed.offer.link not in findable:
                    findable.add(seed.offer.link)
                    self.report(Sharing(seed.shared_path.manifest.name, seed.offer.link))
            if (outcome := self._reached()) != self._outcome:
                self._outcome = outcome
                if outcome and not isinstance(outcome, Sharing):
                    self.report(outcome)
                self.client.news.notify()
            await self.news.wait()

    @contextlib.contextmanager
    def _watching_seeds(self) -> Iterator[None]:
        watchers = self.client.seeds.watchers
        roots = dict.fromkeys([*self.transfer.roots.values(), *(root for root, _ in self._main_links())])
        for root in roots:
            watchers.setdefault(root, []).append(self.news)
        try:
            yield
        finally:
            self._outcome = self._remarks = None
            for root in roots:
                watchers[root].remove(self.news)
                if not watchers[root]:
                    del watchers[root]

    def _main_links(self) -> list[tuple[str, str]]:
        return self.client.choices.main_links(self.transfer)

    def _seeds(self) -> list[Seed]:
        return list(filter(None, (self.client.seeds.get(*key) for key in self._main_links())))

    def _is_opened(self, root: str, link: str) -> bool:
        seed = self.client.seeds.get(root, link)
        return seed is None or bool(seed.shared_path or seed.refusal)

    def _why_not_served(self, root: str, link: str) -> str | None:
        if seed := self.client.seeds.get(root, link):
            return seed.refusal
        return self.client.choices.why_not_served(root, link) if self.running else None

    def _earlier_links_lost(self) -> str | None:
        if self.transfer.unanswered:  # the reading will say what becomes of them
            return None
        others = (seed for key in self._main_links() for seed in self.client.seeds.beside(*key))
        if not (refused := [seed for seed in others if seed.refusal]):
            return None
        names = join_truncated(
            sorted({shown(PurePath(seed.offer.root).name) for seed in refused}), links.MAX_NAMES_SHOWN
        )
        return f"An earlier link to {names} is not served, since {refused[0].refusal}."

    def _notice(self) -> str | None:
        refused = (
            self.transfer.refusal and f"The last request failed, and issued no link: {self.transfer.refusal}."
        )
        troubles = _joined([seed.trouble for seed in self._seeds()])
        return _joined([refused, self._unserved(), self._earlier_links_lost(), troubles or self._remarks])

    @property
    def outcome(self) -> Event | None:
        return self._outcome

    @property
    def refusal(self) -> str | None:
        return self.error or self.transfer.refusal

    @property
    def fetches(self) -> bool:
        return False

    @property
    def seeded(self) -> Collection[str]:
        return [link for _, link in self._main_links()] if self.settled else []

    def concerns(self, event: Event, link: str) -> bool:
        announcing = isinstance(event, Waiting) and event.stage == "announcing"
        return (announcing or isinstance(event, Damaged)) and any(
            link == own for _, own in self._main_links()
        )

    def _state(self) -> str:
        return "reading" if self.transfer.unanswered else "seeding" if self.settled else "announcing"


class ShareTask(OfferingTask):
    """Looks after one path's link."""

    async def run(self) -> None:
        with await self.client.claim(*roles_of(self.transfer.request)), self._watching_seeds():
            await self._prepare()
            await self._narrate()

    async def _issue(self, transfer: Transfer, readings: dict[str, links.ScannedPath]) -> None:
        await self.client.commit(
            partial(links.commit_share, self.client.library, self.id, transfer, *readings.values())
        )

    def _reached(self) -> Event | None:
        seed = self._seed()
        if seed and seed.shared_path and seed.findable:
            return Sharing(seed.shared_path.manifest.name, seed.offer.link)
        return None

    def is_outcome(self, event: Event) -> bool:
        return isinstance(event, Sharing)

    def _seed(self) -> Seed | None:
        return next(iter(self._seeds()), None)

    @property
    def error(self) -> str | None:
        if self.failure or self.transfer.unanswered or not self.running:
            return self.failure
        [root] = self.transfer.roots.values()
        if why := self._why_not_served(root, self.link or ""):
            return f"{shown(self.path)} is not served, since {why}. Share it again"
        return None

    @property
    def path(self) -> str:
        return next(iter(self.transfer.roots))

    @property
    def places(self) -> list[str]:
        return [self.path]

    @property
    def resume_data(self) -> ResumeData:
        """A share has none of its own. This is made up from its link."""
        [root], seed, link = self.transfer.roots.values(), self._seed(), self.link
        issued = next((one for one in self.client.choices.links_of(root) if one.link == link), None)
        if issued is None:
            return ResumeData(name=shown(PurePath(self.path).name))
        sound = issued.size if seed is None or seed.sound_bytes is None else seed.sound_bytes
        return ResumeData(
            name=issued.name, verified_bytes=sound, total_bytes=issued.size, notice=self._notice()
        )

    def activity(self, now: float) -> dict[str, Any]:
        seed = self._seed()
        return {"state": self._state()} | (seed.seeding.status(now) if seed and seed.seeding else {})

    @property
    def manifest(self) -> Manifest | None:
        seed = self._seed()
        return seed.shared_path.manifest if seed and seed.shared_path else None

    def held(self) -> Collection[int]:
        return range(self.manifest.piece_count if self.manifest else 0)


def _joined(sentences: list[str | None]) -> str | None:
    return " ".join(filter(None, sentences)) or None
