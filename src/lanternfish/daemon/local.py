"""A node inside the caller's own process, whose API is called in memory. `remote.py` calls a daemon's."""

import contextlib
import threading
from collections.abc import Callable, Generator, Iterator
from typing import Any

from lanternfish.client.events import Event, event_from_json
from lanternfish.client.limits import Limits
from lanternfish.daemon.api import Api
from lanternfish.daemon.followers import EventStream
from lanternfish.daemon.runner import ClientRunner
from lanternfish.directory import Network
from lanternfish.host import no_op_callback
from lanternfish.library.library import Library
from lanternfish.library.requests import Request
from lanternfish.runtime import EventLoopDriver, Refused
from lanternfish.runtime.bridge import ThreadBridge
from lanternfish.runtime.driver import SHUTDOWN_DELAY_S

CLOSED_MESSAGE = "This Lanternfish has been closed."


class LocalNode:
    """Runs a client and its API on a thread of their own. Any other thread may make requests.

    Once the node has stopped, every request is refused with the reason `stopped`.
    """

    def __init__(
        self,
        driver: EventLoopDriver,
        library: Library,
        limits: Limits,
        find_network: Callable[[], Network],
        *,
        is_metered: bool = False,
    ) -> None:
        """`find_network` is called only once a request needs the network, and may refuse that request."""

        def connect() -> None:
            network = find_network()
            runner.count_traffic(always=is_metered)
            self.client.connect_to_network(network, driver.now())

        self._driver = driver
        self._runner = runner = ClientRunner(driver, library, None, limits)
        self.client = runner.client
        self.client.connect_on_demand = connect
        self.api = Api(self.client)
        self.bridge = ThreadBridge(driver, CLOSED_MESSAGE)
        self._streams: dict[EventStream, None] = {}  # Only the event loop uses this.
        self._thread: threading.Thread | None = None
        self._crash: BaseException | None = None

    def start(self, run_loop: Callable[[], object], on_end: Callable[[], object] = no_op_callback) -> None:
        """Starts the thread, which calls `run_loop` to run the driver, and `on_end` last of all."""

        def run() -> None:
            try:
                with contextlib.ExitStack() as ending:
                    for step in on_end, self._runner.close, self.bridge.close:
                        ending.callback(step)
                    run_loop()
            except BaseException as error:
                self._crash = error

        self._thread = threading.Thread(target=run, name="lanternfish", daemon=True)
        self._thread.start()

    def stop(self, now: float) -> None:
        """Ends every request and all seeding. Only the event loop may call this."""
        for stream in self._streams:
            stream.end_with(Refused(CLOSED_MESSAGE, "stopped"))
        self.client.stop(now)
        self._driver.stop(now + SHUTDOWN_DELAY_S * self.client.is_connected)

    def close(self) -> None:
        """Stops the node, and waits for that. Raises any error that has ended its event loop."""
        assert self._thread
        self._driver.call_soon_threadsafe(self.stop)
        self._thread.join()
        crash, self._crash = self._crash, None
        if crash:
            raise crash

    def send_request(self, request: Request) -> Any:
        return self.bridge.run(self.api.handle(request))

    def run_one_shot(self, request: Request, *, waits: bool = True) -> Generator[Event, None, None]:
        """Runs a request and yields its events. `waits` is for a daemon, which may be away."""
        with self.opened(request) as events:
            yield from events

    @contextlib.contextmanager
    def opened(
        self,
        request: Request,
        *,
        on_idle: Callable[[], object] = no_op_callback,
        on_notice: Callable[[str], object] = no_op_callback,
    ) -> Iterator[Iterator[Event]]:
        """Starts a request, which ends with the context, and yields its events. Both may raise Refused."""

        async def open_stream() -> EventStream:
            self._streams[stream := await self.api.open(request)] = None
            return stream

        async def finish() -> str | None:
            del self._streams[stream]
            return await stream.finish()

        stream = self.bridge.run(open_stream())
        try:
            yield self._read(stream, on_idle)
        finally:
            with contextlib.suppress(Refused):  # The node may have stopped.
                if notice := self.bridge.run(finish()):
                    on_notice(notice)

    def _read(self, stream: EventStream, on_idle: Callable[[], object]) -> Iterator[Event]:
        while True:
            try:
                lines = self.bridge.run(stream.wait_for_events())
            except Refused as stopped:  # The event loop has ended, so this thread may take what is left.
                stream.end_with(stopped)
                lines = stream.take_lines()
            if not lines:
                on_idle()
            for line in lines:
                if "event" in line:
                    yield event_from_json(line)
                elif "error" in line:
                    raise Refused.from_json(line)
                else:
                    return
