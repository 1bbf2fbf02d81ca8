"""Looks for a newer consensus in rounds of requests, and decides when the next round is due.

The first round asks every source at once, so that no single source can keep a returning node on an old
consensus. Later rounds ask one source, and ask the next only if the first is slow. A relay's probes and a
user's checks (`list_checks.py`) bring a round forward when there is something to fetch.
"""

import math
from collections.abc import Callable

from lanternfish.directory.client.connectivity import Connectivity
from lanternfish.directory.client.holder import ListHolder
from lanternfish.directory.client.list_checks import ListChecks
from lanternfish.directory.client.outages import Outages
from lanternfish.directory.client.request import DirectoryRequest
from lanternfish.directory.client.sources import AddressAndKey, RoundSources, SourceChooser
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.messages import ConsensusPart, MessageType, register_message_handler
from lanternfish.directory.periods import MINUTE
from lanternfish.directory.relays import Relay
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Reader

TRY_NEXT_SOURCE_AFTER_S = 1.0
# A full consensus is downloaded from one source at a time. Another source is added each time this many
# seconds pass.
NEXT_LARGE_REQUEST_AFTER_S = 6.0
MAX_FETCH_ROUND_S = MINUTE
# Rounds of consensus requests are at least this far apart, however often `refresh_soon` is called.
MIN_FETCH_ROUND_INTERVAL_S = 0.5
# Relays and authorities are notified of each new consensus, so they poll this many times less often than
# users.
RELAY_POLL_SLOWDOWN_FACTOR = 3
# A user who is not building circuits polls this many times less often, because each poll costs a link
# handshake.
IDLE_POLL_SLOWDOWN_FACTOR = 2
MIN_BUSY_BACKOFF_S, MAX_BUSY_BACKOFF_S = 4.0, 2 * MINUTE
SILENT_ROUNDS_WITH_SHORT_PAUSES = 2  # Later pauses could hide a block of UDP from a newcomer.
# Guards have this long to answer before an authority is asked, since the user's own line may have come back.
GUARDS_HEAD_START_S = 2.0
# A user who is on IPv6, where it has no guards, tries IPv4 again this often.
RETRY_IPV4_WITHOUT_GUARDS_S = MINUTE


