"""A switch for each rule of the scheduler and of a seeder. `rules_off.py` plays workloads with them.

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
CONNECTION, PICKER = "swarm.download.connection", "swarm.download.picker"
SEEDING, UPLOAD = "swarm.upload.seeding", "swarm.upload.connection"
SPARES, LOOKUP = "rendezvous.client.circuit_pool", "rendezvous.client.lookup"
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
    "try-out": edit(SCHEDULER, "Scheduler._share_out", "self._try_out(connection, now)", "pass"),
    "stragglers": edit(SCHEDULER, "Scheduler._share_out", "self._chase_stragglers(connection, now)", "pass"),
    "youth": constant(SCHEDULER, "YOUTH_DEPTH", 1),
    "overdue": constant(SCHEDULER, "OVERDUE", math.inf),
    "overloaded": edit(SCHEDULER, "Scheduler._relieve", "if connection.outstanding >", "if 0 >"),
    "rarities": edit(PICKER, "Picker.has_rarities", "bool(self.in_swarm and", "bool(False and"),
    "taken": edit(UPLOAD, "UploadConnection._newly_taken", "self._watched", "False"),
    "help": edit(ENDGAME, "end_game", "_help(table, connection, slowest, now)", "pass"),
    "insurance": edit(ENDGAME, "end_game", "_insure(table, connections, partial_piece, now)", "pass"),
    "make-way": edit(ENDGAME, "rush", "_make_way(table, connection, awaited)", "pass"),
    "least-overlap": edit(SPARES, "CircuitPool.take", "for circuit in beside", "for circuit in ()"),
    "slow-start": constant(CONNECTION, "PROVING_CHUNKS", 0),
    "merits": constant(SEEDING, "CHOOSINESS", 0),
    "missed-acks": constant(SEEDING, "MISSED_ACK", 1),
    "strained-lookups": edit(LOOKUP, "Lookup._is_sparing", "self._circuits.budget.strained(now)", "False"),
    "sparing-creates": edit("onion.circuits", "Circuits.build", "sparingly=sparingly", "sparingly=False"),
    "spread-middles": edit(PATHS, "PathSelector._draw", "min(1, part) ** 2", "1"),
}
