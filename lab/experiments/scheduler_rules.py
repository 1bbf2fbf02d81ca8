"""A plugin for pytest that switches off rules of the uplink's scheduler and of the grants.

    LANTERNFISH_PURE=1 python -m pytest -p lab.experiments.scheduler_rules --without credit+debt tests/link

Run as a program, it lists the rules. journal/scheduler-rules.md has the results.
"""

import math
from collections.abc import Iterator

import pytest

from lanternfish.link.encrypted import sealed
from lanternfish.link.scheduling import flow_rates, grants, pace, quiet, uplink

# Each rule's module, and the values of its constants that switch the rule off.
RULES = {
    "credit": (uplink, {"MAX_CREDIT_CELLS": 0}),
    "head-start": (sealed, {"MAX_CREDIT_CELLS": 0}),
    "debt": (uplink, {"MAX_QUIET_DEBT_CELLS": -math.inf}),
    "stale": (uplink, {"MAX_QUEUE_DELAY_S": math.inf}),
    "newest": (uplink, {"NEWEST_CELLS_NEVER_DROPPED": 0}),
    "backlogged-rate": (flow_rates, {"FAIR_RATE_AVERAGING_UPDATES": 10**6}),
    "bunched": (quiet, {"BUNCHED_NOISE": quiet.QUIET_NOISE}),
    "burst": (quiet, {"_BURST_NOISE_FACTOR": 1}),
    "new-circuit": (quiet, {"NEW_CIRCUIT_NOISE": 0}),
    "demotion": (quiet, {"_MAX_SURPLUS_CELLS": math.inf}),
    "opening-cells": (quiet, {"OPENING_CELLS": 0}),
    "first-rank-lead": (quiet, {"FIRST_RANK_LEAD_CELLS": 1}),
    "oldest-first": (quiet, {"FIRST_RANK_FRACTION": 1000}),
    "further-turn": (quiet, {"CATCH_UP_NOISE": 1000}),
    "varied-waits": (pace, {"MIN_VARIED_WAIT_S": math.inf}),
    "ungranted-gain": (pace, {"UNGRANTED_GAIN": 0}),
    "create-cost": (pace, {"MAX_CREATE_COST_CELLS": 1000}),
    "paced-creates": (pace, {"MAX_PACED_CREATES": math.inf}),
    "persistent": (grants, {"PERSISTENT_CELLS": math.inf}),
    "useful-uplinks": (grants, {"USEFUL_UPLINKS": 1000}),
    "fair-part": (grants, {"FAIR_FRACTION": 0}),
    "rise": (grants, {"RISE_FACTOR": 0}),
    "probing-room": (grants, {"PROBING_ROOM_FACTOR": 0}),
    "other-datagrams": (grants, {"MAX_OTHER_FRACTION": 1000}),
    "unpaced": (grants, {"MAX_UNPACED_FRACTION": 0}),
    "opening-headroom": (grants, {"OPENING_S": 0}),
}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--without", required=True, help="the rules to switch off, joined by +")


@pytest.fixture(autouse=True, scope="session")
def _switch_rules_off(pytestconfig: pytest.Config) -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patches:
        for rule in pytestconfig.getoption("without").split("+"):
            module, values = RULES[rule]
            for name, value in values.items():
                patches.setattr(module, name, value)
        yield


if __name__ == "__main__":
    print(*RULES, sep="\n")
