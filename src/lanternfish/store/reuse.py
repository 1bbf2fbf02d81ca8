"""Copies the pieces that a new edition shares with an earlier edition on disk, instead of downloading them.

Files are matched by Merkle root, so a file may have been renamed. A large file that has changed is compared
with the earlier file of the same path, Merkle tree against Merkle tree. The head of a piece (its Merkle proof
and leaf hashes, which take a chunk or two) gives the hashes of all the sibling subtrees of that piece, and
only the subtrees that differ are examined further. The seeder therefore needs no knowledge of editions.

A seeder can see which pieces are not requested, and so learn what the downloader already has. For that reason
only files that the earlier manifest lists are used, and only while they still match it. Every copied piece is
verified against the new manifest before it is stored.
"""

import errno
import itertools
from collections import deque
from typing import NamedTuple

from lanternfish.manifest import HASH_SIZE, PIECE_SIZE, MerkleTree, build_verified_parcel, merkle
from lanternfish.store.disk import Disk, EntryKind
from lanternfish.store.pieces import PieceStore
from lanternfish.store.saved import LocalCollection
from lanternfish.store.source import FILE_DAMAGE_ERRORS, hash_pieces, read_or_empty_if_damaged

COPY_BATCH_PIECES = 64  # The most pieces that are copied, and held in memory, at once.


class PieceReuseBatchResult(NamedTuple):
    """The outcome of one batch of comparing a new edition with an earlier one."""

    stored: list[int]  # Pieces that were copied from the earlier edition and are now durable.
    absent: list[int]  # Pieces that the earlier edition lacks, which must be downloaded.
    # Pieces whose heads (Merkle proof and leaf hashes) the caller must fetch and pass to `queue_piece_head`.
    probes: list[int]


class _Subtree(NamedTuple):
    """A subtree of the Merkle tree of a large file in the new edition. Level 0 covers one piece."""

    file: int
    level: int
    position: int
    hash: bytes
    proof: bytes  # The sibling hashes from this subtree up to the file's root.


