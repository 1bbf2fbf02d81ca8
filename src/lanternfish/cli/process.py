"""Runs a node for the duration of a command: sets it up, answers `status`, and stops on a signal."""

import contextlib
import logging
import os
import signal
import threading
from collections.abc import Callable, Iterator
from typing import Any

import click

from lanternfish import system
from lanternfish.cli.background_log import MAX_WAITING_EVENTS, logging_in_background
from lanternfish.cli.full_disk import note_that_node_has_started
from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import EventPrinter, print_event_json
from lanternfish.directory import Network
from lanternfish.host import Event, Node, no_op_callback
from lanternfish.runtime import ControlServer, EventLoopDriver, Refused, UdpSockets
from lanternfish.runtime.control_socket import RequestHandler
from lanternfish.runtime.driver import SHUTDOWN_DELAY_S
from lanternfish.runtime.errors import Interrupted
from lanternfish.runtime.network_file import reaches_by_ipv4, remember_network, require_network
from lanternfish.runtime.saved_state import UnchangingState
from lanternfish.wire import Address

log = logging.getLogger(__name__)

_LAST_SIGNAL = "lanternfish.last_signal"


def note_signal(number: int) -> None:
    if context := click.get_current_context(silent=True):
        context.meta[_LAST_SIGNAL] = number


def was_signalled() -> bool:
    return _LAST_SIGNAL in click.get_current_context().meta


def error_for_early_stop(message: str) -> Refused:
    """Returns the error with which a command ends if it was stopped before it had done what was asked."""
    is_ctrl_c = click.get_current_context().meta.get(_LAST_SIGNAL) == signal.SIGINT
    return Interrupted(message) if is_ctrl_c else Refused(message)


@contextlib.contextmanager
def heeding_signals(stop: Callable[[], object]) -> Iterator[None]:
    def handle(number: int, _: object) -> None:
        note_signal(number)
        stop()

    with contextlib.ExitStack() as handlers:
        for number in system.STOP_SIGNALS:
            handlers.callback(signal.signal, number, signal.signal(number, handle))
        yield


class NodeProcess(contextlib.ExitStack):
    """The socket, event loop and control socket of a daemon, a relay, a directory or the doctor.

    Construction performs every check that can fail, before the node sends any packet. The doctor
    runs beside the home's own node, so it saves nothing and uses no new guard.
    """

    def __init__(
        self,
        common: CommonOptions,
        command: str,
        role: str = "user",
        listen: Address | None = None,
        listen6: Address | None = None,
    ) -> None:
        super().__init__()
        self._common = common
        self._command = command
        self._network = common.network_if_configured if role == "user" else common.named_network
        if command != "daemon":  # A daemon may start without a network, and join one by invitation.
            require_network(self._network)
        with contextlib.ExitStack() as undo:
            # The doctor's output is the command's result, whereas a server's is only a log.
            if role != "user":
                undo.enter_context(logging_in_background())
            elif command == "daemon":
                undo.enter_context(logging_in_background(MAX_WAITING_EVENTS))
            udp = UdpSockets(listen, listen6)
            undo.callback(udp.close)
            common.home.ensure_folder("run")
            if role != "user":
                undo.enter_context(common.home.lock_role(role))
            is_onlooker = command == "doctor"
            state = UnchangingState(common.home.path / "user.db") if is_onlooker else None
            self.driver = EventLoopDriver(udp, state or common.home.open_saved_state(role))
            self.driver.host.is_onlooker = is_onlooker
            undo.callback(self.driver.close)
            self.enter_context(undo.pop_all())
        self.host = self.driver.host
        # Only a user can turn to IPv6, and back. Others may merely have started before their IPv4 route.
        self.host.has_ipv4 = role != "user" or self._network is None or reaches_by_ipv4(self._network)
        self.show: Callable[[Event, float], object] = print_event_json if common.json else EventPrinter()
        self.driver.listeners.append(lambda event, now: self.show(event, now))
        self.signalled = False
        self._on_signal: Callable[[float], object] | None = None
        self._started = self.driver.now()

    @property
    def require_network(self) -> Network:
        return require_network(self._network)

    def run(
        self,
        node: Node,
        *,
        on_signal: Callable[[float], object] | None = None,
        answer: RequestHandler | None = None,
    ) -> None:
        """Runs the node until `schedule_shutdown` is called. See `_listen`.

        The first SIGINT or SIGTERM calls `on_signal`, and a second one stops the event loop at once.
        """
        self._on_signal = on_signal
        self.enter_context(heeding_signals(lambda: self.driver.call_soon_threadsafe(self._interrupt)))
        self._listen(node, answer)
        note_that_node_has_started()
        self.driver.run(node)

    def stop_when_stdin_closes(self) -> None:
        def wait() -> None:
            while os.read(0, 1):
                pass
            self.driver.call_soon_threadsafe(lambda now: None if self.signalled else self._interrupt(now))

        threading.Thread(target=wait, name="stdin", daemon=True).start()

    def _interrupt(self, now: float) -> None:
        first, self.signalled = not self.signalled, True
        (self._on_signal if first and self._on_signal else self.driver.stop)(now)

    def _listen(self, node: Node, answer: RequestHandler | None) -> None:
        """Opens the control socket. `answer` gets all methods but `status` and `stop`, outside the loop."""

        def respond(method: str, params: dict[str, Any]) -> Any:
            if method == "status":
                return self.driver.call_and_wait(lambda now: self.status(node, now))
            # The `stop` method exists for Windows, where another process cannot send a signal.
            if method == "stop":
                return self.driver.call_soon_threadsafe(self._interrupt)
            if answer is None:
                raise Refused(
                    f"`{self._command}` answers only 'status' and 'stop'. Run `lanternfish daemon` for more."
                )
            return answer(method, params)

        self._common.home.write_format_version()
        name = self._command if answer else f"{self._command}-{os.urandom(4).hex()}"
        self.callback(ControlServer(self._common.home, name, respond).close)
        self.host.run(
            "memory",
            self._remember_network,
            no_op_callback,
            lambda error, _: log.warning("Cannot remember the network file: %s", error),
        )

    def _remember_network(self) -> None:
        is_daemon = self._command == "daemon"
        if self._network and not remember_network(self._common.home, self._network, repair=is_daemon):
            log.warning("This home's user keeps its own network file, so give --network at every start.")

    def schedule_shutdown(self, now: float) -> None:
        self.driver.stop(now + SHUTDOWN_DELAY_S)

    def serve_metrics(self, node: Callable[[], Node], port: int | None) -> None:
        """Serves a node's status to Prometheus, if a port is given. The node need not exist yet."""
        if port:
            from lanternfish.operator.metrics import PrometheusExporter

            ask = self.driver.call_and_wait
            self.callback(PrometheusExporter(port, lambda: ask(lambda now: self.status(node(), now))).close)

    def status(self, node: Node, now: float) -> dict[str, Any]:
        own = {"command": self._command, "pid": os.getpid(), "uptime_s": round(now - self._started, 1)}
        return node.status(now) | own | self.driver.status(now)
