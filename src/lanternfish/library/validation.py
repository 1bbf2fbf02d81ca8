"""Validates the paths and links in a request before anything is changed. A failed check raises Refused."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from lanternfish import system
from lanternfish.library.exclusion_rules import EffectiveExclusionRules
from lanternfish.library.requests import DownloadRequest, FixityCheckOptions
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import ShareUri, shown
from lanternfish.manifest.citation import Citation
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.store import STAGING_FOLDER, StoreError, staging_folder_name
from lanternfish.store.selection import join_truncated

LITERAL_NAME_PREFIX = "/"  # A pattern of `only` that begins so has no wildcards.

LinkT = TypeVar("LinkT")
FixityOptionsT = TypeVar("FixityOptionsT", bound=FixityCheckOptions)


def absolute_path(text: str) -> str:
    # ValueError means that the text has characters that no path can contain.
    with contextlib.suppress(ValueError):
        path = os.path.expanduser(text)
        if os.path.isabs(path) and b"\0" not in os.fsencode(path):
            return os.path.normpath(path)
    raise Refused(f"Give a whole path, such as {Path.home() / 'Archive'}.")


def require_readable_path(text: str) -> str:
    if not os.access(path := absolute_path(text), os.R_OK):
        raise Refused(f"{path} is missing or unreadable. Give the path of a file or folder.")
    return path


def normalise_share_link(text: str) -> str:
    if not isinstance(uri := parse_citation(text).collection, ShareUri):
        raise Refused("This link follows a catalogue's editions. Give the link of one edition here.")
    return str(uri)


def with_exact_link(request: DownloadRequest) -> DownloadRequest:
    """Turns the file or folder that a download's link may name into the download's selection."""
    if (path := parse_citation(request.link).path) and (request.only or request.files):
        raise Refused("This link names a file or folder already, so no others can be chosen with it.")
    only = [LITERAL_NAME_PREFIX + path] if path and request.files is None else request.only
    return replace(request, link=normalise_share_link(request.link), only=only)


def parse_citation(text: str) -> Citation:
    return _parsed(Citation.find, text)


def normalise_catalogue_link(text: str) -> str:
    # Imported here, so that downloads that use no catalogue start faster.
    from lanternfish.archive.pointer import CatalogueUri

    return str(_parsed(CatalogueUri.find, text))


def with_absolute_log_path(options: FixityOptionsT) -> FixityOptionsT:
    return replace(options, log=options.log and absolute_path(options.log))


def format_as_sentence(text: str) -> str:
    return f"{text[:1].upper()}{text[1:]}."


@contextlib.contextmanager
def errors_as_refusals() -> Iterator[None]:
    """Converts storage and disk errors into Refused, with a message for the user."""
    try:
        yield
    except StoreError as error:
        raise Refused(str(error)) from None
    except OSError as error:
        raise Refused(describe_os_error(error)) from None


def _parsed(parse: Callable[[str], LinkT], text: str) -> LinkT:
    try:
        return parse(text)
    except ValueError as error:
        raise Refused(format_as_sentence(str(error))) from None


def refuse_if_excluded_by_parent(root: str, rules: EffectiveExclusionRules) -> None:
    """Raises Refused if the whole path is covered by an exclusion of a shared folder that contains it."""
    for outer, pattern in rules.barred_by:
        raise Refused(
            f"{shown(root)} is excluded from {shown(outer)}, by '{shown(pattern)}'. Leave it off the list of"
            " paths. To share it anyway, state its own exclusions again, with --lift-exclusions"
        )


def has_staging_folder(request: DownloadRequest) -> bool:
    """Whether a download's staging folder exists in its destination."""
    return system.to_long_path_form(
        Path(request.to, STAGING_FOLDER, staging_folder_name(ShareUri.parse(request.link)))
    ).exists()


def refusal_after_withdrawal(refusal: Refused, names: Sequence[str]) -> Refused:
    """Makes a refusal say which files were withdrawn all the same, unless it says so already."""
    if not names or refusal.reason == "withdrawn":
        return refusal
    listed = join_truncated([*map(shown, names)], MAX_NAMES_SHOWN)
    message = f"These files are no longer served: {listed}. As for the rest of the request: {refusal}"
    return Refused(message, "withdrawn", refusal.code)
