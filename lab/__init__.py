"""Networks to experiment on: simulated in virtual time, or real processes on emulated links.

Only the simulator is exported here, so that the tests of a low layer need not import the layers above it.
"""

import lanternfish  # noqa: F401  It finds the compiled modules of the lab too.
from lab.internet import MBIT, Fifo, Route, Weather
from lab.simulator import Machine, Simulator

__all__ = ["MBIT", "Fifo", "Machine", "Route", "Simulator", "Weather"]
