"""Decides whether an authority knows enough to vote and to serve, by asking others for a newer consensus.

An authority cannot tell from its own disk that the disk is old or was wiped, and silence tells it nothing. So
it keeps asking the other authorities and a few relays, and fetches whatever they have that is newer. After a
start, or after a time without any answer, it votes only once enough of them have said that they have nothing
newer. Relays are asked too, because a majority of the authorities may have been restored together.

Serving a consensus after a start takes the same evidence from the relays. It does not take a majority of the
authorities, because newcomers must be able to join while most of them are down.
"""

import math
from collections.abc import Callable, Iterator

from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.sources import AddressAndKey
from lanternfish.directory.consensus import ConsensusHeader, SignedHeader, read_signed_headers
from lanternfish.directory.messages import NO_DOCUMENT_ID, ConsensusPart, ConsensusRequest, MessageType
from lanternfish.directory.network import AuthorityInfo
from lanternfish.directory.relays import MIN_RELAYS_FOR_PUBLIC_SEEDERS
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.link import Link, Links
from lanternfish.wire import Reader

# The number of relays that one poll asks while the authority is catching up, and afterwards.
RELAYS_ASKED_TO_CATCH_UP, RELAYS_ASKED_ROUTINELY = 8, 2
# After a start, an authority asks this many relays for handovers that its colleagues may never have held.
RELAYS_ASKED_FOR_HISTORY = 3
# An answer counts for this many probe intervals. An authority that gets none for so long was cut off.
ANSWER_LIFETIME_PROBES = 3
# The relays are given this many retry intervals to answer, so that the fastest of them does not decide alone.
RELAY_ANSWER_WAIT_RETRIES = 2
# An answer that takes longer than this has waited in a queue, or needed a second question.
PROMPT_ANSWER_S = 1.5
MAX_UNANSWERED_POLLS = 64  # When more sources than this have not answered, the oldest is forgotten.
# A new network waits this many periods for all its authorities, and then starts with a majority of them.
FOUNDING_TIMEOUT_PERIODS = 12
# An empty authority first waits this long for the relays of an existing network to miss its probes and knock.
FOUNDING_DELAY_PERIODS = 0.5
# One that has lost its state counts that time from the first knock, and waits at least this long.
FOUNDING_DELAY_AFTER_WIPE_S = 21.0


