"""Watches a gateway's catalogues, lets visitors wait while one is briefly dark, and warns the operator."""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass

from lanternfish.client.client import Client
from lanternfish.client.edition_watch import NO_ANSWER, REVIEW_INTERVAL_S, EditionWatch
from lanternfish.client.events import NodeNotice
from lanternfish.daemon.catalogues import CatalogueService

# Visitors wait for a catalogue that has been dark for less than this. After that, its operator is warned.
CATCHING_UP_S = 30.0

SILENT_RING_WARNING = (
    "Visitors get nothing of a catalogue, since too few relays have said whether it has a newer edition."
    " For a reading room without a network, see `lanternfish catalogue serve --help`."
)
LACKING_EDITION_WARNING = (
    "Visitors get nothing of a catalogue, since an edition that may have withdrawn something has not arrived."
    " `lanternfish catalogue list` says which, and what you can do."
)
WITHDRAWAL_WARNING = (
    "Visitors no longer get some collections, since a new edition has withdrawn or replaced them."
    " `lanternfish catalogue list` names them."
)


@dataclass
class _Told:
    """What the operator knows of one catalogue."""

    dark_since: float = math.inf
    was_overdue: bool = False
    version: int | None = None  # That of the held edition, when the operator was last told of changes.


class GatewayWatch:
    """Says which of the offered catalogues are dark, for as long as `run` is running."""

    def __init__(
        self, client: Client, catalogues: CatalogueService, links: Callable[[], Collection[str]]
    ) -> None:
        self._client, self._host, self._links = client, client.host, links
        self._watch = EditionWatch(client, catalogues, links)
        self._told: dict[str, _Told] = {}
        self.why_dark = self._watch.why_dark

    async def run(self) -> None:
        while True:
            self._watch.review()
            self._tell_operator()
            await self._host.sleep(REVIEW_INTERVAL_S)

    def is_catching_up(self, link: str) -> bool:
        """Whether a catalogue has been dark for so short a time that a visitor had better wait for it."""
        since = one.dark_since if (one := self._told.get(link)) else math.inf
        return self._host.now < since + CATCHING_UP_S and bool(self.why_dark(link))

    def _tell_operator(self) -> None:
        """A daemon's log never names a catalogue or a collection, so the warnings say where to look."""
        self._told = {link: self._told.get(link) or _Told() for link in sorted(self._links())}
        for link, one in self._told.items():
            record, cause = self._client.choices.catalogues.get(link), self.why_dark(link)
            one.dark_since = min(one.dark_since, self._host.now) if cause else math.inf
            is_overdue = bool(cause) and not self.is_catching_up(link)
            if is_overdue and not one.was_overdue and (stop := self._client.reason_to_suspend):
                self._warn(f"Visitors get nothing of a catalogue, since {stop.cause}.")
            elif is_overdue and not one.was_overdue:
                self._warn(SILENT_RING_WARNING if cause == NO_ANSWER else LACKING_EDITION_WARNING)
            if record and one.version not in (None, record.version) and record.withdrawn_names:
                self._warn(WITHDRAWAL_WARNING)
            one.was_overdue, one.version = is_overdue, record.version if record else None

    def _warn(self, message: str) -> None:
        self._client.dispatch_event(NodeNotice({"event": "warning", "message": message}), [])
