"""A switch for each rule of a download and of a seeder. `rules_off.py` plays workloads with them.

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
POOL, MULTIPATH = "swarm.download.connection_pool", "swarm.download.multipath"
CONNECTION, PICKER = "swarm.download.connection", "swarm.download.picker"
SEEDING, UPLOAD = "swarm.upload.seeding", "swarm.upload.connection"
SPARES, LOOKUP = "rendezvous.client.circuit_pool", "rendezvous.client.lookup"
RENDEZVOUS, PATHS = "rendezvous.client.rendezvous_circuit", "directory.client.path_selection"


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
    "last-gasp": constant(ENDGAME, "LAST_GASP_CONNECTIONS", 0),
    "make-way": edit(ENDGAME, "rush", "_make_way(table, connection)", "pass"),
    "rush-tail": constant(ENDGAME, "RUSH_TAIL", 0),
    "full-share": edit(MULTIPATH, "Multipath._promise", "if peer.is_full(now)", "if False"),
    "compare": edit(MULTIPATH, "Multipath.rank", "2 if compared else 0", "2"),
    "copies": constant(MULTIPATH, "ROOMY_ABOVE", math.inf),
    "copies-above": constant(MULTIPATH, "ROOMY_ABOVE", 0),
    "late": constant(POOL, "LATE", math.inf),
    "crawling": constant(POOL, "CRAWLING", 0),
    "doubt-path": edit(POOL, "ConnectionPool._examine", "self._doubt_path(connection, now)", "pass"),
    "inherit": edit(POOL, "ConnectionPool._examine", "_pass_on_rate(connection, now)", "pass"),
    "evict-starved": constant(POOL, "STARVED_TOO_LONG", math.inf),
    "recount": constant(POOL, "RECOUNT_WHEN_STARVED", math.inf),
    "spares": constant(POOL, "MAX_SPARES", 0),
    "fewer-spares": constant(POOL, "CONNECTIONS_PER_SPARE", 1),
    "least-overlap": edit(SPARES, "CircuitPool.take", "for circuit in beside", "for circuit in ()"),
    "slow-start": constant(CONNECTION, "PROVING_CHUNKS", 0),
    "resampling": edit(MULTIPATH, "Multipath.to_retire", "and has_choice and", "and False and"),
    "nearness": constant(MULTIPATH, "NEARNESS_POWER", 0),
    "discount": constant(MULTIPATH, "PUBLIC_DISCOUNT", 1),
    "complete-bonus": constant(MULTIPATH, "COMPLETE_BONUS", 1),
    "luck": constant(MULTIPATH, "LUCK", (1, 1)),
    "full-peer": constant(MULTIPATH, "ENOUGH_FOR_A_FULL_PEER", math.inf),
    "origin": constant(MULTIPATH, "ENOUGH_FOR_AN_ORIGIN", 8),
    "floor": constant(MULTIPATH, "ROOM_PER_FULL_PEER", 0),
    "slow-fall": constant(MULTIPATH, "TYPICAL_RATE_LIFE", 1e-9),
    "ending": constant(MULTIPATH, "ENDING", 0),
    "worthwhile": constant(MULTIPATH, "WORTHWHILE_CHUNKS", 0),
    "strained-size": edit(MULTIPATH, "Multipath.update", "if strained and", "if False and"),
    "merits": constant(SEEDING, "CHOOSINESS", 0),
    "missed-acks": constant(SEEDING, "MISSED_ACK", 1),
    "crowded-lookups": constant(MULTIPATH, "CROWDED_BELOW", 0),
    "strained-lookups": edit(LOOKUP, "Lookup._is_sparing", "self._circuits.budget.strained(now)", "False"),
    "held-up": constant(RENDEZVOUS, "MAX_HOLD_UP", 0),
    "sparing-creates": edit("onion.circuits", "Circuits.build", "sparingly=sparingly", "sparingly=False"),
    "spread-middles": edit(PATHS, "PathSelector._draw", "min(1, part) ** 2", "1"),
}
