"""The requests that only a daemon answers, and that the library does not store."""

from typing import Annotated, Literal

import msgspec

from lanternfish.library import requests
from lanternfish.library.requests import NonNegativeCount, Request


class ListTransfers(Request, tag="list", frozen=True):
    """An API request for the node's state, and for a summary of each transfer that matches the filters."""

    search: str = ""
    kind: Literal["get", "share", "publish", "mirror"] | None = None
    # Whether to list only what is damaged or scarce.
    at_risk: bool = False
    limit: NonNegativeCount | None = None


class SummariseTransfer(Request, tag="summary", frozen=True):
    """An API request for the summary of one transfer."""

    id: str


class ShowTransfer(SummariseTransfer, tag="show", frozen=True):
    """An API request for one transfer's summary, with its rate history, circuits and map of pieces."""


class FollowTransfer(SummariseTransfer, tag="follow", frozen=True):
    """An API request for a stream of one transfer's events."""

    # From the summary with which the request was answered.
    round: Annotated[int, msgspec.Meta(ge=0, le=1 << 53)] | None = None


class ListTransferFiles(SummariseTransfer, tag="files", frozen=True):
    """An API request for one page of a collection's file list."""

    indices: list[NonNegativeCount] | None = None
    search: str = ""
    offset: NonNegativeCount = 0
    limit: NonNegativeCount = 1000
    described_by: str | None = None  # A followed catalogue, whose descriptions of the files are wanted too.


class FetchPreview(Request, tag="picture", frozen=True):
    """An API request for a small copy of one picture, which the catalogue's publisher has made."""

    link: str
    catalogue: str
    index: NonNegativeCount
    kind: Literal["thumbnail", "large"]


class InspectLink(Request, tag="look", frozen=True):
    """An API request for a collection's name and size. It fetches the manifest, but starts no download."""

    link: str
    patience: Annotated[float, msgspec.Meta(ge=0, le=30)] = 2
    catalogue: str | None = None  # The catalogue in which the user found the link.


class FindEarlierEdition(Request, tag="earlier_edition", frozen=True):
    """An API request for the download that a followed catalogue has replaced with this link."""

    link: str


class CiteLink(Request, tag="cite", frozen=True):
    """An API request for a link to a place. It is a lasting one if a catalogue and a name are given."""

    link: str
    catalogue: str | None = None
    name: str | None = None
    path: str | None = None
    start: NonNegativeCount | None = None
    collection_id: str | None = None  # By default, that of the held entry with this link and this name.


class ShowUsage(Request, tag="usage", frozen=True):
    """An API request for how much of each published collection has been served."""


class ListCatalogues(Request, tag="catalogues", frozen=True):
    """An API request for the catalogues to which the user subscribes."""


class CountSeeders(Request, tag="count_seeders", frozen=True):
    """An API request to count the seeders of a catalogue's collections, or of those that this node seeds."""

    catalogue: str | None = None
    again: bool = False  # Whether even recent counts are repeated.


class CompleteFolderPath(Request, tag="folders", frozen=True):
    """An API request for the local folders whose paths start with a prefix, for autocompletion."""

    prefix: str = ""


class BrowseFolder(Request, tag="browse", frozen=True):
    """An API request for the contents of a local folder."""

    path: str = "~"


class PreviewShare(requests.RequestWithExclusionRules, tag="preview", frozen=True):
    """An API request for the files that sharing a path would publish, and those it would leave out."""

    path: str


class DescribeKey(Request, tag="key", frozen=True):
    """An API request for the fingerprint and backup status of the key that signs the user's catalogue."""


class ListPublishedPaths(Request, tag="published_paths", frozen=True):
    """An API request for the paths that the catalogue lists or is about to. It reads none of them."""


class ReadInvitation(Request, tag="invitation", frozen=True):
    """An API request to decode an invitation without accepting it."""

    text: str


class ShowRepairPlan(Request, tag="plan", frozen=True):
    """An API request for the repairs that a path's latest check has left to a person's confirmation."""

    path: str


class ListUnsoundFiles(Request, tag="unsound", frozen=True):
    """An API request for the names of the files that did not pass a path's latest check."""

    path: str


class StopRepairs(Request, tag="stop_repairs", frozen=True):
    """An API request to stop waiting for sound copies of a transfer's damaged files."""

    id: str


class ShowSettings(Request, tag="settings", frozen=True):
    """An API request for the current settings."""
