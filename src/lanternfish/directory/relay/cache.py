"""Serves the consensus to other nodes: as a diff if the requester's version is known, otherwise in full.

Requesters keep track of the parts that they lack, so a cache keeps only recent documents. It builds each
document at most once for each consensus, so the work does not grow with the number of requests.
"""

from collections.abc import Iterable

from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.rounds import MAX_BUSY_BACKOFF_S
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import (
    CONSENSUS_PART_SIZE,
    DOCUMENT_ID_SIZE,
    INITIAL_REQUEST_PARTS,
    MAX_PARTS_PER_REQUEST,
    MAX_ROUTINE_UPDATE_PARTS,
    NO_DOCUMENT_ID,
    ConsensusPart,
    ConsensusRequest,
    MessageType,
    document_id,
    register_message_handler,
    split_into_parts,
)
from lanternfish.directory.records import EncodedRelayRecords
from lanternfish.directory.relay.part_queue import (
    MAX_UPDATING_SOURCES,
    MODEST_PARTS,
    MODEST_PARTS_PER_S,
    PartQueue,
)
from lanternfish.host import Host, TokenBucket, budget, evict_oldest_entries
from lanternfish.link import AllowancePerSource, Link, Links
from lanternfish.wire import Reader

# The cache keeps this many past consensuses to compute diffs from, and forgets the oldest. Consensuses share
# their unchanged records, so each costs only 8 bytes per relay.
MAX_CACHED_CONSENSUSES = 48
# More encoded documents than requesters can make the cache build for any one consensus.
MAX_CACHED_DOCUMENTS = MAX_CACHED_CONSENSUSES + 16
# The limit on the parts of all cached documents together. Beyond it, the documents of earlier
# consensuses are dropped, and then the oldest consensuses are forgotten, whose holders get the full document.
MAX_CACHED_DOCUMENT_PARTS = budget.LIST_BYTES.max_entries // CONSENSUS_PART_SIZE
# A document takes about 2 ms to build, during which no cell is forwarded. A request that needs a new document
# beyond this rate is dropped, and its repetition is answered.
DOCUMENT_BUILDS_PER_S, DOCUMENT_BUILD_BURST = 50, 8

# Limits on the queueing delay in an authority's uplink. Above the first, the authority refuses new links, and
# above the second it answers BUSY. The first limit is lower because refusing a link costs one cell, whereas
# BUSY costs about six. Both are well below a requester's timeout, so that requests are not repeated.
REFUSE_LINKS_ABOVE_BACKLOG_S = 0.1
BUSY_ABOVE_BACKLOG_S = 0.2
# Those who have lately drawn more than an honest user needs are told BUSY above this lower limit, so they
# cannot be what makes an authority refuse others. Subnets share no allowance, since strangers could watch it.
HEAVY_ASKERS_BUSY_ABOVE_BACKLOG_S = 0.025
MAX_CPU_LOAD = 0.9  # An authority also refuses new links while its processor load is above this fraction.


