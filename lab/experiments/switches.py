"""A switch for each rule of the scheduler, the dialler and a seeder. `rules_off.py` plays with them.

The rules of a download's controller are changed through its `Tuning` instead: see `tuning.py`.

Production code has no flags for this. A switch gives a constant a value at which it never acts, or replaces
one expression in one function. It raises if that expression is gone, so it cannot silently do nothing.
"""

import importlib
import inspect
import math
import textwrap
from collections.abc import Callable
from functools import reduce

import pytest

Switch = Callable[[pytest.MonkeyPatch], None]

SCHEDULER, ENDGAME = "swarm.download.scheduler", "swarm.download.endgame"
CONNECTION = "swarm.download.connection"
SEEDING, UPLOAD = "swarm.upload.seeding", "swarm.upload.connection"
SPARES, LOOKUP = "rendezvous.client.circuit_pool", "rendezvous.client.lookup"
DIALLER, POOL = "swarm.download.dialler", "swarm.download.connection_pool"
MULTIPATH = "swarm.download.multipath"
PATHS = "directory.client.path_selection"


def constant(module: str, name: str, value: object) -> Switch:
    return lambda patch: patch.setattr(f"lanternfish.{module}.{name}", value)


def edit(module: str, name: str, old: str, new: str) -> Switch:
    def switch(patch: pytest.MonkeyPatch) -> None:
        function = reduce(getattr, name.split("."), importlib.import_module(f"lanternfish.{module}"))
        function = getattr(function, "fget", function)
        source = getattr(function, "edited_source", None) or textwrap.dedent(inspect.getsource(function))
        if source.count(old) != 1:
            raise LookupError(f"{name} does not say {old!r} exactly once")
        source, scope = source.replace(old, new), {}
        exec("from __future__ import annotations\n" + source, function.__globals__, scope)
        edited = scope[function.__name__]
        patch.setattr(function, "__code__", getattr(edited, "fget", edited).__code__)
        patch.setattr(function, "edited_source", source, raising=False)

    return switch


RULES: dict[str, Switch] = {
    "try-out": edit(
        SCHEDULER,
        "RequestScheduler._distribute_requests",
        "self._probe_new_connection(connection, now)",
        "pass",
    ),
    "stragglers": edit(
        SCHEDULER,
        "RequestScheduler._distribute_requests",
        "self._report_losses_early(connection, now)",
        "pass",
    ),
    "youth": constant(SCHEDULER, "STARTUP_DEPTH_FACTOR", 1),
    "overdue": constant(SCHEDULER, "REQUEST_TIMEOUT_PIPELINES", math.inf),
    "overloaded": edit(
        SCHEDULER,
        "RequestScheduler._reclaim_excess_requests",
        "connection.rate * REQUEST_BATCH_TIME_S",
        "float('inf')",
    ),
    "hurry": constant(SCHEDULER, "HURRY_S", math.inf),
    "overdue-parcels": constant(SCHEDULER, "PARCEL_OVERDUE_S", math.inf),
    "refund": constant(DIALLER, "ABSENT_NEWCOMER_REFUND", 0),
    "late": edit(DIALLER, "Dialler._late_invitations", "if not call.is_trial", "if False"),
    "inherit": edit(POOL, "ConnectionPool._signal", "_pass_on_rate(connection, now)", "pass"),
    "excused": constant(CONNECTION, "SOUND_CONNECTIONS_PER_EXCUSED_ONE", 1000),
    "choked": constant(CONNECTION, "DEGRADED_LOSS_FRACTION", 1),
    "crawling": edit(POOL, "ConnectionPool._observe", "self._tuning.degraded_rate_fraction", "0"),
    "plateau": constant(MULTIPATH, "PLATEAU_RATE_FACTOR", 1),
    "last-seconds": edit(
        MULTIPATH, "MultipathController.update_connection_target", "tuning.min_time_left_s", "0"
    ),
    "rarities": edit(SCHEDULER, "RequestScheduler._work_for", "has & ~picker.in_swarm", "0"),
    "taken": edit(UPLOAD, "UploadConnection._newly_taken", "self._watched", "False"),
    "help": edit(
        ENDGAME,
        "rebalance_endgame_requests",
        "_steal_work(table, connection, slowest, relays_have_room, now)",
        "pass",
    ),
    "insurance": edit(
        ENDGAME,
        "rebalance_endgame_requests",
        "_request_redundant_chunks(table, connections, partial_piece, now)",
        "pass",
    ),
    "make-way": edit(ENDGAME, "prioritise_playback", "connection.hurry(awaited, now)", "pass"),
    "least-overlap": edit(
        SPARES, "CircuitPool.take_best_spare", "for circuit in in_use", "for circuit in ()"
    ),
    "slow-start": constant(CONNECTION, "SLOW_START_EXIT_CHUNKS", 0),
    "merits": constant(SEEDING, "DELIVERY_WEIGHT_EXPONENT", 0),
    "missed-acks": constant(SEEDING, "MISSED_ACK_WEIGHT_FACTOR", 1),
    "strained-lookups": edit(
        LOOKUP, "DescriptorLookup._should_save_traffic", "self._circuits.budget.is_backing_off(now)", "False"
    ),
    "sparing-creates": edit(
        "onion.circuits", "CircuitManager.build", "low_retry=low_retry", "low_retry=False"
    ),
    "spread-middles": edit(PATHS, "PathSelector._draw", "min(1, part) ** 2", "1"),
}
