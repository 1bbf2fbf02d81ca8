"""Runs a node on a real machine: sockets, clock, threads, and the home folder.

What is exported here is all that a relay needs, and is cheap to import. The parts that only some commands
use are imported from their own modules, by those commands.
"""

from lanternfish.runtime.control_socket import ControlServer, ask, running_commands
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.runtime.saved_state import SavedState
from lanternfish.runtime.udp import Udp

__all__ = [
    "ControlServer",
    "Driver",
    "Home",
    "Refused",
    "SavedState",
    "Udp",
    "ask",
    "describe_os_error",
    "running_commands",
]
