"""Keeps one descriptor stored at one ring relay, and bids for its slot when that is necessary."""

import math
from typing import TYPE_CHECKING

from lanternfish.directory import Relay
from lanternfish.host import no_op_callback
from lanternfish.onion import Circuit, CloseReason
from lanternfish.rendezvous.messages import (
    FLOOD_ALARM_DURATION_S,
    MIN_ANNOUNCEMENT_POW_SCORE,
    Announcement,
    AnnouncementReceipt,
    ServiceRequest,
    last_hop_failed,
    ring_request_ending,
)
from lanternfish.rendezvous.proof_of_work import NO_POW_SALT, ProofOfWork, ProofOfWorkQuote, ProofOfWorkSearch
from lanternfish.rendezvous.ring_place import RingPlace
from lanternfish.rendezvous.topic import (
    Topic,
)
from lanternfish.wire import Malformed, Reader

if TYPE_CHECKING:
    from lanternfish.rendezvous.service.announcer import PublishedDescriptor

MIN_REANNOUNCE_INTERVAL_S = 30.0
REANNOUNCEMENTS_PER_SLOT_LIFETIME = 3
# A slot that a flood could evict counts for this long after its receipt, or until its lease ends.
UNLEASED_SLOT_TRUST_S = MIN_REANNOUNCE_INTERVAL_S * REANNOUNCEMENTS_PER_SLOT_LIFETIME
# A slot that is renewed more rarely than this is sampled in between. See `sampling.py`.
SAMPLED_ABOVE_INTERVAL_S = 120.0
LOST_SLOT_SHORTFALL_S = 120.0  # A slot counts as lost if it had this much less time left than it was given.
MAX_EARLY_RENEWALS_PER_INTERVAL = 8  # However often relays say that they have lost slots.
FULL_TOPIC_REANNOUNCE_S = 15.0
REANNOUNCE_INTERVAL_WHILE_BIDDING_S = FULL_TOPIC_REANNOUNCE_S / 3
NEW_BID_PAUSE_S = 1.0
# The delay before retrying a failed announcement, which doubles with each failure.
INITIAL_RETRY_BACKOFF_S = 0.25
# A cheap proof of work that an original seeder offers for a slot in a full topic when there is no alarm.
NOMINAL_SLOT_BID = 4 * MIN_ANNOUNCEMENT_POW_SCORE
MIN_NOMINAL_BID_INTERVAL_S = MIN_REANNOUNCE_INTERVAL_S
MIN_SLOT_BID = 2 * NOMINAL_SLOT_BID
MAX_SLOT_BID = 2**17  # The highest bid for a descriptor slot, which takes about twelve seconds on one core.
# An original seeder bids without waiting for an alarm if its descriptor has never been stored, or has been
# refused for this long. The interval is long enough that even hundreds of such seeders do not keep the price
# high and evict each other repeatedly.
OUTBID_BACKOFF_S = 1200.0


