"""The table of parameters in docs/protocol.md agrees with the code, and with the text that cites it."""

import importlib
import math
import re
from pathlib import Path

import pytest

from lanternfish.directory.periods import PRODUCTION_TIMINGS, TEST_NETWORK_TIMINGS

TEXT, TABLE = (Path(__file__).parents[1] / "docs/protocol.md").read_text("utf-8").split("## 10. Parameters")
ROWS = [
    [cell.strip(" `") for cell in line.split("|")[1:-1]]
    for line in TABLE.splitlines()
    if line.startswith("| `")
]
PERIODS = "directory.periods.PRODUCTION_TIMINGS."
UNITS = {
    **dict.fromkeys(["", "s", "a second", "bytes", "cells", "messages", "names", "parcels", "relays"], 1),
    "ms": 0.001,
    "min": 60,
    "h": 3600,
    "day": 86400,
    "days": 86400,
    "%": 0.01,
    "ppm": 1e-6,
    "MiB": 2**20,
    "Mbit/s": 1e6 / 8,
}


def written(value: str) -> float | tuple:
    """A value of the table in the code's units, which are seconds and bytes."""
    if " to " in value:
        return tuple(map(written, value.split(" to ")))
    if value == "no limit":
        return math.inf
    number, power, unit = re.fullmatch(r"([\d,.]+)(?:\^(\d+))? ?(.*)", value).groups()
    return float(number.replace(",", "")) ** int(power or 1) * UNITS[unit]


def constant(name: str) -> object:
    module, attribute, key = re.fullmatch(r"([a-z_.]+)\.([A-Z_]+)(?:\[(\d+)\])?", name).groups()
    value = getattr(importlib.import_module(f"lanternfish.{module}"), attribute)
    return value[int(key)] if key else value


@pytest.mark.parametrize("row", ROWS, ids=lambda row: row[0])
def test_a_parameter_has_the_value_that_the_code_uses(row):
    _, real, testing, kind, name = row
    if name.startswith(PERIODS):
        in_code = [
            getattr(periods, name.removeprefix(PERIODS))
            for periods in (PRODUCTION_TIMINGS, TEST_NETWORK_TIMINGS)
        ]
    else:
        in_code = [constant(name)] * 2
    assert written(real) == pytest.approx(in_code[0], rel=1e-12)
    assert written(testing or real) == pytest.approx(in_code[1], rel=1e-12)
    assert kind in ("protocol", "policy")


def cited(text: str) -> set[str]:
    return set(re.findall(r"`([a-z]+(?:-[a-z]+)+)`", text))


def test_the_text_and_the_table_name_the_same_parameters():
    assert sorted(row[0] for row in ROWS) == sorted(cited(TEXT))


def test_policy_makes_no_demands():
    assert not re.findall(r"^>.*\b(?:MUST|SHOULD|MAY)\b.*", TEXT, re.MULTILINE)
