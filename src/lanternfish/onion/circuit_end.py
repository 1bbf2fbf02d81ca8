"""The interface between a relay's services and the circuits that end at that relay.

The `relay` package implements this interface, and `rendezvous.relay` provides the services.
"""

from collections.abc import Callable
from typing import Protocol


class CircuitEnd(Protocol):
    """A service's handle on one circuit whose last hop is this relay."""

    # Called for each incoming cell, with the command, the zero-padded payload and the current time.
    on_cell: Callable[[int, bytes, float], object]
    on_close: Callable[[float], object]
    # Called when the originator's first cell arrives, which proves that the CREATE was not a replay. The
    # bytes that the callback returns become the payload of every later PONG.
    on_confirmed: Callable[[float], bytes] | None

    def send(self, command: int, payload: bytes, now: float) -> None:
        """Sends one cell to the originator, without retransmission.

        Cells that are sent before the service has returned its reply are discarded.
        """

    def splice(self, other: "CircuitEnd") -> None:
        """Joins two circuits, which then forward all cells except pings to each other, and close together."""

    def close(self, now: float) -> None:
        """Closes the circuit. If the service is still handling the request, the reply is delivered first."""


# A service is called once for each new circuit, with the request from its CREATE cell. The service returns
# the reply, or None to refuse the circuit.
LastHopService = Callable[[CircuitEnd, bytes, float], bytes | None]
