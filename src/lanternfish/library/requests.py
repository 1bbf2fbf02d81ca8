"""The requests that a user can make, as typed objects.

The command line, the web page and the Python interface all create these objects, and the database stores
them. A request's tag is its method name in the daemon's API (docs/api.md), and its fields are the parameters.
"""

from typing import Annotated, Literal, Self

import msgspec

from lanternfish.archive.dublin_core import DublinCore
from lanternfish.runtime.control_socket import MAX_FIXED_CIRCUITS
from lanternfish.runtime.units import MAX_PARSED_DURATION_S, MAX_PARSED_SIZE_BYTES, MIN_RATE_LIMIT_BYTES_PER_S
from lanternfish.store import KEEP_STORED_RULES, FileSelectionRules, PartialCopySize

NonNegativeCount = Annotated[int, msgspec.Meta(ge=0, le=1 << 32)]
FileIndexes = Annotated[list[NonNegativeCount], msgspec.Meta(min_length=1)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_PARSED_DURATION_S)]
# A rate limit in bytes per second. A value below the minimum is probably a mistake in the unit.
BytesPerSecond = Annotated[float, msgspec.Meta(ge=MIN_RATE_LIMIT_BYTES_PER_S, le=MAX_PARSED_SIZE_BYTES)]
# The permissions that new files do not get. None stands for those of the process that makes the files.
Umask = Annotated[int, msgspec.Meta(ge=0, le=0o777)] | None
BytesPerMonth = Annotated[int, msgspec.Meta(ge=1_000_000, le=MAX_PARSED_SIZE_BYTES)]
SeederVisibility = Literal["public", "hidden"]
Moves = tuple[tuple[str, str], ...]  # Where each folder or file was, and where it is now.


class Request(
    msgspec.Struct, frozen=True, tag_field="method", forbid_unknown_fields=True, omit_defaults=True
):
    """The base class of all API requests."""

    def __repr__(self) -> str:
        """Omits the fields, because links and file names must stay out of logs."""
        return f"<{type(self).__name__}>"


class RequestWithExclusionRules(Request, tag="rules", frozen=True, kw_only=True):
    """A request's settings for which files to leave out. A field that is None keeps its stored value."""

    hidden: bool | None = None
    exclude: tuple[str, ...] | None = None
    skip_bad_names: bool | None = None
    lift_exclusions: bool = False  # Whether `exclude` replaces the earlier patterns, to which it would add.

    @property
    def selection_rules(self) -> FileSelectionRules:
        exclude = ("", *(self.exclude or ())) if self.lift_exclusions else self.exclude
        return FileSelectionRules(self.hidden, exclude, self.skip_bad_names)

    def with_rules(self, rules: FileSelectionRules) -> Self:
        return msgspec.structs.replace(
            self,
            hidden=rules.hidden,
            exclude=tuple(filter(None, rules.exclude or ())) or None,
            skip_bad_names=rules.skip_bad_names,
            lift_exclusions=rules.clears_exclusions,
        )


class CollectionDescription(DublinCore, frozen=True, forbid_unknown_fields=True):
    """The metadata that a publisher enters for a collection. A field that is None keeps its stored value."""

    cover: str | None = None  # The path, inside the collection, of the picture from which to make the cover.


class FixityCheckOptions(Request, tag="options", frozen=True, kw_only=True):
    """The options of a fixity check, such as whether to repair the damage that it finds."""

    repair: bool = True
    # Patterns of the files for the plan to include. By default, it has only those that look corrupted.
    only: tuple[str, ...] = ()
    confirm: tuple[str, ...] = ()  # The codes of the plans, or of single files in them, to apply.
    accept: bool = False
    # If given, `accept` applies only to these files, whose changes the user has been shown.
    seen: tuple[str, ...] | None = None
    patience: Seconds = 600
    log: str | None = None  # The path of the fixity log, if it is not the default one in the home.
    umask: Umask = None

    def __post_init__(self) -> None:
        if (self.only or self.confirm) and (self.accept or not self.repair):
            raise ValueError("`only` and `confirm` are for a repair, so they need `repair` and not `accept`")

    @property
    def to_fixity_options(self) -> "FixityCheckOptions":
        return FixityCheckOptions(
            **{name: getattr(self, name) for name in FixityCheckOptions.__struct_fields__}
        )