class DirectoryCache:
    """Answers other nodes' requests for the consensus, at a relay or an authority."""

    def __init__(
        self, host: Host, links: Links, directory_client: DirectoryClient, *, sheds_load: bool = False
    ) -> None:
        """With `sheds_load`, an overloaded cache refuses new transfers until those in progress finish."""
        self._host = host
        self._links = links
        self._directory_client = directory_client
        self._sheds_load = sheds_load
        # The serial and the relay records of recent consensuses, by header digest, oldest first.
        self._history: dict[bytes, tuple[int, EncodedRelayRecords]] = {}
        # The serial and the parts of each encoded document, by document id.
        self._documents: dict[bytes, tuple[int, list[bytes]]] = {}
        # The ids of the documents built for the newest consensus: the diffs by the digest of their base, and
        # the full document under None.
        self._names: dict[bytes | None, bytes] = {}
        self._builds = TokenBucket(DOCUMENT_BUILD_BURST)
        self._part_queue = PartQueue(host, links)
        self._modest = AllowancePerSource(MODEST_PARTS, MODEST_PARTS_PER_S, MAX_UPDATING_SOURCES)
        self._queue_ends_at = self._began_at = 0.0
        self._keep(directory_client.consensus, 0)
        directory_client.on_consensus.append(self._keep)
        register_message_handler(host, links, MessageType.ASK, self._on_ask)
        if sheds_load:
            links.is_busy = lambda: (
                links.uplink.backlog_s > REFUSE_LINKS_ABOVE_BACKLOG_S or host.load > MAX_CPU_LOAD
            )

    def _keep(self, consensus: Consensus, now: float) -> None:
        self._names.clear()
        # A consensus that arrived in full has its own copy of each record, so the earlier copies are reused.
        _, previous = next(reversed(self._history.values()), (0, ()))
        known = dict(zip(previous, previous, strict=True))
        records = tuple(map(known.get, consensus.records, consensus.records))
        self._history[consensus.header.digest] = consensus.serial, records
        evict_oldest_entries(self._history, MAX_CACHED_CONSENSUSES)

    def _on_ask(self, link: Link, reader: Reader, now: float) -> None:
        if self._sheds_load and self._links.queued_message_count(link) >= MAX_PARTS_PER_REQUEST:
            # A requester that already has many parts queued is ignored. Otherwise one client could keep the
            # queue so long that all new clients were refused.
            self._host.drops["asked again before being served"] += 1
            return
        ask, consensus = ConsensusRequest.read(reader), self._directory_client.consensus
        echo = ask.digest[:DOCUMENT_ID_SIZE]
        if not ask.wants(consensus):
            self._send(link, [ConsensusPart(echo, consensus.serial)], now, is_update=True)
            return
        if not self._directory_client.caught_up:
            return  # The consensus that was loaded from disk may be outdated, so it is not served yet.
        is_built = ask.name in self._documents or self._base_of(ask) in self._names
        if not is_built and not self._builds.try_take(DOCUMENT_BUILDS_PER_S, now):
            self._host.drops["too many lists to build"] += 1
            return
        # A transfer in progress continues with the same document. Otherwise a slow transfer would restart at
        # every new consensus.
        name = ask.name if ask.name in self._documents else self._prepare(consensus, ask)
        serial, parts = self._documents[name]
        begins = len(parts) > INITIAL_REQUEST_PARTS and (
            ask.name != name or INITIAL_REQUEST_PARTS in ask.parts
        )
        if self._too_busy_for(link, begins, now):
            self._host.drops["too busy for a whole list"] += 1
            link.send_message(MessageType.BUSY, bytes([self._estimate_wait(now)]), now)
            return
        if begins and ask.name == name:
            self._began_at = now
        numbers = ask.parts if ask.name in (name, NO_DOCUMENT_ID) else (0,)
        if begins and ask.name != name:
            # A single part is enough to show what this cache offers. The requester then picks one cache for
            # the remaining parts.
            numbers = numbers[-1:]
        count = len(parts)
        answer = (ConsensusPart(echo, serial, name, count, n, parts[n]) for n in numbers if n < count)
        is_update = self._base_of(ask) is not None and count <= MAX_ROUTINE_UPDATE_PARTS
        self._send(link, answer, now, is_update=is_update)

    def _send(self, link: Link, parts: Iterable[ConsensusPart], now: float, *, is_update: bool) -> None:
        if not self._sheds_load:
            self._part_queue.push(link, parts, now, is_update=is_update)
            return
        # An authority has no circuits to protect, so it gives its whole uplink to the consensus.
        for part in parts:
            if part.count:
                self._modest.try_take(self._links.source_of(link), now)
            link.send_message(MessageType.PART, part.encode(), now)

    def _too_busy_for(self, asker: Link, begins_transfer: bool, now: float) -> bool:
        members = self._directory_client.network.authorities
        if not self._sheds_load or any(asker.address == member.address for member in members):
            return False
        source, backlog_s = self._links.source_of(asker), self._links.uplink.backlog_s
        if self._modest.has_token(source, now):
            return begins_transfer and backlog_s > BUSY_ABOVE_BACKLOG_S
        return backlog_s > HEAVY_ASKERS_BUSY_ABOVE_BACKLOG_S

    def _estimate_wait(self, now: float) -> int:
        """Estimates the seconds until all refused clients can be served, from how often transfers begin."""
        gap = now - self._began_at
        self._queue_ends_at = min(max(self._queue_ends_at, now) + gap, now + MAX_BUSY_BACKOFF_S)
        return round(self._queue_ends_at - now)

    def _base_of(self, ask: ConsensusRequest) -> bytes | None:
        """Returns the digest of the consensus to send a diff from, or None for the full document."""
        needs_all = ask.needs_all_handovers(self._directory_client.consensus)
        return ask.digest if ask.digest in self._history and not needs_all else None

    def _prepare(self, consensus: Consensus, ask: ConsensusRequest) -> bytes:
        """Returns the id of the document for a request. The serial that the asker claims plays no part."""
        base = self._base_of(ask)
        if base not in self._names:
            document = (
                consensus.encode_document(*self._history[base]) if base else consensus.encode_document()
            )
            name = self._names[base] = document_id(document)
            self._documents[name] = consensus.serial, split_into_parts(document, CONSENSUS_PART_SIZE)
            self._trim()
        return self._names.get(base) or self._prepare(consensus, ask)

    def _trim(self) -> None:
        """Drops documents until the rest fit, in such a way that none will have to be built again."""
        while (
            len(self._documents) > MAX_CACHED_DOCUMENTS
            or sum(len(parts) for _, parts in self._documents.values()) > MAX_CACHED_DOCUMENT_PARTS
        ):
            current = set(self._names.values())
            if outdated := next((name for name in self._documents if name not in current), None):
                del self._documents[outdated]
            elif self._names.keys() - {None}:
                del self._history[oldest := next(iter(self._history))]
                self._names.pop(oldest, None)
            else:
                return  # The full document is kept, however large it is.
