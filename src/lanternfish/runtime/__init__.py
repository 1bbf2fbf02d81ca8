"""Runs a node on a real machine, with real sockets, a clock, threads and a home folder.

The names exported here are all that a relay needs, and are cheap to import. Commands that need more import it
from the individual modules.
"""

from lanternfish.runtime.control_socket import ControlServer, call_api_method, running_command_statuses
from lanternfish.runtime.driver import EventLoopDriver
from lanternfish.runtime.errors import Refused, describe_os_error
from lanternfish.runtime.home import Home
from lanternfish.runtime.saved_state import SavedState
from lanternfish.runtime.udp import UdpSockets

__all__ = [
    "ControlServer",
    "EventLoopDriver",
    "Home",
    "Refused",
    "SavedState",
    "UdpSockets",
    "call_api_method",
    "describe_os_error",
    "running_command_statuses",
]
