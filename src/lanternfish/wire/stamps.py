"""The line by which a folder says which version of the stored formats its files are in.

One version covers the whole folder, so a command can refuse it before opening anything in it. Whoever changes
a format raises the version, and keeps reading the earlier ones.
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
    """Returns the stamp's version.

    A damaged stamp counts as none, or one flipped bit would lock the owner out.
    """
    found = re.match(rb"lanternfish format ([0-9]{1,9})", stored)
    return int(found[1]) if found and stored.startswith(write_stamp(int(found[1]))) else UNSTAMPED
