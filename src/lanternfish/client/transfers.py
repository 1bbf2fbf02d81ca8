"""The tasks that a daemon keeps across restarts, and the two simplest of them: a download and a share."""

from abc import abstractmethod
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from lanternfish import system
from lanternfish.client import events
from lanternfish.client.events import Event
from lanternfish.client.storage import Role
from lanternfish.client.task import Owner, Task, new_id
from lanternfish.host import ignore
from lanternfish.manifest import Manifest, ShareUri
from lanternfish.store import (
    AS_BEFORE,
    STAGING,
    Destination,
    Part,
    PieceSet,
    PieceStore,
    Rules,
    SharedPath,
    StoreError,
    below,
    mount_point,
    part_of,
    saved_at,
    staging_name,
)
from lanternfish.swarm.download import Download, store_queue
from lanternfish.swarm.upload import Seeding

if TYPE_CHECKING:
    from lanternfish.archive.sharing import Condition, Given, Offering

ParcelReader = tuple[str, Callable[[int], bytes]]  # a job queue, and what to run on it

# A stopped download is opened to be played, and let go of again so that other commands can have it.
VISIT_TIME = 20

# A share's files are looked over this often, and less often the more of them there are.
SURVEY_INTERVAL = 5
SURVEY_TIME_PER_FILE = 0.002

# A download whose disk is away looks for it this often.
LOOK_AGAIN = 3.0


@dataclass(slots=True)
class ResumeData:
    """What is kept of a transfer across restarts."""

    kind: str  # "get", "share", "publish" or "mirror"
    path: str  # the folder to save in, or what is shared
    link: str | None = field(default=None, repr=False)  # a share has none until it has been read
    id: str = field(default_factory=new_id)
    public: bool = False
    seed: bool = False
    circuits: int | None = None
    files: list[int] | None = None  # None for all of them; empty until some are chosen
    only: list[str] = field(default_factory=list)  # patterns, which join `files` once the manifest is known
    paused: bool = False
    name: str | None = None
    total_bytes: int | None = None
    verified_bytes: int = 0
    saved: str | None = None
    part: Part | None = None  # how much was saved, unless all of it was
    mount: str | None = None  # where the disk that it saves to is mounted
    notice: str | None = None  # of a changed file that was set aside, or of a share's new link
    paths: list[str] = field(default_factory=list)  # all that a catalogue is to list; its title is `name`
    links: list[str] = field(default_factory=list, repr=False)  # theirs, once the edition has been signed
    signed: dict[str, str] = field(default_factory=dict, repr=False)  # the last edition's links, until then
    publisher: str | None = None
    replace: str | None = None  # the name of the download in `path` of which this is a new edition
    disk: int | None = None  # the bytes that a mirror may fill
    rules: Rules = AS_BEFORE  # what a share or a catalogue leaves out
    descriptions: dict[str, str] = field(default_factory=dict)  # of a catalogue's paths
    choices: dict[str, Rules] = field(default_factory=dict)  # for those with rules of their own

    def rules_of(self, path: str) -> Rules:
        return self.choices.get(path, AS_BEFORE).over(self.rules)

    @property
    def offered(self) -> list[str]:
        """The owner's own files and folders that it gives out."""
        return [self.path] if self.kind == "share" else self.paths

    @property
    def visibility(self) -> Role | None:
        """How it seeds, if it does."""
        if self.kind == "get" and not self.seed:
            return None
        return "public" if self.public else "hidden"


class Transfer(Task):
    def __init__(self, owner: Owner, resume_data: ResumeData) -> None:
        super().__init__(owner, resume_data.id)
        self.resume_data = resume_data
        self.manifest: Manifest | None = None

    @property
    def link(self) -> str | None:
        return self.resume_data.link

    @property
    def finished(self) -> bool:
        return self.resume_data.saved is not None and not self.resume_data.seed

    @property
    def paused(self) -> bool:
        return self.resume_data.paused

    @property
    def roles(self) -> list[Role]:
        return [visibility] if (visibility := self.resume_data.visibility) else []

    @property
    def seeded(self) -> Collection[str]:
        """The links of the collections that it is there to serve, once it does."""
        return [self.link] if self.link and self.resume_data.visibility and self.settled else []

    @property
    def places(self) -> list[str]:
        """Where its whole collections lie, to be checked."""
        asked = self.resume_data
        if asked.kind == "get":
            return [asked.saved] if asked.saved else []
        return asked.paths or [asked.path]

    def writes(self, link: str) -> bool:
        return self.resume_data.kind == "get" and link == self.link

    def concerns(self, event: Event, link: str) -> bool:
        return link == self.resume_data.link and self._is_of_a_seeding(event)

    @abstractmethod
    def activity(self, now: float) -> dict[str, Any]:
        """While running: the state, and whichever of rate, sent_bytes, waiting and circuits apply."""

    def held(self) -> Collection[int]:
        return ()

    def reader(self, now: float) -> ParcelReader | None:
        """A job queue, and a function to run on it that reads a held piece's parcel and checks it."""
        return None

    @staticmethod
    def _is_of_a_seeding(event: Event) -> bool:
        announcing = isinstance(event, events.Waiting) and event.stage == "announcing"
        return announcing or isinstance(event, events.Sharing | events.Damaged)