class CatchUp:
    """Polls other nodes for a newer consensus, and says whether their answers allow the authority to vote."""

    def __init__(
        self,
        host: Host,
        links: Links,
        directory_client: DirectoryClient,
        now: float,
        *,
        colleagues: Callable[[], list[AddressAndKey]],
        relays: Callable[[], list[AddressAndKey]],
        first_knock_at: Callable[[], float],
        is_home_new: bool,
        is_network_new: bool,
    ) -> None:
        """`is_network_new` is the network file's word, which counts only in a home that has lost nothing."""
        self._host = host
        self._links = links
        self._directory_client = directory_client
        self._colleagues = colleagues
        self._relays = relays
        self._periods = directory_client.periods
        self._lifetime = ANSWER_LIFETIME_PROBES * self._periods.probe
        self.promptly_answered_at = -math.inf  # The last time that the authority's own line was seen to work.
        self._unanswered: dict[Link, tuple[AddressAndKey, float]] = {}  # With the time of the first question.
        delay = FOUNDING_DELAY_PERIODS * self._periods.consensus
        self._found_at: Callable[[], float] = lambda: (
            now + delay if is_home_new else first_knock_at() + max(delay, FOUNDING_DELAY_AFTER_WIPE_S)
        )
        self._found_without_all_at = now + FOUNDING_TIMEOUT_PERIODS * self._periods.consensus
        # One of this network's authorities that has signed a list as a member of another set.
        self._earlier_signer: AuthorityInfo | None = None
        # A handover that introduced this authority's set, but whose signers have gone on without it.
        self._passed_over: ConsensusHeader | None = None
        self._history_requests_left = RELAYS_ASKED_FOR_HISTORY
        self._start_again(now)
        self._timer = host.timer(self._poll, now)
        directory_client.rounds.catches_up_in_one_round = False
        directory_client.rounds.on_part.append(self._on_part)
        if not (is_home_new and is_network_new):
            directory_client.on_unusable_document.append(self._on_unusable_document)
        directory_client.on_unusable_document.append(self._note_later_list_of_old_set)

    def _start_again(self, now: float) -> None:
        self._is_up_to_date = False
        self._is_founder = False  # Whether the authority has since been free to sign a network's first list.
        self._answered_at = now
        # When each other authority, by link key, and any relay last said that it has nothing newer.
        self._confirmed_at: dict[bytes, float] = {}
        self._empty_colleagues: set[bytes] = set()  # Those that had no list at all when they said so.
        self._relay_confirmed_at = -math.inf
        self._relays_answered_at: dict[bytes, float] = {}  # The last few relays that gave any answer, by key.
        self._relays_asked_since = math.inf
        # The digest of our consensus when a source last claimed to have a newer one, and the time of the
        # first such claim. A claim that is never made good delays voting only once, and only for a while.
        self._doubted_digest = b""
        self._doubted_since = math.inf

    def may_vote(self, now: float) -> bool:
        if now - self._answered_at > self._lifetime:
            self._start_again(now)
        if not self._directory_client.consensus.serial:
            may_found = self._may_found(now)
            self._is_founder |= may_found
            return may_found
        client = self._directory_client
        if client.unsaved_lists.is_stuck(now) or client.consensus.header == self._passed_over:
            return False
        self._is_up_to_date = self._is_up_to_date or self._is_confirmed(now)
        return self._is_up_to_date

    def wait_reason(self, now: float) -> str | None:
        """Returns a message for the operator that says why the authority does not vote, or None."""
        if self.may_vote(now):
            return None
        if self._directory_client.unsaved_lists:
            return "this directory cannot save the latest list: free some space on its disk, or repair it"
        if self._earlier_signer and not self._directory_client.consensus.serial:
            return (
                "this network already has a list, signed by an earlier set of directories, which must hand"
                " over to this set. If this directory goes on waiting, start it with the earlier network file"
                " until `status` shows relays, and then with this one. A directory that is not in that file"
                " needs one that was made with `network create --replaces`. If the network is new, make a"
                f" file without directory {self._earlier_signer.key.as_text[:12]}, which signed that list"
            )
        if self._found_at() == math.inf and not self._directory_client.consensus.serial:
            return "this directory has only its key, and signs no list until a relay has knocked: start one"
        return (
            "too few directories and relays are answering to show that this directory is up to date;"
            " everybody keeps using the last list"
        )

    def _may_found(self, now: float) -> bool:
        if now < self._found_at() or self._earlier_signer or not self._is_confirmed(now):
            return False
        return self._all_confirm(now) or now >= self._found_without_all_at

    def _is_confirmed(self, now: float) -> bool:
        # The authority's opinion of the relays starts from the list in use, which may still be an old one.
        is_list_in_use = not self._directory_client.unsaved_lists
        return self._has_majority(now) and is_list_in_use and self._is_vouched_for(now)

    def _has_majority(self, now: float) -> bool:
        client, confirming = self._directory_client, self._confirming_colleagues(now)
        # A colleague that has lost its list cannot vouch for ours, unless no colleague has a newer one.
        if client.consensus.serial and not self._all_confirm(now):
            confirming -= self._empty_colleagues
        return len(confirming) + 1 >= client.network.majority_size

    def _all_confirm(self, now: float) -> bool:
        return len(self._confirming_colleagues(now)) == len(self._colleagues())

    def _is_vouched_for(self, now: float) -> bool:
        """Whether the relays, or failing them the other authorities, have no newer consensus."""
        if self._is_doubted(now):
            return False
        if not self._relays():
            # A list without relays may be a backup from before the first of them joined.
            is_founding = self._is_founder or not self._directory_client.consensus.serial
            return self._has_majority(now) if is_founding else self._all_confirm(now)
        if now < self._relays_asked_since + RELAY_ANSWER_WAIT_RETRIES * self._periods.retry:
            return False
        # If every listed relay has gone, only the word of all the authorities can replace theirs.
        return self.is_vouched_for_by_relays(now) or self._all_confirm(now)

    def is_vouched_for_by_relays(self, now: float) -> bool:
        """Whether enough relays to make a circuit have answered, and none has shown a newer consensus.

        Fewer may have been restored together with this authority, and are of no use to a newcomer anyway.
        """
        listed = self._directory_client.current
        needed = min(MIN_RELAYS_FOR_PUBLIC_SEEDERS, len(listed.relays) if listed else 0) or 1
        answers = sum(now - at <= self._lifetime for at in self._relays_answered_at.values())
        is_confirmed = now - self._relay_confirmed_at <= self._lifetime
        return is_confirmed and answers >= needed and not self._is_doubted(now)

    def _serve_if_caught_up(self, now: float) -> None:
        client = self._directory_client
        if not client.caught_up and (
            self.may_vote(now) or (client.consensus.serial and self._is_vouched_for(now))
        ):
            client.note_caught_up()

    def _is_doubted(self, now: float) -> bool:
        held = self._directory_client.consensus.header.digest
        return self._doubted_digest == held and now < self._doubted_since + self._lifetime

    def _confirming_colleagues(self, now: float) -> set[bytes]:
        keys = (key for _, key in self._colleagues())
        return {key for key in keys if now - self._confirmed_at.get(key, -math.inf) <= self._lifetime}

    def _poll(self, now: float) -> None:
        self._serve_if_caught_up(now)
        held, relays = self._directory_client.consensus, self._relays()
        is_routine = self.may_vote(now) and bool(held.serial)
        count = RELAYS_ASKED_ROUTINELY if is_routine else RELAYS_ASKED_TO_CATCH_UP
        if relays:
            self._relays_asked_since = min(self._relays_asked_since, now)
        ask = ConsensusRequest.from_holder(held, NO_DOCUMENT_ID, (0,)).encode()
        for address, key in self._colleagues() + self._host.random.sample(relays, min(count, len(relays))):
            link = self._links.connect(address, key, now)
            self._unanswered.setdefault(link, ((address, key), now))
            link.send_message(MessageType.ASK, ask, now)
        evict_oldest_entries(self._unanswered, MAX_UNANSWERED_POLLS)
        is_answered = now - self._answered_at <= self._periods.probe
        self._timer.set(now + (self._periods.probe if is_routine and is_answered else self._periods.retry))

    def _on_part(self, link: Link, part: ConsensusPart, now: float) -> None:
        if link not in self._unanswered:
            return
        source, asked_at = self._unanswered.pop(link)
        if now < asked_at + PROMPT_ANSWER_S:
            self.promptly_answered_at = now
        if now - self._answered_at > self._lifetime:
            self._start_again(now)
        self._answered_at = now
        if source not in self._colleagues():
            self._relays_answered_at.pop(source[1], None)
            self._relays_answered_at[source[1]] = now
            evict_oldest_entries(self._relays_answered_at, MIN_RELAYS_FOR_PUBLIC_SEEDERS)
        if part.count:
            self._doubted_digest = self._directory_client.consensus.header.digest
            self._doubted_since = min(self._doubted_since, now)
            self._directory_client.rounds.fetch_from(source, now)
        elif source in self._colleagues():
            self._confirmed_at[source[1]] = now
            if part.serial:
                self._empty_colleagues.discard(source[1])
            else:
                self._empty_colleagues.add(source[1])
        else:
            self._relay_confirmed_at = now
            if self._history_requests_left and self._directory_client.consensus.handovers:
                self._history_requests_left -= 1
                self._directory_client.rounds.fetch_history_from(source, now)
        self._serve_if_caught_up(now)

    def _on_unusable_document(self, document: bytes) -> None:
        if not self._directory_client.consensus.serial and not self._earlier_signer:
            headers = read_signed_headers(Reader(document))
            self._earlier_signer = next(
                (one for signed in headers for one in self._our_signers(signed)), None
            )

    def _note_later_list_of_old_set(self, document: bytes) -> None:
        """The old set is not trusted to give this authority a list, but it can show that its list is old."""
        held = self._directory_client.consensus
        for signed in read_signed_headers(Reader(document)) if held.is_introduction else ():
            if signed.header.network == held.header.network and signed.header.counter > held.header.counter:
                signed.verify_signatures(held.header.network)
                self._passed_over = held.header

    def _our_signers(self, signed: SignedHeader) -> Iterator[AuthorityInfo]:
        """Yields those of our authorities that signed a header of another set. No stranger can forge that."""
        ours, theirs = self._directory_client.network, signed.header.network
        return (
            member
            for seat, member in enumerate(theirs.authorities)
            if theirs.testing == ours.testing
            and ours.authority_index(member.key) is not None
            and seat in signed.signatures
            and member.key.verify_signature(signed.header.bytes_to_sign, signed.signatures[seat])
        )
