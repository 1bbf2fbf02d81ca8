"""The protocol by which the authorities agree on each period's consensus, in three timed steps.

1. Each authority sends its signed vote to the others.
2. Each authority forwards the votes that it received in step 1. In this step a vote counts only if an
   authority other than its author forwards it, so a dishonest author cannot give its vote to a single
   authority at the last moment.
3. Each authority merges the votes, excluding any authority that signed two, and sends its signature of the
   result.

This is the Dolev-Strong broadcast for one faulty member: the honest authorities end with the same votes, so
they sign the same consensus. Lost messages, wrong clocks or further dishonest authorities can only cause a
period to pass without a consensus.

Five or more authorities must tolerate two dishonest ones, who could split the others in every period. While a
consensus is overdue there, every other period has a leader, and the others sign the merge of whichever votes
the leader merged. The leaders take turns, so an honest one soon comes.
"""

import hashlib
from collections.abc import Callable, Iterable
from typing import Any

from lanternfish.directory.authority.catching_up import CatchUp
from lanternfish.directory.authority.gossip import Gossip, SignedMessage
from lanternfish.directory.authority.succession import next_serial, succession_extensions
from lanternfish.directory.authority.votes import Vote, hash_commitment, limit_vote_changes, merge_votes
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.consensus import (
    DIGEST_SIZE,
    HANDOVERS_EXTENSION_TYPE,
    RANDOM_COMMITMENT_SIZE,
    VOUCHED_FOR_EXTENSION_TYPE,
    Consensus,
    ConsensusHeader,
    SignatureSubject,
    SignedHeader,
    statement_to_sign,
)
from lanternfish.directory.keys import AuthoritySecret
from lanternfish.directory.network import Network
from lanternfish.directory.records import EncodedRelayRecords, records_by_relay_key
from lanternfish.directory.versions import UpgradeAdvice
from lanternfish.host import Host
from lanternfish.wire import Extensions, Malformed, Reader

SAVED_SERIALS_KEY = "voted-serials"
# The saved-state key under which earlier releases stored the serial of their last vote.
LEGACY_SAVED_SERIAL_KEY = "last-vote"
# The authority remembers the serials of its latest votes, up to this many. Beyond that, the oldest is
# forgotten.
MAX_REMEMBERED_VOTES = 1024
FAILED_PERIODS_BEFORE_WARNING = 3
MIN_AUTHORITIES_FOR_LEADERS = 5  # With fewer, a minority is one authority.
# The authority waits this fraction of a voting step for the others' signatures, and then fetches the
# consensus instead.
SIGNATURE_WAIT_STEP_FRACTION = 0.5
# If this fraction of the relays has joined or left, the next consensus is made ahead of schedule.
EARLY_CONSENSUS_CHURN_FRACTION = 0.01


def _needs_early_consensus(listed: EncodedRelayRecords, opinion: EncodedRelayRecords) -> bool:
    return len(
        records_by_relay_key(listed).keys() ^ records_by_relay_key(opinion).keys()
    ) > EARLY_CONSENSUS_CHURN_FRACTION * len(listed)


def _may_hand_over(network: Network, successor: Network, voters: Iterable[int]) -> bool:
    """Whether enough of the authorities that stay on have voted to introduce the new set.

    Every honest authority must give the same answer, whether it stays or retires. If only some signed, a
    hostile one could add its signature at any later time, and take everybody back to that consensus.
    """
    staying = (successor.authority_index(network.authorities[seat].key) is not None for seat in voters)
    return sum(staying) >= successor.majority_size


