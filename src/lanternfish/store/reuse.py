"""Takes from an earlier edition the pieces that a new one has in common with it.

A file is matched by its root, so it may have moved. A large file that has changed is compared with its
namesake, tree against tree: the proof in one fetched piece gives the hashes of all the subtrees beside it,
and only those that differ are looked into further. So a seeder needs to know nothing of editions.

A seeder sees which pieces are not asked for. So only files that the earlier manifest lists are looked at, and
only while they still match it. Every piece is checked against the new manifest before it is stored.
"""

import errno
from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from lanternfish.manifest import BLOCK, HASH, PIECE, Tree, merkle
from lanternfish.store.disk import Disk, Kind
from lanternfish.store.pieces import PieceStore
from lanternfish.store.saved import Holding
from lanternfish.store.source import DAMAGE, Damaged, hash_pieces, read_or_nothing

BATCH = 64  # pieces in memory at once


class _Subtree(NamedTuple):
    """Of a large file in the new edition. Level 0 is one piece."""

    file: int
    level: int
    position: int
    hash: bytes
    proof: bytes  # from here up to the root


class Reuse:
    """Each piece that the store lacks at the start is named by `step` once: as stored, or as one to fetch."""

    def __init__(self, disk: Disk, store: PieceStore, earlier: Holding) -> None:
        self._disk = disk
        self._store = store
        self._manifest = manifest = store.manifest
        self._earlier = earlier
        self._by_root = {earlier.manifest.files[file].root: file for file in earlier.files}
        self._by_path = {earlier.manifest.files[file].path: file for file in earlier.files}
        self._undecided = store.wanted() - store.pieces()
        self._trees: dict[int, Tree | None] = {}  # by earlier file
        self._probes: dict[int, _Subtree] = {}  # by the piece whose proof will show what differs inside
        self._subtrees: deque[_Subtree] = deque()
        self._copies: deque[tuple[int, _Subtree | None]] = deque()
        for file, (_, size, root) in enumerate(manifest.files):
            if size > PIECE and self._undecided.among(pieces := manifest.pieces_of(file)):
                # Changed files go first, so that the network is busy while the rest is copied.
                add = self._subtrees.append if root in self._by_root else self._subtrees.appendleft
                add(_Subtree(file, merkle.height(len(pieces)), 0, root, b""))
        self._copies += [(piece, None) for piece in self._undecided if not manifest.proof_size(piece)]

    @property
    def has_work(self) -> bool:
        return bool(self._copies or self._subtrees)

    def hear_of(self, fetched: Iterable[int]) -> None:
        self._subtrees.extendleft(self._probes.pop(piece) for piece in fetched if piece in self._probes)

    def step(self) -> tuple[list[int], list[int]]:
        """Some pieces that are now durable, and some that must be fetched. It may be tried again."""
        stored, absent = self._copy() if self._copies else ([], self._compare())
        self._undecided.difference_update([*stored, *absent])
        return stored, absent

    def _copy(self) -> tuple[list[int], list[int]]:
        batch = [self._copies[index] for index in range(min(BATCH, len(self._copies)))]
        found = {piece: parcel for piece, subtree in batch if (parcel := self._parcel(piece, subtree))}
        if found:
            self._store.commit(found)
        for _ in batch:
            self._copies.popleft()
        return list(found), [piece for piece, _ in batch if piece not in found]

    def _parcel(self, piece: int, subtree: _Subtree | None) -> bytes | None:
        contents, proof = [], b""
        for file, offset, size in self._manifest.spans(piece):
            if (source := self._source(file)) is None:
                return None
            try:
                contents.append(read_or_nothing(self._disk, self._earlier.path_of(source), offset, size))
            except PermissionError:
                return None
            if subtree and (tree := self._tree(file)):
                proof = tree.proof(offset // PIECE)[: subtree.level * HASH] + subtree.proof
        return self._manifest.pack(piece, proof, contents)

    def _source(self, file: int) -> int | None:
        path, size, root = self._manifest.files[file]
        source = self._by_root.get(root, self._by_path.get(path) if size > PIECE else None)
        entry = None if source is None else self._disk.stat(self._earlier.path_of(source))
        return source if entry and entry.kind is Kind.FILE else None

    def _tree(self, file: int) -> Tree | None:
        if (source := self._source(file)) is None:
            return None
        if source not in self._trees:
            _, size, root = self._earlier.manifest.files[source]
            try:
                tree = Tree(hash_pieces(self._disk, self._earlier.path_of(source), size))
            except OSError as error:
                if error.errno not in DAMAGE | {errno.EACCES}:
                    raise
                tree = None
            self._trees[source] = tree if tree and size > PIECE and tree.root == root else None
        return self._trees[source]

    def _compare(self) -> list[int]:
        subtree = self._subtrees[0]
        file, level, position = subtree[:3]
        pieces = self._manifest.pieces_of(file)[position << level : (position + 1) << level]
        undecided, absent = self._undecided.among(pieces), []
        tree = self._tree(file) if undecided else None
        smaller: list[_Subtree] = []
        if not tree or not tree.node(0, position << level):
            absent = undecided
        elif tree.node(level, position) == subtree.hash:
            self._copies += [(piece, subtree) for piece in undecided]
        elif len(undecided) == len(pieces):
            absent, self._probes[pieces[0]] = [pieces[0]], subtree
        else:
            try:
                smaller = self._beside(next(p for p in pieces if p not in self._undecided), subtree)
            except Damaged:
                absent = undecided
        self._subtrees.popleft()
        self._subtrees.extendleft(smaller)
        return absent

    def _beside(self, piece: int, subtree: _Subtree) -> list[_Subtree]:
        """The rest of the subtree, as the siblings of each node on the way up from a piece that is held."""
        manifest, parcel = self._manifest, self._store.read(piece)
        [(file, offset, size)] = manifest.spans(piece)
        proof, rest = parcel[: manifest.proof_size(piece)], parcel[manifest.proof_size(piece) :]
        node = merkle.top(rest[: HASH * merkle.count(size, BLOCK)], manifest.files[file].size)
        siblings = []
        for level in range(subtree.level):
            position, sibling, proof = offset // PIECE >> level, proof[:HASH], proof[HASH:]
            siblings.append(_Subtree(file, level, position ^ 1, sibling, node + proof))
            node = merkle.climb(node, position, sibling)
        return siblings