# The next four requests each start a transfer, or renew an existing one.


class DownloadRequest(Request, tag="get", frozen=True):
    """Downloads a collection into the folder `to`."""

    link: str
    to: str
    # The indexes of the files to download. None means all files, and an empty list fetches only the manifest.
    files: list[NonNegativeCount] | None = None
    # File name patterns, whose matches are added to `files` once the manifest has arrived.
    only: list[str] = []
    seed: bool = False
    circuits: Annotated[int, msgspec.Meta(ge=1, le=MAX_FIXED_CIRCUITS)] | None = None
    # The name of an earlier download in the `to` folder, which this one replaces as a new edition.
    replace: str | None = None
    # Has the library fill in `replace`. A collection that turns out to have another name replaces nothing.
    update: bool = False
    # Says that nobody is waiting. The latest request for a download decides this for all of them.
    background: bool = False
    public: bool = False  # Seeds without hiding this machine's address.
    umask: Umask = None


class WaitingRequest(msgspec.Struct, frozen=True, omit_defaults=True):
    """A request for a download, which waits for the ones before it. Its fields are those of `Transfer`."""

    round: int
    request: DownloadRequest
    replaces_edition: str | None = None


class RequestResult(msgspec.Struct, frozen=True, omit_defaults=True):
    """How the request of one round has ended: with an error, or with a download saved at a path."""

    round: int = 0
    error: str | None = None
    saved: str | None = None
    part: PartialCopySize | None = None

    def __repr__(self) -> str:
        return f"<RequestResult of round {self.round}>"  # File names must stay out of logs.


class ShareRequest(RequestWithExclusionRules, tag="share", frozen=True):
    """Issues a link for the current contents of a file or folder, and seeds it."""

    path: str
    public: bool = False
    # Patterns that match no file are otherwise refused, since a mistyped one would give out a private file.
    exclude_as_is: bool = False  # True if the caller has already resolved and checked the exclusion patterns.
    # The confirmation code from an earlier refusal that listed possibly private files.
    confirm: str | None = None
    all_new_files: bool = False  # See `review.py`. It is cleared before the request is stored.
    # False if a person will read the notice. Only then does the link accept an excluded file's deletion.
    unattended: bool = True
    add: tuple[str, ...] = ()  # The paths of the new, edited or missing files whose change is meant.
    moved: Moves = ()  # See `moves.py`.


class PublishCatalogueRequest(RequestWithExclusionRules, tag="publish", frozen=True):
    """Signs a new edition of the user's catalogue, which lists the current contents of these paths."""

    paths: list[str] = []
    title: str | None = None
    publisher: str | None = None
    # Metadata by the path of a collection, or of a file in one. A string sets only the element `description`.
    descriptions: dict[str, str | CollectionDescription] = {}
    # What `descriptions` and `csv` have said of each collection's files, packed like a companion's part.
    described_files: dict[str, bytes] = {}
    choices: dict[
        str, RequestWithExclusionRules
    ] = {}  # Exclusion rules that apply to individual paths, by path.
    public: bool = False
    # `ShareRequest.exclude_as_is` explains this switch.
    exclude_as_is: bool = False
    confirm: str | None = None
    all_new_files: bool = False
    unattended: bool = True
    add: tuple[str, ...] = ()
    moved: Moves = ()
    drop_unnamed: bool = False  # Lets the last edition's collections that are not named leave the catalogue.
    left_out: list[str] = []  # What `without` has named. From then on, new files need a confirmation.
    # Links of earlier editions that mirrors may go on serving, and those that they no longer may. Remembered.
    allow_editions: list[str] = []
    end_editions: list[str] = []
    lasting_names: dict[str, str] = {}  # The name for a path's lasting link, even if another has had it.
    lasting_ids: dict[str, str] = {}  # From each of the `lasting_names` that was given as a whole link.
    # For each path that `csv` described with an exported row, its line and the name in its lasting link.
    exported_rows: dict[str, tuple[int, str]] = {}
    kept_from: tuple[int, list[str]] | None = None  # The edition's number, and the paths that `keep` added.
    # The remaining fields are expanded into `paths` and `descriptions` before the request is stored.
    keep: bool = False  # Whether to also list every collection of the last edition.
    subfolders: list[str] = []  # Folders whose subfolders are each listed as a collection.
    without: list[str] = []
    csv: str | None = None  # The text of a CSV file with one row of metadata for each collection.


