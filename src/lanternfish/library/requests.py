"""What a person can ask for.

The command line, the page and the Python interface all make these objects, and the database stores them.
A request's tag is its method in the daemon's API (docs/api.md), and its fields are the parameters.
"""

from typing import Annotated, Literal

import msgspec

from lanternfish.archive.dublin_core import DublinCore
from lanternfish.runtime.control_socket import MAX_FIXED_CIRCUITS
from lanternfish.runtime.units import MAX_DURATION_S, MAX_SIZE
from lanternfish.store import UNCHANGED_RULES, SelectionRules

Count = Annotated[int, msgspec.Meta(ge=0, le=1 << 32)]
Files = Annotated[list[Count], msgspec.Meta(min_length=1)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_DURATION_S)]
Rate = Annotated[float, msgspec.Meta(ge=10_000, le=MAX_SIZE)]  # less would be a mistake in the unit
Traffic = Annotated[int, msgspec.Meta(ge=1_000_000, le=MAX_SIZE)]
Visibility = Literal["public", "hidden"]


class Request(
    msgspec.Struct, frozen=True, tag_field="method", forbid_unknown_fields=True, omit_defaults=True
):
    """The base of all requests."""

    def __repr__(self) -> str:
        """Leaves out links and names, which must stay out of logs."""
        return f"<{type(self).__name__}>"


class WithRules(Request, tag="rules", frozen=True, kw_only=True):
    """Says what to leave out of a collection. A field that is None keeps the path's last choice."""

    hidden: bool | None = None
    exclude: tuple[str, ...] | None = None
    skip_bad_names: bool | None = None

    @property
    def rules(self) -> SelectionRules:
        return SelectionRules(self.hidden, self.exclude, self.skip_bad_names)


class Description(DublinCore, frozen=True, forbid_unknown_fields=True):
    """What a publisher states about a collection. A field that is None keeps the last choice."""

    cover: str | None = None  # the path of a picture inside the collection


class VerifyOptions(Request, tag="options", frozen=True, kw_only=True):
    """Says how a fixity check is made."""

    repair: bool = True
    insist: bool = False  # on repairing even what looks like a deliberate change
    accept: bool = False
    patience: Seconds = 600
    log: str | None = None  # instead of the home's

    @property
    def options(self) -> "VerifyOptions":
        return VerifyOptions(**{name: getattr(self, name) for name in VerifyOptions.__struct_fields__})


# These four begin a transfer, or ask again for one that exists.


class Get(Request, tag="get", frozen=True):
    """Downloads a collection into the folder `to`."""

    link: str
    to: str
    files: list[Count] | None = None  # None is all of them. While it is empty, only their list is fetched
    only: list[str] = []  # patterns, which join `files` once the list of files has arrived
    seed: bool = False
    circuits: Annotated[int, msgspec.Meta(ge=1, le=MAX_FIXED_CIRCUITS)] | None = None
    replace: str | None = None  # the name of the download in `to` of which this is a new edition


class Share(WithRules, tag="share", frozen=True):
    """Gives out a link to a file or folder as it is now."""

    path: str
    public: bool = False
    exclude_as_is: bool = False  # the patterns have been resolved and checked already
    confirm: str | None = None  # the code of a question that the same request was refused with


class Publish(WithRules, tag="publish", frozen=True):
    """Signs a new edition of the home's catalogue, which lists these paths as they are now."""

    paths: list[str] = []
    title: str | None = None
    publisher: str | None = None
    descriptions: dict[str, str | Description] = {}  # by path. Text alone is the element `description`
    choices: dict[str, WithRules] = {}  # for paths that have rules of their own
    public: bool = False
    exclude_as_is: bool = False
    confirm: str | None = None
    # The rest are turned into `paths` and `descriptions` before the request is stored.
    keep: bool = False  # whether to list all that the last edition listed, too
    subfolders: list[str] = []  # each subfolder of these is listed
    without: list[str] = []
    csv: str | None = None  # the text of a file of descriptions


