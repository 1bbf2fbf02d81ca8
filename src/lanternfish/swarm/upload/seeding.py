"""Seeds collections: decides which downloaders to admit, and divides the uplink among them."""

import math
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import asdict
from functools import partial
from typing import Any

from lanternfish.host import Host, TokenBucket, no_op_callback
from lanternfish.link import CELL_WIRE_BYTES, Uplink
from lanternfish.manifest import ShareUri
from lanternfish.onion.seed_guards import SEEDING_WAITS_MESSAGE, UNWRITABLE_HOME_MESSAGE
from lanternfish.rendezvous import Connection
from lanternfish.rendezvous.service import UNLISTED, Listing, SeederListener
from lanternfish.store import PieceSource
from lanternfish.swarm import messages
from lanternfish.swarm.conversation import BrokenOffError, Conversation
from lanternfish.swarm.messages import DownloaderHello
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.swarm.upload.crowds import CROWDED_UPLINK_FRACTION, Crowds
from lanternfish.swarm.upload.piece_reader import ParcelCache, PieceReader
from lanternfish.swarm.upload.read_through import ProofReader
from lanternfish.swarm.upload.served_content import ServedContent
from lanternfish.swarm.wait import WaitReason
from lanternfish.wire import Malformed
from lanternfish.wire.sizes import CHUNK_SIZE

# The limit on upload connections across all of a node's collections. At the limit, a new connection replaces
# an idle one, or one of the downloader that has the most. Failing that, a downloader's first connection
# replaces the oldest one of the busiest collection, so that nobody holds a place for good.
MAX_UPLOAD_CONNECTIONS = 512
# A peer's connections show in the load of a hidden seeder's guard by their weight beside everybody else's.
# Honest readers give way, so the peer must not get as many (journal/whole-day.md).
MAX_HIDDEN_CONNECTIONS = 256
EVICTABLE_AFTER_IDLE_S = 20.0
# A crowded uplink has no room either. Handshakes would use it up, so those that replace a connection get
# this part of it for the busiest collection, and as much for the others, whose readers a flood must not
# shut out. Even the slowest uplink allows the least rate.
REPLACEMENTS_UPLINK_FRACTION, MIN_REPLACEMENTS_PER_S = 0.2, 0.5
CELLS_PER_REPLACEMENT = 8  # About what a seeder sends to open one connection and close another.

# One collection answers at most this many introductions that arrive over open connections.
MAX_INTRODUCTIONS_PER_COLLECTION_PER_S, INTRODUCTION_BURST_PER_COLLECTION = 16.0, 128

# The limit on unacknowledged chunks that a seeder keeps for retransmission: 100 MB, or two seconds at 400
# Mbit/s. Beyond the limit, the connection with the most chunks in flight is closed.
MAX_CHUNKS_IN_FLIGHT = 80_000

# A lost cell wastes the seeder's uplink, so each downloader's share of the uplink goes to its connections
# with the least loss. A connection gets full weight if it delivers this fraction of what the best one
# delivers. Using only the best would be worse, because its path may be slow, and the unused share would go to
# other downloaders. Below this fraction, a connection's weight is proportional to this power of its delivery
# ratio.
FULL_WEIGHT_DELIVERY_FRACTION = 0.97
DELIVERY_WEIGHT_EXPONENT = 16
# A lossy connection keeps at least this weight. With less, it would look broken to the downloader, and could
# never show that it has recovered.
MIN_CONNECTION_WEIGHT = 0.2

# A connection's weight in the uplink falls once this many acknowledgements are missing, because it is
# probably dead. A false alarm only slows the connection briefly.
TOLERATED_MISSED_ACKS = 1.2
# On lossy paths, the tolerated number of missing acknowledgements is this many times the best path's loss
# rate, because acknowledgements are lost as often as data.
TOLERATED_MISSED_ACKS_PER_LOSS = 10
# One further missing acknowledgement multiplies the connection's weight by this factor.
MISSED_ACK_WEIGHT_FACTOR = 0.02
# With this many further ones missing, the downloader's other connections take over the connection's rate.
FAILING_AFTER_MISSED_ACKS = 0.5

# The seeder's uplink counts as full above this utilisation. Below it, connections wait for the uplink only by
# chance.
FULL_UPLINK_FRACTION = 0.95
# Downloaders are told only after this long, since a crowd's first requests briefly fill any uplink.
SAY_FULL_AFTER_S = 2.0

