"""Carries a takedown to the mirrors while nothing in the home is publishing its catalogue.

The courier signs and serves only the edition, and none of its collections. It claims no role that would keep
a publication from starting, and makes way for one.
"""

import contextlib
from collections.abc import Iterator
from functools import partial
from typing import Any

from lanternfish.client.services import ServiceContext
from lanternfish.client.task import user_message_for_error
from lanternfish.directory import Side
from lanternfish.host import TaskGroup, no_op_callback
from lanternfish.library.home_kind import kind_of_home
from lanternfish.library.records import PublishedEdition
from lanternfish.library.requests import SeederVisibility
from lanternfish.runtime.errors import Refused
from lanternfish.store import StoreError

# Gateways and seeding readers never report, so an edition is served for at least this long once announced.
LINGERING_S = 15.0
# If no mirror has come after this long, the catalogue is taken to have none left.
MAX_TAKEDOWN_AGE_S = 14 * 86_400
FIRST_RETRY_S, MAX_RETRY_S = 120.0, 6 * 3600.0
LOOKUP_PATIENCE_S = 20.0


class TakedownCourier:
    """Works for a daemon, and for a command or program that has been asked to restrict something."""

    def __init__(self, client: ServiceContext, at_work: list[object]) -> None:
        """`at_work` has those of the home's couriers that are using the network."""
        self._at_work = at_work
        self.is_wanted = client.library.database.for_daemon
        self.visibility: SeederVisibility | None = None  # How it is using the network, if it is.
        self._client, self._host = client, client.host
        self._obstacle: str | None = None

    @property
    def is_busy(self) -> bool:
        """Whether it is carrying a takedown, or is about to."""
        return bool(self.visibility) or (self._is_due() and not self._obstacle)

    def describe(self, *, is_outdated: bool = False) -> dict[str, Any] | None:
        """Describes the home's takedown, whoever is announcing it."""
        # Imported here and below, so that commands that use no catalogue start faster.
        from lanternfish.client.tasks.publish import PublishTask
        from lanternfish.library import takedown

        client = self._client
        for task in client.publications_in_home():
            if isinstance(task, PublishTask) and task.client.choices.published_edition:
                return task.describe_takedown()
        obstacle = None if self.is_busy or self._is_another_at_work() else takedown.NOT_PUBLISHING
        stopped = client.suspension and self.is_wanted and client.suspension.cause
        return takedown.describe(
            client.choices, self._obstacle or stopped or obstacle, is_outdated=is_outdated
        )

    async def wait_until_announced(self, patience: float) -> dict[str, Any] | None:
        """Describes the home's takedown, if any, once it has been announced or something prevents that."""
        from lanternfish.library import lineage, takedown

        client, database = self._client, self._client.library.database
        find = partial(lineage.find_newer_edition, database, client.choices)
        newer = (
            None if client.choices.published_edition else await self._host.await_blocking_job("library", find)
        )
        if newer:
            return self.describe(is_outdated=True)
        await client.home_news.wait_until(
            lambda: not (found := self.describe()) or found["announced"] or found["obstacle"],
            min(patience, takedown.ANNOUNCEMENT_PATIENCE_S),
        )
        return self.describe()

    def engage(self) -> None:
        self.is_wanted = True
        if self._client.choices.has_unfinished_takedown:
            self._client.go_online()
            self._client.news.notify()

    async def look_for_newer_edition(self) -> None:
        """Asks the ring, for a while, if the key may be in use elsewhere and nothing here is watching."""
        from lanternfish.library import keys, takedown

        client = self._client
        is_watched = self.is_busy or self._at_work or client.publications_in_home()
        if is_watched or not takedown.may_have_another_signer(client.choices):
            return
        host, home = self._host, client.library.home
        if uri := await host.await_blocking_job("library", partial(keys.catalogue_uri_if_any, home)):
            kind = await host.await_blocking_job("library", partial(kind_of_home, home))
            client.go_online()
            with self._online(kind or "hidden"), TaskGroup(host) as group:
                group.spawn(uri, self._look_up(str(uri)))
                deadline = self._host.now + LOOKUP_PATIENCE_S
                while uri in group and self._host.now < deadline:
                    await self._host.sleep(0.1)

    async def run(self) -> None:
        client, pause = self._client, FIRST_RETRY_S
        while True:
            await client.home_news.wait_until(lambda: self._is_due() and not self.visibility)
            edition, self._obstacle = client.choices.published_edition, None
            assert edition
            try:
                with self._online("public" if edition.public else "hidden"), TaskGroup(self._host) as group:
                    group.spawn("carrying", self._carry())
                    while "carrying" in group and self._may_work():
                        await self._host.sleep(0.25)
            except (OSError, Refused, StoreError) as error:
                self._obstacle = user_message_for_error(error).removesuffix(".")
            client.news.notify()
            if self._obstacle:
                await client.home_news.wait_until(
                    partial(self._has_changed, client.choices.published_edition), pause
                )
            self._obstacle, pause = None, min(2 * pause, MAX_RETRY_S) if self._obstacle else FIRST_RETRY_S

    def _has_changed(self, edition: PublishedEdition | None) -> bool:
        return (
            bool(self._client.publications_in_home()) or self._client.choices.published_edition is not edition
        )

    def _is_due(self) -> bool:
        choices = self._client.choices
        if not (
            self.is_wanted and choices.has_unfinished_takedown and (edition := choices.published_edition)
        ):
            return False
        from lanternfish.archive.pointer import EDITION_VERSION_BYTES, unix_time_of_version

        signed_at = unix_time_of_version(int.from_bytes(edition.pointer[:EDITION_VERSION_BYTES]))
        is_recent = self._host.unix_time(self._host.now) < signed_at + MAX_TAKEDOWN_AGE_S
        return (
            (is_recent or edition.takedown != "announced")
            and self._may_work()
            and not self._is_another_at_work()
        )

    def _may_work(self) -> bool:
        client = self._client
        return not (client.suspension or client.choices.outdating_version or client.publications_in_home())

    def _is_another_at_work(self) -> bool:
        return any(one is not self for one in self._at_work)

    @contextlib.contextmanager
    def _online(self, visibility: SeederVisibility) -> Iterator[None]:
        self.visibility = visibility
        self._at_work.append(self)
        try:
            self._client.reconcile_tasks(self._host.now)
            yield
        finally:
            self.visibility = None
            self._at_work.remove(self)
            self._client.schedule_reconcile()

    async def _look_up(self, link: str) -> None:
        from lanternfish.archive.pointer import CatalogueUri
        from lanternfish.client.tasks.announcing import ask_ring
        from lanternfish.client.tasks.own_edition import remember_pointer
        from lanternfish.library.takedown import NOT_THE_NEWEST

        answer = await ask_ring(self._client.user_node, CatalogueUri.parse(link), Side.SEED)
        own = self._client.choices.published_edition
        if answer.newest and not (own and own.pointer == answer.newest.encode()):
            # An owner who has unsubscribed has dealt with that edition, and has confirmed its shares since.
            if own and link not in self._client.choices.catalogues:
                if answer.newest.encode() > own.pointer:
                    raise Refused(NOT_THE_NEWEST)
                return
            await remember_pointer(self._client, answer.newest)

    async def _carry(self) -> None:
        """Returns once the edition has done its work, or another has to be signed or obeyed."""
        from lanternfish.client.tasks.own_edition import OwnEdition, remember_pointer, sign_takedown
        from lanternfish.library.gate import Edition

        async def announce() -> None:
            await remember_pointer(client, await served.announce(client.news.notify, no_op_callback, None))

        def is_replaced() -> bool:
            last = client.choices.published_edition
            return not last or last.pointer != served.record.pointer or last.takedown == "unsigned"

        client, host, edition = self._client, self._host, self._client.choices.published_edition
        assert edition and self.visibility
        with await client.lock_seeding_roles(self.visibility) as held, TaskGroup(host) as group:
            await self._look_up(edition.link)
            if edition.takedown == "unsigned" and (obstacle := await sign_takedown(client, None)):
                raise Refused(obstacle)
            edition = client.choices.published_edition
            if not edition or edition.takedown == "unsigned" or not self._may_work():
                return
            if obstacle := client.gate.why_withheld(Edition(edition.link)):
                raise Refused(obstacle)
            served = await OwnEdition.open(client, edition, held, public=edition.public)
            group.spawn(served, announce())
            await client.news.wait_until(lambda: is_replaced() or self._stage() != "signed")
            await client.news.wait_until(lambda: is_replaced() or self._stage() == "held", LINGERING_S)
            await client.news.wait_until(lambda: is_replaced() or not self._is_due())

    def _stage(self) -> str | None:
        return edition.takedown if (edition := self._client.choices.published_edition) else None
