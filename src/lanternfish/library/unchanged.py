"""Lets a shared path keep its latest link without another scan, if nothing that the scan used has changed.

A scan leaves a fingerprint of its inputs: the rules, the path's record, its hash cache, and each file's name,
size, date, inode number and change time. A request's review lists the files anyway, and so can tell whether a
scan would repeat itself. That scan would have read no file either, so nothing passes that it would have
stopped: an edit alters a change time, and a check that finds rot alters the hash cache. Everything here
blocks.
"""

import hashlib
from pathlib import Path

from lanternfish.library.records import SharedPathRecord
from lanternfish.manifest import HASH_SIZE
from lanternfish.store import LOCAL_DISK, FileSelectionRules
from lanternfish.store.hashes import cache_checksum


def terms_of_scan(record: SharedPathRecord, rules: FileSelectionRules, public: bool) -> str:
    """Hashes the choices on which a scan depends."""
    links = [(one.document, one.public, one.whole) for one in record.links]
    terms = links, record.given_out, record.copy_hold, public, rules
    return hashlib.sha256(ascii(terms).encode()).hexdigest()[:HASH_SIZE]


def state_of_files(cache: Path, root: Path, listing: bytes | None) -> str | None:
    """Hashes a path's `FileSelection.digest` with its hash cache. Returns None if either is lacking."""
    if listing and (checksum := cache_checksum(LOCAL_DISK, cache, root)):
        return hashlib.sha256(listing + checksum).hexdigest()[:HASH_SIZE]
    return None