# While a publisher calls for mirrors, a download that passes nothing on gets this part of a usual share.
NON_SEEDER_WEIGHT_DURING_CALL = 1 / 8

UPLOAD_REVIEW_INTERVAL_S = 0.25
UPLINK_CHECK_INTERVAL_S = 0.7
DAMAGE_REPORT_INTERVAL_S = 2.0
# The seeder checks its announcements at this interval, and reports a problem that it sees twice in a row.
ANNOUNCE_CHECK_INTERVAL_S = 5.0


def always() -> bool:
    return True


class Seeder:
    """The resources that all of a node's seeded collections share: connection slots, cache and uplink."""

    def __init__(self, host: Host, uplink: Uplink) -> None:
        self.host = host
        self.cache = ParcelCache()
        self.is_permitted: Callable[[float], bool] = lambda now: True
        # Set by a publisher. It returns its signature for a seeding of its catalogue, or else nothing.
        self.voucher_for: Callable[[Seeding], bytes] | None = None
        self.proofs = ProofReader(host)
        self.crowds: Crowds[Seeding] = Crowds()
        self._uplink = uplink
        self.uplink_wait_s = uplink.estimator.line.longest_wait_s
        self._connections: dict[UploadConnection, Seeding] = {}  # Oldest first, each with its collection.
        self._replacements_for_busiest, self._replacements_for_others = TokenBucket(1), TokenBucket(1)
        self._uplink_check_at = 0.0
        self._is_uplink_full = False
        self._had_room_at = 0.0
        self._sent_bytes = 0  # The uplink's total of bytes sent, when its utilisation was last checked.
        self._timer = host.timer(self._review)

    def make_room(self, token: bytes, seeding: "Seeding", now: float) -> bool:
        """Returns whether a downloader may open another connection."""
        if not self._uplink.is_crowded(now):
            return self._has_place_for(seeding) or bool(self._eviction_candidate(token, now))
        crowds = Counter(self._connections.values())
        is_busiest = crowds[seeding] == max(crowds.values(), default=0)
        replacements = self._replacements_for_busiest if is_busiest else self._replacements_for_others
        per_s = REPLACEMENTS_UPLINK_FRACTION * self._uplink.rate / (CELLS_PER_REPLACEMENT * CELL_WIRE_BYTES)
        if replacements.available_tokens(max(per_s, MIN_REPLACEMENTS_PER_S), now) < 1:
            return False
        if leaver := self._eviction_candidate(token, now):
            replacements.spend()
            leaver.close(now)
        return leaver is not None

    def add(self, connection: UploadConnection, seeding: "Seeding", now: float) -> None:
        is_full = not self._has_place_for(seeding)
        leaver = (self._eviction_candidate(connection.token, now) or connection) if is_full else None
        self._connections[connection] = seeding
        self._timer.set_no_later_than(now + UPLOAD_REVIEW_INTERVAL_S)
        if leaver:
            leaver.close(now)

    def remove(self, connection: UploadConnection) -> None:
        del self._connections[connection]
        if not self._connections:
            self.crowds = Crowds()

    def _has_place_for(self, seeding: "Seeding") -> bool:
        count = len(self._connections)
        return count < MAX_UPLOAD_CONNECTIONS and (seeding.is_public or count < MAX_HIDDEN_CONNECTIONS)

    def _eviction_candidate(self, token: bytes, now: float) -> UploadConnection | None:
        if not self._connections:
            return None
        idlest = min(self._connections, key=lambda connection: connection.idle_since)
        if now - idlest.idle_since > EVICTABLE_AFTER_IDLE_S:
            return idlest
        established = Counter(connection.token for connection in self._connections)
        greediest = max(self._connections, key=lambda connection: established[connection.token])
        if established[greediest.token] > established[token] + 1:
            return greediest
        if established[token]:
            return None
        crowds = Counter(self._connections.values())
        return max(self._connections, key=lambda connection: crowds[self._connections[connection]])

    def _review(self, now: float) -> None:
        is_permitted = self.is_permitted(now)
        for connection, seeding in [*self._connections.items()]:
            if not (is_permitted and seeding.may_serve()):
                connection.close(now)
        established = Counter(
            connection.token for connection in self._connections if connection.has_pending_requests
        )
        self._set_weights(now)
        for connection in self._connections:
            connection.announce_holdings_changes(now)
            connection.report_rate(now)
        if now >= self._uplink_check_at:
            sent, self._sent_bytes = self._uplink.sent_bytes - self._sent_bytes, self._uplink.sent_bytes
            elapsed_s = now - self._uplink_check_at + UPLINK_CHECK_INTERVAL_S
            self._is_uplink_full = sent > FULL_UPLINK_FRACTION * self._uplink.rate * elapsed_s
            self._uplink_check_at = now + UPLINK_CHECK_INTERVAL_S
            if not self._is_uplink_full:
                self._had_room_at = now
            if self.voucher_for:
                busy = {
                    one.token: (seeding, one.seeds)
                    for one, seeding in self._connections.items()
                    if one.has_pending_requests
                }
                is_taken = sent > CROWDED_UPLINK_FRACTION * self._uplink.rate * elapsed_s
                self.crowds.review(busy.values(), is_taken, UPLINK_CHECK_INTERVAL_S)
            while (
                sum(connection.unacknowledged_chunks for connection in self._connections)
                > MAX_CHUNKS_IN_FLIGHT
            ):
                max(self._connections, key=lambda connection: connection.unacknowledged_chunks).close(now)
            waited = Counter(
                connection.token for connection in self._connections if connection.waited_for_uplink()
            )
            for connection in self._connections:
                is_held_back = 2 * waited[connection.token] > established[connection.token]
                if is_held_back and now > self._had_room_at + SAY_FULL_AFTER_S:
                    connection.report_uplink_full(now)
        if self._connections:
            self._timer.set(now + UPLOAD_REVIEW_INTERVAL_S)

    def _set_weights(self, now: float) -> None:
        """Sets the connections' weights, so that the uplink is shared per downloader, not per circuit."""
        by_token: dict[bytes, list[UploadConnection]] = {}
        for connection in self._connections:
            by_token.setdefault(connection.token, []).append(connection)
        for connections in by_token.values():
            were_sound = [each for each in connections if not each.is_failing]
            weights = _relative_weights(connections, now)
            if self._is_uplink_full and any(each.is_failing for each in were_sound):
                _pass_on_rate(connections, now)
            total = sum(
                relative_weight
                for connection, relative_weight in zip(connections, weights, strict=True)
                if connection.has_pending_requests
            )
            for connection, relative_weight in zip(connections, weights, strict=True):
                gives_way = not connection.seeds and self._connections[connection].is_calling
                share = NON_SEEDER_WEIGHT_DURING_CALL if gives_way else 1
                connection.circuit.weight = share * relative_weight / max(relative_weight, total)


