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
"""

import hashlib
from collections.abc import Callable
from typing import Any

from lanternfish.directory.authority.gossip import Gossip, SignedMessage
from lanternfish.directory.authority.votes import Vote, hash_commitment, limit_vote_changes, merge_votes
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.consensus import (
    DIGEST_SIZE,
    RANDOM_COMMITMENT_SIZE,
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
from lanternfish.wire import Malformed, Reader

SAVED_SERIALS_KEY = "voted-serials"
# The saved-state key under which earlier releases stored the serial of their last vote.
LEGACY_SAVED_SERIAL_KEY = "last-vote"
# The authority remembers the serials of its votes since the latest consensus, up to this many. Beyond that,
# the oldest is forgotten.
MAX_REMEMBERED_VOTES = 1024
FAILED_PERIODS_BEFORE_WARNING = 3
# The authority waits this fraction of a voting step for the others' signatures, and then fetches the
# consensus instead.
SIGNATURE_WAIT_STEP_FRACTION = 0.5
# A new network waits this many periods for all its authorities, and then starts without the missing ones.
FOUNDING_TIMEOUT_PERIODS = 12
# If this fraction of the relays has joined or left, the next consensus is made ahead of schedule.
EARLY_CONSENSUS_CHURN_FRACTION = 0.01


def _needs_early_consensus(listed: EncodedRelayRecords, opinion: EncodedRelayRecords) -> bool:
    return len(
        records_by_relay_key(listed).keys() ^ records_by_relay_key(opinion).keys()
    ) > EARLY_CONSENSUS_CHURN_FRACTION * len(listed)


class VotingRound:
    """The votes and signatures that one authority has received in one period, and its merged result."""

    def __init__(self, serial: int) -> None:
        self.serial = serial
        self.step = 0
        self.base: Consensus | None = None
        # Signed messages by subject and author. Two different messages under one key prove that the author
        # equivocated.
        self.heard: dict[tuple[SignatureSubject, int], list[SignedMessage]] = {}
        self.outcome: tuple[ConsensusHeader, EncodedRelayRecords] | None = None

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
        opinion: Callable[[float], EncodedRelayRecords],
        successor: Callable[[], Network | None],
        advice: UpgradeAdvice,
    ) -> None:
        self._host = host
        self._gossip = gossip
        self._directory_client = directory_client
        self._secret = secret
        self._opinion = opinion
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
        self._voted.append(self._serial(now))
        # The voting rounds by serial: the current period's, and the next period's, which authorities with
        # fast clocks may already have begun.
        self._voting_rounds: dict[int, VotingRound] = {}
        self._found_without_all_at = now + FOUNDING_TIMEOUT_PERIODS * self._periods.consensus
        self._failed_periods = 0
        self._equivocators: list[str] = []
        self._timer = host.timer(self._on_time, now)
        gossip.on_signed_message = self._on_signed_message

    def status(self, now: float) -> dict[str, Any]:
        return {"periods_without_list": self._failed_periods, "caught_cheating": self._equivocators}

    def _serial(self, now: float) -> int:
        return int(self._host.unix_time(now) // self._periods.consensus * self._periods.consensus)

    def _on_time(self, now: float) -> None:
        serial, step = self._serial(now), self._periods.step
        for old in [
            voting_round for voting_round in self._voting_rounds.values() if voting_round.serial < serial
        ]:
            self._end_round(old, now)
        voting_round = self._voting_rounds.setdefault(serial, VotingRound(serial))
        elapsed = self._host.unix_time(now) - serial
        if voting_round.step == 0:
            voting_round.step = 1
            if elapsed < step / 2:
                self._vote(voting_round, now)
        if voting_round.step == 1 and elapsed >= step:
            voting_round.step = 2
        if voting_round.step == 2 and elapsed >= 2 * step:
            voting_round.step = 3
            self._sign(voting_round, now)
            self._host.timer(
                lambda now: self._fetch_missed_consensus(serial, now),
                now + step * SIGNATURE_WAIT_STEP_FRACTION,
            )
        until = self._periods.consensus if voting_round.step == 3 else voting_round.step * step
        # The timer is set one millisecond late, because rounding could otherwise make it fire repeatedly just
        # before the next step begins.
        self._timer.set(now + until - elapsed + 0.001)

    def _vote(self, voting_round: VotingRound, now: float) -> None:
        base = self._directory_client.consensus
        if not self._directory_client.caught_up:
            return
        if voting_round.serial <= base.serial or voting_round.serial in self._voted:
            return
        # An authority without a consensus is either founding the network or has lost its disk. It waits for
        # the other authorities' answers to find out which.
        if not base.serial and not self._directory_client.all_answered and now < self._found_without_all_at:
            return
        opinion = self._opinion(now)
        if voting_round.serial < self._next_due() and not _needs_early_consensus(base.records, opinion):
            return
        voting_round.base = base
        voted = [serial for serial in self._voted if serial > base.serial] + [voting_round.serial]
        self._voted = voted[-MAX_REMEMBERED_VOTES:]
        self._host.save_value(SAVED_SERIALS_KEY, b"".join(serial.to_bytes(8) for serial in self._voted))
        reveal = self._randomness(base.serial)
        commitment = hash_commitment(self._randomness(voting_round.serial))
        records = limit_vote_changes(base.records, opinion, voting_round.serial)
        body = Vote(records, reveal, commitment, self._successor(), self._advice).encode(base)
        self._sign_and_broadcast(
            voting_round, SignatureSubject.VOTE, hashlib.sha256(body).digest(), body, now
        )

    def _next_due(self) -> int:
        """Returns the serial at which the next consensus is due.

        A large network makes consensuses less often, because a cache can serve diffs only from the
        consensuses that it has seen.
        """
        consensus = self._directory_client.consensus
        return consensus.serial + self._periods.consensus * int(
            self._periods.slowdown_factor(len(consensus.records))
        )

    def _randomness(self, serial: int) -> bytes:
        return self._secret.derive(b"draw" + serial.to_bytes(8))[:RANDOM_COMMITMENT_SIZE]

    def _sign(self, voting_round: VotingRound, now: float) -> None:
        base = voting_round.base
        if base is None or base is not self._directory_client.consensus:
            return
        votes = {}
        for seat, signed_message in voting_round.unequivocal_messages(SignatureSubject.VOTE).items():
            try:
                votes[seat] = Vote.decode(signed_message.body, base)
            except Malformed:
                self._host.drops["unusable vote"] += 1
        if len(votes) >= base.next_signers.majority_size:
            voting_round.outcome = merge_votes(base, votes, voting_round.serial)
            self._sign_and_broadcast(
                voting_round, SignatureSubject.LIST, voting_round.outcome[0].digest, b"", now
            )

    def _fetch_missed_consensus(self, serial: int, now: float) -> None:
        """Fetches the consensus if the other authorities signed one without this authority.

        Its next vote would otherwise be based on an outdated consensus.
        """
        if self._directory_client.consensus.serial < serial:
            self._directory_client.refresh_soon(now)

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

    def _on_signed_message(self, signed_message: SignedMessage, sender: int, now: float) -> None:
        serial = self._serial(now)
        if signed_message.serial not in (serial, serial + self._periods.consensus):
            return
        voting_round = self._voting_rounds.setdefault(
            signed_message.serial, VotingRound(signed_message.serial)
        )
        if signed_message.subject is SignatureSubject.VOTE:
            reader = Reader(signed_message.body)
            if (reader.uint(8), reader.take(DIGEST_SIZE)) > self._directory_client.consensus.recency_key:
                self._directory_client.refresh_soon(now)
            if voting_round.step > (1 if sender == signed_message.author else 2):
                return
        self._record(voting_round, signed_message, now)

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
        if len(signatures) >= header.network.majority_size:
            self._directory_client.adopt_consensus(
                voting_round.base.build_successor(SignedHeader(header, signatures), records), now
            )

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
        del self._voting_rounds[voting_round.serial]
        self._failed_periods = 0 if voting_round.serial < self._next_due() else self._failed_periods + 1
        trouble = self._gossip.clock_skew_warning(now)
        if self._failed_periods == FAILED_PERIODS_BEFORE_WARNING and not trouble:
            trouble = (
                "too few directories are answering to sign a new list; everybody keeps using the last one"
            )
        if trouble:
            self._host.report("waiting", stage="agreement", cause=trouble, retry_s=self._periods.consensus)