class Placement:
    """Keeps one topic's descriptor stored at one ring relay.

    Each cycle waits for the timer, finds a proof of work if one is needed, joins the announcer's queue, and
    sends the announcement.
    """

    def __init__(self, published: "PublishedDescriptor", topic: Topic, relay: Relay, now: float) -> None:
        self.topic = topic
        self.relay = relay
        self.stored = False
        self.failing = False
        self.hot = False
        self.contested = False
        self.refused = False
        self.place: RingPlace | None = None  # What the relay's last receipt said of its place on the ring.
        self.is_held = False  # Whether the slot is stored, and no flood can have evicted it long ago.
        self._is_exposed, self._slot_expires_at = False, now
        self.is_doubted = False  # Whether the relay has lost another slot since this one's receipt.
        self._receipt_at = self._hurried_at = -math.inf
        self._counted_on_until = published.inherited_until(topic, relay.id)
        self.alarm_until = self._nominal_bids_paused_until = self._next_nominal_bid_at = now
        self._published = published
        self._announcer = published.announcer
        self._claim = published.claim_at(topic, relay)
        self._proof: ProofOfWork | None = None
        self._salt, self._target = NO_POW_SALT, MIN_ANNOUNCEMENT_POW_SCORE
        self._failures = 0
        self._sent = b""
        self._search: ProofOfWorkSearch | None = None
        self._circuit: Circuit | None = None
        self._closed = False
        self._timer = self._announcer.host.timer(self._prepare, now)
        # The interval for which the last announcement's lifetime was chosen, and when that lifetime ends.
        self._interval, self._expires_at = MIN_REANNOUNCE_INTERVAL_S, now
        self._expiry_timer = self._announcer.host.timer(self._on_expired)
        self._announcer.placement_count += 1

    @property
    def is_bidding_for_slot(self) -> bool:
        return self._target > NOMINAL_SLOT_BID

    @property
    def is_awaited(self) -> bool:
        return self._published.is_awaited and not (self.stored or self.refused or self._failures)

    @property
    def stored_until(self) -> float:
        """When the slot expires. One that a flood could evict cannot be counted on at all."""
        is_safe = self.stored and not (self._is_exposed or self.contested or self.is_doubted)
        return self._slot_expires_at if is_safe else -math.inf

    def reannounce_now(self, now: float) -> None:
        """Announces again without waiting for the timer.

        An announcement that is already in progress finishes first, so that it cannot arrive after the newer
        one.
        """
        if self._timer.armed:
            self._timer.set(now)

    def doubt(self, now: float) -> None:
        if not self.is_doubted:
            self.is_doubted, self.is_held = True, False
            self._published.renew_if_hidden(self.topic, now)

    def hurry(self, now: float) -> None:
        if self._timer.armed:
            earliest = self._hurried_at + self._interval / MAX_EARLY_RENEWALS_PER_INTERVAL
            self._timer.set_no_later_than(max(now, earliest))

    def close(self, now: float) -> None:
        self._closed = True
        self._announcer.sampler.forget(self)
        self._announcer.placement_count -= 1
        self._set_exposed(False)
        self._timer.close()
        self._expiry_timer.close()
        if self._search is not None:
            self._search.cancel()
        self._close_circuit(now)

    def _prepare(self, now: float) -> None:
        if self._proof is not None:
            self._announcer.enqueue(self, now)
        else:
            subject = self.topic.position + self._claim
            self._search = ProofOfWorkSearch(
                self._announcer.host, subject, self._salt, self._target, self._on_proof_found
            )

    def _on_proof_found(self, proof: ProofOfWork, now: float) -> None:
        self._proof, self._search = proof, None
        self._announcer.enqueue(self, now)

    def start(self, now: float) -> bool:
        if self._closed:
            return False
        assert self._proof is not None
        announcer = self._announcer
        path = announcer.path_to(self.relay, now)
        if path is None:  # There is no path to the ring relay, for example because it is our only guard.
            self._fail(True, now)
            return False
        self._sent = self._published.encrypted_for_topic(self.topic)
        least = MIN_REANNOUNCE_INTERVAL_S * announcer.upkeep_slowdown
        self._interval = max(least, announcer.reannounce_interval_s)
        lifetime = int(self._interval * REANNOUNCEMENTS_PER_SLOT_LIFETIME)
        self._expires_at = now + lifetime
        announcement = Announcement(
            self.topic.position, self._claim, lifetime, self._proof, self._sent, announcer.public
        )
        request = (
            bytes([ServiceRequest.ANNOUNCE]) + announcement.encode() + ring_request_ending(self.topic.day)
        )
        self._circuit = announcer.circuits.build(
            path,
            request,
            now,
            on_open=self._on_circuit_open,
            on_cell=no_op_callback,
            on_close=self._on_circuit_failed,
        )
        return True

    def _on_circuit_open(self, reply: bytes, now: float) -> None:
        assert self._circuit is not None
        # A relay running an earlier release stores the announcement without waiting for confirmation.
        if reply:
            self._on_receipt(reply, now)
        else:
            self._circuit.confirm_to_last_hop(now, self._on_receipt)

    def _on_receipt(self, reply: bytes, now: float) -> None:
        self._close_circuit(now)
        try:
            receipt = AnnouncementReceipt.read(Reader(reply))
        except Malformed:
            self._announcer.host.drops["malformed receipt"] += 1
            self._fail(True, now)
            return
        self._check_for_loss(receipt, now)
        self.place = receipt.place
        self.stored, self.hot, self.failing, self._failures = receipt.stored, receipt.hot, False, 0
        self.is_held, self._slot_expires_at = self.stored, self._expires_at
        self.contested, self.refused = bool(receipt.price.score or not receipt.stored), not receipt.stored
        is_at_risk = (receipt.exposed or self.contested) and receipt.lease_s is not None
        trust_s = max(receipt.lease_s or 0, UNLEASED_SLOT_TRUST_S * self._announcer.upkeep_slowdown)
        self._expiry_timer.set(min(self._expires_at, now + trust_s if is_at_risk else math.inf))
        # An origin that is quoted a price, and any seeder that is refused, have shorter pauses of their own.
        self._set_exposed(self.stored and (not self._published.origin if self.contested else receipt.exposed))
        if (
            self._interval > SAMPLED_ABOVE_INTERVAL_S
            and self.stored_until > now
            and receipt.left_s is not None
        ):
            self._counted_on_until = self.stored_until
            self._announcer.sampler.follow(self, now)
        pause = min(self._interval, self._announcer.exposed_interval_s if self._is_exposed else math.inf)
        pause *= self._announcer.host.random.uniform(0.75, 1.25)
        if self._published.awaits_changeover_at(self):
            pause = min(pause, self._announcer.directory_client.periods.retry)
        self.alarm_until = now + FLOOD_ALARM_DURATION_S * receipt.alarm
        competes = self._published.competes(self.topic, now)
        if self.refused and not competes:
            pause = self._bid_when_shut_out(receipt.price)
        elif not (competes and self.contested):
            self._target = MIN_ANNOUNCEMENT_POW_SCORE
        elif self._published.needs_proof_of_work(self.topic, now):
            if not self.is_bidding_for_slot:
                self._published.reannounce_to_full_relays(self.topic, now)
            pause = self._bid(receipt.price)
        else:
            pause = self._make_nominal_bid(receipt.price, now)
        if pause == NEW_BID_PAUSE_S and not self.is_bidding_for_slot:
            # One relay's word is enough for a nominal bid, so it must not be able to ask again at once.
            pause = max(pause, self._next_nominal_bid_at - now)
            self._next_nominal_bid_at = now + pause + MIN_NOMINAL_BID_INTERVAL_S
        self._timer.set(now + pause if self._sent == self._published.encrypted_for_topic(self.topic) else now)
        self._published.on_announcement_result(now)

    def _check_for_loss(self, receipt: AnnouncementReceipt, now: float) -> None:
        sampler = self._announcer.sampler
        sampler.forget(self)
        if (
            receipt.left_s is not None
            and now + receipt.left_s + LOST_SLOT_SHORTFALL_S < self._counted_on_until
        ):
            sampler.note_loss(self.relay.id, self._receipt_at, now)
        if self.is_doubted:
            self._hurried_at = now
        self.is_doubted, self._receipt_at, self._counted_on_until = False, now, -math.inf

    def _set_exposed(self, is_exposed: bool) -> None:
        self._announcer.exposed_count += is_exposed - self._is_exposed
        self._is_exposed = is_exposed

    def _on_expired(self, now: float) -> None:
        """Stops counting on a slot that could not be renewed in time."""
        self.is_held = False
        if now < self._slot_expires_at:  # Only its lease has ended.
            self._expiry_timer.set(self._slot_expires_at)
        else:
            self.stored = False
            self.reannounce_now(now)

    def _bid_when_shut_out(self, price: ProofOfWorkQuote) -> float:
        """Prepares an ordinary seeder's cheap bid, if that could win. It never competes with dearer bids.

        Returns the delay before the next announcement, in seconds.
        """
        if price.score < NOMINAL_SLOT_BID and self._salt != price.salt:
            self._salt, self._target, self._proof = price.salt, NOMINAL_SLOT_BID, None
            return NEW_BID_PAUSE_S
        return MIN_REANNOUNCE_INTERVAL_S

    def _make_nominal_bid(self, price: ProofOfWorkQuote, now: float) -> float:
        """Prepares a cheap bid, which keeps an original seeder's slot as long as few other seeders bid.

        Returns the delay before the next announcement, in seconds.
        """
        self._target = NOMINAL_SLOT_BID
        if price.score > 1:  # Most of the topic's slots are held by bids.
            if self.refused:  # Every slot is held by a bid, so stop renewing nominal bids for a while.
                self._nominal_bids_paused_until = now + OUTBID_BACKOFF_S
        elif self._salt != price.salt and (self.refused or now >= self._nominal_bids_paused_until):
            self._salt, self._proof = price.salt, None
            return NEW_BID_PAUSE_S
        return FULL_TOPIC_REANNOUNCE_S if self.stored else REANNOUNCE_INTERVAL_WHILE_BIDDING_S

    def _bid(self, price: ProofOfWorkQuote) -> float:
        """Prepares a bid above the relay's median bid, doubling the last bid if that one was refused.

        Returns the delay before the next announcement, in seconds.
        """
        lost_a_bid = not self.stored and self._salt == price.salt
        # The first bid is half of the median. The lowest bid is usually about that high, and a smaller proof
        # is found sooner.
        needed = price.score + 1 if self.is_bidding_for_slot else price.score // 2
        target = min(MAX_SLOT_BID, max(MIN_SLOT_BID, needed, 2 * self._target * lost_a_bid))
        enough = self._target >= MAX_SLOT_BID or (self.stored and self._target > price.score)
        if enough and self._salt == price.salt:
            return FULL_TOPIC_REANNOUNCE_S if self.stored else REANNOUNCE_INTERVAL_WHILE_BIDDING_S
        pause = (
            REANNOUNCE_INTERVAL_WHILE_BIDDING_S
            if self.stored and self.is_bidding_for_slot
            else NEW_BID_PAUSE_S
        )
        self._salt, self._target, self._proof = price.salt, target, None
        return pause

    def _on_circuit_failed(self, why: CloseReason, now: float) -> None:
        assert self._circuit is not None
        relay_at_fault = last_hop_failed(self._circuit, why)
        self._close_circuit(now)
        self._fail(relay_at_fault or (self._failures > 0 and why is not CloseReason.GUARD_LOST), now)

    def _fail(self, relay_at_fault: bool, now: float) -> None:
        self._failures += 1
        self.failing |= relay_at_fault
        # A seeder with many collections backs off in proportion to its re-announcement interval, which can be
        # hours. It does so only if the descriptor is already stored elsewhere, because a collection that
        # nobody can find must not wait that long.
        dispensable = self.failing and self._published.is_stored
        backoff_factor = (
            self._announcer.reannounce_interval_s / MIN_REANNOUNCE_INTERVAL_S if dispensable else 1.0
        )
        self._timer.set(
            now
            + backoff_factor
            * min(MIN_REANNOUNCE_INTERVAL_S / 2, INITIAL_RETRY_BACKOFF_S * 2 ** min(self._failures, 8))
        )
        self._published.on_announcement_result(now)

    def _close_circuit(self, now: float) -> None:
        if self._circuit is not None:
            self._circuit.close(now)
            self._circuit = None
            self._announcer.on_announcement_finished(now)
