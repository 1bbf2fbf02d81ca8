"""Tells a user whose guards are all silent which listed relays this authority cannot reach either.

Anybody can find that out by pinging the relays, and each answer is one cell, as the question is.
"""

import math
from collections.abc import Callable

from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.messages import (
    RELAYS_PER_OUTAGE_PAGE,
    MessageType,
    OutagePage,
    register_message_handler,
)
from lanternfish.directory.records import records_by_relay_key
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Reader

OUTAGE_SURVEY_INTERVAL_S = 1.0  # However many ask, the relays are gone through no more often than this.


class OutageReports:
    """Answers OUTAGE_ASK. `is_silent` takes a relay's key."""

    def __init__(
        self, host: Host, links: Links, directory_client: DirectoryClient, is_silent: Callable[[bytes], bool]
    ) -> None:
        self._directory_client = directory_client
        self._is_silent = is_silent
        self._pages: list[OutagePage] = []
        self._surveyed_at = -math.inf
        register_message_handler(host, links, MessageType.OUTAGE_ASK, self._on_ask)

    def _on_ask(self, link: Link, reader: Reader, now: float) -> None:
        question, consensus = OutagePage.read(reader), self._directory_client.consensus
        if now >= self._surveyed_at + OUTAGE_SURVEY_INTERVAL_S:
            flags = [self._is_silent(key) for key in records_by_relay_key(consensus.records)]
            self._surveyed_at = now
            self._pages = [
                OutagePage.of(consensus.header.digest, number, flags[start : start + RELAYS_PER_OUTAGE_PAGE])
                for number, start in enumerate(range(0, len(flags), RELAYS_PER_OUTAGE_PAGE))
            ]
        for page in self._pages:
            if (page.digest, page.number) == (question.digest, question.number):
                link.send_message(MessageType.OUTAGES, page.encode(), now)
