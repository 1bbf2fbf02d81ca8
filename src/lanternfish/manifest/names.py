"""Which names a manifest may hold: those that are safe to create on a reader's disk and to print."""

import re
import unicodedata

MAX_NAME = 255  # bytes, the limit of common file systems

# Control characters, line breaks, marks that reverse the direction of text, and bytes that are not UTF-8.
_UNPRINTABLE = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")
_PATH = re.compile(r"[/\\]|^[a-zA-Z]:")
_DEVICE = re.compile(r"(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *([.:]|$)", re.IGNORECASE)
# HFS+ skips these when it compares names.
_IGNORED = re.compile("[\u200c-\u200f\u206a-\u206f\ufeff]")


def objection(name: str) -> str | None:
    """Why no file or folder may have this name, if there is a reason."""
    if _UNPRINTABLE.search(name):
        return "has control characters or is not UTF-8"
    if _PATH.search(name) or not likeness(name):
        return "could be taken for a path"
    if _DEVICE.match(name):
        return "is the name of a device on Windows"
    if len(name.encode()) > MAX_NAME:
        return "is too long"
    return None


def likeness(name: str) -> str:
    """A key that is equal for any two names that some common file system takes to be the same."""
    if not name.isascii():
        name = unicodedata.normalize("NFD", unicodedata.normalize("NFD", _IGNORED.sub("", name)).upper())
    return name.casefold().rstrip(". ")


def shown(text: object) -> str:
    """Any text, made safe for one line of a terminal."""
    return _UNPRINTABLE.sub("\N{REPLACEMENT CHARACTER}", str(text))
