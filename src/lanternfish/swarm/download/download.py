"""One download, from a share URI to files on disk. It tracks what is stored, and reports progress."""

from collections.abc import Callable, Collection, Iterable
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any

from lanternfish.host import Host, Timer
from lanternfish.manifest import BadManifest, Manifest, ShareUri, WholeCollection, shown
from lanternfish.onion.turns import Ticket
from lanternfish.store import DownloadDestination, PieceSet, PieceStore, StoreError
from lanternfish.store.reuse import PieceReuseBatchResult
from lanternfish.swarm import bits
from lanternfish.swarm.disk_queue import DISK_RETRY_INTERVAL_S, DiskQueue, disk_job_queue_name
from lanternfish.swarm.download.connection_pool import ConnectionPool, ConnectionPoolOwner
from lanternfish.swarm.download.fetch import PieceFetcher
from lanternfish.swarm.download.piece_writer import REREAD_INTERVAL_S, PieceWriter
from lanternfish.swarm.download.throttle import DownloadRateLimiter
from lanternfish.swarm.download.viewed_pieces import ViewedPieces
from lanternfish.swarm.upload.seeding import Seeding
from lanternfish.swarm.wait import TRICKLING, WaitReason, silent_disk_reason
from lanternfish.wire.sizes import CHUNK_SIZE

PROGRESS_CHECK_INTERVAL_S = 1.0
SAVED_CHECK_INTERVAL_S = 5.0  # For a download that only seeds, of which a mirror has thousands.

# The user is told why a download is waiting once no data has arrived for this long.
STALL_REPORT_DELAY_S = 4.0
# The user is also told once data has been arriving for this long without completing anything. Together,
# these delays leave no download half a minute without a piece or a reason.
TRICKLE_REPORT_DELAY_S = 23.0
FOREGROUND_AFTER_PLAYBACK_S = 30.0
# Nobody can tell an owner who is away from one who has ended the link, so after this long both are named.
ADVISE_OF_ENDED_LINK_AFTER_S = 60.0
ENDED_LINK_ADVICE = (
    ". Its owner may be away, or may have corrected or withdrawn it, and then this link never finishes. Run"
    " `lanternfish catalogue update` if it came from a catalogue, or else ask the owner for its current link"
)

SeedingFactory = Callable[[PieceStore, int, float, Callable[[int, float], None]], Seeding]


SLOW_DISK = WaitReason("transfer", "the disk is slow to store the pieces that have arrived")
READING_OWN_FILES = WaitReason("checking", "reading the files that are already here, to see what they lack")


