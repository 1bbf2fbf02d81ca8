"""The dialler, which is the only place where a download invites peers.

It invites the best peers until the download has its target number of connections. Beyond that number it makes
trials, of the peers that have waited longest, so that slow or hostile peers cannot keep a download from a
good one. `connection_pool` then closes whichever connection is worth least.

Trials are paid for from one budget, which depends only on the download's own clock and progress. It is small
while verified pieces flow. It grows quickly during a stall, when most announced peers may have left or may be
an attacker's fakes, which only an invitation can tell from a real seeder.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, TokenBucket
from lanternfish.manifest import ShareUri
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous import Connection, SeederDescriptor
from lanternfish.rendezvous.client import CircuitPool, IntroductionBatcher, RendezvousCircuit, SeederLookup
from lanternfish.swarm.download.connection import DownloadConnection, PeerState
from lanternfish.swarm.download.connection_state import ConnectionState
from lanternfish.swarm.download.multipath import MultipathController
from lanternfish.swarm.download.peer_queue import PeerQueue
from lanternfish.swarm.download.progress import ProgressWatch
from lanternfish.swarm.messages import DownloaderMessage

TRIALS_PER_S = 0.25
# While a download flows, it has little to gain. Peers then wait this many times longer for a trial, and a
# trial that opens a connection costs this many times more.
FLOWING_THRIFT = 2.5
TRIAL_REPAID_AFTER_S = 20.0  # It makes none with less time left, since judging one takes half of that.
# A peer's first trial costs this much less if it goes unanswered, as do all a restarted seeder's old keys.
ABSENT_NEWCOMER_REFUND = 0.3
# A stalled download starts at one trial a second, because most stalls end when a broken connection is
# replaced. The rate doubles every second, this many times.
STALL_DOUBLINGS = 4

MAX_PENDING_INVITATIONS = 16  # Further vacancies wait.
# With this many connections and invitations, a trial must replace one that has been unanswered for this long,
# which is enough for two introductions. Three ring relays can name about 200 peers.
MAX_CIRCUITS, SILENT_TRIAL_S = 80, 5.0
# Up to this many idle connections may be kept in addition to the target, because they cost almost nothing.
MAX_IDLE_CONNECTIONS = 8
# After this many failed invitations, a peer's descriptor is presumed outdated, and any other descriptor of
# that peer is accepted.
FAILURES_BEFORE_DESCRIPTOR_REFRESH = 4
# A download that has lost every connection keeps circuits ready for a seeder's return, until that seeder has
# failed this often, which takes about a minute.
FAILURES_WHILE_EXPECTED = 6


class Call(NamedTuple):
    """Whom an invitation is for, and why it was sent."""

    peer: PeerState
    is_trial: bool
    during_stall: bool


class Dialler:
    """Finds one collection's peers, and invites them."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        *,
        spares: CircuitPool,
        multipath: MultipathController,
        connections: list[DownloadConnection],
        hello_for: Callable[[Call, float, float], bytes],
        on_answered: Callable[[Call, Connection, float], None],
    ) -> None:
        """The caller keeps `connections` up to date. `hello_for` is also given the circuit's round trip."""
        self.spares = spares
        self.progress = ProgressWatch(now)
        self.lookup = SeederLookup(host, circuits, directory_client, uri, now, self._on_descriptor)
        self.queue = PeerQueue(multipath, host.random, self.lookup.forget_signer)
        self.calls: dict[RendezvousCircuit, Call] = {}  # The pending invitations, oldest first.
        self._budget = circuits.budget
        self._circuits = circuits
        self._directory_client = directory_client
        self._uri = uri
        self._multipath = multipath
        self._connections = connections
        self._hello_for = hello_for
        self._on_answered = on_answered
        self._trials = TokenBucket(1)
        self._wants_trials = False
        self._dial_soon = host.timer(self._dial)
        # Only the first introductions reuse the lookup circuits. Later ones use other middle relays, so that
        # colluding seeders cannot recognise the download.
        self._introducers = IntroductionBatcher(
            host, circuits, lambda: [] if connections else self.lookup.circuit_paths(), uri
        )
        spares.collection = uri
        spares.on_ready, spares.on_failed = self._dial, self._on_unanswered

    def review(self, wants_data: bool, now: float) -> None:
        """Gives up the invitations that are in the way, and sends those that are due."""
        self._wants_trials = wants_data
        peers = self.queue.peers.values()
        self.progress.update(sum(not peer.banned for peer in peers), self._connections, now)
        self.lookup.flood_alarm_raised = self.progress.alarmed
        self.queue.is_starved = not self.progress.is_flowing(now)
        self.lookup.congested = self._multipath.is_congested
        if self._budget.is_backing_off(now):
            self._withdraw_surplus_invitations(now)
        for rendezvous, call in list(self.calls.items()):
            is_silent = call.is_trial and now > rendezvous.invited_at + SILENT_TRIAL_S
            if is_silent and self._room < self._trials.burst:
                rendezvous.close(now)
                self._on_unanswered(rendezvous, now)
        late = self._late_invitations(now)
        for peer in peers:
            peer.set_overdue_invitations(late.count(peer))
        self._dial(now)

    def rest(self, now: float) -> None:
        """Replaces `review` while no pieces are wanted."""
        self.progress.excuse(now)
        self._wants_trials = self.lookup.flood_alarm_raised = self.lookup.wants_more_seeders = False

    def on_rationed(self, now: float) -> None:
        """Gives up the circuits that a new ration leaves no use for."""
        ration = self._multipath.ration
        self.lookup.set_thrift(ration is not None, is_paused=ration == 0)
        if ration == 0:
            self.spares.close(now)
            while self.calls:
                rendezvous, call = self.calls.popitem()
                rendezvous.close(now)
                call.peer.on_invitation_withdrawn()

    def close(self, now: float) -> None:
        self._dial_soon.cancel()
        self.lookup.close(now)
        self.spares.close(now)
        while self.calls:
            self.calls.popitem()[0].close(now)

    def _on_descriptor(self, descriptor: SeederDescriptor, now: float) -> None:
        if not self._connections:
            self._dial_soon.set(now)  # That is after the lookup's whole answer has been handled.
        peer = self.queue.add_from_descriptor(descriptor, now)
        for rendezvous in [rendezvous for rendezvous, call in self.calls.items() if call.peer is peer]:
            rendezvous.update_descriptor(descriptor, now)

    def _dial(self, now: float) -> None:
        if self._directory_client.current is None or self._multipath.ration == 0:
            return
        while len(self.spares) and self._vacancies(now) > 0 and self._invite(self._best(now), False, now):
            pass
        while len(self.spares) and self._trials_allowed(now) and self._invite(self._overdue(now), True, now):
            self._trials.spend()
        self._order_spares(now)

    def _best(self, now: float) -> list[PeerState]:
        return self.queue.best(not self._connections and not self._budget.is_backing_off(now), now)

    def _overdue(self, now: float) -> list[PeerState]:
        if self._is_searching(now):
            return self.queue.worth_a_search(now)
        return self.queue.overdue(self._thrift(now), now)

    def _vacancies(self, now: float) -> int:
        """Returns how many invitations it takes to reach the target. Trials do not count towards it."""
        multipath = self._multipath
        pending = sum(not call.is_trial for call in self.calls.values())
        states = Counter(
            each.state for each in self._connections if multipath.fixed or not each.is_on_probation(now)
        )
        vacancies = multipath.size - states.total() - pending
        if not (multipath.fixed or multipath.ration or self._budget.is_backing_off(now)):
            leaving = states[ConnectionState.SUSPECT] + states[ConnectionState.DRAINING]
            vacancies += min(leaving + len(self._late_invitations(now)), multipath.size)
            vacancies += min(states[ConnectionState.IDLE], MAX_IDLE_CONNECTIONS)
            vacancies += multipath.wants_new_path(now)
        return min(vacancies, MAX_PENDING_INVITATIONS - pending)

    def _late_invitations(self, now: float) -> list[PeerState]:
        """Returns the peer of each overdue invitation. Such an invitation may still succeed."""
        sent_before = now - self._multipath.tuning.invitation_late_after_s
        late = (call for rendezvous, call in self.calls.items() if rendezvous.invited_at < sent_before)
        return [call.peer for call in late if not call.is_trial]

    def _trials_allowed(self, now: float) -> int:
        rate = TRIALS_PER_S
        if self._is_searching(now):
            rate = 2 ** min(self.progress.stalled_for_s(now), STALL_DOUBLINGS)
        self._trials.burst = max(1, rate)
        if self.progress.is_flowing(now) and self._multipath.time_left_s < TRIAL_REPAID_AFTER_S:
            return 0
        affordable = int(self._trials.available_tokens(rate, now))
        return max(0, min(affordable, self._room)) if self._wants_trials and not self._multipath.ration else 0

    @property
    def _room(self) -> int:
        return MAX_CIRCUITS - len(self.calls) - len(self._connections)

    def _is_searching(self, now: float) -> bool:
        return self.progress.stalled_for_s(now) > 0 and not self._budget.is_backing_off(now)

    def _thrift(self, now: float) -> float:
        """With a fixed number of connections, a trial takes the place of one, and so is always dear.

        It can then gain only a part of the rate, which is smaller the more other peers deliver.
        """
        if self._is_searching(now):
            return 1
        if self._multipath.fixed:
            serving = {each.peer for each in self._connections if each.delivered and each.outstanding}
            return FLOWING_THRIFT * max(1, len(serving) - 1)
        return FLOWING_THRIFT if self.progress.is_flowing(now) else 1

    def _order_spares(self, now: float) -> None:
        """Has a circuit built for each invitation that is due, and a few more in advance."""
        known = [peer for peer in self.queue.peers.values() if not peer.banned]
        wanted = self._multipath.spares_wanted
        wanted *= not self._multipath.ration
        vacancies = self._vacancies(now)
        was_just_lost = any(peer.has_served and peer.failures < FAILURES_WHILE_EXPECTED for peer in known)
        expects_a_peer = not self._connections and (was_just_lost or not known)
        if vacancies > 0 and (self._best(now) or (expects_a_peer and not self._budget.is_backing_off(now))):
            wanted += vacancies
        if trials := self._trials_allowed(now):
            wanted += min(trials, len(self._overdue(now)))
        # A public seeder needs a rendezvous point on the seed side, which also suits a hidden seeder.
        public = any(peer.descriptor.public for peer in known)
        for_public = wanted * public if known else wanted // 2
        for_hidden, own_guards = wanted - for_public, self._circuits.seed_guards
        if own_guards and own_guards.download_waits and any(not peer.descriptor.public for peer in known):
            # There is no such rendezvous point for now. One attempt is enough to notice when there is.
            for_public, for_hidden = min(1, for_public), wanted
        self.spares.replenish(for_public, for_hidden, now)

    def _invite(self, peers: list[PeerState], is_trial: bool, now: float) -> bool:
        """Invites the first of these peers that a spare circuit suits. Returns whether one was ready."""
        peer = next((each for each in peers if self.spares.spares_suitable_for(each.descriptor, now)), None)
        in_use = [each.circuit for each in self._connections if each.takes_requests]
        in_use += [rendezvous.circuit for rendezvous in self.calls]
        if not (peer and (rendezvous := self.spares.take_best_spare(peer.descriptor, in_use, now))):
            return False
        call = self.calls[rendezvous] = Call(peer, is_trial, self._is_searching(now))
        hello = self._hello_for(call, rendezvous.circuit.rtt, now)
        # Sending the invitation over an open connection avoids building a circuit to an introduction point.
        carriers = [each for each in peer.connections if each.can_carry_invitation(now) and not peer.failures]
        carrier = max(
            carriers, key=lambda each: (each.state is not ConnectionState.SUSPECT, each.rate), default=None
        )
        peer.on_invited(now)
        self.progress.on_tried(peer, now)
        self._multipath.on_new_path(now)
        self._introducers.can_wait = self._is_comfortable(now) or peer.invitations > 1
        rendezvous.invite(
            peer.descriptor,
            self._uri,
            hello,
            now,
            via=partial(_introduce_over, carrier) if carrier else None,
            introducers=self._introducers,
            clock_error_s=self.lookup.clock_error_for_s(peer.descriptor.key, now),
            on_open=partial(self._on_open, rendezvous),
        )
        # Whatever has cut off a sibling may have hit the carrier too. A sibling that is only slow is no sign.
        if carrier and any(each.seems_cut_off(now) for each in peer.connections):
            rendezvous.resend_via_intro_points(now)
        elif carrier:
            pending = [each for each in carrier.carried_invitations if each.is_invitation_pending]
            carrier.carried_invitations = [*pending, rendezvous]
        return True

    def _is_comfortable(self, now: float) -> bool:
        """Whether pieces flow, no connection is failing, and at least half of those wanted are at work."""
        sound = sum(each.state is ConnectionState.ACTIVE for each in self._connections)
        is_failing = any(each.state is ConnectionState.SUSPECT for each in self._connections)
        return self.progress.is_flowing(now) and 2 * sound >= self._multipath.size and not is_failing

    def _withdraw_surplus_invitations(self, now: float) -> None:
        """While relays are refusing circuits, surplus invitations would compete with the necessary ones."""
        for rendezvous, call in reversed(list(self.calls.items())):
            if self._vacancies(now) < 0 and not (rendezvous.is_invitation_delivered or call.is_trial):
                rendezvous.close(now)
                self.calls.pop(rendezvous).peer.on_invitation_withdrawn()

    def _on_unanswered(self, rendezvous: RendezvousCircuit, now: float) -> None:
        peer, is_trial, during_stall = self.calls.pop(rendezvous)
        # If busy relays refused the introduction, the peer has not had its trial, and its descriptor is kept.
        was_refused = self._budget.is_backing_off(now) and not rendezvous.is_invitation_delivered
        if was_refused and is_trial:
            peer.on_invitation_withdrawn()
        else:
            peer.on_invitation_timeout(now)
        if is_trial and not (during_stall or was_refused or peer.has_served) and peer.failures == 1:
            self._trials.spend(-ABSENT_NEWCOMER_REFUND)
        if peer.failures >= FAILURES_BEFORE_DESCRIPTOR_REFRESH and not was_refused:
            self.lookup.forget_signer(peer.descriptor.key)

    def _on_open(self, rendezvous: RendezvousCircuit, established: Connection, now: float) -> None:
        call = self.calls.pop(rendezvous)
        call.peer.on_invitation_answered(now)
        if call.is_trial and not call.during_stall:
            self._trials.spend(self._thrift(now) - 1)
        self._on_answered(call, established, now)


def _introduce_over(connection: DownloadConnection, introduction: bytes, now: float) -> None:
    if connection.state is not ConnectionState.CLOSED:
        connection.send_message(DownloaderMessage.INTRODUCE, now, introduction, urgent=True)
