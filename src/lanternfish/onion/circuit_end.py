"""A circuit's end at its last hop, as a service sees it. `relay` implements it."""

from collections.abc import Callable
from typing import Protocol


class CircuitEnd(Protocol):
    """What a service holds of one circuit that ends at its relay."""

    on_cell: Callable[[int, bytes, float], object]  # (command, padded payload, now)
    on_close: Callable[[float], object]
    # Called at the originator's first cell, which shows that the CREATE was no replay. Every PONG then
    # carries the bytes that it returned.
    on_confirmed: Callable[[float], bytes] | None

    def send(self, command: int, payload: bytes, now: float) -> None:
        """Sends one cell, unreliably. It does nothing until the service has returned its reply."""

    def splice(self, other: "CircuitEnd") -> None:
        """Joins two circuits: from now on they pass each other every cell but pings, and close together."""

    def close(self, now: float) -> None:
        """Closes the circuit. If the service is still answering its request, the reply is delivered first."""


# Called once for a circuit, with the request. Returns the reply, or None to refuse.
Service = Callable[[CircuitEnd, bytes, float], bytes | None]