class ExcludeFiles(Request, tag="exclude", frozen=True):
    """Adds exclusions to a path at once, without sharing it."""

    path: str
    exclude: tuple[str, ...] = ()
    hidden: Literal[False] | None = None  # False withdraws the hidden files that the path has given out.
    whole: bool = False  # Takes a listed collection down, as a publication's `without` does.


class MoveCollections(Request, tag="move", frozen=True):
    """Says where collections have been moved or renamed to, without giving anything out."""

    moved: Moves


class MirrorCatalogueRequest(Request, tag="mirror", frozen=True):
    """Downloads and seeds the collections that a catalogue lists, using at most `disk` bytes if given."""

    link: str
    to: str
    public: bool = False
    disk: Annotated[int, msgspec.Meta(ge=1, le=MAX_PARSED_SIZE_BYTES)] | None = None
    keep: tuple[str, ...] = ()  # The names of the collections that it takes first, and never gives up.
    umask: Umask = None


class PruneMirror(Request, tag="prune", frozen=True):
    """Shows a mirror's old copies. With their code, it deletes their duplicates and the files in `also`."""

    link: str
    to: str
    confirm: str | None = None
    also: tuple[str, ...] = ()


class SharePathsRequest(Request, tag="share_all", frozen=True):
    """Shares several paths, or none of them if any is refused."""

    shares: Annotated[list[ShareRequest], msgspec.Meta(min_length=1)]


TransferRequest = DownloadRequest | ShareRequest | PublishCatalogueRequest | MirrorCatalogueRequest


def seeder_visibility_of(request: TransferRequest) -> SeederVisibility | None:
    """Returns whether a transfer seeds as "public" or "hidden", or None if it does not seed."""
    if isinstance(request, DownloadRequest) and not request.seed:
        return None
    return "public" if request.public else "hidden"


def states_exclusions(request: ShareRequest | PublishCatalogueRequest) -> bool:
    own = request.choices.values() if isinstance(request, PublishCatalogueRequest) else ()
    return any(any(one.exclude or ()) for one in (request, *own))


def states_no_hidden(request: ShareRequest | PublishCatalogueRequest) -> bool:
    own = request.choices.values() if isinstance(request, PublishCatalogueRequest) else ()
    return any(one.hidden is False for one in (request, *own))


def takes_something_back(request: ShareRequest | PublishCatalogueRequest) -> bool:
    """Whether a request may restrict what was given out. Even a refused request does that."""
    is_narrower = isinstance(request, PublishCatalogueRequest) and bool(
        request.end_editions or request.without or request.left_out
    )
    return is_narrower or states_exclusions(request) or states_no_hidden(request)


def exclusion_rules_by_path(request: ShareRequest | PublishCatalogueRequest) -> dict[str, FileSelectionRules]:
    """Returns the paths that a request shares, each with the exclusion rules that it states for that path."""
    paths = [request.path] if isinstance(request, ShareRequest) else request.paths
    return {path: exclusion_rules_for_path(request, path) for path in paths}


def exclusion_rules_for_path(
    request: ShareRequest | PublishCatalogueRequest, path: str
) -> FileSelectionRules:
    if isinstance(request, ShareRequest):
        return request.selection_rules
    own = request.choices[path].selection_rules if path in request.choices else KEEP_STORED_RULES
    return own.combined_with_general(request.selection_rules)


# The next requests change an existing transfer. The daemon also accepts a collection's name or link as the
# `id`.


class AddFilesToDownload(Request, tag="choose", frozen=True):
    """Adds files to an existing download's selection. If `files` is None, all files are added."""

    id: str
    files: FileIndexes | None


class PauseTransfer(Request, tag="pause", frozen=True):
    """Stops a transfer until it is resumed."""

    id: str


class ResumeTransfer(Request, tag="resume", frozen=True):
    """Resumes a transfer that was paused or has failed."""

    id: str


class PrioritiseDownload(Request, tag="prioritise", frozen=True):
    """Moves a download ahead of the others or behind them, and into the background or out of it."""

    id: str
    place: Literal["first", "last"] | None = None
    background: bool | None = None


class RemoveTransfer(Request, tag="remove", frozen=True):
    """Removes a transfer from the list. With `discard`, an unfinished download's data is deleted."""

    id: str
    discard: bool = False


