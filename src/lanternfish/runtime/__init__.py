"""Runs a node on a real machine, with real sockets, a clock, threads and a home folder.

The names exported here are all that a relay needs, and are cheap to import. Commands that need more import it
from the individual modules.
"""

from lanternfish.runtime.control_socket import ControlServer, call_method, running_commands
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
    "call_method",
    "describe_os_error",
    "running_commands",
]