class Download:
    """Downloads one collection: fetches its manifest and pieces, stores them, and optionally seeds them."""

    def __init__(
        self,
        host: Host,
        uri: ShareUri,
        destination: DownloadDestination,
        now: float,
        *,
        new_pool: Callable[[ConnectionPoolOwner, float], ConnectionPool],
        ticket: Callable[[], Ticket] | None = None,  # Without one, the download never waits for a turn.
        new_seeding: SeedingFactory | None,
        viewed: ViewedPieces,
        in_memory: WholeCollection | None = None,  # What has been fetched already, in an anthology.
        throttle: DownloadRateLimiter,
        files: Collection[int] | None,
        background: bool = False,
    ) -> None:
        self.uri = uri
        self.background = background  # Whether nobody is waiting for it. The owner may change this.
        # Extra fields for every event, which distinguish two downloads of the same collection on one node.
        self.labels: dict[str, str] = {}
        self.reports_only: tuple[str, ...] | None = (
            None  # For a download that is no collection of the user's.
        )
        self.manifest: Manifest | None = None
        self.store: PieceStore | None = None
        self.seeding: Seeding | None = None
        self.held = PieceSet()
        self.closed = False
        # A timer, set by the download's owner, that is fired whenever the download reports an event.
        self.news_timer: Timer | None = None
        # The last time that the download made progress, or was waiting for something other than seeders.
        self.active_at = now
        self.verified_bytes = self.total_bytes = 0
        self._host = host
        self._destination = destination
        self._viewed = viewed
        self._ticket = ticket
        self._new_seeding = new_seeding
        self._throttle = throttle
        self._files = files
        self._awaited_until = 0.0
        self._wanted = PieceSet()
        # The number of changed files that the store has set aside and that the user has already been told
        # about.
        self._set_aside = 0
        self._piece_writer: PieceWriter | None = None
        self._disk_queue = DiskQueue(
            host, disk_job_queue_name(uri, destination.directory_as_given), self._fail
        )
        self._make_fetch = partial(
            PieceFetcher,
            host,
            uri,
            new_pool,
            throttle,
            seeding=new_seeding is not None,
            on_manifest=self._on_encoded_manifest,
            on_piece=self._on_piece,
        )
        # Fetching starts before the disk has been checked, because finding seeders takes seconds. A saved
        # download seldom needs any, and a daemon may start thousands of those.
        self.fetch = None if destination.was_saved or in_memory else self._new_fetch(now)
        self._in_memory = in_memory
        self._rate = 0.0
        self._chunks_seen = 0.0
        self._moved_at = now
        self._waited_for_disk_at = 0.0
        self._trickling_since: float | None = None  # When the first chunk since the last piece arrived.
        self._waiting: WaitReason | None = None
        self._timer = host.timer(self._check_progress, now + PROGRESS_CHECK_INTERVAL_S)
        self._disk_queue.run(destination.stored_manifest, self._on_stored_manifest)

    def select_files(self, files: Collection[int] | None, now: float) -> None:
        """Selects the files to fetch, in a download that started with none and has its manifest."""
        assert self.manifest and self._files is not None and not self._files
        self._files, self._moved_at = files, now
        self._disk_queue.run(partial(self._open, self.manifest), self._on_open)

    def gives_way(self, now: float) -> bool:
        """Whether the download is in the background, and no player has waited for it lately."""
        return self.background and now >= self._awaited_until

    def prioritise_pieces(self, pieces: Iterable[int], now: float) -> None:
        """Fetches the given pieces before any others, in order."""
        self._awaited_until = now + FOREGROUND_AFTER_PLAYBACK_S
        if self.fetch:
            self.fetch.prioritise_pieces(pieces)

    @property
    def saved(self) -> Path | None:
        return self._piece_writer.saved if self._piece_writer else None

    @property
    def job_queue(self) -> str:
        return self._disk_queue.name

    @property
    def is_using_disk(self) -> bool:
        """Whether a disk job is under way, and is not waiting out an error."""
        return self._disk_queue.busy and not self._disk_queue.trouble

    @property
    def is_reading_own_files(self) -> bool:
        """Whether it is finding out what to ask for, so that no seeder is to blame for a pause."""
        is_searching = self._piece_writer.is_reusing if self._piece_writer else True
        return is_searching and self.is_using_disk and self.job_queue not in self._host.watchdog.silent

    @property
    def has_disk_trouble(self) -> bool:
        return bool(self._disk_queue.trouble)

    @property
    def is_trickling(self) -> bool:
        return self._waiting is TRICKLING

    @property
    def store_refusal(self) -> StoreError | None:
        """The store's error, if that is why the download has failed."""
        return self._disk_queue.refusal

    def is_throttled(self, now: float) -> bool:
        """Whether the user's download rate limit is currently holding back requests."""
        return self._throttle.available_bytes(now, self.gives_way(now)) <= 0

    def status(self, now: float) -> dict[str, Any]:
        connections = self.fetch.pool.connections if self.fetch else []
        return {
            "name": self.manifest.name if self.manifest else None,
            "verified_bytes": self.verified_bytes,
            "total_bytes": self.total_bytes,
            "saved": str(self.saved) if self.saved else None,
            "rate": round(self._rate),
            "waiting": asdict(self._waiting) if self._waiting else None,
            "seeders": len(self.fetch.pool.peers) if self.fetch else 0,
            "circuits": [connection.status(now) for connection in connections],
            "seeding": self.seeding.status(now) if self.seeding else None,
        }

    def close(self, now: float) -> None:
        if self.closed:
            return
        self.closed = True
        self._timer.cancel()
        self._stop_fetching(now)
        if self._piece_writer:
            self._piece_writer.close()
        if self.seeding:
            self.seeding.close(now)
        self._disk_queue.close(self._destination.close)

    def _on_stored_manifest(self, manifest: Manifest | None, now: float) -> None:
        if manifest := self._in_memory.manifest if self._in_memory else manifest:
            self._on_manifest(manifest, now)
        else:
            self.fetch = self.fetch or self._new_fetch(now)
            # An update to a new edition sends no redundant requests, because the manifest may be most of what
            # it fetches.
            if self._destination.replace:
                self.fetch.disable_endgame()
            self.fetch.wants_every_piece = self._files is None
            self.fetch.want_manifest()

    def _on_encoded_manifest(self, encoded: bytes, now: float) -> None:
        def parse() -> Manifest:
            try:
                return Manifest.parse(encoded, self.uri)
            except BadManifest as error:
                # The invalid manifest matches the share URI, so every seeder would send the same one and
                # retrying is useless.
                raise StoreError(f"This collection is refused: {error}") from error

        self._disk_queue.run(parse, self._on_manifest)

    def _on_manifest(self, manifest: Manifest, now: float) -> None:
        self.manifest, self._trickling_since = manifest, None
        self._report(
            "manifest", name=manifest.name, files=len(manifest.files), total_bytes=manifest.total_bytes
        )
        if self._files is not None and not self._files:
            self._stop_fetching(now)
        else:
            self._disk_queue.run(partial(self._open, manifest), self._on_open)

    def _new_fetch(self, now: float) -> PieceFetcher:
        fetch = self._make_fetch(now)
        if self._ticket:
            fetch.take_turns(self._ticket(), now)
        if self.seeding:
            fetch.pool.ignore_own_key(self.seeding.key)
        fetch.table.waits_for_disk = lambda: self._piece_writer is not None and self._piece_writer.is_behind()
        fetch.pool.multipath.background = fetch.table.gives_way = self.gives_way(now)
        return fetch

    def _open(self, manifest: Manifest) -> tuple[PieceStore, PieceSet, PieceSet]:
        store = self._destination.open_piece_store(manifest, self._files)
        if self._in_memory:
            if lacking := store.wanted_pieces() - store.pieces():
                store.write_pieces({piece: self._in_memory.parcels[piece] for piece in lacking})
            self._in_memory = self._destination.reuse = None
        return store, store.pieces(), store.wanted_pieces()

    def _on_open(self, opened: tuple[PieceStore, PieceSet, PieceSet], now: float) -> None:
        self.store, self.held, self._wanted = opened
        self.total_bytes = self._size(self._wanted)
        self._progress(self._size(self.held))
        self._piece_writer = PieceWriter(
            self._host, self._disk_queue, self._destination, self.store, self.held, self._wanted, self
        )
        if not self._destination.reuse:
            self._want(self._wanted - self.held, now)
        if self.held or not self._wanted:
            self._start_seeding(now)
        self._piece_writer.start_next_disk_job(now)

    def _start_seeding(self, now: float) -> None:
        """Starts seeding once the first piece is stored.

        Announcing earlier would only attract useless connections.
        """
        assert self.store and self._piece_writer
        if self._new_seeding:
            self.seeding = self._new_seeding(
                self.store, bits.bitset_of(self.held), now, self._piece_writer.queue_recheck
            )
            if self.fetch:
                self.fetch.pool.ignore_own_key(self.seeding.key)

    def _want(self, pieces: Collection[int], now: float) -> None:
        assert self.manifest
        if pieces:
            if self._timer.due > now + PROGRESS_CHECK_INTERVAL_S:  # It was only seeding until now.
                self.active_at = now
                self._timer.set(now + PROGRESS_CHECK_INTERVAL_S)
            self.fetch = self.fetch or self._new_fetch(now)
            viewed = self._viewed.among(self.uri, pieces)
            self.fetch.want_pieces(self.manifest, bits.bitset_of(pieces) & ~bits.bitset_of(viewed), now)
            # Until they are durable, these count as held in memory, like pieces that have just arrived.
            self.fetch.table.free_completed_parcels(-len(viewed))
            for piece, parcel in viewed.items():
                self._on_piece(piece, parcel, now)

    def _on_piece(self, piece: int, parcel: bytes, now: float) -> None:
        assert self._piece_writer
        self._trickling_since = None
        self._piece_writer.queue_verified_piece(piece, parcel, now)

    def on_durable(self, pieces: list[int], now: float) -> None:
        if self.fetch:
            self.fetch.table.free_completed_parcels(len(pieces))
        self._gain(pieces, now)

    def on_reused(self, step: PieceReuseBatchResult, now: float) -> None:
        """Handles the results of searching an earlier edition: pieces copied from it, and pieces to fetch."""
        assert self.manifest and self._piece_writer
        self.fetch = self.fetch or self._new_fetch(now)
        self._moved_at = self.active_at = now
        self._trickling_since = None
        self.fetch.disable_endgame()
        self.fetch.want_block_hashes(self.manifest, step.probes, self._piece_writer.on_block_hashes, now)
        self._want(step.absent, now)
        if step.stored:
            self._gain(step.stored, now)

    def _gain(self, pieces: list[int], now: float) -> None:
        gained = self._size(piece for piece in pieces if piece not in self.held)
        self.held.update(pieces)
        self._progress(gained)
        if self.seeding:
            self.seeding.add_held_pieces(bits.bitset_of(pieces), now)
        else:
            self._start_seeding(now)

    def on_damaged(self, pieces: list[int], now: float) -> None:
        self.held.difference_update(pieces)
        self._report_set_aside("has changed since it was saved. It will be fetched again, and the changed")
        self._replace(pieces, "were damaged, and will be fetched again", now)
        self._progress(-self._size(pieces))

    def on_unreadable(self, pieces: list[int], now: float) -> None:
        """Asks seeders for pieces that cannot be read. They still count as verified."""
        self._replace(pieces, "cannot be read. They are kept until they can be, or have been replaced", now)

    def _replace(self, pieces: list[int], reason: str, now: float) -> None:
        self._report("repairing", pieces=len(pieces), message=f"{len(pieces)} stored pieces {reason}.")
        self._want(self._wanted.filter_members(pieces), now)
        if self.seeding:
            self.seeding.remove_held_pieces(bits.bitset_of(pieces))

    def on_found_intact(self, pieces: list[int], now: float) -> None:
        """Offers pieces again that could not be served or read, and now can."""
        if self.fetch:  # Those that have been requested may still arrive.
            self.fetch.drop_unrequested_pieces(bits.bitset_of(pieces))
        if self.seeding:
            self.seeding.add_held_pieces(bits.bitset_of(pieces), now)

    def on_saved(self, path: Path, now: float) -> None:
        self._stop_fetching(now)
        self._report_set_aside("could not be read, and has been replaced. The earlier")
        if self.store and (kept := self.store.replaced):
            message = f"Files that the new edition changed or removed, and your own edits, are kept in {kept}"
            self._report("set_aside", path=str(kept), message=message)
        if self.store and self.store.part:
            self._report("saved", path=str(path), part=self.store.part)
        else:
            self._report("saved", path=str(path))

    def _report_set_aside(self, reason: str) -> None:
        assert self.store
        for copy in self.store.set_aside[self._set_aside :]:
            self._set_aside += 1
            self._report(
                "set_aside", path=str(copy), message=f"{copy.name} {reason} version is kept as {copy}"
            )

    def _stop_fetching(self, now: float) -> None:
        if self.fetch:
            self.fetch.close(now)
        self.fetch, self._waiting, self._rate, self._chunks_seen = None, None, 0, 0

    def _fail(self, message: str, now: float) -> None:
        self.close(now)
        self._report("failed", message=message)

    def _size(self, pieces: Iterable[int]) -> int:
        assert self.manifest
        return sum(self.manifest.piece_bytes(piece) for piece in pieces if piece in self._wanted)

    def silent_s(self, now: float) -> float:
        """Returns the time since any data arrived, even if our own disk or limits are the reason."""
        return now - self._moved_at

    def _progress(self, gained: int) -> None:
        self.verified_bytes += gained
        self._report("progress", verified_bytes=self.verified_bytes, total_bytes=self.total_bytes)
        if self._waiting and self._waiting.stage == "turn":  # A piece that was on its way ends no wait.
            self._report("waiting", **asdict(self._waiting))

    def _check_progress(self, now: float) -> None:
        """Updates the download's rate, and reports why it is waiting whenever the reason changes."""
        self._timer.set(now + PROGRESS_CHECK_INTERVAL_S)
        if self.fetch:
            self.fetch.pool.multipath.background = self.fetch.table.gives_way = self.gives_way(now)
        chunks = self.fetch.table.received_chunks + self.fetch.table.spared_chunks if self.fetch else 0
        self._rate += ((chunks - self._chunks_seen) * CHUNK_SIZE / PROGRESS_CHECK_INTERVAL_S - self._rate) / 2
        if chunks != self._chunks_seen:
            self._chunks_seen, self._moved_at = chunks, now
            self._trickling_since = self._trickling_since or now
        if waits_for_disk := bool(self._piece_writer and self._piece_writer.has_all_it_can_take()):
            self._waited_for_disk_at = now
        in_line = self.fetch and self.fetch.turn and self.fetch.turn.wait_reason(now)
        if in_line:
            self._moved_at = now
        if self.is_throttled(now) or waits_for_disk or in_line or not self.fetch:
            self._trickling_since = None
        # Any received chunk counts as progress, because on a slow connection a whole manifest or piece can
        # take minutes.
        unreadable = self._piece_writer and self._piece_writer.unreadable_file
        all_here = self.store is not None and self.verified_bytes == self.total_bytes and not unreadable
        if self._moved_at == now or all_here or self.is_throttled(now) or self.is_reading_own_files:
            self.active_at = now
        waiting = None
        if self.job_queue in self._host.watchdog.silent:
            waiting = silent_disk_reason(self.job_queue)
        elif self._disk_queue.trouble:
            waiting = WaitReason("disk", self._disk_queue.trouble, DISK_RETRY_INTERVAL_S)
        elif unreadable and now > self._moved_at + STALL_REPORT_DELAY_S:
            cause = f"{shown(unreadable)} cannot be read, and no seeder has sent a replacement yet"
            waiting = WaitReason("disk", f"{cause}. Check the disk and its connection", REREAD_INTERVAL_S)
        elif all_here and not self.saved:
            waiting = WaitReason("checking", "making sure that the stored pieces are intact")
        elif self.is_reading_own_files and now > self._moved_at + STALL_REPORT_DELAY_S:
            waiting, self._waited_for_disk_at = READING_OWN_FILES, now
        elif in_line:
            waiting = in_line
        elif self.fetch and now > self._moved_at + STALL_REPORT_DELAY_S:
            # A mirror's downloads belong to no task, and it follows corrections by itself.
            advice = ENDED_LINK_ADVICE * (
                "task" in self.labels and self.silent_s(now) > ADVISE_OF_ENDED_LINK_AFTER_S
            )
            was_the_disk = now <= self._waited_for_disk_at + STALL_REPORT_DELAY_S
            waiting = (
                SLOW_DISK
                if waits_for_disk
                else None
                if was_the_disk
                else self.fetch.pool.wait_reason(now, advice)
            )
        elif self._trickling_since and now > self._trickling_since + TRICKLE_REPORT_DELAY_S:
            waiting = TRICKLING
        if waiting and waiting != self._waiting:
            self._report("waiting", **asdict(waiting))
        self._waiting = waiting
        if self.saved and not (self.fetch or waiting or self._disk_queue.busy):
            self._timer.set(now + SAVED_CHECK_INTERVAL_S)

    def _report(self, event: str, **fields: object) -> None:
        if self.reports_only is None or event in self.reports_only:
            self._host.report(event, link=str(self.uri), **fields, **self.labels)
        if self.news_timer:
            self.news_timer.set(0)
