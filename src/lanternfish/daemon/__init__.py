"""Runs a node on a real machine: sockets, clock, threads, and the home folder.

What is exported here is all that a relay needs, and is cheap to import. The parts that only some commands
use are imported from their own modules, by those commands.
"""

from lanternfish.daemon.control import ControlServer, ask, survey
from lanternfish.daemon.driver import Driver
from lanternfish.daemon.errors import Refused, explain
from lanternfish.daemon.home import Home
from lanternfish.daemon.memory import Memory
from lanternfish.daemon.udp import Udp

__all__ = ["ControlServer", "Driver", "Home", "Memory", "Refused", "Udp", "ask", "explain", "survey"]
