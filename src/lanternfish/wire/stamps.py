"""The version stamp: a one-line file that records the storage format of the files in a folder.

One version covers the whole folder, so a command can refuse an unsupported folder before opening any other
file in it. A change to any stored format must raise the version, and must keep earlier versions readable.
"""

import re
import zlib

STAMP_FILE = "format"
MAX_STAMP = 256
UNSTAMPED = 0


def write_stamp(version: int) -> bytes:
    text = b"lanternfish format %d" % version
    return b"%s, check %08x\n" % (text, zlib.crc32(text))


def read_stamp(stored: bytes) -> int:
    """Returns the format version that a stamp records, or `UNSTAMPED` if the stamp is damaged.

    A damaged stamp is treated as absent, because otherwise one flipped bit would lock the owner out of the
    folder.
    """
    found = re.match(rb"lanternfish format ([0-9]{1,9})", stored)
    return int(found[1]) if found and stored.startswith(write_stamp(int(found[1]))) else UNSTAMPED
