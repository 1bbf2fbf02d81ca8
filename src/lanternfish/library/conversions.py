"""Brings the records that earlier releases stored up to date. Nothing here performs I/O.

Each stored record says how many of the `CONVERSIONS` it has been through. The database applies the rest as it
reads, and stores the result in the transaction with which a home is opened. The count is under the record's
checksum, so even after damage no record is converted twice, or not at all.
"""

from collections.abc import Callable
from typing import Any

# Records as JSON has them, by table and key. A field that has its default value is absent.
PlainTables = dict[str, dict[str, dict[str, Any]]]


def _separate_merged_requests(tables: PlainTables) -> None:
    """Gives a download one request for its chosen files, and one for each round's unmatched patterns."""
    for id, transfer in tables["transfers"].items():
        if (get := transfer["request"])["method"] != "get":
            continue
        is_refused, has_files = "refusal" in transfer, get.get("files") != []
        if not get.get("only"):
            has_begun = tables["resume_data"].get(id, {}).get("verified_bytes")
            if is_refused and not has_files:
                transfer["request"] = get | {"seed": False, "replace": None}
            elif (has_begun and not get.get("replace")) or (is_refused and not transfer.get("paused")):
                transfer["kept"] = get | {"replace": None}
            continue
        asked, terms = transfer.get("patterns_by_round", []), transfer.get("terms_by_round", [])
        dated = {pattern for _, pattern in asked}  # The first releases did not record the rounds.
        patterns = {0: [one for one in get["only"] if one not in dated]}
        for round, pattern in asked:
            patterns.setdefault(round, []).append(pattern)
        requests = []
        for round, only in [(-1, []), *patterns.items()]:
            # A term without rounds of its own was every request's.
            lent = {term for _, term in terms} - {term for one, term in terms if one == round}
            own = {name: value for name, value in get.items() if name not in lent}
            if only or (round < 0 and has_files):
                requests.append(own | ({"files": [], "only": only} if only else {"only": []}))
        first, *rest = (
            {"round": round, "request": request, "replaces_edition": transfer.get("replaces_edition")}
            for round, request in enumerate(requests, transfer.get("round", 1) + 1)
        )
        transfer |= first | {"waiting": rest, "refusal": None}


def _withdraw_permissions_to_undo_edits(tables: PlainTables) -> None:
    for schedule in tables.get("schedules", {}).values():
        for options in filter(None, map(schedule.get, ("options", "at_once"))):
            options.pop("insist", None)


def _give_each_collection_one_place(tables: PlainTables) -> None:
    """A record that a move had left behind stays, until its collection returns and sets it aside."""
    listed = {one["path"] for edition in tables["editions"].values() for one in edition["listings"]}
    for path in tables["paths"].values():
        path.pop("moved_to", None)
        if aliases := path.pop("aliases", ()):
            path["place"] = min(aliases, key=lambda alias: alias not in listed)
        brought = {one["link"]: one for one in path.pop("brought_links", ())}
        if brought and path.get("links"):
            own = [one | {"listed": True} if brought.pop(one["link"], None) else one for one in path["links"]]
            path["links"] = [*own, *(one | {"whole": False} for one in brought.values())]


# Only ever append to this list, and raise `HOME_FORMAT_VERSION` in each release that does.
# A conversion changes the records in place. It is given every table, but the daemon's (`DAEMON_TABLES`) may
# be converted apart from the others, and damage may have cost any record. Several commands may run it before
# one stores the result, so it must give the same result each time.
CONVERSIONS: list[Callable[[PlainTables], None]] = [
    _separate_merged_requests,
    _withdraw_permissions_to_undo_edits,
    _give_each_collection_one_place,
]

_COUNT_FIELD = "conversions"


def marked_as_current(record: dict[str, Any]) -> dict[str, Any]:
    return record | {_COUNT_FIELD: len(CONVERSIONS)}


def predates_format_6(record: dict[str, Any]) -> bool:
    return bool(record.get(_COUNT_FIELD, 0) <= CONVERSIONS.index(_give_each_collection_one_place))


def convert(tables: PlainTables) -> bool:
    """Applies to each record the conversions that it lacks, and returns whether any did."""
    was_outdated = False
    for number, conversion in enumerate(CONVERSIONS, 1):
        outdated = {
            name: {key: one for key, one in table.items() if one.get(_COUNT_FIELD, 0) < number}
            for name, table in tables.items()
        }
        if any(outdated.values()):
            was_outdated, keys = True, {name: {*table} for name, table in outdated.items()}
            conversion(outdated)
            for name, table in outdated.items():
                for key in keys[name] - table.keys():
                    del tables[name][key]
                tables[name].update(table)
    return was_outdated
