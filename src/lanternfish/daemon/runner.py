"""Runs the home's node, in the one process that holds the home's lock, for all who use that home."""

import contextlib
import itertools
import logging
import os
import threading
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec

from lanternfish import __version__
from lanternfish.client.client import Client
from lanternfish.client.events import WaitingEvent
from lanternfish.client.shared_node import Points, SharedNode
from lanternfish.daemon import standpoint
from lanternfish.daemon.disk_sharing import DiskSharing
from lanternfish.daemon.session import Envelope, Message, Session, Terms
from lanternfish.directory import Network
from lanternfish.host import Event, Timer, no_op_callback
from lanternfish.library.library import Library
from lanternfish.runtime import ControlServer, EventLoopDriver, Home, Refused
from lanternfish.runtime.control_socket import NODE_SOCKET_NAME, Conversation, refusal_of
from lanternfish.runtime.driver import SHUTDOWN_DELAY_S
from lanternfish.runtime.network_file import is_network_of_home, reaches_by_ipv4, remember_network
from lanternfish.runtime.saved_state import UnchangingState
from lanternfish.system.sockets import ControlChannel

if TYPE_CHECKING:
    from lanternfish.runtime.traffic_meter import TrafficMeter

log = logging.getLogger(__name__)

KEEPER_LINGER_S = 0.2  # A session that was handed over with the others may have yet to arrive.


def _log_failed_service(error: Exception) -> None:
    """Logs are kept for a long time, so this names no path."""
    cause = error.strerror if isinstance(error, OSError) else type(error).__name__
    log.warning("Some work in the background has failed (%s), and will begin again.", cause)