class Mirror(Request, tag="mirror", frozen=True):
    """Keeps and seeds copies of what a catalogue lists, within `disk` bytes if that is given."""

    link: str
    to: str
    public: bool = False
    disk: Annotated[int, msgspec.Meta(ge=1, le=MAX_SIZE)] | None = None


class ShareAll(Request, tag="share_all", frozen=True):
    """Shares several paths, or none of them if any is refused."""

    shares: Annotated[list[Share], msgspec.Meta(min_length=1)]


TransferRequest = Get | Share | Publish | Mirror


def visibility_of(request: TransferRequest) -> Visibility | None:
    """How a transfer seeds, if it does."""
    if isinstance(request, Get):
        return "hidden" if request.seed else None
    return "public" if request.public else "hidden"


def rules_by_path(request: Share | Publish) -> dict[str, SelectionRules]:
    """The paths that a request gives out, each with the rules that the request states for it."""
    if isinstance(request, Share):
        return {request.path: request.rules}
    own = {path: choice.rules for path, choice in request.choices.items()}
    return {path: own.get(path, UNCHANGED_RULES).beside(request.rules) for path in request.paths}


# These change a transfer. The daemon also accepts a collection's name or link as the `id`.


class Choose(Request, tag="choose", frozen=True):
    """Adds files to a download. None adds all of them."""

    id: str
    files: Files | None


class Pause(Request, tag="pause", frozen=True):
    """Stops a transfer until it is resumed."""

    id: str


class Resume(Request, tag="resume", frozen=True):
    """Goes on with a transfer that was paused or has failed."""

    id: str


class Remove(Request, tag="remove", frozen=True):
    """Forgets a transfer. With `discard`, an unfinished download's data is deleted."""

    id: str
    discard: bool = False


TransferChange = Choose | Pause | Resume | Remove


# These change other choices.


class Verify(VerifyOptions, tag="verify", frozen=True):
    """Has the daemon check collections: soon, or at intervals of `every`. An interval of 0 ends that."""

    id: str | None = None
    paths: list[str] = []
    every: Seconds | None = None


class Subscribe(Request, tag="subscribe", frozen=True):
    """Follows a catalogue, and looks for its newest edition."""

    link: str


class Unsubscribe(Request, tag="unsubscribe", frozen=True):
    """Forgets a catalogue, and which of its editions have been seen."""

    link: str


class Join(Request, tag="join", frozen=True):
    """Accepts the invitation whose link is in `text`: joins its network, and follows its catalogues."""

    text: str


class Configure(Request, tag="configure", frozen=True):
    """Changes the settings that it names. A limit of None is no limit."""

    folder: str | msgspec.UnsetType = msgspec.UNSET
    download_limit: Rate | msgspec.UnsetType | None = msgspec.UNSET
    upload_limit: Rate | msgspec.UnsetType | None = msgspec.UNSET
    monthly_limit: Traffic | msgspec.UnsetType | None = msgspec.UNSET
    seed: bool | msgspec.UnsetType = msgspec.UNSET  # turning it off also ends the seeding of every download
    at_login: bool | msgspec.UnsetType = msgspec.UNSET


class BackUpKey(Request, tag="back_up_key", frozen=True):
    """Copies the catalogue's key into a folder."""

    folder: str


# These last only while somebody waits for them, and so are never stored.


class ListFiles(Request, tag="list_files", frozen=True):
    """Fetches a collection's list of files."""

    link: str


class FetchCopies(Request, tag="fetch_copies", frozen=True):
    """Fetches some files into a folder, and gives up after `patience` seconds without progress."""

    link: str
    folder: str
    files: Files
    patience: Seconds


class UpdateCatalogues(Request, tag="update_catalogues", frozen=True):
    """Fetches the newest edition of each catalogue."""

    links: list[str]
    patience: Seconds | None = None


class Inspect(VerifyOptions, tag="inspect", frozen=True):
    """Checks one collection, and repairs it if need be."""

    path: str


OneShotRequest = ListFiles | FetchCopies | UpdateCatalogues
