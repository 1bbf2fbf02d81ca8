"""What mirrors tell a publisher's desk about their copies, and what the publisher concludes from that.

report    = mirror's key (32) | edition's version (8) | size (2) | bitset of entries (size)
challenge = nonce (16) | for each piece: entry (3) | piece (3)
response  = signature (64) | for each piece: proof (16)
verdict   = seconds until the next report (2)
roll call = nothing. A named mirror stays connected until its next report, and answers this with one at once

The entries are the edition's collections, their allowed earlier editions, and then its companions.
"""

import hashlib
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import reduce
from operator import or_
from typing import Any

from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.pointer import CatalogueUri, readable_fingerprint
from lanternfish.archive.publisher import InMemoryEditionSource
from lanternfish.host import evict_oldest_entries
from lanternfish.swarm import bits

CHALLENGE_NONCE_SIZE = PROOF_SIZE = 16
CHALLENGED_PIECES = 8
BITSET_SIZE_BYTES = 2
INDEX_BYTES = 3
CONVERSATION_PATIENCE_S = 30.0

NAMED_REPORT_INTERVAL_S = 60
# Strangers report at least this far apart, and so much further that all together make one visit in this time.
MIN_STRANGER_REPORT_INTERVAL_S, SECONDS_PER_STRANGER = 120, 3
REPORT_LIFETIME_INTERVALS = 2.5
ROLL_CALL_S = 20.0  # A named mirror stops counting if it has not answered a roll call in this time.
MAX_STRANGERS = 2000  # Beyond this many reports, the oldest stranger's is forgotten.
MAX_REPORT_LIFETIME_S = REPORT_LIFETIME_INTERVALS * SECONDS_PER_STRANGER * MAX_STRANGERS


def desk_of(uri: CatalogueUri) -> InMemoryEditionSource:
    """Returns a tiny collection that only the publisher seeds, so that mirrors need not search for it."""
    return InMemoryEditionSource(b"lanternfish desk" + uri.key, "desk")


def companions_of(catalogue: Catalogue) -> dict[str, list[int]]:
    """Returns the links of the previews and then of the descriptions, each with its collections' places."""
    found: dict[str, list[int]] = {}
    for place, entry in enumerate(catalogue.collections):
        if entry.previews:
            found.setdefault(entry.previews.companion, []).append(place)
    if catalogue.descriptions:
        found[catalogue.descriptions] = [at for at, one in enumerate(catalogue.collections) if one.described]
    return found


def name_of_mirror(key: bytes) -> str:
    return readable_fingerprint(b"lanternfish mirror" + key)


def proof_of(challenge: bytes, key: bytes, parcel: bytes) -> bytes:
    return hashlib.sha256(challenge + key + parcel).digest()[:PROOF_SIZE]


def response_bytes_to_sign(desk_key: bytes, report: bytes, challenge: bytes) -> bytes:
    return b"lanternfish report" + hashlib.sha256(desk_key + challenge + report).digest()


@dataclass(frozen=True, slots=True)
class _Report:
    """The entries that one mirror has shown that it holds."""

    entries: int  # A bitset of the collections that it holds with all that belongs to them.
    originals: int  # And of those that it holds at all.
    since: float  # When it first held all of those.
    made_at: float
    lapses_at: float
    is_named: bool


class Custody:
    """The reports that a publisher has accepted for one edition. Times are Unix times."""

    def __init__(self, sizes: Sequence[int]) -> None:
        self._sizes = sizes
        self._reports: dict[str, _Report] = {}
        self._followers: dict[str, None] = {}
        self._totals: dict[int, int] = {}

    def __len__(self) -> int:
        return len(self._reports)

    def accept(self, name: str, entries: int, originals: int, named: Collection[str], now: float) -> int:
        """Records a report whose challenge was answered. Returns the seconds until the next is due."""
        self._forget_lapsed(now)
        interval = max(MIN_STRANGER_REPORT_INTERVAL_S, SECONDS_PER_STRANGER * len(self))
        interval = NAMED_REPORT_INTERVAL_S if name in named else interval
        last = self._reports.pop(name, None)
        since = last.since if last and not entries & ~last.entries else now
        self._reports[name] = _Report(
            entries, originals, since, now, now + REPORT_LIFETIME_INTERVALS * interval, name in named
        )
        for stranger in [one for one in self._reports if one not in named][:-MAX_STRANGERS]:
            del self._reports[stranger]
        return interval

    def note_follower(self, name: str, named: Collection[str]) -> None:
        """Records that a mirror has this edition, whatever it holds of the collections."""
        if name in named or len(self._followers) < MAX_STRANGERS:
            self._followers[name] = None

    def reject(self, name: str) -> None:
        self._reports.pop(name, None)

    def call_roll(self, named: Collection[str], now: float) -> None:
        for name in self._reports.keys() & named:
            if (report := self._reports[name]).is_named:  # Otherwise it has yet to learn that it is.
                self._reports[name] = replace(report, lapses_at=min(report.lapses_at, now + ROLL_CALL_S))

    def describe(self, named: Mapping[str, str], now: float, asked_at: float = 0) -> dict[str, Any]:
        """`named` has the label of each mirror that the publisher has named. docs/api.md lists the fields.

        Only what those have shown since `asked_at` counts as theirs, and only for a named mirror's time.
        """
        self._forget_lapsed(now)
        oldest = max(asked_at, now - REPORT_LIFETIME_INTERVALS * NAMED_REPORT_INTERVAL_S)
        fresh = (one for name, one in self._reports.items() if name in named and one.made_at >= oldest)
        ours = sorted(fresh, key=lambda one: one.since)
        kept, since = 0, ours[0].since if ours and not self._sizes else None
        for report in ours:
            kept, since = kept | report.entries, report.since if report.entries & ~kept else since
        held = reduce(or_, (one.entries for one in self._reports.values()), 0)
        return {
            "safe": bool(ours) and kept.bit_count() == len(self._sizes),
            "since": since and int(since),
            "collections": len(self._sizes),
            "total_bytes": self._bytes_of(bits.lowest_n_bits(len(self._sizes))),
            "named_collections": kept.bit_count(),
            "named_bytes": self._bytes_of(kept),
            "incomplete_collections": (reduce(or_, (one.originals for one in ours), 0) & ~kept).bit_count(),
            "held_collections": held.bit_count(),
            "held_bytes": self._bytes_of(held),
            "strangers": sum(bool(one.entries) for name, one in self._reports.items() if name not in named),
            "followers": len(self._followers),
            "named": [self._describe_mirror(name, label) for name, label in named.items()],
        }

    def _describe_mirror(self, name: str, label: str) -> dict[str, Any]:
        report = self._reports.get(name)
        return {
            "name": name,
            "label": label,
            "collections": report.entries.bit_count() if report else 0,
            "bytes": self._bytes_of(report.entries) if report else 0,
            "since": report and int(report.since),
            "has_followed": name in self._followers,
            "reported": report and int(report.made_at),
        }

    def _bytes_of(self, entries: int) -> int:
        """The page asks every second, and an edition can have 100,000 entries."""
        if entries not in self._totals:
            runs = bits.set_bit_runs(entries)
            evict_oldest_entries(self._totals, 64)
            self._totals[entries] = sum(sum(self._sizes[at : at + count]) for at, count in runs)
        return self._totals[entries]

    def _forget_lapsed(self, now: float) -> None:
        self._reports = {name: one for name, one in self._reports.items() if now < one.lapses_at}
