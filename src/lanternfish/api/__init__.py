"""Lanternfish for Python programs. docs/python.md shows how to use it.

These names are kept stable. The rest of the package is not.
"""

from lanternfish.api.directory import Directory
from lanternfish.api.lanternfish import Lanternfish
from lanternfish.api.remote_file import RemoteFile
from lanternfish.api.results import CatalogueInfo, CheckResult, CollectionInfo, FileInfo, FileMatch
from lanternfish.client.events import Progress, WaitingEvent
from lanternfish.client.limits import Limits
from lanternfish.runtime.errors import Refused

__all__ = [
    "CatalogueInfo",
    "CheckResult",
    "CollectionInfo",
    "Directory",
    "FileInfo",
    "FileMatch",
    "Lanternfish",
    "Limits",
    "Progress",
    "Refused",
    "RemoteFile",
    "WaitingEvent",
]
