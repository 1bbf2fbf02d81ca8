"""Keeps the newest consensus that a majority of the authorities signed, and never accepts an older one.

The client looks for a newer consensus in rounds. The first round asks every source at once, so that no single
source can keep a returning node on an old consensus. Later rounds ask one source, and ask the next only if
the first is slow.

A user's sources are its own guards. A user asks the authorities only if it has no consensus, or gets no
answer from any guard. After a round without answers, the user also tries the authorities' IPv6 addresses. It
uses IPv6 for as long as only that answers, and goes on trying IPv4 in every round.

A newer consensus replaces the list in use only once it is on the disk, so no crash brings back an older one.

The local clock may be wrong by hours without affecting any of this.
"""

import math
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from lanternfish.directory.addresses import is_ipv6
from lanternfish.directory.client.clock import NetworkClock
from lanternfish.directory.client.request import DirectoryRequest
from lanternfish.directory.client.seen_sides import SeenSides
from lanternfish.directory.client.silence import SilenceMeter
from lanternfish.directory.client.unsaved_lists import UnsavedLists
from lanternfish.directory.consensus import FURTHEST_SERIAL_EXTENSION_TYPE, Consensus, decode_relay_records
from lanternfish.directory.messages import ConsensusPart, MessageType, register_message_handler
from lanternfish.directory.network import Network
from lanternfish.directory.periods import HOUR, MINUTE, timings_for_network
from lanternfish.directory.relays import Relay, RelayList, relay_id
from lanternfish.directory.versions import SUPPORTED_PROTOCOL_VERSIONS, UpgradeAdvice
from lanternfish.host import RESERVE_CONSENSUS_KEY, SAVED_CONSENSUS_KEY, Host
from lanternfish.link import Link, Links
from lanternfish.wire import Address, Malformed, Reader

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
SILENT_ROUNDS_BEFORE_AUTHORITIES = 2
# Even then the guards have this long to answer first, because the user's own line may have come back.
GUARDS_HEAD_START_S = 2.0
# A user who is on IPv6, where it has no guards, tries IPv4 again this often.
RETRY_IPV4_WITHOUT_GUARDS_S = MINUTE
# When an authority is too busy to serve the consensus, a relay asks this many other relays instead.
FALLBACK_RELAYS_ASKED = 3
# A first consensus whose date is further than this from the local clock is not used until a majority of the
# authorities have answered with nothing newer.
STALE_CONSENSUS_AGE_S = 3 * HOUR
# The node reports that it is offline after requesting a consensus for this long without receiving any cell.
ASSUME_OFFLINE_AFTER_S = 10.0
SUSPECT_BLOCK_AFTER_S = 5.0  # A newcomer, who has never had an answer, is given the advice sooner.
# On IPv4, both times are longer if the authorities have IPv6 addresses, which have yet to be tried.
ASSUME_OFFLINE_WITH_IPV6_AFTER_S, SUSPECT_BLOCK_WITH_IPV6_AFTER_S = 16.5, 9.0

UDP_BLOCKED_ADVICE = (
    "this network probably blocks UDP, or this machine is offline. Sharing needs UDP, and downloads need"
    " either that or TCP. Waiting will not lift a block, so try another network; `lanternfish doctor` also"
    " checks the network file and connection"
)
IPV4_SILENT_MESSAGE = "nothing answers over IPv4, which this network may be blocking, so IPv6 is tried next"
NO_RELAY_ANSWERS_MESSAGE = (
    "no circuit can be built, as no relay answers: unless the few that this machine contacts are all down, "
    + UDP_BLOCKED_ADVICE
)

# A node's network address, and the public key with which to open a link to it.
AddressAndKey = tuple[Address, bytes]