class EarlierEditionPieceCopier:
    """Fills a piece store from an earlier edition, one batch at a time.

    `copy_next_batch` reports each missing piece exactly once: either as copied, or as having to be
    downloaded.
    """

    def __init__(self, disk: Disk, store: PieceStore, earlier: LocalCollection) -> None:
        self._disk = disk
        self._store = store
        self._manifest = manifest = store.manifest
        self._earlier = earlier
        self._by_root = {earlier.manifest.files[file].root: file for file in earlier.files}
        self._by_path = {earlier.manifest.files[file].path: file for file in earlier.files}
        self._lacking = store.wanted_pieces() - store.pieces()
        # The Merkle trees of the earlier edition's files, by file index.
        self._trees: dict[int, MerkleTree | None] = {}
        # Subtrees that differ between the editions, keyed by the piece whose proof will show which parts
        # differ.
        self._probes: dict[int, _Subtree] = {}
        # Received proofs that await processing. There is at most one per probe.
        self._heads: deque[tuple[int, bytes]] = deque()
        self._next = PieceReuseBatchResult([], [], [])
        self._subtrees: deque[_Subtree] = deque()
        self._copies: deque[tuple[int, _Subtree | None]] = deque()
        for file, (_, size, root) in enumerate(manifest.files):
            if size > PIECE_SIZE and self._lacking.filter_members(pieces := manifest.pieces_of_file(file)):
                # Changed files are compared first, so that their download proceeds while unchanged files are
                # being copied.
                add = self._subtrees.append if root in self._by_root else self._subtrees.appendleft
                add(_Subtree(file, merkle.tree_height(len(pieces)), 0, root, b""))
        self._copies += [(piece, None) for piece in self._lacking if not manifest.proof_size(piece)]

    @property
    def has_work(self) -> bool:
        return bool(self._copies or self._subtrees or self._heads)

    def queue_piece_head(self, piece: int, head: bytes) -> None:
        """Queues a piece's head that has passed `verify_head`. Safe while another thread copies a batch."""
        self._heads.append((piece, head))

    def copy_next_batch(self) -> PieceReuseBatchResult:
        """Compares and copies the next batch of pieces. The call may be retried after a failure."""
        while self._heads:
            self._subtrees.extendleft(self._split(*self._heads.popleft()))
        while self._subtrees and len(self._copies) < COPY_BATCH_PIECES and not self._next.probes:
            self._compare(self._subtrees[0])
            self._subtrees.popleft()
        self._copy()
        step, self._next = self._next, PieceReuseBatchResult([], [], [])
        return step

    def _compare(self, subtree: _Subtree) -> None:
        file, level, position = subtree[:3]
        first = position << level
        if not (
            pieces := self._lacking.filter_members(
                self._manifest.pieces_of_file(file)[first : first + (1 << level)]
            )
        ):
            return
        tree = self._tree(file)
        if tree and tree.hash_at(level, position) == subtree.hash:
            self._copies += [(piece, subtree) for piece in pieces]
        elif tree and tree.hash_at(0, first) and len(pieces) > 1:
            self._probes[pieces[0]] = subtree
            self._next.probes.append(pieces[0])
        else:
            self._next.absent.extend(pieces)

    def _split(self, piece: int, head: bytes) -> list[_Subtree]:
        """Splits a differing subtree into the probed piece and the siblings along its Merkle proof."""
        manifest, subtree = self._manifest, self._probes.pop(piece)
        file, position = subtree.file, manifest.file_spans(piece)[0].offset // PIECE_SIZE
        proof, leaves = head[: manifest.proof_size(piece)], head[manifest.proof_size(piece) :]
        node = merkle.piece_hash(leaves, manifest.files[file].size)
        parts = [_Subtree(file, 0, position, node, proof)]
        for level in range(subtree.level):
            sibling, proof = proof[:HASH_SIZE], proof[HASH_SIZE:]
            parts.append(_Subtree(file, level, (position >> level) ^ 1, sibling, node + proof))
            node = merkle.root_from_proof(node, position >> level, sibling)
        return parts

    def _copy(self) -> None:
        batch = list(itertools.islice(self._copies, COPY_BATCH_PIECES))
        found = {piece: parcel for piece, subtree in batch if (parcel := self._parcel(piece, subtree))}
        if found:
            self._store.write_pieces(found)
        for piece, _ in batch:
            self._copies.popleft()
            (self._next.stored if piece in found else self._next.absent).append(piece)

    def _parcel(self, piece: int, subtree: _Subtree | None) -> bytes | None:
        contents, proof = [], b""
        for file, offset, size in self._manifest.file_spans(piece):
            if (source := self._source(file)) is None:
                return None
            try:
                contents.append(
                    read_or_empty_if_damaged(self._disk, self._earlier.path_of(source), offset, size)
                )
            except PermissionError:
                return None
            if subtree and (tree := self._tree(file)):
                proof = tree.proof(offset // PIECE_SIZE)[: subtree.level * HASH_SIZE] + subtree.proof
        return build_verified_parcel(self._manifest, piece, proof, contents)

    def _source(self, file: int) -> int | None:
        path, size, root = self._manifest.files[file]
        source = self._by_root.get(root, self._by_path.get(path) if size > PIECE_SIZE else None)
        entry = None if source is None else self._disk.stat(self._earlier.path_of(source))
        return source if entry and entry.kind is EntryKind.FILE else None

    def _tree(self, file: int) -> MerkleTree | None:
        if (source := self._source(file)) is None:
            return None
        if source not in self._trees:
            _, size, root = self._earlier.manifest.files[source]
            try:
                tree = MerkleTree(hash_pieces(self._disk, self._earlier.path_of(source), size))
            except OSError as error:
                if error.errno not in FILE_DAMAGE_ERRORS | {errno.EACCES}:
                    raise
                tree = None
            self._trees[source] = tree if tree and size > PIECE_SIZE and tree.root == root else None
        return self._trees[source]
