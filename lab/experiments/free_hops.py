"""Runs any command with another way of placing a downloader's middle and rendezvous point.

    python -m lab.experiments.free_hops timed lab simulate yardstick/workloads/evening.json
    yardstick/judge.py run WORKLOAD --command "python -m lab.experiments.free_hops blind lanternfish"

Only this process is changed, so the command must start no workers. journal/free-hops.md has the results.
"""

import math
import runpy
import sys
from collections.abc import Callable

import pytest

from lanternfish.onion.layers import PING_COMMAND
from lanternfish.relay import load
from lanternfish.rendezvous.client import RendezvousCircuit, circuit_pool
from lanternfish.rendezvous.client.free_hops import MIDDLE, OVERLOADED_CLASS, FreeHopLoads

TRAIN_CELLS = 24
CREDIT_CELLS = 8  # A new circuit's first cells go ahead of all bulk traffic, and so show nothing.
TRAIN_WINDOW_S = 0.6


def blind(patch: pytest.MonkeyPatch) -> None:
    """No hop is drawn again."""
    patch.setattr(circuit_pool, "MAX_REDRAWS", 0)


def unblunted(patch: pytest.MonkeyPatch) -> None:
    """A relay counts its own users' circuits at once and in full, which shows whose guard it is."""
    count = load.LoadMeter._count
    patch.setattr(
        load.LoadMeter, "_count", lambda meter, rates, now: count(meter, [(None, r) for _, r in rates], now)
    )


def both(patch: pytest.MonkeyPatch) -> None:
    """The classes say which hops to draw again, and a train of pings says which circuit to keep."""
    patch.setattr(RendezvousCircuit, "_on_circuit_open", _time_a_train)
    patch.setattr(circuit_pool, "burden", lambda loads: loads[0])
    patch.setattr(circuit_pool, "SLOW_BUILD_THRESHOLD_S", 3.5)


def timed(patch: pytest.MonkeyPatch) -> None:
    """No class is read. A second circuit is built unless the first is ample, and the faster one is kept."""
    both(patch)
    patch.setattr(circuit_pool, "MAX_REDRAWS", 1)
    patch.setattr(
        FreeHopLoads,
        "first_to_redraw",
        lambda _, loads: MIDDLE if 1 < loads[0] < OVERLOADED_CLASS else None,
    )


def _time_a_train(rendezvous: RendezvousCircuit, _reply: bytes, now: float) -> None:
    """Delays `on_ready` until a train has returned, and puts its class in the place of the guard's."""
    circuit, arrivals = rendezvous.circuit, list[float]()

    def on_pong(_payload: bytes, now: float) -> None:
        arrivals.append(now)
        circuit._on_confirmed = on_pong
        timer.set_no_later_than(now + TRAIN_WINDOW_S)

    def finish(now: float) -> None:
        if circuit.is_open:
            circuit._on_confirmed, circuit.weight = None, 1
            paced = arrivals[min(CREDIT_CELLS, len(arrivals) // 2) :]
            rate = (len(paced) - 1) / max(1e-3, paced[-1] - paced[0]) if len(paced) > 1 else 1
            halvings = math.log2(load.AMPLE_ROOM_CELLS_PER_S / rate)
            circuit.loads = (max(0, round(load.CLASSES_PER_HALVING * halvings)), *circuit.loads[1:])
            rendezvous._on_ready(rendezvous, now)

    timer = rendezvous._host.timer(finish, now + 2 * circuit.rtt + TRAIN_WINDOW_S)
    circuit._on_confirmed, circuit.weight = on_pong, 2  # No grant paces a circuit of that weight.
    for _ in range(TRAIN_CELLS):
        circuit.send(PING_COMMAND, b"", now)


DESIGNS: dict[str, Callable[[pytest.MonkeyPatch], None]] = {
    design.__name__: design for design in (blind, unblunted, timed, both)
}

if __name__ == "__main__":
    _, name, *sys.argv = sys.argv
    DESIGNS[name](pytest.MonkeyPatch())
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
