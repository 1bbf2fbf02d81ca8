"""Rules for the names in a manifest, which must be safe to create on a downloader's disk and to print."""

import re
import unicodedata

MAX_FILE_NAME_BYTES = 255  # The longest name in bytes, which is the limit of common file systems.

# Matches control characters, line breaks, marks that override the direction of text, and bytes that are not
# valid UTF-8.
_UNPRINTABLE = re.compile("[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")
_DEVICE = re.compile(r"(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *([.:]|$)", re.IGNORECASE)
# The HFS+ file system ignores these characters when it compares names.
_IGNORED_CHARACTERS = "\u200c-\u200f\u206a-\u206f\ufeff"
_IGNORED = re.compile(f"[{_IGNORED_CHARACTERS}]")
# Matches a drive's letter, and a name whose `file_name_collision_key` is empty, such as `..`.
_PATH = re.compile(rf"[a-zA-Z]:|[. {_IGNORED_CHARACTERS}]*\Z")


def invalid_name_reason(name: str) -> str | None:
    """Returns the reason why a file or folder name is not allowed, or None if the name is allowed."""
    if not name.isprintable() and _UNPRINTABLE.search(name):
        return "has control characters or is not UTF-8"
    if "/" in name or "\\" in name or _PATH.match(name):
        return "could be taken for a path"
    if _DEVICE.match(name):
        return "is the name of a device on Windows"
    if len(name.encode()) > MAX_FILE_NAME_BYTES:
        return "is too long"
    return None


def file_name_collision_key(name: str) -> str:
    """Returns a comparison key that is equal for names that any common file system treats as the same."""
    if not name.isascii():
        name = name if name.isprintable() else _IGNORED.sub("", name)
        name = unicodedata.normalize("NFD", unicodedata.normalize("NFD", name).upper())
    return name.casefold().rstrip(". ")


def composed(text: str) -> str:
    """Writes accents as keyboards do. A manifest never has two names that differ only in that."""
    return unicodedata.normalize("NFC", text)


def is_within(path: str, name: str) -> bool:
    """Whether a path in a collection is the file `name`, or lies in the folder `name`."""
    return f"{composed(path)}/".startswith(f"{composed(name).rstrip('/')}/")


def shown(text: object) -> str:
    """Replaces unprintable characters, so that any text can be shown safely on one line of a terminal."""
    return _UNPRINTABLE.sub("\N{REPLACEMENT CHARACTER}", str(text))
