"""Finds where the names after a link's letters end, in text that may have been wrapped or cut.

Names that the letters vouch for are recovered exactly. Of any others, every possible reading is returned, so
that nobody has to guess.
"""

import hashlib
import re
from urllib.parse import unquote_to_bytes

NAMES_CHECKSUM_SIZE = 4
MAX_READINGS = 32  # Names are taken to end after this many doubtful breaks.

# What to pass over in checked names. Each is tried in turn.
_DEBRIS = (
    r"[^\w.~/%#-]",  # Whatever is never printed in a link.
    r"-\s|[^\w.~/%#-]",  # The same, and a typesetter's hyphens.
    r"[\r\n][>\s]*",  # Only line breaks, since a program has shown the names decoded.
)
_BREAK = re.compile(r"([^\S\r\n]*(?:[\r\n][>\s]*|\s))")
_BLANK_LINE = re.compile(r"\n.*\n")
_CLOSING_MARK = re.compile(r'[<>"`]')
_PUNCTUATION = ".,;:!?()[]'*\u201d\u2019\u00bb"
_FRAGMENT = re.compile(r"[\w.~/%#-]+")
_UNFINISHED = re.compile(r"(%[0-9A-Fa-f]?|#)\Z")
_ESCAPE = re.compile("%[0-9A-F]{2}")
_PATH = re.compile("/.")


def names_checksum(names: str) -> bytes:
    return hashlib.sha256(names.encode()).digest()[:NAMES_CHECKSUM_SIZE]


def split_checked_names(tail: str, checksum: bytes) -> tuple[str, str] | None:
    """Returns the mended start of a text that has this checksum once it is decoded, and the rest."""
    for debris in _DEBRIS:
        digest, names, unit = hashlib.sha256(), "", ""
        for found in re.finditer(f"{debris}|(.)", tail, re.ASCII):
            unit += found[1] or ""
            if unit and (unit[0] != "%" or len(unit) == len("%00")):
                digest.update(unquote_to_bytes(unit.encode(errors="replace")))
                names, unit = names + unit, ""
                if digest.digest().startswith(checksum):
                    return names, tail[found.end() :]
    return None


def readings_of(tail: str, *, begins_with_listed_name: bool = False) -> list[str]:
    """Returns each way in which the unchecked names at the start of some prose may be read, shortest first.

    A space ends a path. A listed name may go on after one, since fields turn pasted line breaks into spaces,
    and since its catalogue will show which reading is meant.
    """
    first, *rest = _BREAK.split(tail)
    names, readings = first, list[str]()
    for gap, following in zip(rest[::2], rest[1::2], strict=True):
        word = _trimmed(following)
        has_ended = _CLOSING_MARK.search(names) or (names and not _FRAGMENT.match(names[-1]))
        if has_ended or _BLANK_LINE.search(gap) or len(readings) == MAX_READINGS:
            break
        if not _FRAGMENT.fullmatch(word or following) or not (names or word.startswith(("/", "#"))):
            break
        if not (_UNFINISHED.search(names) or _ESCAPE.search(word)):  # Anything else may as well be prose.
            is_in_name = begins_with_listed_name and names.count("/") <= 1
            if not ("\n" in gap or "\r" in gap or is_in_name or _PATH.match(word)):
                break
            readings.append(_trimmed(names))
        names += following
    return [*readings, _trimmed(names)]


def _trimmed(text: str) -> str:
    return _CLOSING_MARK.split(text)[0].rstrip(_PUNCTUATION)