class VotingRound:
    """The votes and signatures that one authority has received in one period, and its merged result."""

    def __init__(self, began: int, serial: int, network: Network) -> None:
        self.began = began  # The Unix time at which the period began.
        self.serial = serial
        self.network = network
        self.step = 0
        self.has_moved = False  # Whether the serial was changed for another authority's sake.
        self.has_waited_for_signatures = False
        self.base: Consensus | None = None
        # Signed messages by subject and author. Two different messages under one key prove that the author
        # equivocated.
        self.heard: dict[tuple[SignatureSubject, int], list[SignedMessage]] = {}
        self.outcome: tuple[ConsensusHeader, EncodedRelayRecords] | None = None
        self.leader: int | None = None  # The seat of the authority to follow, if this period has one.
        # The first vote of each author that the leader sent us, however late, and the leader's signature,
        # whose body names the seats that it merged.
        self.leaders_votes: dict[int, SignedMessage] = {}
        self.leaders_signature: SignedMessage | None = None

    def unequivocal_messages(self, subject: SignatureSubject) -> dict[int, SignedMessage]:
        return {
            seat: said[0] for (about, seat), said in self.heard.items() if about is subject and len(said) == 1
        }


class Voting:
    """Runs one authority's side of the three-step voting protocol, once per consensus period."""

    def __init__(
        self,
        host: Host,
        gossip: Gossip,
        directory_client: DirectoryClient,
        secret: AuthoritySecret,
        now: float,
        *,
        catch_up: CatchUp,
        opinion: Callable[[float], EncodedRelayRecords],
        extensions: Callable[[], Extensions],
        successor: Callable[[], Network | None],
        advice: UpgradeAdvice,
    ) -> None:
        self._host = host
        self._gossip = gossip
        self._directory_client = directory_client
        self._secret = secret
        self._catch_up = catch_up
        self._opinion = opinion
        self._extensions = extensions
        self._successor = successor
        self._advice = advice
        self._periods = directory_client.periods
        # An authority must never vote twice under one serial. Remembering only the highest serial would
        # ensure that, but one vote cast while the clock was a year ahead would then prevent voting for a
        # year.
        stored = (
            host.load_saved_value(SAVED_SERIALS_KEY) or host.load_saved_value(LEGACY_SAVED_SERIAL_KEY) or b""
        )
        self._voted = [int.from_bytes(stored[at : at + 8]) for at in range(0, len(stored), 8)]
        # The current period is skipped, because the authority may have voted in it before a crash that
        # destroyed its disk.
        self._started_in = self._period_start(now)
        self._round = self._new_round(self._started_in)
        # Messages for the next period, which authorities with fast clocks may already have begun, by sender,
        # subject and author. They are counted and forwarded only when it begins, so that others can use them.
        self._early: dict[tuple[int, SignatureSubject, int], list[tuple[Network, SignedMessage]]] = {}
        self._failed_periods = 0
        self._handover_tried_on: ConsensusHeader | None = None  # The base of the last handover merged.
        self._equivocators: list[str] = []
        self._timer = host.timer(self._on_time, now)
        gossip.on_signed_message = self._on_signed_message
        gossip.is_timely = self._is_timely

    def status(self, now: float) -> dict[str, Any]:
        return {
            "periods_without_list": self._failed_periods,
            "caught_cheating": self._equivocators,
            "up_to_date": self._catch_up.may_vote(now),
        }

    def _period_start(self, now: float) -> int:
        return int(self._host.unix_time(now) // self._periods.consensus * self._periods.consensus)

    def _new_round(self, began: int) -> VotingRound:
        base = self._directory_client.consensus
        serial = next_serial(base, began, self._periods.consensus)
        # Authorities that voted in this period before, under clocks that were ahead, meet one second later.
        while serial in self._voted and serial + 1 < began + self._periods.consensus:
            serial += 1
        return VotingRound(began, serial, base.next_signers)

    def _on_time(self, now: float) -> None:
        began, step = self._period_start(now), self._periods.step
        if began != self._round.began:
            self._end_round(self._round, now)
            self._round = self._new_round(began)
        voting_round, elapsed = self._round, self._host.unix_time(now) - began
        if voting_round.step == 0:
            voting_round.step = 1
            if elapsed < step / 2:
                self._vote(voting_round, now)
            early, self._early = self._early, {}
            for (sender, _, _), entries in early.items():
                for network, signed_message in entries:
                    if network == voting_round.network:
                        self._on_message_of_period(signed_message, sender, now)
            voting_round = self._round
        if voting_round.step == 1 and elapsed >= step:
            voting_round.step = 2
        if voting_round.step == 2 and elapsed >= 2 * step:
            voting_round.step = 3
            if voting_round.leader in (None, voting_round.network.authority_index(self._secret.public)):
                self._sign(voting_round, voting_round.unequivocal_messages(SignatureSubject.VOTE), now)
            self._host.timer(
                lambda now: self._stop_waiting_for_signatures(voting_round, now),
                now + step * SIGNATURE_WAIT_STEP_FRACTION,
            )
        until = self._periods.consensus if voting_round.step == 3 else voting_round.step * step
        # The timer is set one millisecond late, because rounding could otherwise make it fire repeatedly just
        # before the next step begins.
        self._timer.set(now + until - elapsed + 0.001)

    def _vote(self, voting_round: VotingRound, now: float) -> None:
        base = self._directory_client.consensus
        has_list = 0 <= base.serial - voting_round.began < self._periods.consensus
        if has_list or voting_round.serial in self._voted:
            return
        # A vote under a clock that may be wrong would be useless, and would use up a future serial.
        is_outvoted = self._gossip.is_clock_outvoted(now)
        if is_outvoted or voting_round.began == self._started_in or not self._catch_up.may_vote(now):
            self._gossip.announce_clock(now)
            return
        opinion = self._opinion(now)
        if not self._is_due(voting_round.serial) and not _needs_early_consensus(base.records, opinion):
            return
        voting_round.base, voting_round.leader = base, self._leader(voting_round)
        self._voted = [*self._voted, voting_round.serial][-MAX_REMEMBERED_VOTES:]
        self._host.save_value(SAVED_SERIALS_KEY, b"".join(serial.to_bytes(8) for serial in self._voted))
        reveal = self._randomness(base.serial)
        commitment = hash_commitment(self._randomness(voting_round.serial))
        records = limit_vote_changes(base.records, opinion, voting_round.serial)
        extensions = self._extensions() | succession_extensions(base, voting_round.serial)
        if base.records and self._catch_up.is_vouched_for_by_relays(now):
            extensions |= {VOUCHED_FOR_EXTENSION_TYPE: b""}
        # A handover can be held up by one authority, so an ordinary consensus is made between attempts.
        successor = None if base.header == self._handover_tried_on else self._successor()
        body = Vote(records, reveal, commitment, successor, self._advice, extensions).encode(base)
        self._sign_and_broadcast(
            voting_round, SignatureSubject.VOTE, hashlib.sha256(body).digest(), body, now
        )

    def _is_due(self, serial: int) -> bool:
        """Whether the next consensus is due in the period with the given serial.

        A large network makes consensuses less often, because a cache can serve diffs only from the
        consensuses that it has seen.
        """
        consensus = self._directory_client.consensus
        periods_since = serial // self._periods.consensus - consensus.serial // self._periods.consensus
        return not 0 <= periods_since < int(self._periods.slowdown_factor(len(consensus.records)))

    def _leader(self, voting_round: VotingRound) -> int | None:
        period, seats = self._periods.consensus, len(voting_round.network.authorities)
        number, is_overdue = voting_round.serial // period, self._is_due(voting_round.serial - period)
        return (
            number // 2 % seats
            if seats >= MIN_AUTHORITIES_FOR_LEADERS and is_overdue and number % 2
            else None
        )

    def _follow_leader(self, voting_round: VotingRound, signed_message: SignedMessage, now: float) -> None:
        """Takes a message from the leader, and signs as soon as the leader's consensus can be reproduced."""
        if signed_message.subject is SignatureSubject.VOTE:
            if (
                voting_round.leaders_votes.setdefault(signed_message.author, signed_message)
                is not signed_message
            ):
                return
        elif signed_message.author == voting_round.leader and voting_round.leaders_signature is None:
            voting_round.leaders_signature = signed_message
        else:
            return
        known = voting_round.unequivocal_messages(SignatureSubject.VOTE) | voting_round.leaders_votes
        lead = voting_round.leaders_signature
        if lead and voting_round.outcome is None and all(seat in known for seat in lead.body):
            self._sign(voting_round, {seat: known[seat] for seat in lead.body}, now, lead.digest)

    def _randomness(self, serial: int) -> bytes:
        return self._secret.derive(b"draw" + serial.to_bytes(8))[:RANDOM_COMMITMENT_SIZE]

    def _sign(
        self, voting_round: VotingRound, counted: dict[int, SignedMessage], now: float, expected: bytes = b""
    ) -> None:
        """Merges the votes and signs the result, unless it differs from the digest that is `expected`."""
        base = voting_round.base
        if base is None or base.header != self._directory_client.consensus.header:
            return
        votes = {}
        for seat, signed_message in counted.items():
            try:
                votes[seat] = Vote.decode(signed_message.body, base)
            except Malformed:
                self._host.drops["unusable vote"] += 1
        self._compare_histories(base, votes, now)
        if len(votes) < base.next_signers.majority_size:
            return
        header, records = merge_votes(base, votes, voting_round.serial)
        if expected in (b"", header.digest):
            voting_round.outcome = header, records
            if header.successor:
                self._handover_tried_on = base.header
                if not _may_hand_over(header.network, header.successor, votes):
                    return
            is_leading = voting_round.leader is not None and not expected
            seats = bytes(votes.keys()) if is_leading else b""
            self._sign_and_broadcast(voting_round, SignatureSubject.LIST, header.digest, seats, now)

    def _compare_histories(self, base: Consensus, votes: dict[int, Vote], now: float) -> None:
        """Fetches the handovers of any authority that votes for others than ours, in case it knows more."""
        ours = succession_extensions(base, base.serial).get(HANDOVERS_EXTENSION_TYPE)
        for seat, vote in votes.items():
            if vote.extensions.get(HANDOVERS_EXTENSION_TYPE) not in (None, ours):
                member = base.next_signers.authorities[seat]
                self._directory_client.rounds.fetch_history_from((member.address, member.key.link), now)

    def _stop_waiting_for_signatures(self, voting_round: VotingRound, now: float) -> None:
        """Settles for any majority, or fetches the consensus in case the others signed one without us.

        Its next vote would otherwise be based on an outdated consensus.
        """
        voting_round.has_waited_for_signatures = True
        self._count_signatures(voting_round, now)
        if self._directory_client.consensus.serial != voting_round.serial:
            self._directory_client.rounds.refresh_soon(now)

    def _sign_and_broadcast(
        self, voting_round: VotingRound, subject: SignatureSubject, digest: bytes, body: bytes, now: float
    ) -> None:
        network = self._directory_client.network
        seat = network.authority_index(self._secret.public)
        if seat is not None:
            signature = self._secret.sign(statement_to_sign(subject, network, voting_round.serial, digest))
            self._record(
                voting_round, SignedMessage(subject, voting_round.serial, seat, digest, signature, body), now
            )

    def _is_timely(self, serial: int, now: float) -> bool:
        # The wall clock is not consulted, because a round goes on until its timer notices any jump.
        return 0 <= serial - self._round.began < 2 * self._periods.consensus

    def _on_signed_message(self, signed_message: SignedMessage, sender: int, now: float) -> None:
        voting_round, network = self._round, self._directory_client.network
        if signed_message.subject is SignatureSubject.VOTE:
            reader, held = Reader(signed_message.body), self._directory_client.consensus
            serial, digest = reader.uint(8), reader.take(DIGEST_SIZE)
            if serial >= held.serial and digest != held.header.digest:
                self._directory_client.rounds.refresh_soon(now)
        if signed_message.serial >= voting_round.began + self._periods.consensus:
            early = self._early.setdefault((sender, signed_message.subject, signed_message.author), [])
            if len(early) < 2:
                early.append((network, signed_message))
            return
        if network == voting_round.network:
            self._on_message_of_period(signed_message, sender, now)

    def _move_to_later_second(self, serial: int, now: float) -> None:
        """Votes again under the serial of an authority that used up this period's under a wrong clock.

        A hostile authority can spoil a period in this way, so that is done only in every other period, and
        only while a consensus is overdue.
        """
        old, period = self._round, self._periods.consensus
        is_spare = self._is_due(old.serial - period) and not old.serial // period % 2
        if is_spare and old.step == 1 and not old.has_moved and old.serial < serial < old.began + period:
            self._round = VotingRound(old.began, serial, old.network)
            self._round.step, self._round.has_moved = 1, True
            self._vote(self._round, now)

    def _on_message_of_period(self, signed_message: SignedMessage, sender: int, now: float) -> None:
        is_vote = signed_message.subject is SignatureSubject.VOTE
        if is_vote and self._round.base:
            self._move_to_later_second(signed_message.serial, now)
        voting_round = self._round
        if signed_message.serial != voting_round.serial:
            return
        if not is_vote or voting_round.step <= (1 if sender == signed_message.author else 2):
            self._record(voting_round, signed_message, now)
        if sender == voting_round.leader:
            self._follow_leader(voting_round, signed_message, now)

    def _record(self, voting_round: VotingRound, signed_message: SignedMessage, now: float) -> None:
        heard = voting_round.heard.setdefault((signed_message.subject, signed_message.author), [])
        if len(heard) == 2 or any(other.digest == signed_message.digest for other in heard):
            return
        heard.append(signed_message)
        self._gossip.broadcast(signed_message, now)
        if len(heard) == 2:
            self._report_equivocation(heard)
        if signed_message.subject is SignatureSubject.LIST:
            self._count_signatures(voting_round, now)

    def _count_signatures(self, voting_round: VotingRound, now: float) -> None:
        if voting_round.outcome is None or voting_round.base is None:
            return
        header, records = voting_round.outcome
        signatures = {
            signed_message.author: signed_message.signature
            for heard in voting_round.heard.values()
            for signed_message in heard
            if signed_message.subject is SignatureSubject.LIST and signed_message.digest == header.digest
        }
        held, signed = self._directory_client.consensus, SignedHeader(header, signatures)
        if header.successor and not (signed.is_signed_by_successor or voting_round.has_waited_for_signatures):
            return  # A new member could not verify this handover, and so could not vote on it.
        if len(signatures) >= header.network.majority_size and held.header == voting_round.base.header:
            self._directory_client.adopt_consensus(held.build_successor(signed, records), now)

    def _report_equivocation(self, both: list[SignedMessage]) -> None:
        network, first = self._directory_client.network, both[0]
        word = network.authorities[first.author].key.as_text
        if word not in self._equivocators:
            self._equivocators.append(word)
        self._host.report(
            "equivocation",
            message=f"directory {word[:12]} signed two {first.subject.name.lower()}s for one period",
            directory=word,
            serial=first.serial,
            proof=[
                {"statement": one.bytes_to_sign(network).hex(), "signature": one.signature.hex()}
                for one in both
            ],
        )

    def _end_round(self, voting_round: VotingRound, now: float) -> None:
        self._failed_periods = self._failed_periods + 1 if self._is_due(voting_round.serial) else 0
        trouble = self._gossip.clock_skew_warning(now)
        if self._failed_periods == FAILED_PERIODS_BEFORE_WARNING and not trouble:
            trouble = self._catch_up.wait_reason(now) or (
                "too few directories are answering to sign a new list; everybody keeps using the last one"
            )
        if trouble:
            self._host.report("waiting", stage="agreement", cause=trouble, retry_s=self._periods.consensus)