class Share(Transfer):
    outcome = events.Sharing

    def __init__(self, owner: Owner, resume_data: ResumeData) -> None:
        super().__init__(owner, resume_data)
        self._shared_path: SharedPath | None = None
        self._seeding: Seeding | None = None
        self._earlier: dict[Given, Seeding | None] = {}  # links from before files were added
        self._afresh = False
        self._remark: str | None = None  # the notice, for as long as nothing is wrong
        self._trouble: str | None = None
        self._survey_timer = self._host.timer(self._survey)

    def read_again(self, rules: Rules, now: float) -> None:
        """Only its owner's asking gives a share a new link. A restart keeps to the old one."""
        before, self.resume_data.rules = self.resume_data.rules, rules.over(self.resume_data.rules)
        if self.resume_data.rules != before or not (
            self.is_reading and (self._afresh or not self.resume_data.link)
        ):
            self.stop(now)
            self._afresh, self.resume_data.notice = True, None

    def withdraw(self, still_offered: list[str]) -> None:
        from lanternfish.archive.sharing import withdraw

        def forget_links() -> None:
            path = Path(self.resume_data.path).resolve()
            if all(Path(other).resolve() != path for other in still_offered):
                withdraw(path, self._owner.storage.folder("hashes"))

        self._host.run("hashing", forget_links, ignore, ignore)

    @property
    def settled(self) -> bool:
        return bool(self._seeding and self._seeding.findable)

    @property
    def fetches(self) -> bool:
        return False

    def _begin(self, now: float) -> None:
        self.report(events.Reading(f"Reading {self.resume_data.path}"))
        self._run("hashing", self._open, self._on_open)  # one queue, as a disk reads fastest in order

    def stop(self, now: float) -> None:
        super().stop(now)
        self._survey_timer.cancel()
        for seeding in filter(None, [self._seeding, *self._earlier.values()]):
            seeding.close(now)
        self._seeding, self._earlier = None, {}

    def fail(self, message: str, now: float) -> None:
        self._afresh = False  # so the next try goes back to the link that it had
        super().fail(message, now)

    @property
    def is_reading(self) -> bool:
        return self.running and not self._seeding

    def activity(self, now: float) -> dict[str, Any]:
        if not self._seeding:
            return {"state": "reading"}
        return {"state": "seeding" if self._seeding.findable else "announcing"} | self._seeding.status(now)

    def held(self) -> Collection[int]:
        return range(self.manifest.piece_count if self.manifest else 0)

    def reader(self, now: float) -> ParcelReader | None:
        return ("playback", self._shared_path.read) if self._shared_path else None

    def _open(self) -> "Offering":
        from lanternfish.archive import sharing  # not above, where every download would wait for it

        resume_data, cache = self.resume_data, self._owner.storage.folder("hashes")
        path = Path(resume_data.path)
        rules = sharing.unless_recorded(path, cache, resume_data.rules)
        if resume_data.link and not self._afresh:
            return sharing.resume(path, cache, resume_data.link, resume_data.public, rules)
        return sharing.offer(path, cache, resume_data.public, rules)

    def _on_open(self, offering: "Offering", now: float) -> None:
        resume_data, shared_path, manifest = (
            self.resume_data,
            offering.shared_path,
            offering.shared_path.manifest,
        )
        if (twin := self._owner.with_link(str(manifest.uri))) not in (None, self):
            assert twin
            self.fail(
                f"{resume_data.path} is the same collection as in {twin.resume_data.path}; keep only one", now
            )
            return
        self._shared_path, self.manifest = shared_path, manifest
        self._afresh, self._remark, self._trouble = False, offering.notice, None
        if resume_data.link not in (None, str(manifest.uri)) and "new link" not in (self._remark or ""):
            lapse = f"{manifest.name} has a new link. The old one is no longer served."
            self._remark = f"{lapse} {self._remark or ''}".strip()
        resume_data.link, resume_data.name, resume_data.notice = (
            str(manifest.uri),
            manifest.name,
            self._remark,
        )
        if resume_data.notice:
            self.report(events.Changed(resume_data.link, resume_data.notice))
        resume_data.total_bytes = resume_data.verified_bytes = manifest.total_bytes
        self._seeding = self._owner.user.share(shared_path, now, public=resume_data.public)
        self._earlier = dict.fromkeys(offering.earlier)
        self._survey(now)
        self._owner.advanced(now)

    def _survey(self, now: float) -> None:
        from lanternfish.archive.sharing import survey

        assert self._shared_path
        for given, seeding in self._earlier.items():
            if not seeding or seeding.closed:  # another transfer had that link, and may have let go
                self._earlier[given] = self._owner.user.share_quietly(
                    given.shared_path, now, public=given.public
                )
        self._run("survey", partial(survey, self._shared_path), self._on_surveyed)

    def _on_surveyed(self, condition: "Condition", now: float) -> None:
        assert self.manifest
        self._survey_timer.set(now + SURVEY_INTERVAL + SURVEY_TIME_PER_FILE * len(self.manifest.files))
        self.resume_data.verified_bytes = condition.sound_bytes
        if condition.notice != self._trouble:
            self._trouble, self.resume_data.notice = condition.notice, condition.notice or self._remark
            if self._trouble:
                self.report(events.Changed(str(self.manifest.uri), self._trouble))
            for seeding in filter(None, [self._seeding, *self._earlier.values()]):
                seeding.recheck(now)