class NodeRunner:
    """Connects clients to one node, its event loop, its traffic meter and the socket of its sessions."""

    def __init__(self, home: Home, driver: EventLoopDriver, keep_circuits_ready_s: float = 0) -> None:
        self.home, self.driver = home, driver
        driver.host.on_failed_service = _log_failed_service
        self.node = SharedNode(driver.host, keep_circuits_ready_s)
        self.node.on_limits = self._follow_limits
        self.standpoint = standpoint.Standpoint.here()
        self.disk_sharing: DiskSharing | None = None  # Set if this process is a command's or a program's.
        self._unused_timer: Timer | None = None  # Set if it is a keeper.
        self.meter: TrafficMeter | None = None
        self.sessions: dict[Session, None] = {}
        self._clients: list[Client] = []
        self._server: ControlServer | None = None
        self._conversations: set[Conversation] | None = set()
        self._closing = threading.Lock()
        self._is_stopping = False
        self.let_go: Callable[[], object] = no_op_callback  # Releases the home's lock, in a command.
        self.has_let_go = False
        driver.listeners.append(self._pass_on)

    def add(self, client: Client) -> None:
        self._clients.append(client)
        if self.meter and self.meter.spent:
            self._follow_meter(self.driver.now())

    def remove(self, client: Client) -> None:
        self._clients.remove(client)
        self.node.leave(client)
        if self._unused_timer:
            self._unused_timer.set(self.driver.now() + KEEPER_LINGER_S)

    def end_with_last_session(self, first_by: float) -> None:
        self._unused_timer = self.driver.host.timer(lambda now: self.sessions or self.stop(now), first_by)

    def listen(self) -> None:
        """Lets the home's other commands reach this node."""
        self._server = self._server or ControlServer(self.home, NODE_SOCKET_NAME, self._answer)

    def try_to_listen(self) -> None:
        """Work that needs no room goes on without a socket. The other commands then wait, and say so."""
        with contextlib.suppress(OSError, Refused):
            if not (self._is_stopping or self.has_let_go):
                self.listen()

    def go_online(self, network: Network) -> Network:
        """Prepares to use a network for a session. Returns the node's own file, if it has one already."""
        own = next((client.network for client in self._clients if client.network), network)
        if own != network and not is_network_of_home(self.home, own, network):
            raise Refused("A command in this home is on another network. Stop it, or use another home.")
        if self.node.user:
            return own

        def remember() -> None:
            if not remember_network(self.home, network):
                log.warning("This home's user keeps its own network file, so give --network at every start.")

        self.home.write_format_version()
        self.driver.host.has_ipv4 = reaches_by_ipv4(network)
        failed = partial(log.warning, "Cannot remember the network file: %s")
        self.driver.host.run("memory", remember, no_op_callback, lambda error, _: failed(error))
        return network

    def count_traffic(self) -> None:
        if not self.meter:
            from lanternfish.runtime.traffic_meter import TrafficMeter

            limit = self.node.limits.monthly
            self.meter = TrafficMeter(self.driver, self.home, "user", limit, self._follow_meter)
            self.meter.keeps_reserve = lambda: any(client.has_visitors for client in self._clients)
            if self.meter.spent:
                self._follow_meter(self.driver.now())

    def stop(self, now: float) -> Points:
        """Ends the node, and returns its points. Whoever has a session takes it to the home's next node."""
        self._is_stopping, points = True, self.node.points
        for session in self.sessions:
            session.hand_over()
        for client in self._clients:
            client.stop(now)
        self.driver.stop(now + SHUTDOWN_DELAY_S * bool(self.node.user))
        return points

    def give_up(self, now: float) -> Points:
        """Leaves the home to another node. This process's own check goes on, since it would begin again."""
        if self._is_stopping or not self._has_only_a_check_of_its_own:
            return self.stop(now)
        points, self.has_let_go = self.node.points, True
        for guest in (one for one in self.sessions if one.is_guest):
            guest.hand_over()
            guest.client.stop(now)
            guest.client.library.roles.release_all()
        self._close_to_guests()
        self.driver.save_now()
        self.driver.become_onlooker()
        self.let_go()
        return points

    @property
    def _has_only_a_check_of_its_own(self) -> bool:
        return any(not one.is_guest and one.is_self_contained for one in self.sessions)

    def stand_aside(self, away: Callable[[], bool], now: float) -> None:
        """Leaves the home to other commands while this process is suspended.

        Without guests, the node only stands still during `away`, which says whether it still has the lock.
        Its work then goes on where it was, unless another node has changed the home's guards meanwhile.
        """
        read_state = UnchangingState(self.home.path / "user.db").load
        if self._is_stopping or self._conversations or self._has_only_a_check_of_its_own or not self._server:
            self.give_up(now)
            return
        self._server.close()
        self._server, is_saved, before = None, self.driver.save_now(), read_state()
        if away() and is_saved and read_state() == before:
            self.try_to_listen()
        else:
            self.driver.become_onlooker()
            self.stop(self.driver.now())

    def _close_to_guests(self) -> None:
        if self._server:
            self._server.close()
        with self._closing:
            conversations, self._conversations, self._server = self._conversations or (), None, None
        for conversation in conversations:
            conversation.end()

    def close(self) -> None:
        """Saves the traffic count and the downloads' progress. Call this after the event loop has ended."""
        self._close_to_guests()
        if self.meter:
            self.meter.close()
        for client in self._clients:
            # If saving fails, each download recomputes its progress from its own files at the next start.
            with contextlib.suppress(OSError):
                client.library.save_resume_data()
            client.library.roles.release_all()

    def attach(
        self, terms: Terms, send: Callable[[Message], object], *, is_guest: bool
    ) -> Callable[[Message | None], None]:
        """Begins a session, and returns the function that takes its messages, or None at its end.

        This blocks, so the event loop must not call it.
        """

        def begin(now: float) -> None:
            try:
                if not (self._is_stopping or self.has_let_go):
                    begun.append(Session(self, library, terms, send, is_guest))
            except Exception as error:
                send(refusal_of(error))

        def take(message: Envelope | None, now: float) -> None:
            for session in () if self._is_stopping or (message and is_guest and self.has_let_go) else begun:
                try:
                    session.take(message, now)
                except Exception as error:
                    send(refusal_of(error))

        if not is_guest:
            self.disk_sharing = DiskSharing(self)
        library, begun = Library(self.home, can_ask=terms.can_ask), list[Session]()
        terms.restore(library)
        self.driver.call_soon_threadsafe(begin)
        return lambda message: self.driver.call_soon_threadsafe(
            partial(take, msgspec.convert(message, Envelope | None))
        )

    def _answer(self, method: str, params: dict[str, Any]) -> Any:
        if method == "attach":
            return self._converse
        if method == standpoint.REASON:
            return standpoint.answer({})
        if method == "status":
            return self.driver.call_and_wait(self._status)
        if method not in ("needs", "stop") or any(one.library.database.for_daemon for one in self._clients):
            raise Refused("This socket answers only 'status'. Run `lanternfish daemon` for more.")
        if method == "needs":
            each = self.driver.call_and_wait(lambda _: [one.accepted_requests for one in self.sessions])
            return standpoint.describe_needs([*itertools.chain(*each)], self.home)
        return self.driver.call_and_wait(self.give_up)

    def _status(self, now: float) -> dict[str, Any]:
        sessions = [session.terms.describe(now) for session in self.sessions]
        own = {"command": NODE_SOCKET_NAME, "pid": os.getpid(), "node_pid": os.getpid(), "sessions": sessions}
        return self.node.status(now) | own | self.driver.status(now)

    def _converse(self, channel: ControlChannel) -> None:
        """Serves another process's session, which ends with its connection, however that process ends."""
        with Conversation(channel) as conversation:
            with self._closing:
                if self._conversations is None:
                    return
                (open_ones := self._conversations).add(conversation)
            try:
                self._serve(conversation)
            finally:
                with self._closing:
                    if self._conversations is not None:
                        open_ones.remove(conversation)

    def _serve(self, conversation: Conversation) -> None:
        def send(message: Message) -> None:
            """Heartbeats must not pile up for a command that is suspended."""
            if message != {"memory": {}} or not conversation.is_behind:
                conversation.send(message)

        try:
            terms = next(messages := conversation.messages(), {})
            if terms.get("standpoint", {}).get("release") != __version__:
                raise Refused(standpoint.OTHER_RELEASE_MESSAGE, standpoint.REASON)
            take = self.attach(msgspec.convert(terms, Terms), send, is_guest=True)
            try:
                for message in messages:
                    take(message)
            finally:
                take(None)
        except Exception as error:
            conversation.send(refusal_of(error))

    def _pass_on(self, report: Event, now: float) -> None:
        for client in [*self._clients]:
            client.handle_node_event(report, now)

    def _follow_limits(self, now: float) -> None:
        if self.meter:
            self.meter.set_limit(self.node.limits.monthly, now)
        elif self.node.limits.monthly:
            self.count_traffic()

    def _follow_meter(self, now: float) -> None:
        assert self.meter
        wait = self.meter.quota_wait_status(now)
        for client in self._clients:
            client.set_network_suspended(
                WaitingEvent(**wait) if wait else None, now, has_reserve=self.meter.is_in_reserve
            )