TransferChange = AddFilesToDownload | PauseTransfer | ResumeTransfer | PrioritiseDownload | RemoveTransfer


# The next requests change schedules, subscriptions and settings.


class ScheduleFixityChecks(FixityCheckOptions, tag="verify", frozen=True):
    """Schedules fixity checks in the daemon: once, or every `every` seconds. Zero cancels the schedule."""

    id: str | None = None
    paths: list[str] = []
    every: Seconds | None = None
    # Whether a path that already has a schedule keeps its options, for a caller that offers only the
    # interval.
    keep_options: bool = False
    moved: Moves = ()


class SubscribeToCatalogue(Request, tag="subscribe", frozen=True):
    """Subscribes to a catalogue, and fetches its newest edition."""

    link: str
    only_followed: bool = False  # Whether only to look for a new edition of a catalogue that is followed.


class UnsubscribeFromCatalogue(Request, tag="unsubscribe", frozen=True):
    """Unsubscribes from a catalogue, and forgets which of its editions have been seen."""

    link: str


class ServeHeldEdition(Request, tag="serve_edition", frozen=True):
    """Lets mirrors and gateways serve the home's edition of a catalogue, although a newer one is lacking."""

    link: str
    edition: int  # Its date, as `catalogues` gives it.


class JoinByInvitation(Request, tag="join", frozen=True):
    """Accepts the invitation whose link is in `text`: joins its network, and follows its catalogues."""

    text: str


class NameMirror(Request, tag="name_mirror", frozen=True):
    """Makes the user's catalogue rely on the mirror of this name, or with `forget`, no longer."""

    name: str
    label: Annotated[str, msgspec.Meta(max_length=200)] = ""
    forget: bool = False


class ChangeSettings(Request, tag="configure", frozen=True):
    """Changes the settings whose fields are set. A limit of None means unlimited."""

    folder: str | msgspec.UnsetType = msgspec.UNSET
    language: Literal["en", "es", "fr", "pt", "ar"] | msgspec.UnsetType | None = msgspec.UNSET
    download_limit: BytesPerSecond | msgspec.UnsetType | None = msgspec.UNSET
    upload_limit: BytesPerSecond | msgspec.UnsetType | None = msgspec.UNSET
    monthly_limit: BytesPerMonth | msgspec.UnsetType | None = msgspec.UNSET
    # Whether to seed downloads. Turning this off also stops the seeding of all existing downloads.
    seed: bool | msgspec.UnsetType = msgspec.UNSET
    # Whether to do that publicly. Turning this off stops the seeding of the downloads that are public.
    public: bool | msgspec.UnsetType = msgspec.UNSET
    at_login: bool | msgspec.UnsetType = msgspec.UNSET


class BackUpCatalogueKey(Request, tag="back_up_key", frozen=True):
    """Copies the secret key of the user's catalogue into a folder, as a backup."""

    folder: str
    before_publishing: tuple[str, ...] = ()  # The paths of a first edition. The key is then made if need be.


# The next requests run only while a command waits for them, and are never stored.


class ListFiles(Request, tag="list_files", frozen=True):
    """Fetches a collection's list of files."""

    link: str


class LookUpCollection(Request, tag="look_up_collection", frozen=True):
    """Follows the catalogue that a lasting link names, and finds the collection's present link."""

    link: str
    patience: Seconds | None = None


class FetchReplacementFiles(Request, tag="fetch_copies", frozen=True):
    """Downloads replacements for damaged files. It gives up after `patience` seconds without progress."""

    link: str
    folder: str
    files: FileIndexes
    patience: Seconds


class UpdateCatalogues(Request, tag="update_catalogues", frozen=True):
    """Fetches the newest edition of each catalogue."""

    links: list[str]
    patience: Seconds | None = None
    only_followed: bool = False  # Otherwise the request also subscribes.


class CheckFixityNow(FixityCheckOptions, tag="inspect", frozen=True):
    """Checks one collection for damage immediately, and repairs it if necessary."""

    path: str
    moved: Moves = ()
    listing: str | None = None  # From an earlier node. While the files still give it, `seen` does not apply.


OneShotRequest = ListFiles | LookUpCollection | FetchReplacementFiles | UpdateCatalogues