class Get(Transfer):
    outcome = events.Saved

    def __init__(self, owner: Owner, resume_data: ResumeData) -> None:
        super().__init__(owner, resume_data)
        assert resume_data.link
        self._uri = ShareUri.parse(resume_data.link)
        self._queue = store_queue(self._uri)  # the download's own, so that we follow its last job
        self._download: Download | None = None
        self._held: Collection[int] = ()  # while there is no download to ask
        self._looked = False
        self._visit_timer = self._host.timer(self._release)
        self._absence: dict[str, Any] | None = None  # the wait for a disk or a folder that has gone
        self._insisted = False
        self._claim_timer = self._host.timer(self._look_again)
        # These two belong to the queue: a destination that no download has charge of, and its store.
        self._claim: Destination | None = None
        self._store: PieceStore | None = None

    def _begin(self, now: float) -> None:
        self._visit_timer.cancel()
        self._seek_claim(now)

    def stop(self, now: float) -> None:
        super().stop(now)
        self._claim_timer.cancel()
        self._absence = None
        if self._download:
            if self._download.store:
                self._held = self._download.held
            self._download.close(now)
            self._download = None
        self._release(now)

    @property
    def settled(self) -> bool:
        return self.resume_data.saved is not None

    @property
    def fetches(self) -> bool:
        return self.needs_seeders

    @property
    def needs_seeders(self) -> bool:
        choosing = self.manifest and self.resume_data.files == [] and not self.resume_data.only
        return not (self.resume_data.saved or choosing)

    @property
    def needs_checking(self) -> bool:
        """Whether it was saved, and has not been read back since it last started.

        An absent disk needs no turn.
        """
        return bool(
            self.resume_data.saved and not self._absence and not (self._download and self._download.saved)
        )

    def replaces(self, other: Task) -> bool:
        """Whether this is an unfinished update of the folder that the other saves to."""
        if not (self.resume_data.replace and isinstance(other, Get)):
            return False
        ours, theirs = self.resume_data, other.resume_data
        return (theirs.path, theirs.replace or theirs.name) == (ours.path, ours.replace)

    def is_stuck(self, now: float) -> bool:
        """Whether it is stuck for want of a seeder, or of its disk."""
        waiting = self._download.status(now)["waiting"] if self._download else self._absence
        return waiting is not None and waiting["stage"] != "checking"

    def insist(self, now: float) -> None:
        """Notes that it was asked for again, so if its folder has been emptied it may begin afresh."""

        def looked(staged: bool, now: float) -> None:
            if not staged:
                self.stop(now)
                self._insisted = True
                self._owner.changed(now)

        if self._download:
            self._run(self._queue, self._is_staged, looked)
        else:
            self._insisted = True

    def discard(self) -> None:
        """Once stopped: deletes the unfinished data."""
        self._host.run(self._queue, lambda: self._take_claim().discard(), ignore, ignore)

    def widen(self, asked: ResumeData, now: float) -> None:
        """Takes on a second request for the same download."""
        resume_data = self.resume_data
        same_way = (asked.seed, asked.circuits) == (resume_data.seed, resume_data.circuits)
        if resume_data.saved or asked.only or asked.replace != resume_data.replace or not same_way:
            self.stop(now)  # to be started afresh, which also checks again whatever was saved
        resume_data.seed, resume_data.circuits = resume_data.seed or asked.seed, asked.circuits
        resume_data.only, resume_data.saved, resume_data.notice = resume_data.only + asked.only, None, None
        resume_data.replace = asked.replace
        self.choose(asked.files, now)

    def choose(self, files: Iterable[int] | None, now: float) -> None:
        """Adds to the choice of files. None is all of them."""
        resume_data, was_choosing = self.resume_data, self.resume_data.files == []
        chosen = None if files is None or resume_data.files is None else sorted({*resume_data.files, *files})
        if chosen == resume_data.files:
            return
        resume_data.files, resume_data.saved = chosen, None
        if was_choosing and self._download and self._download.manifest:
            self._download.choose(chosen, now)
        else:
            self.stop(now)  # and the owner starts it afresh
        self._owner.changed(now)

    def prefer(self, pieces: Iterable[int], now: float) -> None:
        if self._download:
            self._download.prefer(pieces, now)

    def look_inside(self, now: float) -> None:
        """Finds the files and pieces of a download that has not run since the daemon started."""

        def look() -> tuple[Manifest, PieceSet]:
            store = self._visit()
            return store.manifest, store.pieces()

        def found(contents: tuple[Manifest, PieceSet], now: float) -> None:
            self.manifest, self._held = contents
            resume_data = self.resume_data
            if (
                resume_data.saved and resume_data.files and not resume_data.part
            ):  # as earlier releases left it
                resume_data.part = part_of(self.manifest, resume_data.files)

        if not (self._looked or self.running or self.under_repair or self.manifest):
            self._looked = True
            self._host.run(self._queue, look, found, ignore)
            self._release(now)

    def hear(self, event: Event, now: float) -> None:
        super().hear(event, now)
        resume_data, download = self.resume_data, self._download
        if download is None:
            return
        match event:
            case events.ManifestArrived() if download.manifest:
                self.manifest, resume_data.name = download.manifest, download.manifest.name
                if resume_data.files == []:
                    resume_data.total_bytes = download.manifest.total_bytes
                if resume_data.only:
                    self._run(
                        self._queue, partial(_match, download.manifest, resume_data.only), self._on_matched
                    )
                self._owner.advanced(now)
            case events.Progress():
                resume_data.verified_bytes, resume_data.total_bytes = event.verified_bytes, event.total_bytes
                if resume_data.verified_bytes < resume_data.total_bytes:
                    resume_data.saved = None
            case events.SetAside():
                resume_data.notice = event.message
                self._owner.changed(now)
            case events.Saved() if not resume_data.only:
                resume_data.saved, resume_data.replace = event.path, None
                resume_data.part = event.part
                if resume_data.files and download.store:
                    resume_data.files = sorted({*resume_data.files, *download.store.chosen})
                self._owner.advanced(now)
            case events.Failed():
                self.stop(now)
                self.error, self.failed_at = event.message, now

    def recap(self) -> list[Event]:
        """Whether it is saved is known even after a restart, and may have changed since it was said."""
        said: list[Event] = [event for event in super().recap() if not isinstance(event, events.Saved)]
        saved = self.resume_data.saved
        return said + ([events.Saved(str(self._uri), saved, self.resume_data.part)] if saved else [])

    def activity(self, now: float) -> dict[str, Any]:
        download = self._download
        if download is None:
            return {"state": "looking", "waiting": self._absence}
        if self.resume_data.saved and download.seeding:
            return {"state": "seeding"} | download.seeding.status(now)
        choosing = self.resume_data.files == [] and not self.resume_data.only
        state = "looking" if not download.manifest else "choosing" if choosing else "downloading"
        return {"state": state} | download.status(now)

    def held(self) -> Collection[int]:
        return self._download.held if self._download and self._download.store else self._held

    def reader(self, now: float) -> ParcelReader | None:
        if self._download and self._download.store:
            return self._queue, self._download.store.read
        if self.running or self.under_repair:
            return None  # the download is about to open its store
        self._visit_timer.set(now + VISIT_TIME)
        return self._queue, lambda piece: self._visit().read(piece)

    def _seek_claim(self, now: float) -> None:
        insisted, self._insisted = self._insisted, False
        self._run(self._queue, partial(self._claim_or_explain, insisted), self._on_sought)

    def _look_again(self, now: float) -> None:
        def looked(staged: bool, now: float) -> None:
            if staged and self.resume_data.saved:
                self.stop(now)  # to wait its turn, as the disk may have brought back thousands
                self._owner.advanced(now)
            else:
                self._seek_claim(now)

        self._run(self._queue, self._is_staged, looked)

    def _on_sought(self, found: tuple[Destination, str, bool] | str, now: float) -> None:
        resume_data = self.resume_data
        if isinstance(found, str):
            absence = {"stage": "disk", "cause": found, "retry_s": LOOK_AGAIN}
            self._claim_timer.set(now + LOOK_AGAIN)
            if absence != self._absence:
                self._absence = absence
                self.report(events.Waiting("disk", found, LOOK_AGAIN, resume_data.link))
                self._owner.advanced(now)
            return
        destination, resume_data.mount, staged = found
        self._absence, self._insisted = None, False
        if not staged:
            resume_data.verified_bytes, resume_data.saved = 0, None
        self._on_claimed(destination, now)

    def _on_claimed(self, destination: Destination, now: float) -> None:
        resume_data = self.resume_data
        self._host.run(self._queue, self._hand_over, ignore)
        self._download = self._owner.user.get(
            self._uri,
            destination,
            now,
            seed=resume_data.seed,
            circuits=resume_data.circuits,
            files=resume_data.files,
            task=self.id,
        )

    def _on_matched(self, matches: dict[str, list[int]], now: float) -> None:
        self.resume_data.only = []
        if unmatched := [pattern for pattern, files in matches.items() if not files]:
            self.fail(
                f"no file of {self.resume_data.name} matches {unmatched[0]!r}; list them with `files`", now
            )
        else:
            self.choose([file for files in matches.values() for file in files], now)

    def _release(self, now: float) -> None:
        self._host.run(self._queue, self._drop_claim, ignore, ignore)

    # The rest runs on the queue.

    def _is_staged(self) -> bool:
        return system.native(Path(self.resume_data.path, STAGING, staging_name(self._uri))).exists()

    def _is_superseded(self) -> bool:
        name = self.resume_data.name
        latest = saved_at(below(Path(self.resume_data.path), name)) if name else None
        return bool(latest and latest.manifest.uri != self._uri)

    def _claim_or_explain(self, insisted: bool) -> tuple[Destination, str, bool] | str:
        """The claim, its mount point and whether it was there already; or else what is being waited for."""
        resume_data, folder = self.resume_data, Path(self.resume_data.path)
        mount, staged = mount_point(folder), self._is_staged()
        if not staged:
            if resume_data.mount not in (None, mount):
                return (
                    f"it was being saved to the disk at {resume_data.mount}, where {folder} no longer leads. "
                    "Nothing is lost: reconnect its disk, or remove this download to get it elsewhere"
                )
            if cause := self._owner.storage.missing_disk(folder):
                return cause
            if resume_data.verified_bytes and not insisted and self._is_superseded():
                return f"another edition has taken its place. Forget this one: lanternfish remove {self.id}"
            # An emptied folder cannot be told from another disk in the same place, so its owner decides.
            if resume_data.verified_bytes and not (
                insisted or (resume_data.name and system.native(below(folder, resume_data.name)).exists())
            ):
                return (
                    f"what had been fetched has gone from {folder}: reconnect its disk or put it back. "
                    f"To begin again there: lanternfish resume {resume_data.id}"
                )
        self._owner.storage.remember_disk(folder)
        return self._take_claim(begin=not staged), mount, staged

    def _take_claim(self, begin: bool = False) -> Destination:
        self._drop_claim()
        self._claim = Destination(
            self._uri, Path(self.resume_data.path), begin=begin, replace=self.resume_data.replace
        )
        return self._claim

    def _hand_over(self) -> None:
        self._claim = None

    def _drop_claim(self) -> None:
        claim, self._claim, self._store = self._claim, None, None
        if claim:
            claim.close()

    def _visit(self) -> PieceStore:
        if self._store is None:
            claim = self._take_claim()
            if (manifest := claim.stored_manifest()) is None:
                raise StoreError("nothing of this collection is stored")
            self._store = claim.open(manifest, self.resume_data.files)
        return self._store


def _match(manifest: Manifest, patterns: list[str]) -> dict[str, list[int]]:
    """A pattern names a file or a folder inside the collection, and may hold wildcards."""
    paths = ["/".join(file.path) for file in manifest.files]
    return {
        pattern: [
            index
            for index, path in enumerate(paths)
            if f"{path}/".startswith(f"{pattern.rstrip('/')}/") or fnmatchcase(path, pattern)
        ]
        for pattern in patterns
    }