def _pass_on_rate(connections: list[UploadConnection], now: float) -> None:
    """Offers a downloader's whole share of a full uplink to those of its connections that still work.

    They have had no chance to measure a higher rate, and would need several round trips to find it.
    """
    rate = sum(each.newly_sent_chunks for each in connections) / UPLOAD_REVIEW_INTERVAL_S
    heirs = [each for each in connections if each.has_pending_requests and not each.is_failing]
    for heir in heirs:
        heir.expect_rate(rate / len(heirs), now)


def _relative_weights(connections: list[UploadConnection], now: float) -> list[float]:
    good = FULL_WEIGHT_DELIVERY_FRACTION * max(
        (each.delivery_fraction for each in connections if each.delivery_fraction), default=1
    )
    tolerated = max(
        TOLERATED_MISSED_ACKS, TOLERATED_MISSED_ACKS_PER_LOSS * (1 - good / FULL_WEIGHT_DELIVERY_FRACTION)
    )
    weights = []
    for connection in connections:
        relative_weight = (
            1
            if connection.delivery_fraction is None
            else min(1, connection.delivery_fraction / good) ** DELIVERY_WEIGHT_EXPONENT
        )
        missed = max(0, connection.missed_acks(now) - tolerated)
        connection.is_failing = missed >= FAILING_AFTER_MISSED_ACKS
        weights.append(
            max(MIN_CONNECTION_WEIGHT, relative_weight) * math.pow(MISSED_ACK_WEIGHT_FACTOR, min(1, missed))
        )
    return weights