class FetchRounds:
    """Requests the consensus from the client's sources, and passes what they send to `held`."""

    def __init__(
        self,
        host: Host,
        links: Links,
        held: ListHolder,
        now: float,
        caches: Callable[[float], list[Relay] | None] | None,
        authorities: Callable[[], list[AddressAndKey]] | None,
    ) -> None:
        # An authority, which is a newcomer's only source, clears this and applies its own, stricter rule.
        self.catches_up_in_one_round = True
        # Callbacks for any answer from a source, which proves that this node's own connection works.
        self.on_answer: list[Callable[[Address, float], None]] = []
        # Callbacks for each PART that refers to the current consensus, whoever asked for it.
        self.on_part: list[Callable[[Link, ConsensusPart, float], None]] = []
        # Callbacks for a round in which nobody answered. They receive the keys of the guards that were asked.
        self.on_silence: list[Callable[[list[bytes], float], None]] = []
        self.connectivity = Connectivity(host, links, held, self._advance)
        self.chooser = SourceChooser(host, held, self.connectivity, caches, authorities)
        self.outages = Outages(host, links, held)
        self._checks = ListChecks(host, links, held, self.chooser, self.refresh_soon)
        self.on_part.append(self._checks.on_part)
        self._host = host
        self._links = links
        self._held = held
        self._sources = RoundSources()
        self._history_sources: set[AddressAndKey] = set()  # The next request to each asks for every handover.
        self._requests: list[DirectoryRequest] = []
        # The requests that are fetching a large document, in the order of their first answers.
        self._large_requests: list[DirectoryRequest] = []
        # The requests that a user has sent to authorities in the current round.
        self._at_authorities: list[DirectoryRequest] = []
        # The addresses of the sources that have answered in the current round.
        self._answered_by: list[Address] = []
        self._preferred: Address | None = None
        self._in_round = self._asks_all_sources = self._other_relays_asked = self._has_rested = False
        self._began = self._ended = self._last_resorts_at = self._next_source_at = -math.inf
        self._due_if_used = math.inf
        self._answers = self._source_count = 0
        # The waiting time, in seconds, that an authority gave in its last BUSY message.
        self._queue_length = math.inf
        self._timer = host.timer(self._advance, now)
        register_message_handler(host, links, MessageType.PART, self._on_part)
        register_message_handler(host, links, MessageType.BUSY, self._on_busy)

    def next_request_in_s(self, now: float) -> int:
        """Returns the seconds until the next request for a consensus."""
        return max(1, round(self._timer.due - now))

    def refresh_soon(self, now: float, source: Address | None = None) -> None:
        """Checks for a newer consensus now, asking `source` first if it is one of the usual sources."""
        if not self._in_round and not self.connectivity.busy_rounds:
            self._preferred = source
            self._timer.set_no_later_than(max(now, self._ended + MIN_FETCH_ROUND_INTERVAL_S))

    def fetch_from(self, source: AddressAndKey, now: float) -> None:
        """Asks one more source at once, because that source claims to have a newer consensus."""
        if not self._in_round:
            self._begin_round(now)
        self._asks_all_sources = True
        if source not in self._sources.untried and not any(
            source == (r.address, r.key) for r in self._requests
        ):
            self._sources.untried.append(source)
        self._timer.set(now)

    def fetch_history_from(self, source: AddressAndKey, now: float) -> None:
        """Asks a source once for its whole document, because it claims to know other handovers."""
        self._history_sources.add(source)
        self.fetch_from(source, now)

    def note_path_selection(self, now: float) -> None:
        """Records that the user is choosing a path, which restores the full rate of consensus polling."""
        self._checks.note_path_selection(now)
        if not self._in_round:
            self._timer.set_no_later_than(max(now, self._due_if_used))

    def note_new_consensus(self, consensus: Consensus) -> None:
        """Ends the requests that are under way, or has them ask for something newer still."""
        for request in list(self._requests):
            if self._asks_all_sources and (
                not request.has_received_parts or request.serial != consensus.serial
            ):
                request.restart(consensus)
            else:
                self._finish(request, answered=request.has_received_parts)
        self._large_requests.clear()

    def _advance(self, now: float) -> None:
        if not self._in_round and self._held.current and self.chooser.guards(now) is None:
            self._rest(now)
            return
        if delay_s := self._links.uplink.retry_delay_s:
            self._timer.set(now + delay_s + TRY_NEXT_SOURCE_AFTER_S)
            return
        self.connectivity.silence.measure(now)
        if not self._in_round:
            self._begin_round(now)
        for request in [
            request for request in self._requests if request.is_source_silent and request.due <= now
        ]:
            self.connectivity.was_refused_as_busy |= request.is_neighbour_busy
            self._finish(request, answered=False)
        self._add_requests(now)
        if not self._requests or now >= self._began + MAX_FETCH_ROUND_S:
            self._end_round(now)
            return
        held_back = self._large_requests[1 + int((now - self._began) / NEXT_LARGE_REQUEST_AFTER_S) :]
        self._timer.set(
            min(now + TRY_NEXT_SOURCE_AFTER_S, self._next_source_at if self._sources.untried else math.inf)
        )
        for request in self._requests:
            if request not in held_back:
                if request.due <= now:
                    self._send(request, now)
                self._timer.set_no_later_than(request.due)

    def _add_requests(self, now: float) -> None:
        if self._sources.last_resorts and (
            now >= self._last_resorts_at or not (self._requests or self._sources.untried)
        ):
            if self._answered_by:
                self._sources.last_resorts = []
            elif self.chooser.add_further_guards(self._sources, now):
                self._last_resorts_at = now + GUARDS_HEAD_START_S
            else:
                self._sources.untried += self._sources.last_resorts
                self._source_count += len(self._sources.last_resorts)
                self._sources.last_resorts = []
        while self._sources.untried and (
            self._asks_all_sources or not self._requests or now >= self._next_source_at
        ):
            address, key = self._sources.untried.pop()
            low_retry = not self.chooser.is_authority and any(
                key == member.key.link for member in self._held.network.authorities
            )
            self._requests.append(
                DirectoryRequest(self._links, address, key, self._held.consensus, low_retry)
            )
            self._requests[-1].wants_history = (address, key) in self._history_sources
            self._history_sources.discard((address, key))
            if low_retry and self.chooser.is_user:
                self._at_authorities.append(self._requests[-1])
            self._next_source_at = now + TRY_NEXT_SOURCE_AFTER_S

    def _send(self, request: DirectoryRequest, now: float) -> None:
        # A user is waiting for the first consensus, so the request is sent twice in case one copy is lost.
        is_urgent = not (
            self._held.current or request.is_large_document or self.connectivity.was_refused_as_busy
        )
        earlier_link = request.link
        request.request_missing_parts(now, copies=2 if is_urgent else 1)
        is_last_resort = self._sources.guard_keys and request in self._at_authorities
        if is_last_resort and request.link and request.link is not earlier_link:
            self.outages.ask(request.link, request.key, now)
        # An authority that holds back its list still answers pings.
        is_unanswered = not (self._held.current or self.connectivity.ever_answered)
        if is_unanswered and self.connectivity.silent_rounds and request.link and request.link.is_open:
            request.link.ping(now)

    def _rest(self, now: float) -> None:
        """Asks nobody until the user chooses a path, and then asks every guard, as after a restart."""
        self._checks.suspend()
        self.connectivity.silence.reset()
        self.connectivity.silent_rounds = self.connectivity.busy_rounds = 0
        self._has_rested, self._due_if_used = True, now + MIN_FETCH_ROUND_INTERVAL_S
        self._timer.set(now + self._held.periods.follow)

    def _begin_round(self, now: float) -> None:
        self._checks.suspend()
        self.connectivity.silence.stop_watching()
        self._answered_by = []
        self._sources = self.chooser.for_round(self._preferred, now)
        self._in_round, self._began, self._preferred = True, now, None
        self._last_resorts_at = now + GUARDS_HEAD_START_S
        is_returning, self._has_rested = (
            self._has_rested or not (self._held.caught_up and self._held.current),
            False,
        )
        self._asks_all_sources = (
            is_returning or self._sources.has_both_families or bool(self._sources.last_resorts)
        )
        self._other_relays_asked, self._queue_length = False, math.inf
        self._answers, self._source_count = 0, len(self._sources.untried)

    def _on_part(self, link: Link, reader: Reader, now: float) -> None:
        part = ConsensusPart.read(reader)
        if not self._held.consensus.header.digest.startswith(part.echo):
            return  # The part answers a request that has already ended.
        for observer in self.on_part:
            observer(link, part, now)
        request = next((request for request in self._requests if request.link is link), None)
        if request is None:
            return
        self.connectivity.ever_answered = True
        if request.address not in self._answered_by:
            self._answered_by.append(request.address)
        for listener in self.on_answer:
            listener(request.address, now)
        self._timer.set(now)
        if not part.count:
            if part.serial and part.serial == self._held.consensus.serial:
                self._held.note_confirmation(request.key, now)
            self._finish(request, answered=True)
        elif (document := request.receive(part, now)) is not None:
            self._on_document(request, document, now)
        elif request.is_large_document and request not in self._large_requests:
            self._large_requests.append(request)
        if self._answers and not self._asks_all_sources:
            self._sources.untried.clear()
            self._requests = [request for request in self._requests if request.has_received_parts]
        if 2 * self._answers > self._source_count and self.catches_up_in_one_round:
            self._held.note_caught_up()

    def _on_busy(self, link: Link, reader: Reader, now: float) -> None:
        request = next((request for request in self._requests if request.link is link), None)
        if request and not self.chooser.is_authority:
            self._queue_length = reader.uint(1)
            self.connectivity.ever_answered = self.connectivity.was_refused_as_busy = True
            self._finish(request, answered=False)
            self._timer.set(now)
            if not self._other_relays_asked and (others := self.chooser.other_relays()):
                self._other_relays_asked, self._sources.untried, self._next_source_at = (
                    True,
                    others,
                    -math.inf,
                )

    def _on_document(self, request: DirectoryRequest, document: bytes, now: float) -> None:
        self._finish(request, answered=False)
        self._held.receive_document(document, now)
        self._held.note_confirmation(request.key, now)
        self._answers += 1

    def _finish(self, request: DirectoryRequest, answered: bool) -> None:
        self._requests.remove(request)
        if request in self._large_requests:
            self._large_requests.remove(request)
        self._answers += answered

    def _end_round(self, now: float) -> None:
        if self._answered_by or self.connectivity.was_refused_as_busy:
            self.connectivity.silence.reset()
        self.chooser.choose_ip_version(self._sources, self._answered_by)
        if self._at_authorities and not self._answers:
            self.chooser.note_silent_authorities(now)
        for request in self._at_authorities:
            if request.link and self._held.current:
                # The link is closed so that it does not keep pinging an authority that the user no longer
                # needs.
                request.link.close(now)
        self._requests, self._large_requests, self._sources.untried, self._at_authorities = [], [], [], []
        self._in_round, self._ended = False, now
        if self._answers and self._held.current:
            self._held.clock.note_nothing_newer(now)
        for listener in self.on_silence if not self._answered_by else ():
            listener(self._sources.guard_keys, now)
        self.connectivity.count_round(was_answered=self._answers > 0)
        is_unanswered = not (
            self._held.current or self.connectivity.ever_answered or self.connectivity.busy_rounds
        )
        pauses_for_long = self.connectivity.silent_rounds > SILENT_ROUNDS_WITH_SHORT_PAUSES
        if is_unanswered and pauses_for_long and not self.connectivity.is_offline:
            self.connectivity.silence.watch(now)
        pause = self._pause() * self._host.random.uniform(0.9, 1.1)
        may_rest = self.chooser.is_user and self._held.current is not None and self._answers > 0
        if may_rest:
            self._checks.resume(now)
        self._due_if_used = now + pause
        self._timer.set(now + pause * (IDLE_POLL_SLOWDOWN_FACTOR if may_rest else 1))
        if self.catches_up_in_one_round:
            self._held.note_caught_up()

    def _pause(self) -> float:
        # The backoff is randomised, so that clients that were refused together do not all retry together.
        if self.connectivity.busy_rounds:
            longest = min(2.0 ** min(self.connectivity.busy_rounds + 2, 16), MAX_BUSY_BACKOFF_S)
            longest = min(longest, max(2 * self._queue_length, MIN_BUSY_BACKOFF_S))
            return longest * self._host.random.uniform(0.25, 1)
        retry = 2.0 ** min(self.connectivity.silent_rounds - 1, 16)
        if self._held.current is None:
            return (
                min(retry, MAX_BUSY_BACKOFF_S) if self.connectivity.silent_rounds else self._held.periods.step
            )
        usual = self._held.periods.follow * self._held.periods.slowdown_factor(
            len(self._held.consensus.records)
        )
        if not self.chooser.is_user:
            usual *= RELAY_POLL_SLOWDOWN_FACTOR
        elif (
            self._sources.has_both_families
            and not self._host.has_ipv4
            and not self.chooser.guards(self._ended)
        ):
            usual = min(usual, RETRY_IPV4_WITHOUT_GUARDS_S)
        return min(retry, usual) if self.connectivity.silent_rounds else usual
