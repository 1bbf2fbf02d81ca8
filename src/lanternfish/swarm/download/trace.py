"""An optional trace of one download's controller, like QUIC's qlog. `python -m lab trace` plots it.

The trace contains no address, relay, seeder or collection, and its times are relative to the start of the
download. Connections are numbered in the order in which they appear.
"""

from collections.abc import Sequence
from itertools import count
from weakref import WeakKeyDictionary

from lanternfish.host import Host
from lanternfish.swarm.download.connection import DownloadConnection
from lanternfish.swarm.download.connection_state import ConnectionSignal
from lanternfish.swarm.download.multipath import MultipathController

_download_numbers = count()


class DownloadTraceWriter:
    """Writes one download's controller events to `Host.trace`, and does nothing while that is unset."""

    def __init__(self, host: Host, now: float) -> None:
        self._host = host
        self._download = next(_download_numbers)
        self._started_at = now
        self._numbers: WeakKeyDictionary[DownloadConnection, int] = WeakKeyDictionary()
        self._next_number = count()

    def log_connection_opened(self, connection: DownloadConnection, now: float) -> None:
        if self._host.trace:
            public = connection.peer.descriptor.public
            self._write("opened", now, connection=self._number(connection), public=public)

    def log_state_transition(
        self, connection: DownloadConnection, signal: ConnectionSignal, now: float
    ) -> None:
        if self._host.trace:
            number = self._number(connection)
            self._write("transition", now, connection=number, signal=signal.name, state=connection.state.name)

    def log_controller_state(
        self,
        multipath: MultipathController,
        connections: Sequence[DownloadConnection],
        chunks_left: int,
        backing_off: bool,
        now: float,
    ) -> None:
        if self._host.trace:
            rates = [(self._number(each), round(each.rate, 1)) for each in connections]
            fields = {
                "size": multipath.size,
                "chunks_left": chunks_left,
                "backing_off": backing_off,
                "rates": rates,
            }
            self._write("review", now, **fields)

    def _number(self, connection: DownloadConnection) -> int:
        if connection not in self._numbers:
            self._numbers[connection] = next(self._next_number)
        return self._numbers[connection]

    def _write(self, event: str, now: float, **fields: object) -> None:
        assert self._host.trace
        seconds = round(now - self._started_at, 2)
        self._host.trace({"event": event, "download": self._download, "seconds": seconds, **fields})
