"""Copies the pieces that a new edition shares with earlier editions on disk, instead of downloading them.

Files are matched by Merkle root, so a file may have been renamed. A large file that has changed is compared
with the earlier file of the same path, Merkle tree against Merkle tree. The head of a piece (its Merkle proof
and leaf hashes, which take a chunk or two) gives the hashes of all the sibling subtrees of that piece, and
only the subtrees that differ are examined further. The seeder therefore needs no knowledge of editions.

If the file's size has changed, the saved one is also compared as if both ended at the same offset, which
finds everything after an insertion or a deletion. No other offset is tried, and only whole pieces can match
there, so a manifest's author gets at most one more guess at each 256 KiB (journal/shifted-files.md).

An unfinished edition is read in the same way. Its drafts have zeros where no piece has arrived, so their
trees differ there. Its ledger is not needed, and another command may go on writing to it.

A seeder can see which pieces are not requested, and so learn what the downloader already has. For that reason
only files that an earlier manifest lists are used, and saved ones only while they still match it. Every
copied piece is verified against the new manifest before it is stored.
"""

import errno
import itertools
from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from lanternfish.manifest import HASH_SIZE, PIECE_SIZE, MerkleTree, build_verified_parcel, merkle
from lanternfish.store.disk import Disk, EntryKind
from lanternfish.store.pieces import PieceStore
from lanternfish.store.saved import LocalCollection
from lanternfish.store.source import FILE_DAMAGE_ERRORS, hash_pieces, read_or_empty_if_damaged

COPY_BATCH_PIECES = 64  # The most pieces that are copied, and held in memory, at once.
_HOLE = bytes(PIECE_SIZE)
_HOLE_HASH = merkle.piece_hash(merkle.leaf_hashes(_HOLE), PIECE_SIZE)
_ABSENT_HASH = bytes(HASH_SIZE)  # Stands for a piece that a shifted file does not fill. No content has it.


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


class _Source(NamedTuple):
    """A file of an earlier edition, with the size and root that its manifest gives."""

    path: Path
    size: int
    root: bytes
    is_draft: bool
    shift: int = 0  # How much later its bytes are taken to lie in the new file.


class _Copy(NamedTuple):
    """A piece that is to be copied. For a large file, it has the source and the subtree that matched."""

    piece: int
    match: tuple[_Source, MerkleTree, _Subtree] | None = None


