"""Commits a download's pieces to disk, rereads them to check them, and publishes the finished files.

The disk jobs run one at a time, on a worker thread. If the disk fails, the writer keeps the pieces in memory,
reports the problem, and retries.
"""

import math
from collections import deque
from functools import partial
from pathlib import Path
from typing import Protocol

from lanternfish.host import Host
from lanternfish.store import DamagedPiecesError, DownloadDestination, PieceSet, PieceStore
from lanternfish.store.reuse import PieceReuseBatchResult
from lanternfish.swarm.disk_queue import DiskQueue

# Verified pieces are committed in batches at this interval, because syncing fifty pieces costs the same as
# syncing one.
PIECE_COMMIT_INTERVAL_S = 0.25

# A commit takes at most as many pieces as were committed in the last BATCH_WINDOW_S, or MIN_BATCH_PIECES if
# that is more. A slow disk thus shows progress and ties up little memory, and a fast one seldom syncs.
MIN_BATCH_PIECES = 24
BATCH_WINDOW_S = 1.0
# No new piece is requested while a batch and this many more wait, which is how a slow disk slows a download.
MAX_PIECES_BEYOND_BATCH = 8

# Between commits, stored pieces are read back and verified in batches of this size.
AUDIT_BATCH_PIECES = 64

# The final audit, which rereads every stored piece, starts early enough that a disk of this speed would
# finish it together with the download.
SLOW_DISK_PIECES_PER_S = 400

# The final audit of stored pieces is repeated if the download continues after it for this long, plus twice
# the time that a slow disk needs to read them.
AUDIT_VALIDITY_S = 5.0

# Pieces that cannot be read are tried again at this interval, until a seeder has replaced them.
REREAD_INTERVAL_S = 15.0


class PieceWriterOwner(Protocol):
    """The callbacks through which a `PieceWriter` reports stored, damaged and published pieces."""

    def on_durable(self, pieces: list[int], now: float) -> None: ...

    def on_reused(self, step: PieceReuseBatchResult, now: float) -> None: ...

    def on_unreadable(self, pieces: list[int], now: float) -> None: ...

    def on_damaged(self, pieces: list[int], now: float) -> None: ...

    def on_found_intact(self, pieces: list[int], now: float) -> None: ...

    def on_saved(self, path: Path, now: float) -> None: ...


