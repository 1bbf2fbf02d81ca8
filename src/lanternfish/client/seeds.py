"""Serves exactly the links that the committed choices offer. Nothing else gives out its owner's files.

An offer includes the exclusions that are in force. So when those change, the link is closed at once, and it
is served again only after its list of files has been checked against them.
"""

from collections.abc import Mapping
from functools import partial
from typing import TYPE_CHECKING

from lanternfish.client.task import closing, error_message
from lanternfish.host import Signal
from lanternfish.library.choices import ServableLink
from lanternfish.store import SharedPath
from lanternfish.swarm.upload import Seeding

if TYPE_CHECKING:
    from lanternfish.client.client import Client

SEED_RETRY_INTERVAL_S = 30

# A link's files are looked over this often, and less often the more files and links there are.
SHARED_FILE_CHECK_INTERVAL_S = 5
CHECK_DELAY_PER_FILE_S = 0.002
CHECK_DELAY_PER_SEED_S = 0.01


class Seed:
    """One link that is being served from one path, or that should be."""

    def __init__(self, client: "Client", offer: ServableLink) -> None:
        self.offer = offer
        self.shared_path: SharedPath | None = None
        self.seeding: Seeding | None = None
        self.refusal: str | None = None  # why it is not served at all
        self.intact_bytes: int | None = None
        self.file_warning: str | None = None  # which of its files cannot be served, and what to do
        self._client = client
        self._host = client.host
        self.coroutine = client.host.spawn(self._run())

    @property
    def findable(self) -> bool:
        return bool(self.seeding and self.seeding.findable)

    async def _run(self) -> None:
        while True:
            try:
                with await self._client.claim("public" if self.offer.public else "hidden"):
                    await self._serve()
            except Exception as error:
                self.shared_path = self.seeding = None
                self.refusal = error_message(error)
                self._client.seeds.notify(self.offer.root)
            await self._host.sleep(SEED_RETRY_INTERVAL_S)

    async def _serve(self) -> None:
        from lanternfish.library import links  # not above, where every download would wait for it

        def check_files() -> links.ShareHealth:
            links.require_in_place(self.offer.root)
            return links.share_health(shared_path)

        host, seeds, database = self._host, self._client.seeds, self._client.library.database
        shared_path = await host.job("links", partial(links.open_servable_link, database, self.offer))
        with closing(
            host, self._client.user.share(shared_path, host.now, public=self.offer.public)
        ) as seeding:
            self.shared_path = shared_path
            self.seeding = seeding
            self.refusal = None
            seeds.notify(self.offer.root)
            while True:
                self.intact_bytes, file_warning = await host.job("file checks", check_files)
                if file_warning != self.file_warning:
                    self.file_warning = file_warning
                    seeding.recheck(host.now)
                    seeds.notify(self.offer.root)
                files = len(shared_path.manifest.files)
                await host.sleep(
                    SHARED_FILE_CHECK_INTERVAL_S
                    + CHECK_DELAY_PER_FILE_S * files
                    + CHECK_DELAY_PER_SEED_S * len(seeds)
                )


class SeedManager:
    """All of a client's seeds, by root and link."""

    def __init__(self, client: "Client") -> None:
        self._client = client
        self._seeds: dict[tuple[str, str], Seed] = {}
        self._roots: dict[str, list[str]] = {}  # by link
        self._links: dict[str, list[str]] = {}  # by root
        self._offers: Mapping[tuple[str, str], ServableLink] = {}
        self.watchers: dict[str, list[Signal]] = {}  # by root

    def __len__(self) -> int:
        return len(self._seeds)

    def get(self, root: str, link: str) -> Seed | None:
        return self._seeds.get((root, link))

    def other_links_of_path(self, root: str, link: str) -> list[Seed]:
        """The seeds of a path's other links."""
        return [self._seeds[root, other] for other in self._links.get(root, ()) if other != link]

    def served_files(self, link: str) -> SharedPath | None:
        """The files that are being served under this link, if any."""
        seeds = (self._seeds[root, link] for root in self._roots.get(link, ()))
        return next((seed.shared_path for seed in seeds if seed.shared_path), None)

    def reconcile(self, offers: Mapping[tuple[str, str], ServableLink], now: float) -> None:
        if offers is self._offers:
            return
        self._offers = offers
        for key in [key for key, seed in self._seeds.items() if offers.get(key) != seed.offer]:
            self._seeds.pop(key).coroutine.cancel(now)
            self.notify(key[0])
        self._roots = {}
        self._links = {}
        for key, offer in offers.items():
            self._roots.setdefault(offer.link, []).append(offer.root)
            self._links.setdefault(offer.root, []).append(offer.link)
            if key not in self._seeds:
                self._seeds[key] = Seed(self._client, offer)
                self.notify(offer.root)

    def retry(self, root: str, link: str, now: float) -> None:
        """Tries a refused link again at once."""
        if (seed := self.get(root, link)) and seed.refusal:
            seed.coroutine.cancel(now)
            self._seeds[root, link] = Seed(self._client, seed.offer)

    def notify_link_watchers(self, link: str) -> bool:
        """Is told that the node has reported on a link. Returns whether that is one of ours."""
        for root in self._roots.get(link, ()):
            self.notify(root)
        return link in self._roots

    def notify(self, root: str) -> None:
        for signal in self.watchers.get(root, ()):
            signal.notify()
