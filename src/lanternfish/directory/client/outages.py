"""Learns from the authorities which listed relays have stopped answering them, minutes before a list says so.

A user cannot tell dead guards from a provider that blocks them, but the authorities can. The question names
no relay, and goes only to an authority that is being asked for the list anyway, because no guard answers.
"""

from collections import Counter
from collections.abc import Callable

from lanternfish.directory.client.holder import ListHolder
from lanternfish.directory.messages import (
    RELAYS_PER_OUTAGE_PAGE,
    MessageType,
    OutagePage,
    register_message_handler,
)
from lanternfish.directory.records import decode_relay
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Reader

OUTAGE_REPORT_VALID_S = 90.0  # Longer than the time between a stranded user's questions.


class Outages:
    """Keeps each authority's latest answer about the list that the user holds."""

    def __init__(self, host: Host, links: Links, held: ListHolder) -> None:
        self.on_report: list[Callable[[float], None]] = []
        self._held = held
        self._asked: dict[bytes, Link] = {}  # By the authority's link key.
        # By that key and the page's number, with the time at which the page came.
        self._pages: dict[tuple[bytes, int], tuple[OutagePage, float]] = {}
        register_message_handler(host, links, MessageType.OUTAGES, self._on_page)

    def ask(self, link: Link, authority_key: bytes, now: float) -> None:
        self._asked[authority_key] = link
        for number in range(self._page_count):
            question = OutagePage(self._held.consensus.header.digest, number)
            link.send_message(MessageType.OUTAGE_ASK, question.encode(), now)

    def silent_ids(self, now: float) -> set[bytes]:
        """Returns the relays of which a majority of the authorities have lately said that they are silent."""
        consensus, network = self._held.consensus, self._held.network
        members = [member.key.link for member in network.authorities]
        votes = Counter(
            place
            for (key, _), (page, came_at) in self._pages.items()
            if key in members
            and page.digest == consensus.header.digest
            and now < came_at + OUTAGE_REPORT_VALID_S
            for place in page.silent_places
            if place < len(consensus.records)
        )
        agreed = (place for place, count in votes.items() if count >= network.majority_size)
        return {decode_relay(consensus.records[place]).id for place in agreed}

    @property
    def _page_count(self) -> int:
        return -(-len(self._held.consensus.records) // RELAYS_PER_OUTAGE_PAGE)

    def _on_page(self, link: Link, reader: Reader, now: float) -> None:
        page = OutagePage.read(reader)
        key = next((key for key, asked in self._asked.items() if asked is link), None)
        if key and page.number < self._page_count:
            self._pages[key, page.number] = page, now
            for listener in self.on_report:
                listener(now)
