"""An established end-to-end connection: two circuits joined at a rendezvous point, and their shared keys."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from lanternfish.crypto import SessionKeys
from lanternfish.onion import END_TO_END_DATA_COMMAND, Circuit


@dataclass(frozen=True, slots=True)
class Connection:
    """One end of a connection between a downloader and a seeder, after their handshake has completed.

    The owner sends data through `circuit.source` and `circuit.notify_data_ready`, and ends the connection by
    closing `circuit`.
    """

    circuit: Circuit
    keys: SessionKeys
    hello: bytes = field(repr=False)
    greeting: bytes = field(repr=False)
    _on_first_payload: Callable[[], object] | None = field(default=None, repr=False)

    def set_callbacks(
        self, on_payload: Callable[[bytes, float], object], on_close: Callable[[float], object]
    ) -> None:
        """Sets the callbacks for the peer's data cells and for the closing of the circuit."""
        on_cell = partial(_pass_on_data, on_payload)

        def on_first_cell(command: int, payload: bytes, now: float) -> None:
            self.circuit.on_cell = on_cell
            if self._on_first_payload is not None:
                self._on_first_payload()
            on_cell(command, payload, now)

        self.circuit.on_cell = on_first_cell
        self.circuit.on_close = lambda _why, now: on_close(now)


def _pass_on_data(
    on_payload: Callable[[bytes, float], object], command: int, payload: bytes, now: float
) -> None:
    if command == END_TO_END_DATA_COMMAND:  # Any other cell is a late duplicate of the seeder's greeting.
        on_payload(payload, now)
