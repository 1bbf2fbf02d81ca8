"""Brings the records that earlier releases stored up to date. Nothing here performs I/O.

Each stored record says how many of the `CONVERSIONS` it has been through. The database applies the rest as it
reads, and stores the result in the transaction with which a home is opened. The count is under the record's
checksum, so even after damage no record is converted twice, or not at all.
"""

from collections.abc import Callable
from typing import Any

# Records as JSON has them, by table and key. A field that has its default value is absent.
PlainTables = dict[str, dict[str, dict[str, Any]]]

# Only ever append to this list, and raise `HOME_FORMAT_VERSION` in each release that does.
# A conversion changes the records in place. It is given every table, but the daemon's (`DAEMON_TABLES`) may
# be converted apart from the others, and damage may have cost any record. Several commands may run it before
# one stores the result, so it must give the same result each time.
CONVERSIONS: list[Callable[[PlainTables], None]] = []

_COUNT_FIELD = "conversions"


def marked_as_current(record: dict[str, Any]) -> dict[str, Any]:
    return record | {_COUNT_FIELD: len(CONVERSIONS)}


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
