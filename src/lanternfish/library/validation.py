"""Validates the paths and links in a request before anything is changed. Each check raises Refused."""

import contextlib
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from lanternfish.library.requests import FixityCheckOptions
from lanternfish.manifest import ShareUri
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.store import StoreError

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
    return _spelled(ShareUri.parse, text)


def normalise_catalogue_link(text: str) -> str:
    # Imported here, so that downloads that use no catalogue start faster.
    from lanternfish.archive.pointer import CatalogueUri

    return _spelled(CatalogueUri.parse, text)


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


def _spelled(parse: Callable[[str], object], text: str) -> str:
    try:
        return str(parse(text))
    except ValueError as error:
        raise Refused(format_as_sentence(str(error))) from None