class EarlierEditionPieceCopier:
    """Fills a piece store from earlier editions, one batch at a time.

    `copy_next_batch` reports each missing piece exactly once: either as copied, or as having to be
    downloaded.
    """

    def __init__(
        self, disk: Disk, store: PieceStore, saved: LocalCollection | None, drafts: Sequence[LocalCollection]
    ) -> None:
        self._disk = disk
        self._store = store
        self._manifest = manifest = store.manifest
        # Each edition, with its files by their roots and by their paths.
        self._editions = [
            (one, {key: file for file in one.files for key in one.manifest.files[file][::2]})
            for one in filter(None, [saved, *drafts])
        ]
        self._saved = saved
        self._lacking = store.wanted_pieces() - store.pieces()
        self._trees: dict[_Source, MerkleTree | None] = {}
        # Subtrees that differ between the editions, keyed by the piece whose proof will show which parts
        # differ.
        self._probes: dict[int, _Subtree] = {}
        # Received proofs that await processing. There is at most one per probe.
        self._heads: deque[tuple[int, bytes]] = deque()
        self._next = PieceReuseBatchResult([], [], [])
        self._subtrees: deque[_Subtree] = deque()
        self._copies: deque[_Copy] = deque()
        for file, (_, size, root) in enumerate(manifest.files):
            if size > PIECE_SIZE and self._lacking.filter_members(pieces := manifest.pieces_of_file(file)):
                # Changed files are compared first, so that their download proceeds while unchanged files are
                # being copied.
                is_unchanged = any(root in index for _, index in self._editions)
                add = self._subtrees.append if is_unchanged else self._subtrees.appendleft
                add(_Subtree(file, merkle.tree_height(len(pieces)), 0, root, b""))
        self._copies += [_Copy(piece) for piece in self._lacking if not manifest.proof_size(piece)]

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
        may_share = False
        for source in self._sources(file):
            if not (tree := self._tree(source)):
                continue
            if tree.hash_at(level, position) == subtree.hash:
                self._copies += [_Copy(piece, (source, tree, subtree)) for piece in pieces]
                return
            hashes = (tree.hash_at(0, at) for at in range(first, first + (1 << level)))
            may_share |= any(
                one not in (b"", _ABSENT_HASH) and not (source.is_draft and one == _HOLE_HASH)
                for one in hashes
            )
        if may_share and len(pieces) > 1:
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
        found = {copy.piece: parcel for copy in batch if (parcel := self._parcel(copy))}
        if found:
            self._store.write_pieces(found)
        for piece, _ in batch:
            self._copies.popleft()
            (self._next.stored if piece in found else self._next.absent).append(piece)

    def _parcel(self, copy: _Copy) -> bytes | None:
        spans = self._manifest.file_spans(copy.piece)
        if not copy.match:
            contents = [self._small_file(span.file) for span in spans]
            return build_verified_parcel(self._manifest, copy.piece, b"", contents)
        (source, tree, subtree), [(_, offset, size)] = copy.match, spans
        proof = tree.proof(offset // PIECE_SIZE)[: subtree.level * HASH_SIZE] + subtree.proof
        return build_verified_parcel(self._manifest, copy.piece, proof, [self._read(source, offset, size)])

    def _small_file(self, file: int) -> bytes:
        """Returns the content of a file of at most one piece, or empty bytes if no edition has it."""
        _, size, root = self._manifest.files[file]
        contents = (self._read(source, 0, size) for source in self._sources(file))
        return next(
            (one for one in contents if merkle.piece_hash(merkle.leaf_hashes(one), size) == root), b""
        )

    def _read(self, source: _Source, offset: int, size: int) -> bytes:
        if offset < source.shift:
            return b""
        try:
            return read_or_empty_if_damaged(self._disk, source.path, offset - source.shift, size)
        except PermissionError:
            return b""

    def _sources(self, file: int) -> list[_Source]:
        """Returns each edition's file with the same root or, for a large file, with the same path."""
        path, size, root = self._manifest.files[file]
        sources = [
            _Source(edition.path_of(same), *edition.manifest.files[same][1:], edition is not self._saved)
            for edition, index in self._editions
            if (same := index.get(root, index.get(path) if size > PIECE_SIZE else None)) is not None
        ]
        sources += [one._replace(shift=size - one.size) for one in sources if one.size != size > PIECE_SIZE]
        return [
            one for one in sources if (entry := self._disk.stat(one.path)) and entry.kind is EntryKind.FILE
        ]

    def _tree(self, source: _Source) -> MerkleTree | None:
        if source.size > PIECE_SIZE and source not in self._trees:
            make = self._draft_tree if source.is_draft else self._saved_tree
            self._trees[source] = self._shifted_tree(source) if source.shift else make(source)
        return self._trees.get(source)

    def _saved_tree(self, source: _Source) -> MerkleTree | None:
        try:
            tree = MerkleTree(hash_pieces(self._disk, source.path, source.size))
        except OSError as error:
            if error.errno not in FILE_DAMAGE_ERRORS | {errno.EACCES}:
                raise
            return None
        return tree if tree.root == source.root else None

    def _shifted_tree(self, source: _Source) -> MerkleTree | None:
        if not (unshifted := self._tree(source._replace(shift=0))):
            return None

        def touches_hole(at: int) -> bool:
            """A hole's zeros are known, so a match beside one would test only a few bytes of the draft."""
            ends = max(0, at - source.shift), max(0, at - source.shift + PIECE_SIZE - 1)
            return source.is_draft and _HOLE_HASH in (unshifted.hash_at(0, one // PIECE_SIZE) for one in ends)

        size = source.size + source.shift
        pieces = (
            b"" if touches_hole(at) else self._read(source, at, PIECE_SIZE)
            for at in range(0, size, PIECE_SIZE)
        )
        return MerkleTree(
            b"".join(
                merkle.piece_hash(merkle.leaf_hashes(one), size) if len(one) == PIECE_SIZE else _ABSENT_HASH
                for one in pieces
            )
        )

    def _draft_tree(self, source: _Source) -> MerkleTree:
        """A draft ends after its last piece so far. Whatever cannot be read counts as a hole too."""
        pieces = (self._read(source, at, PIECE_SIZE) for at in range(0, source.size, PIECE_SIZE))
        return MerkleTree(
            b"".join(
                _HOLE_HASH if one in (b"", _HOLE) else merkle.piece_hash(merkle.leaf_hashes(one), source.size)
                for one in pieces
            )
        )