class Seeding:
    """Seeds one collection: announces it, admits downloaders, and reports its status and any damage."""

    def __init__(
        self,
        seeder: Seeder,
        listener: SeederListener,
        source: PieceSource,
        pieces: int,
        now: float,
        on_damage: Callable[[int, float], None] | None = None,
        copy: bytes = b"",
        listing: Listing = UNLISTED,
    ) -> None:
        self.source = source
        self.manifest = source.manifest
        self.served = ServedContent(source.manifest)
        # False while a catalogue may have withdrawn the collection. It stays announced, but nobody is served.
        self.may_serve: Callable[[], bool] = always
        self.is_public = False
        self.has_lost_files = False
        self.is_calling = False  # Set by a publisher while mirrors are to be served first.
        # Talks to a downloader that makes a remark. Only a seeding with a voucher ever does.
        self.converse: Callable[[Conversation], Awaitable[None]] = partial(seeder.proofs.read_through, source)
        self.is_reported = True  # Cleared for a seeding that is no collection of the user's.
        self.on_closed: Callable[[float], object] = no_op_callback
        self.findable = (
            False  # Whether the collection has become findable. `status` says whether it still is.
        )
        self.closed = False
        self._seeder = seeder
        self._host = seeder.host
        self._on_damage = on_damage
        self._piece_reader = PieceReader(self._host, source, pieces, seeder.cache, self._damaged)
        self._connections: list[UploadConnection] = []
        self._introductions = TokenBucket(INTRODUCTION_BURST_PER_COLLECTION)
        self._chunks_of_closed = 0
        self._damaged_pieces = 0
        self._damage_report = self._host.timer(self._report_damage)
        self._was_in_trouble = False
        self._waiting: WaitReason | None = None
        # Problems with announcing are reported only for a complete collection, because an unfinished download
        # reports its own status.
        self._watch_timer = self._host.timer(self._watch, now + ANNOUNCE_CHECK_INTERVAL_S)
        self._has_been_complete = self.is_complete
        self._offer = listener.offer(
            self.manifest.uri,
            self.is_complete,
            now,
            admit=self._admit,
            on_open=self._on_open,
            on_findable=self._on_findable,
            copy=copy,
            listing=listing._replace(shares=messages.shares_if_small(self.manifest)),
        )

    @property
    def key(self) -> bytes:
        """The public key that signs this seeder's descriptor for the collection."""
        return self._offer.key

    def set_catalogue(self, topic: ShareUri | None, now: float) -> None:
        self._offer.set_catalogue(topic, now)

    def add_held_pieces(self, pieces: int, now: float) -> None:
        self._piece_reader.add_held_pieces(pieces)
        if self.is_complete:
            self._offer.set_complete(not self.has_lost_files, now)
            if not self.closed:
                self._watch_timer.set_no_later_than(now + ANNOUNCE_CHECK_INTERVAL_S)

    def remove_held_pieces(self, pieces: int) -> None:
        self._piece_reader.remove_held_pieces(pieces)
        self._offer.set_complete(self.is_complete and not self.has_lost_files, self._host.now)

    def note_lost_files(self, has_lost_files: bool) -> None:
        """Lets an owner that has noticed a loss before any reader did end the claim to a whole copy."""
        if has_lost_files != self.has_lost_files:
            self.has_lost_files = has_lost_files
            self._offer.set_complete(self.is_complete and not has_lost_files, self._host.now)

    def recheck_damaged_pieces(self, now: float) -> None:
        self._piece_reader.recheck_damaged_pieces(now)

    def status(self, now: float) -> dict[str, Any]:
        chunks = self._chunks_of_closed + sum(connection.sent_chunks for connection in self._connections)
        return {
            "name": self.manifest.name,
            "total_bytes": self.manifest.total_bytes,
            "findable": self.findable and not self._waiting,
            "waiting": asdict(self._waiting) if self._waiting else None,
            "downloaders": len({connection.token for connection in self._connections}),
            "channels": len(self._connections),
            "circuits": [connection.status() for connection in self._connections],
            "sent_bytes": chunks * CHUNK_SIZE,
            "damaged_pieces": self._damaged_pieces - self._piece_reader.recovered,
        }

    def close(self, now: float) -> None:
        if self.closed:
            return
        self.closed = True
        self._offer.close(now)
        self._piece_reader.close()
        self._damage_report.cancel()
        self._watch_timer.cancel()
        self.disconnect_all(now)
        self.on_closed(now)

    def disconnect_all(self, now: float) -> None:
        for connection in list(self._connections):
            connection.close(now)

    @property
    def is_complete(self) -> bool:
        return self._piece_reader.held == self._piece_reader.everything

    @property
    def waiting(self) -> WaitReason | None:
        """Why readers cannot find the collection at present, if that is known."""
        return self._waiting

    def _report(self, event: str, **fields: object) -> None:
        if self.is_reported:
            self._host.report(event, name=self.manifest.name, link=str(self.manifest.uri), **fields)

    def _on_findable(self, now: float) -> None:
        if not self.findable:
            self.findable, self._waiting = True, None
            self._report("sharing")

    def _watch(self, now: float) -> None:
        self._watch_timer.set(now + ANNOUNCE_CHECK_INTERVAL_S)
        cause = self._offer.wait_reason
        is_in_trouble = bool(cause) or not self._offer.is_findable  # An outage's cause takes time to learn.
        self._has_been_complete |= self.is_complete
        if not self._has_been_complete and cause not in (SEEDING_WAITS_MESSAGE, UNWRITABLE_HOME_MESSAGE):
            # The download reports whatever trouble it shares with its seeding.
            cause, is_in_trouble = None, False
        waiting = WaitReason("announcing", cause) if self._was_in_trouble and cause else None
        if is_in_trouble and not cause:  # The wait has not ended, although its cause is in doubt for now.
            waiting = self._waiting
        self._was_in_trouble = is_in_trouble
        if waiting and waiting != self._waiting:
            self._report("waiting", **asdict(waiting))
        self._waiting = waiting

    def _admit(self, hello: bytes, now: float) -> bytes | None:
        try:
            asked = DownloaderHello.decode(hello)
        except Malformed:
            self._host.drops["malformed hello"] += 1
            return None
        if not (self._seeder.is_permitted(now) and self.may_serve()):
            self._host.drops["collection may have been withdrawn"] += 1
            return None
        if not self._seeder.make_room(asked.token, self, now):
            self._host.drops["no room for a downloader"] += 1
            return None
        held = messages.FULL_BITSET if self.is_complete else self._piece_reader.held
        # Without a voucher, a publisher's greeting is like anybody else's.
        voucher = asked.wants_voucher and self._seeder.voucher_for and self._seeder.voucher_for(self)
        return messages.encode_seeder_greeting(held, voucher or self.manifest.encoded)

    def _on_open(self, established: Connection, now: float) -> None:
        connection = UploadConnection(
            self._host,
            established,
            self._piece_reader,
            now,
            on_introduction=self._on_introduction,
            on_close=self._on_close,
            converse=self._converse,
            served=self.served,
            uplink_wait_s=self._seeder.uplink_wait_s,
        )
        if all(other.token != connection.token for other in self._connections):
            # The cache is cleared for each new downloader, so that everything it receives is read from disk
            # after it connected, and nothing that has since been deleted.
            self._piece_reader.clear_cache()
        self._connections.append(connection)
        self._seeder.add(connection, self, now)

    async def _converse(self, conversation: Conversation) -> None:
        if not (self._seeder.voucher_for and self._seeder.voucher_for(self)):
            raise BrokenOffError
        await self.converse(conversation)

    def _on_introduction(self, introduction: bytes, now: float) -> None:
        if self._introductions.try_take(MAX_INTRODUCTIONS_PER_COLLECTION_PER_S, now):
            self._offer.answer_introduction(introduction, now)
        else:
            self._host.drops["too many introductions over connections"] += 1

    def _on_close(self, connection: UploadConnection, now: float) -> None:
        self._chunks_of_closed += connection.sent_chunks
        self._connections.remove(connection)
        self._seeder.remove(connection)
        if not self._connections:
            self._piece_reader.taken = 0
            self.served.forget_downloaders()

    def _damaged(self, piece: int, now: float) -> None:
        self._damaged_pieces += 1
        self._damage_report.set_no_later_than(now + DAMAGE_REPORT_INTERVAL_S)
        if self._on_damage:
            self._on_damage(piece, now)

    def _report_damage(self, now: float) -> None:
        if pieces := self._damaged_pieces - self._piece_reader.recovered:
            fault = "are damaged on disk, and are not offered until they are repaired"
            if not self._piece_reader.has_wrong_pieces:
                fault = (
                    "cannot be read, and are not offered until they can. Check the disk and its connection"
                )
            message = (
                f"{pieces} of {self.manifest.piece_count} pieces of {self.manifest.name} {fault}."
                " `lanternfish verify` names the files."
            )
            self._report("damaged", pieces=pieces, message=message)