class DirectoryClient:
    """Fetches, verifies and stores the consensus, and notifies listeners when it changes."""

    def __init__(
        self,
        host: Host,
        links: Links,
        network: Network,
        now: float,
        *,
        caches: Callable[[float], list[Relay] | None] | None,
        authorities: Callable[[], list[AddressAndKey]] | None = None,
    ) -> None:
        """`caches` returns a user's guards, and is None for relays and authorities.

        A user who is idle returns None from `caches`, and then asks nobody unless it has no consensus.
        `authorities` overrides the authorities' addresses in the consensus.
        """
        self.current: RelayList | None = None  # The list in use, which follows `consensus` once it is saved.
        self.unsaved_lists = UnsavedLists(host, self._use)
        # Callbacks for when the set of relays or the order of the hash ring changes.
        self.listeners: list[Callable[[float], None]] = []
        self.consensus = Consensus.empty(network)
        # Callbacks for every new consensus, even if no relay changed.
        self.on_consensus: list[Callable[[Consensus, float], None]] = []
        # Callbacks for every list that comes into use as `current`, even if no relay changed.
        self.on_list_in_use: list[Callable[[RelayList], None]] = []
        # Whether the sources have answered or timed out at least once since startup.
        self.caught_up = False
        # An authority, which is a newcomer's only source, clears this and applies its own, stricter rule.
        self.catches_up_in_one_round = True
        # Callbacks for any answer from a source, which proves that this node's own connection works.
        self.on_answer: list[Callable[[Address, float], None]] = []
        # Callbacks for each PART that refers to the current consensus, whoever asked for it.
        self.on_part: list[Callable[[Link, ConsensusPart, float], None]] = []
        # Callbacks for each document that cannot be verified. They may raise `Malformed`.
        self.on_unusable_document: list[Callable[[bytes], None]] = []
        # Callbacks for a round in which nobody answered. They receive the keys of the guards that were asked.
        self.on_silence: list[Callable[[list[bytes], float], None]] = []
        # Each of these returns a message while it knows that the guards, and not the line, are silent.
        self.silence_explanations: list[Callable[[], str | None]] = []
        self._guards_asked: list[bytes] = []
        self._history_sources: set[AddressAndKey] = set()  # The next request to each asks for every handover.
        self.periods = timings_for_network(network)
        self.clock = NetworkClock(host)
        self._host = host
        self._links = links
        self._caches = caches
        self._authorities = authorities or self.listed_authorities
        self._relays: dict[bytes, Relay] = {}  # A cache of parsed relays, keyed by their encoded records.
        self._seen_sides = SeenSides(network.testing)
        self._is_authority = authorities is not None
        # The link keys of the sources that have shown, before any consensus was in use, that they have none
        # newer than ours.
        self._confirmed_by: set[bytes] = set()
        self._ever_answered = False
        self._silence = SilenceMeter(host, links, self._advance)

        self._requests: list[DirectoryRequest] = []
        # The requests that are fetching a large document, in the order of their first answers.
        self._large_requests: list[DirectoryRequest] = []
        self._sources_to_try: list[AddressAndKey] = []
        # The authorities that a user will ask in the current round, if no guard has answered by then.
        self._last_resorts: list[AddressAndKey] = []
        # The requests that a user has sent to authorities in the current round.
        self._at_authorities: list[DirectoryRequest] = []
        # The addresses of the sources that have answered in the current round.
        self._answered_by: list[Address] = []
        self._tries_both_families = False  # Whether the current round tries both IPv4 and IPv6.
        self._preferred: Address | None = None
        self._in_round = self._asks_all_sources = self._other_relays_asked = self._has_rested = False
        self._began = self._ended = self._next_source_at = -math.inf
        self._due_if_used = math.inf
        self._authorities_at = -math.inf  # A user who has guards does not ask an authority before this time.
        self._answers = self._source_count = self._silent_rounds = 0
        # Whether an authority has refused a request as too busy since the last successful answer.
        self._was_refused_as_busy = False
        self._busy_rounds = 0
        # The waiting time, in seconds, that an authority gave in its last BUSY message.
        self._queue_length = math.inf
        self._timer = host.timer(self._advance, now)
        register_message_handler(host, links, MessageType.PART, self._on_part)
        register_message_handler(host, links, MessageType.BUSY, self._on_busy)
        self._restore(now)

    @property
    def network(self) -> Network:
        """The currently trusted authorities, which may have replaced those in the network file."""
        return self.consensus.next_signers

    @property
    def upgrade_advice(self) -> UpgradeAdvice:
        return self.consensus.header.advice

    @property
    def unanswered_for_s(self) -> float:
        """The seconds for which the client has been requesting a consensus without receiving any cell."""
        is_explained = self._busy_rounds or any(explain() for explain in self.silence_explanations)
        return 0 if is_explained or self._silence.is_broken else self._silence.duration_s

    @property
    def is_kept_waiting(self) -> bool:
        """Whether a newcomer has no answer yet, but has lately heard from an authority, so UDP works."""
        if self.current or self._ever_answered:
            return False
        return self._links.has_received_since(-math.inf) and self.unanswered_for_s < ASSUME_OFFLINE_AFTER_S

    @property
    def is_offline(self) -> bool:
        """Whether no node has answered for some time, as happens on a network that blocks UDP."""
        patience = ASSUME_OFFLINE_WITH_IPV6_AFTER_S if self._may_turn_to_ipv6 else ASSUME_OFFLINE_AFTER_S
        return self.unanswered_for_s >= patience

    @property
    def is_ipv4_silent(self) -> bool:
        """Whether the node would count as offline, if it did not still have IPv6 to try."""
        return self.unanswered_for_s >= ASSUME_OFFLINE_AFTER_S and not self.is_offline

    @property
    def ipv6_trial_s(self) -> float:
        """How long a silence lasts before IPv6 has been tried too, or zero if it will not be."""
        if not self._may_turn_to_ipv6:
            return 0
        return ASSUME_OFFLINE_WITH_IPV6_AFTER_S if self.current else SUSPECT_BLOCK_WITH_IPV6_AFTER_S

    @property
    def _may_turn_to_ipv6(self) -> bool:
        members = self.network.authorities
        return self._host.has_ipv4 and any(len(member.addresses) > 1 for member in members)

    @property
    def wait_reason(self) -> str | None:
        """A message for the user that says why no consensus is available or usable, or None."""
        if self.current and self.is_ipv4_silent:
            return IPV4_SILENT_MESSAGE
        if self.current:
            return (
                NO_RELAY_ANSWERS_MESSAGE if self.is_offline else self.upgrade_advice.mandatory_upgrade_message
            )
        if self.is_kept_waiting and self._silent_rounds and not self._busy_rounds:
            return (
                "a directory can be reached, but gives out no list yet: after a restart, it waits until a"
                " relay or all the other directories show that it is up to date"
            )
        if self.is_offline or not (self._ever_answered or self._busy_rounds):
            patience = SUSPECT_BLOCK_WITH_IPV6_AFTER_S if self._may_turn_to_ipv6 else SUSPECT_BLOCK_AFTER_S
            if self._silence.duration_s < patience or self.is_kept_waiting:
                return "no directory has answered yet"
            return f"no directory has answered: {UDP_BLOCKED_ADVICE}"
        if self._busy_rounds:
            return "the network is busy: its directories are serving other newcomers first"
        if self.consensus.serial:
            return (
                "the only list on offer is hours or more from this machine's clock, and too few directories"
                " have answered to confirm that it is the newest"
            )
        return "the directories have not signed a list yet: a majority of them must be running"

    def lists_address(self, address: Address) -> bool:
        """Whether the current consensus lists a relay at the given address."""
        return self.current is not None and self.current.has_address(address)

    def lists_key(self, key: bytes) -> bool:
        """Whether the current consensus lists a relay with the given key."""
        return self.current is not None and self.current.get_reachable_or_outbound(relay_id(key)) is not None

    def main_address_of(self, name: Address | bytes) -> Address | bytes:
        """Returns the main address of the reachable relay with the given address or key, or else `name`."""
        if (listed := self.current) is None:
            return name
        relay = listed.get_reachable(relay_id(name)) if isinstance(name, bytes) else listed.at_address(name)
        return relay.address if relay else name

    def next_request_in_s(self, now: float) -> int:
        """Returns the seconds until the next request for a consensus."""
        return max(1, round(self._timer.due - now))

    def status(self, now: float) -> dict[str, Any]:
        if not self.current:
            return {"relays": 0, "waiting": self.wait_reason}
        return {
            "relays": len(self.current.relays),
            "outbound_relays": len(self.current.outbound),
            "serial": self.current.serial,
            "counter": self.current.counter,
            "age_s": round(self._host.unix_time(now) - self.current.serial),
            "upgrade": self.upgrade_advice.warning,
        }

    def refresh_soon(self, now: float, source: Address | None = None) -> None:
        """Checks for a newer consensus now, asking `source` first if it is one of the usual sources."""
        if not self._in_round and not self._busy_rounds:
            self._preferred = source
            self._timer.set_no_later_than(max(now, self._ended + MIN_FETCH_ROUND_INTERVAL_S))

    def fetch_from(self, source: AddressAndKey, now: float) -> None:
        """Asks one more source at once, because that source claims to have a newer consensus."""
        if not self._in_round:
            self._begin_round(now)
        self._asks_all_sources = True
        if source not in self._sources_to_try and not any(
            source == (r.address, r.key) for r in self._requests
        ):
            self._sources_to_try.append(source)
        self._timer.set(now)

    def fetch_history_from(self, source: AddressAndKey, now: float) -> None:
        """Asks a source once for its whole document, because it claims to know other handovers."""
        self._history_sources.add(source)
        self.fetch_from(source, now)

    def note_caught_up(self) -> None:
        """Lets the node serve its consensus, as soon as the lists that it has fetched are in use."""
        self.unsaved_lists.follow_with(lambda: setattr(self, "caught_up", True))

    def note_path_selection(self, now: float) -> None:
        """Records that the user is choosing a path, which restores the full rate of consensus polling."""
        if not self._in_round:
            self._timer.set_no_later_than(max(now, self._due_if_used))

    def adopt_consensus(self, consensus: Consensus, now: float) -> None:
        """Adopts a consensus whose signatures have been verified, if it is newer than the current one."""
        adds_history = consensus.header == self.consensus.header and (
            not consensus.lacks_handovers
            and (self.consensus.lacks_handovers or len(consensus.handovers) > len(self.consensus.handovers))
        )
        if not adds_history and not self._is_newer(consensus, now):
            return
        self._relays = decode_relay_records(consensus.records, self._relays)
        previous, self.consensus = self.consensus, consensus
        self.clock.note_consensus(consensus.serial, now)
        if self.upgrade_advice != previous.header.advice:
            self._report_upgrade_advice()
        for request in list(self._requests):
            if self._asks_all_sources and (
                not request.has_received_parts or request.serial != consensus.serial
            ):
                request.restart(consensus)
            else:
                self._finish(request, answered=request.has_received_parts)
        self._large_requests.clear()
        if self.current or self._is_authority or abs(self._age(now)) < STALE_CONSENSUS_AGE_S:
            self._publish(now)
        for listener in self.on_consensus:
            listener(consensus, now)

    def _is_newer(self, offered: Consensus, now: float) -> bool:
        # A relay hands a higher counter back to the authorities, but nobody asks a user.
        if self._caches:
            return offered.is_newer_for_user(self.consensus, self._host.unix_time(now))
        return offered.supersedes(self.consensus)

    def _restore(self, now: float) -> None:
        for key in SAVED_CONSENSUS_KEY, RESERVE_CONSENSUS_KEY:
            # Nothing usable is saved at a first start, or if the saved consensus belongs to another network.
            with suppress(Malformed):
                consensus = self.consensus.parse_and_verify_next(self._host.load_saved_value(key) or b"")
                if self._is_newer(consensus, now):
                    self._relays = decode_relay_records(consensus.records, {})
                    self.consensus = consensus
        if not self.consensus.serial:
            return
        self.clock.note_consensus(self.consensus.serial, now)
        self.current = self._usable_relay_list()
        self._report_upgrade_advice()

    def _report_upgrade_advice(self) -> None:
        if message := self.upgrade_advice.warning:
            needed, release = (
                bool(self.upgrade_advice.mandatory_upgrade_message),
                str(max(self.upgrade_advice)),
            )
            self._host.report("upgrade", message=message, required=needed, release=release)

    def _usable_relay_list(self) -> RelayList:
        """Builds the relay list from the consensus.

        For a user, the list omits relays that share no protocol version with this release, and those
        that have changed sides.
        """
        relays = list(self._relays.values())
        if self._caches is not None:
            relays = (
                []
                if self.upgrade_advice.mandatory_upgrade_message
                else [r for r in relays if r.protocols.overlaps(SUPPORTED_PROTOCOL_VERSIONS)]
            )
            relays = self._seen_sides.without_changed_sides(relays)
        header = self.consensus.header
        went_back = FURTHEST_SERIAL_EXTENSION_TYPE in header.extensions
        return RelayList(header.serial, relays, header.shared_random, went_back, header.counter)

    def _publish(self, now: float) -> None:
        self._host.save_value(SAVED_CONSENSUS_KEY, self.consensus.encode_document())
        # A node without a list has none to go back to, so a newcomer does not wait for its disk.
        if self.current is None or self._host.saves_at_once:
            self._use(self._usable_relay_list(), now)
        else:
            self.unsaved_lists.add(self._usable_relay_list(), now)

    def _use(self, new: RelayList, now: float) -> None:
        old, self.current = self.current, new
        for follower in self.on_list_in_use:
            follower(new)
        if old is None or _contents(old) != _contents(new):
            for listener in list(self.listeners):
                listener(now)

    def _age(self, now: float) -> float:
        return self._host.unix_time(now) - self.consensus.serial

    def _advance(self, now: float) -> None:
        if not self._in_round and self.current and self._caches and self._caches(now) is None:
            self._rest(now)
            return
        self._silence.measure(now)
        if not self._in_round:
            self._begin_round(now)
        for request in [
            request for request in self._requests if request.is_source_silent and request.due <= now
        ]:
            self._was_refused_as_busy |= request.is_neighbour_busy
            self._finish(request, answered=False)
        if self._last_resorts and (
            now >= self._began + GUARDS_HEAD_START_S or not (self._requests or self._sources_to_try)
        ):
            if not self._answered_by:
                self._sources_to_try += self._last_resorts
                self._source_count += len(self._last_resorts)
            self._last_resorts = []
        while self._sources_to_try and (
            self._asks_all_sources or not self._requests or now >= self._next_source_at
        ):
            address, key = self._sources_to_try.pop()
            low_retry = not self._is_authority and any(
                key == member.key.link for member in self.network.authorities
            )
            self._requests.append(DirectoryRequest(self._links, address, key, self.consensus, low_retry))
            self._requests[-1].wants_history = (address, key) in self._history_sources
            self._history_sources.discard((address, key))
            if low_retry and self._caches is not None:
                self._at_authorities.append(self._requests[-1])
            self._next_source_at = now + TRY_NEXT_SOURCE_AFTER_S
        if not self._requests or now >= self._began + MAX_FETCH_ROUND_S:
            self._end_round(now)
            return
        wait_reason = self._large_requests[1 + int((now - self._began) / NEXT_LARGE_REQUEST_AFTER_S) :]
        self._timer.set(
            min(now + TRY_NEXT_SOURCE_AFTER_S, self._next_source_at if self._sources_to_try else math.inf)
        )
        for request in self._requests:
            if request not in wait_reason:
                if request.due <= now:
                    # A user is waiting for the first consensus, so the request is sent twice in case one copy
                    # is lost.
                    request.request_missing_parts(
                        now,
                        copies=1
                        if self.current or request.is_large_document or self._was_refused_as_busy
                        else 2,
                    )
                    # An authority that holds back its list still answers pings.
                    is_unanswered = self._silent_rounds and not (self.current or self._ever_answered)
                    if is_unanswered and request.link and request.link.is_open:
                        request.link.ping(now)
                self._timer.set_no_later_than(request.due)

    def _rest(self, now: float) -> None:
        """Asks nobody until the user chooses a path, and then asks every guard, as after a restart."""
        self._silence.reset()
        self._silent_rounds = self._busy_rounds = 0
        self._has_rested, self._due_if_used = True, now + MIN_FETCH_ROUND_INTERVAL_S
        self._timer.set(now + self.periods.follow)

    def _begin_round(self, now: float) -> None:
        self._silence.stop_watching()
        self._answered_by, self._tries_both_families = [], False
        self._guards_asked, self._last_resorts = [], []
        self._sources_to_try = self._with_ipv4_addresses(self._sources(now))
        self._host.random.shuffle(self._sources_to_try)
        self._sources_to_try.sort(key=lambda source: source[0] == self._preferred)
        if self._was_refused_as_busy and not self.current:
            # Only one authority is asked, because the handshakes of many waiting users are enough to overload
            # an authority.
            del self._sources_to_try[1:]
        self._in_round, self._began, self._preferred = True, now, None
        is_returning, self._has_rested = self._has_rested or not (self.caught_up and self.current), False
        self._asks_all_sources = is_returning or self._tries_both_families or bool(self._last_resorts)
        self._other_relays_asked, self._queue_length = False, math.inf
        self._answers, self._source_count = 0, len(self._sources_to_try)

    def _sources(self, now: float) -> list[AddressAndKey]:
        if self._caches is None:
            return self._authorities()
        if self.current is None:
            return self._authorities_for_user()
        caches = [(relay.address, relay.key) for relay in self._caches(now) or ()]
        if not caches:
            return self._authorities_for_user()
        self._guards_asked = [key for _, key in caches]
        if self._silent_rounds >= SILENT_ROUNDS_BEFORE_AUTHORITIES and now >= self._authorities_at:
            self._last_resorts = self._with_ipv4_addresses(self._authorities_for_user())
            self._host.random.shuffle(self._last_resorts)
        return caches

    def _authorities_for_user(self) -> list[AddressAndKey]:
        """Returns the authorities' addresses, in both IP versions if the last round got no answer."""
        usual = self._authorities()
        if not self._silent_rounds or self._was_refused_as_busy:
            return usual
        everywhere = [(at, member.key.link) for member in self.network.authorities for at in member.addresses]
        others = [address_and_key for address_and_key in everywhere if address_and_key not in usual]
        self._tries_both_families = bool(others)
        return usual + others

    def _with_ipv4_addresses(self, sources: list[AddressAndKey]) -> list[AddressAndKey]:
        """Adds the same sources' IPv4 addresses for a user who is on IPv6, to notice when IPv4 is back."""
        if self._caches is None or self._host.has_ipv4 or self._was_refused_as_busy:
            return sources
        members = {member.key.link: member.address for member in self.network.authorities}
        others = []
        for _, key in sources:
            relay = self.current.get_reachable(relay_id(key)) if self.current else None
            address = relay.address if relay else members.get(key)
            if address and not is_ipv6(address):
                others.append((address, key))
        self._tries_both_families |= bool(others)
        return list(dict.fromkeys(sources + others))

    def listed_authorities(self) -> list[AddressAndKey]:
        members, choice = self.network.authorities, 0 if self._host.has_ipv4 else -1
        return [(member.addresses[choice], member.key.link) for member in members]

    def _on_part(self, link: Link, reader: Reader, now: float) -> None:
        part = ConsensusPart.read(reader)
        if not self.consensus.header.digest.startswith(part.echo):
            return  # The part answers a request that has already ended.
        for observer in self.on_part:
            observer(link, part, now)
        request = next((request for request in self._requests if request.link is link), None)
        if request is None:
            return
        self._ever_answered = True
        if request.address not in self._answered_by:
            self._answered_by.append(request.address)
        for listener in self.on_answer:
            listener(request.address, now)
        self._timer.set(now)
        if not part.count:
            if part.serial and part.serial == self.consensus.serial:
                self._note_confirmation(request, now)
            self._finish(request, answered=True)
        elif (document := request.receive(part, now)) is not None:
            self._on_document(request, document, now)
        elif request.is_large_document and request not in self._large_requests:
            self._large_requests.append(request)
        if self._answers and not self._asks_all_sources:
            self._sources_to_try.clear()
            self._requests = [request for request in self._requests if request.has_received_parts]
        if 2 * self._answers > self._source_count and self.catches_up_in_one_round:
            self.note_caught_up()

    def _on_busy(self, link: Link, reader: Reader, now: float) -> None:
        request = next((request for request in self._requests if request.link is link), None)
        if request and not self._is_authority:
            self._queue_length = reader.uint(1)
            self._ever_answered = self._was_refused_as_busy = True
            self._finish(request, answered=False)
            self._timer.set(now)
            self._ask_other_relays()

    def _ask_other_relays(self) -> None:
        """Asks a few other relays for the consensus, because an authority is too busy.

        A relay need not hide its address, and the relays together have more bandwidth than the authorities.
        """
        if self._caches is None and self.current and self.current.relays and not self._other_relays_asked:
            self._other_relays_asked = True
            other_relays = self._host.random.choices(self.current.relays, k=FALLBACK_RELAYS_ASKED)
            self._sources_to_try = [(relay.address, relay.key) for relay in dict.fromkeys(other_relays)]
            self._next_source_at = -math.inf

    def _on_document(self, request: DirectoryRequest, document: bytes, now: float) -> None:
        self._finish(request, answered=False)
        try:
            consensus = self.consensus.parse_and_verify_next(document)
        except Malformed:
            for listener in self.on_unusable_document:
                listener(document)
            raise
        ours, theirs = self.consensus.header, consensus.header
        if (ours.serial, ours.network) == (theirs.serial, theirs.network) and ours != theirs:
            message = "two different relay lists were signed for one period: a directory is cheating"
            proof = [signed.encode().hex() for signed in (self.consensus.signed, consensus.signed)]
            self._host.report("equivocation", message=message, serial=consensus.serial, proof=proof)
        self.adopt_consensus(consensus, now)
        self._note_confirmation(request, now)
        self._answers += 1

    def _note_confirmation(self, request: DirectoryRequest, now: float) -> None:
        """Starts using a stale first consensus once a majority of the authorities have nothing newer."""
        if self.current is None:
            self._confirmed_by.add(request.key)
            members = self.network.authorities
            if sum(member.key.link in self._confirmed_by for member in members) >= self.network.majority_size:
                self._publish(now)

    def _finish(self, request: DirectoryRequest, answered: bool) -> None:
        self._requests.remove(request)
        if request in self._large_requests:
            self._large_requests.remove(request)
        self._answers += answered

    def _end_round(self, now: float) -> None:
        if self._answered_by or self._was_refused_as_busy:
            self._silence.reset()
        if self._answered_by and self._tries_both_families:
            self._host.has_ipv4 = not all(map(is_ipv6, self._answered_by))
        if self._at_authorities and not self._answers:
            self._authorities_at = now + min(2.0 ** min(self._silent_rounds, 16), self.periods.follow)
        for request in self._at_authorities:
            if request.link and self.current:
                # The link is closed so that it does not keep pinging an authority that the user no longer
                # needs.
                request.link.close(now)
        self._requests, self._large_requests, self._sources_to_try, self._at_authorities = [], [], [], []
        self._in_round, self._ended = False, now
        if self._answers and self.current:
            self.clock.note_nothing_newer(now)
        for listener in self.on_silence if not self._answered_by else ():
            listener(self._guards_asked, now)
        self._silent_rounds = 0 if self._answers else self._silent_rounds + 1
        self._was_refused_as_busy &= not self._answers
        self._busy_rounds = self._busy_rounds + 1 if self._was_refused_as_busy else 0
        is_unanswered = not (self.current or self._ever_answered or self._busy_rounds)
        if is_unanswered and self._silent_rounds > SILENT_ROUNDS_WITH_SHORT_PAUSES and not self.is_offline:
            self._silence.watch(now)
        pause = self._pause() * self._host.random.uniform(0.9, 1.1)
        may_rest = self._caches is not None and self.current is not None and self._answers > 0
        self._due_if_used = now + pause
        self._timer.set(now + pause * (IDLE_POLL_SLOWDOWN_FACTOR if may_rest else 1))
        if self.catches_up_in_one_round:
            self.note_caught_up()

    def _pause(self) -> float:
        # The backoff is randomised, so that clients that were refused together do not all retry together.
        if self._busy_rounds:
            longest = min(2.0 ** min(self._busy_rounds + 2, 16), MAX_BUSY_BACKOFF_S)
            longest = min(longest, max(2 * self._queue_length, MIN_BUSY_BACKOFF_S))
            return longest * self._host.random.uniform(0.25, 1)
        retry = 2.0 ** min(self._silent_rounds - 1, 16)
        if self.current is None:
            return min(retry, MAX_BUSY_BACKOFF_S) if self._silent_rounds else self.periods.step
        usual = self.periods.follow * self.periods.slowdown_factor(len(self._relays))
        if self._caches is None:
            usual *= RELAY_POLL_SLOWDOWN_FACTOR
        elif self._tries_both_families and not self._host.has_ipv4 and not self._caches(self._ended):
            usual = min(usual, RETRY_IPV4_WITHOUT_GUARDS_S)
        return min(retry, usual) if self._silent_rounds else usual


def _contents(listed: RelayList) -> tuple[object, ...]:
    return listed.relays, listed.outbound, listed.shared_random
