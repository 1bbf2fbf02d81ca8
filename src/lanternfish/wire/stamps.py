"""The version stamp: a one-line file that records the storage format of the files in a folder.

One version covers the whole folder, so a command can refuse an unsupported folder before opening any other
file in it. A change to any stored format must raise the version, and must keep earlier versions readable.
"""

import re
import zlib

FORMAT_VERSION_FILE_NAME = "format"
MAX_FORMAT_STAMP_BYTES = 256
UNKNOWN_FORMAT_VERSION = 0


def encode_format_stamp(version: int) -> bytes:
    text = b"lanternfish format %d" % version
    return b"%s, check %08x\n" % (text, zlib.crc32(text))


def parse_format_stamp(stored: bytes) -> int:
    """Returns the format version that a stamp records, or `UNKNOWN_FORMAT_VERSION` if the stamp is damaged.

    A damaged stamp is treated as absent, because otherwise one flipped bit would lock the owner out of the
    folder.
    """
    found = re.match(rb"lanternfish format ([0-9]{1,9})", stored)
    return (
        int(found[1])
        if found and stored.startswith(encode_format_stamp(int(found[1])))
        else UNKNOWN_FORMAT_VERSION
    )