class PieceWriter:
    """Writes verified pieces to a download's store, audits the stored pieces, and publishes the files."""

    def __init__(
        self,
        host: Host,
        disk_queue: DiskQueue,
        destination: DownloadDestination,
        store: PieceStore,
        held: PieceSet,
        wanted: PieceSet,
        owner: PieceWriterOwner,
    ) -> None:
        self._disk_queue = disk_queue
        self._destination = destination
        self._store = store
        self._reuse = destination.reuse
        self._wanted = wanted
        self._lacking = wanted - held
        self._owner = owner
        # The verified parcels that are waiting to be committed. The request table counts them as in memory,
        # which bounds their number.
        self._checked: dict[int, bytes] = {}
        self._committing = 0  # The number of pieces in the commit that is running.
        self._commit_times: deque[float] = deque()  # When each recent piece became durable.
        self.is_reusing = False  # Whether it is searching an earlier edition for pieces.
        self._suspected: list[int] = []
        self._audited = False
        # The time at which the last audit of stored pieces expires. It is infinite while an audit is running.
        self._fresh_until = -math.inf
        # The audit's backlog at its lowest so far, and the time that the disk had been waited for by then.
        self._backlog, self._waited_before_progress_s = 0, disk_queue.waited_s
        self._has_audit_stalled = False
        self._fetched = 0  # The number of pieces committed since this download started or resumed.
        self._fetched_before_audit = 0
        self._began_at = math.inf
        self.saved: Path | None = None  # The collection's path, while all that is wanted is in place.
        self._committed_at = -math.inf
        self.unreadable_file: Path | None = None  # A file that keeps a wanted piece from being read.
        self._reread_at = -math.inf
        self._timer = host.timer(self.start_next_disk_job)

    def is_behind(self) -> bool:
        """Whether further pieces would only pile up in memory, because the disk is failing or slow."""
        surplus = len(self._checked) - self._batch_pieces
        return bool(self._disk_queue.trouble) or surplus >= MAX_PIECES_BEYOND_BATCH

    def has_all_it_can_take(self) -> bool:
        """Whether the download waits for its disk alone, so that the seeders are not asked for anything."""
        return self.is_behind() or 0 < len(self._lacking) <= len(self._checked) + self._committing

    def queue_verified_piece(self, piece: int, parcel: bytes, now: float) -> None:
        self._checked[piece] = parcel
        self._began_at = min(self._began_at, now)
        self._timer.set_no_later_than(now)

    def on_block_hashes(self, piece: int, head: bytes, now: float) -> None:
        assert self._reuse
        self._reuse.queue_piece_head(piece, head)
        self._timer.set_no_later_than(now)

    def queue_recheck(self, piece: int, now: float) -> None:
        """Queues a piece for rechecking, because it failed verification while being served to a peer."""
        self._suspected.append(piece)
        self._timer.set_no_later_than(now)

    def start_next_disk_job(self, now: float) -> None:
        if self._disk_queue.busy:
            return
        unreadable = self._store.unreadable.items()
        self.unreadable_file = next((path for piece, path in unreadable if piece in self._lacking), None)
        urgent = len(self._checked) >= min(len(self._lacking), self._batch_pieces)
        commit_at = now if urgent else self._committed_at + PIECE_COMMIT_INTERVAL_S
        if self._checked and now >= commit_at:
            parcels = {piece: self._checked.pop(piece) for piece in list(self._checked)[: self._batch_pieces]}
            self._committed_at, self._committing = now, len(parcels)
            self._disk_queue.run(
                partial(self._store.write_pieces, parcels), partial(self._on_committed, list(parcels))
            )
        elif self._suspected:
            pieces, self._suspected = self._suspected, []
            self._disk_queue.run(partial(self._forget, pieces), self._on_forgotten)
        elif self._reuse and self._reuse.has_work:
            self.is_reusing = True
            self._disk_queue.run(self._reuse.copy_next_batch, self._on_reused)
        elif now > self._fresh_until and self._is_ending(now):
            # Every stored piece is audited again near the end, because a download can take days and the disk
            # may corrupt data meanwhile.
            self._audited, self._fresh_until = False, math.inf
            self._fetched_before_audit = self._fetched
            self._disk_queue.run(self._mark_all_for_audit, lambda _, now: self.start_next_disk_job(now))
        elif not self._audited:
            self._disk_queue.run(self._audit, self._on_audited)
        elif self._checked:
            self._timer.set_no_later_than(commit_at)
        elif self.unreadable_file and now < self._reread_at:
            self._timer.set_no_later_than(self._reread_at)
        elif self.unreadable_file:
            self._disk_queue.run(self._store.reread_unreadable, self._on_reread)
        elif not self._lacking and not self.saved:
            self._disk_queue.run(self._publish, self._on_published)

    def close(self) -> None:
        self._timer.cancel()

    @property
    def _batch_pieces(self) -> int:
        return max(MIN_BATCH_PIECES, len(self._commit_times))

    @property
    def _reading_time(self) -> float:
        return (len(self._wanted) - len(self._lacking)) / SLOW_DISK_PIECES_PER_S

    @property
    def _audit_validity_s(self) -> float:
        return AUDIT_VALIDITY_S + 2 * self._reading_time

    def _is_ending(self, now: float) -> bool:
        if self.saved or not self._fetched:
            return False
        if self.unreadable_file and self._fetched == self._fetched_before_audit:
            return False  # It waits for pieces that cannot be read, which may take for ever.
        return len(self._lacking) * (now - self._began_at) / self._fetched <= self._reading_time

    def _on_committed(self, pieces: list[int], _: None, now: float) -> None:
        self._fetched += len(pieces)
        self._committing = 0
        self._commit_times.extend([now] * len(pieces))
        while self._commit_times[0] < now - BATCH_WINDOW_S:
            self._commit_times.popleft()
        # Once the final audit has begun, newly committed pieces must be audited too.
        self._audited &= now > self._fresh_until
        self._lacking.difference_update(pieces)
        self._owner.on_durable(pieces, now)
        self.start_next_disk_job(now)

    def _on_reused(self, step: PieceReuseBatchResult, now: float) -> None:
        self.is_reusing = False
        self._lacking.difference_update(step.stored)
        self._owner.on_reused(step, now)
        self.start_next_disk_job(now)

    def _on_reread(self, pieces: list[int], now: float) -> None:
        if pieces:
            self._audited = False
            self._lacking.difference_update(pieces)
            self._owner.on_found_intact(pieces, now)
        else:
            self._reread_at = now + REREAD_INTERVAL_S
        self.start_next_disk_job(now)

    def _forget(self, suspects: list[int]) -> tuple[list[int], list[int]]:
        suspects = list(dict.fromkeys(suspects))
        self._destination.reacquire_lock()
        damaged = self._store.drop_damaged_pieces(*suspects)
        if self.saved and not damaged:
            self._destination.release_lock_and_files()
        return damaged, self._store.pieces().filter_members(suspects)

    def _on_forgotten(self, result: tuple[list[int], list[int]], now: float) -> None:
        damaged, sound = result
        if sound:
            self._owner.on_found_intact(sound, now)
        self._on_damaged(damaged, now)

    def _mark_all_for_audit(self) -> None:
        self._store.mark_all_for_audit()
        self._backlog, self._waited_before_progress_s = self._store.audit_backlog, self._disk_queue.waited_s
        self._has_audit_stalled = False

    def _note_audit_progress(self) -> None:
        """One long wait expires the audit. Short ones do not add up, or a flaky disk could never pass it."""
        waited_s, backlog = self._disk_queue.waited_s, self._store.audit_backlog
        self._has_audit_stalled |= waited_s - self._waited_before_progress_s > self._audit_validity_s
        # Only a new low is progress, because files that change are put back in the backlog.
        if backlog < self._backlog:
            self._backlog, self._waited_before_progress_s = backlog, waited_s

    def _audit(self) -> tuple[list[int], bool]:
        self._note_audit_progress()
        pieces = self._store.pieces_awaiting_audit(AUDIT_BATCH_PIECES + 1)
        return self._store.reverify_pieces(pieces[:AUDIT_BATCH_PIECES]), len(pieces) <= AUDIT_BATCH_PIECES

    def _on_audited(self, result: tuple[list[int], bool], now: float) -> None:
        damaged, self._audited = result
        if self._audited and self._fresh_until == math.inf:
            self._fresh_until = now + self._audit_validity_s
        self._on_damaged(damaged, now)

    def _on_damaged(self, pieces: list[int], now: float) -> None:
        if pieces:
            self.saved = None
            self._lacking.update(self._wanted.filter_members(pieces))
        if wrong := [piece for piece in pieces if piece not in self._store.unreadable]:
            self._owner.on_damaged(wrong, now)
        if unreadable := [piece for piece in pieces if piece in self._store.unreadable]:
            self._reread_at = now + REREAD_INTERVAL_S
            self._owner.on_unreadable(unreadable, now)
        self.start_next_disk_job(now)

    def _publish(self) -> list[int]:
        # The disk may hold up the audit or this job for days, and the audit expires meanwhile too.
        self._note_audit_progress()
        if self._has_audit_stalled:
            self._mark_all_for_audit()
        try:
            self._store.verify_and_move_into_place()
        except DamagedPiecesError as damage:
            return damage.pieces
        self._destination.release_lock_and_files()
        return []

    def _on_published(self, damaged: list[int], now: float) -> None:
        if not damaged:
            self.saved = self._store.path
            self._checked.clear()  # A piece that could be read again may also have arrived.
            self._owner.on_saved(self._store.path, now)
        self._on_damaged(damaged, now)
