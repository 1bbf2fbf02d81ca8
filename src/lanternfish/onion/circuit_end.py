"""A circuit's end at its last hop, as a service sees it. `relay` implements it."""

from collections.abc import Callable
from typing import Protocol


class CircuitEnd(Protocol):
    on_cell: Callable[[int, bytes, float], object]  # (command, padded payload, now)
    on_close: Callable[[float], object]

    def send(self, command: int, payload: bytes, now: float) -> None:
        """Unreliable. Until the service has returned its reply there are no keys, and nothing is sent."""

    def splice(self, other: "CircuitEnd") -> None:
        """From now on the two pass each other every cell but pings, and close together."""

    def close(self, now: float) -> None:
        """A service may close the circuit that it is answering: the reply is still delivered."""


# Called once for a circuit, with the request. Returns the reply, or None to refuse.
Service = Callable[[CircuitEnd, bytes, float], bytes | None]
