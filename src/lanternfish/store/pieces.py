"""The verified pieces of one download, on disk.

Crash safety rests on the order of writes: a piece's bytes and its files' names are synced, then the ledger
records it, and only then is it reported. So the ledger never claims too much, and a restart believes it at
once. What it cannot know is what has happened to the disk since, so no piece is published until this run has
audited it: read it back, and checked it again.
"""

import itertools
import threading
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path

from lanternfish.manifest import PIECE, Manifest, Tree, merkle, shown
from lanternfish.store.checksums import Checksums
from lanternfish.store.dates import Dates
from lanternfish.store.disk import Disk, Stat
from lanternfish.store.ledger import Ledger
from lanternfish.store.pieceset import PieceSet
from lanternfish.store.places import Places
from lanternfish.store.removal import discard
from lanternfish.store.saved import Part, note_saved, part_of, retire_others, saved_at
from lanternfish.store.source import (
    Damaged,
    StoreError,
    has_root,
    hash_pieces,
    read_or_nothing,
    read_parcel,
    require,
)
from lanternfish.store.update import Update


class PieceStore:
    """A download's store, made by `Destination.open`.

    `read` may run in any thread. The other calls run one at a time.
    """

    def __init__(
        self,
        disk: Disk,
        manifest: Manifest,
        ledger: Ledger,
        places: Places,
        files: Collection[int] | None,
        repair: bool,
        update: Update | None = None,
        fetch_missing: bool = True,
    ) -> None:
        self.manifest = manifest
        self.path = places.final
        self.set_aside = places.set_aside  # the saved files that had changed, at their new places
        self.replaced: Path | None = None  # what is left of an earlier edition, once this one is saved
        self.part: Part | None = None  # how much of the collection is saved, unless all of it is
        self.fetch_missing = fetch_missing  # if not, a chosen file that has gone counts as an edit
        self._update = update
        self._disk = disk
        self._ledger = ledger
        self._places = places
        self._staging = places.draft.parent
        self._files = range(len(manifest.files)) if files is None else sorted(set(files))
        self._repair = repair
        self._moving = threading.RLock()  # held while files change places
        self._named: set[int] = set()  # large drafts whose names are known to be synced
        self._held = PieceSet(piece for piece in ledger.load() if 0 <= piece < manifest.piece_count)
        places.settle()
        if self._held and not disk.stat(places.draft) and (not disk.stat(places.final) or self._is_waiting()):
            ledger.remove(self._held)
            self._held = PieceSet()
        self._unaudited = self._held.copy()
        self._checksums = Checksums(disk, manifest, places.path_of)
        self._as_left: dict[int, Stat | None] = {}  # large files as we left them, to notice other writers
        drafts = self._take_stock()
        if files is not None:  # one that was saved earlier may be found rotten, and must then come back
            self._files = sorted(places.in_view.union(files))
        self._refuse_if_edited(sorted(places.in_view) if fetch_missing else self._files)
        self._note(file for file in [*drafts, *places.in_view] if manifest.files[file].size > PIECE)

    def pieces(self) -> PieceSet:
        return self._held.copy()

    @property
    def chosen(self) -> Sequence[int]:
        """The files that `publish` saves, which may be more than were asked for."""
        return self._files

    def wanted(self) -> PieceSet:
        """The pieces of the chosen files, held or not."""
        return PieceSet(piece for file in self._files for piece in self.manifest.pieces_of(file))

    def read(self, piece: int) -> bytes:
        parcel = self._parcel(piece)
        if parcel is None:
            # A file may have been renamed under us.
            with self._moving:
                parcel = self._parcel(piece)
        if parcel is None:
            require(self._disk, self._staging)
            raise Damaged([piece])
        return parcel

    def _parcel(self, piece: int) -> bytes | None:
        proof = self._ledger.proof(piece) if self.manifest.proof_size(piece) else b""
        return read_parcel(self._places.patience, self.manifest, piece, proof, self._places.path_of)

    def commit(self, parcels: Mapping[int, bytes]) -> None:
        """Stores parcels that `verify_piece` has passed. They are durable when this returns."""
        require(self._disk, self._staging)
        places, files = self._places, self.manifest.files
        pieces = sorted(piece for piece in parcels if piece not in self._held)
        spans = [part for piece in pieces for part in self.manifest.unpack(piece, parcels[piece])]
        drafts = {s.file: places.path_of(s.file) for s, _ in spans if s.file not in places.in_view}
        large = [file for file in drafts if files[file].size > PIECE]
        # If somebody deleted or truncated one, our write would hide that, by giving it the right size with
        # holes.
        self._doubt_changed(large)
        unnamed = [file for file in drafts if file not in self._named]
        folders = places.prepare(places.draft, unnamed) if unnamed else []
        for span, content in spans:
            if span.file in drafts:
                self._disk.write(drafts[span.file], span.offset, content, files[span.file].size)
        places.sync([*drafts.values(), *folders])
        self._named.update(large)
        self._note(large)
        self._ledger.add({piece: parcels[piece][: self.manifest.proof_size(piece)] for piece in pieces})
        self._held.update(pieces)
        self._checksums.note(part for part in spans if files[part[0].file].size > PIECE)
        self._doubt_large(pieces)

    def unaudited(self, most: int | None = None) -> list[int]:
        return list(itertools.islice(self._unaudited, most))

    def doubt_everything(self) -> None:
        self._doubt_large(self._held)

    def _doubt_large(self, pieces: Iterable[int]) -> None:
        """Marks pieces of large files for another audit.

        Small files are left to `publish`, since they can be too many to watch for other writers until then.
        """
        self._unaudited.update(filter(self.manifest.proof_size, pieces))

    def audit(self, pieces: Iterable[int]) -> list[int]:
        """Reads pieces back, and forgets and returns those that are damaged."""
        held, sound, damaged = self._held.among(pieces), PieceSet(), []
        for piece in held:
            if piece not in sound:
                sound.update(self._checksums.confirm(piece))
            if piece not in sound and self._parcel(piece) is None:
                damaged.append(piece)
        damaged = self.forget(*damaged)
        self._unaudited.difference_update([*held, *sound])
        return damaged

    def forget(self, *suspects: int) -> list[int]:
        """Forgets and returns the pieces that fail a second reading. Their files go back to staging."""
        if not suspects:
            return []
        # The disk may have been away for the first reading, and be back by now.
        require(self._disk, self._staging)
        pieces = [piece for piece in self._held.among(suspects) if self._parcel(piece) is None]
        if not pieces:
            return []
        require(self._disk, self._staging)
        self._refuse_if_superseded()
        files = {span.file for piece in pieces for span in self.manifest.spans(piece)}
        with self._moving:
            leaving = [f for f in sorted(files & self._places.in_view) if not self._small_and_sound(f)]
            self._places.require_plain(leaving)
            self._refuse_if_edited(leaving)
            # The draft will be a copy, which nobody has read back.
            self._as_left.update(dict.fromkeys(f for f in leaving if self.manifest.files[f].size > PIECE))
            # This comes first: a published file that the ledger does not list is taken for somebody else's.
            self._places.take_back(leaving)
        self._places.sync(filter(self._disk.stat, self._places.folders(self._places.draft, files)))
        self._ledger.remove(pieces)
        self._held.difference_update(pieces)
        self._unaudited.difference_update(pieces)
        return pieces

    def _is_waiting(self) -> bool:
        """For its name, which an earlier edition has until this one is whole."""
        return bool(self._update and self._update.earlier())

    def _refuse_if_superseded(self) -> None:
        """Refuses to mend files that differ because another edition was saved under the same name."""
        latest = saved_at(self.path, self._disk) if self._disk.stat(self.path) else None
        if latest and latest.manifest.uri != self.manifest.uri and not self._update:
            raise self._places.occupied(self.path)

    def _refuse_if_edited(self, files: Iterable[int]) -> None:
        """Refuses to go on with a saved file that a person has changed, since mending would undo the change.

        A file with a second hard link may be mended: the changed version stays in view under its other name.
        """
        disk, dates = self._disk, Dates(self._disk, self._staging, self.manifest)
        for file in () if self._repair else files:
            path, (_, size, root) = self._places.path_of(file), self.manifest.files[file]
            if not ((entry := disk.stat(path)) or self.fetch_missing):
                raise StoreError(
                    f"{shown(self._places.under(self.path, file))} has gone since it was saved. To fetch it"
                    " again, run the same `lanternfish get`"
                )
            if not (entry and file in self._places.in_view and dates.looks_edited(file, entry)):
                continue
            if not (disk.has_other_names(path) or has_root(disk, path, size, root)):
                self._refuse_if_superseded()
                raise self._edited(path)

    def _edited(self, path: Path) -> StoreError:
        return StoreError(
            f"{shown(path)} has changed since it was saved, and was left as it is. To fetch the original"
            f" again, move your version away, or run `lanternfish verify --repair {shown(self.path)}`"
        )

    def _small_and_sound(self, index: int) -> bool:
        """Whether a small file is intact.

        One that merely shares a piece with a damaged file stays in place.
        """
        _, size, root = self.manifest.files[index]
        if size > PIECE:
            return False
        content = read_or_nothing(self._places.patience, self._places.path_of(index), 0, size + 1)
        return len(content) == size and merkle.piece_hash(merkle.leaves(content), size) == root

    def _note(self, files: Iterable[int]) -> None:
        self._as_left.update({file: self._disk.stat(self._places.path_of(file)) for file in files})

    def _doubt_changed(self, files: Iterable[int]) -> None:
        for file in files:
            entry = self._disk.stat(self._places.path_of(file))
            if entry is None or entry != self._as_left.get(file):
                self._named.discard(file)
                self._doubt(file)

    def _doubt(self, file: int) -> None:
        self._unaudited.update(self._held.among(self.manifest.pieces_of(file)))

    def publish(self) -> Path:
        """Gives the chosen files their final names. Raises Damaged if pieces must be fetched again."""
        require(self._disk, self._staging)
        places, files = self._places, self.manifest.files
        with self._moving:
            places.settle()
            drafts = self._take_stock()
            for file in self._files:
                size = files[file].size
                if size <= PIECE or (file not in places.in_view and drafts.get(file) != size):
                    self._doubt(file)
            # These come before the audit, so that the date of an edit is never recorded as a sound file's.
            entries = {file: self._disk.stat(places.path_of(file)) for file in self._files}
            self._doubt_changed(self._as_left)
            wanted = self.wanted()
            self.audit(wanted.among(self._unaudited))
            if missing := wanted - self._held:
                raise Damaged(missing)
            # Empty files are in no piece, so nothing has made them yet.
            if empty := [f for f in self._files if not files[f].size and f not in places.in_view]:
                folders = places.prepare(places.draft, empty)
                for file in empty:
                    self._disk.write(places.path_of(file), 0, b"", 0)
                places.sync([*map(places.path_of, empty), *folders])
            Dates(self._disk, self._staging, self.manifest).record(entries)
            if self._update:
                self._update.make_way()
            places.show(self._files)
        is_first = not self._disk.stat(self._staging / "saved")
        note_saved(self._disk, self._staging, self.manifest, self._files)
        if is_first:
            retire_others(self._disk, self._staging, self.manifest.name)
        if self._update:
            self.replaced, self._update = self._update.finish(places.in_view), None
        self.part = part_of(self.manifest, places.in_view)
        return self.path

    def _take_stock(self) -> dict[int, int]:
        """Finds what is under the final name already, and refuses unless it is ours or is shown to be right.

        Returns the sizes of the drafts.
        """
        places, files = self._places, self.manifest.files
        found, stranger = ({}, None) if self._is_waiting() else places.survey(places.final)
        drafts, _ = places.survey(places.draft)
        # A recorded file that has left the staging folder is one that we published.
        ours = {
            file
            for file in found
            if files[file].size
            and file not in drafts
            and all(piece in self._held for piece in self.manifest.pieces_of(file))
        }
        # People and their file managers may add things to a folder that we saved.
        if stranger:
            if not ours:
                raise places.occupied(stranger)
            self._refuse_if_superseded()
        for file, size in found.items():
            if size != files[file].size:
                if file not in ours:
                    raise places.occupied(places.under(places.final, file))
                if not self._repair:
                    self._refuse_if_superseded()
                    raise self._edited(places.under(places.final, file))
                self._doubt(file)
        self._adopt([file for file in found if file not in ours and file not in places.in_view], found)
        for file in found:
            if file in drafts:
                discard(self._disk, places.under(places.draft, file))
        places.in_view = set(found)
        return drafts

    def _adopt(self, files: list[int], found: Collection[int]) -> None:
        manifest, places = self.manifest, self._places
        proofs = {}
        for file in files:
            path = places.under(places.final, file)
            tree = Tree(hash_pieces(self._disk, path, manifest.files[file].size))
            if tree.root != manifest.files[file].root:
                raise places.occupied(path)
            proofs.update({piece: tree.proof(at) for at, piece in enumerate(manifest.pieces_of(file))})
        whole = {
            piece: proof
            for piece, proof in proofs.items()
            if all(span.file in found for span in manifest.spans(piece))
        }
        if files:
            places.sync(places.under(places.final, file) for file in files)
            places.sync(places.folders(places.final, files))
            self._ledger.add(whole)
            self._unaudited.update(self._held.among(proofs))
            self._held.update(whole)
