"""A command's or a program's session with the home's one node. `remote.py` calls a daemon's own API.

Whoever first takes the home's lock runs the node, on a thread of its own, and serves the others through a
socket. When that node ends, those who are left race for the lock again, and each takes its session along.
"""

import contextlib
import gc
import itertools
import logging
import math
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Generator, Iterator
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any

import msgspec

from lanternfish.client.catalogue_finder import origins_in
from lanternfish.client.events import Event, WaitingEvent, event_from_json
from lanternfish.client.limits import Limits
from lanternfish.daemon import keeper, standpoint
from lanternfish.daemon.remote import proxy_variables
from lanternfish.daemon.runner import NodeRunner
from lanternfish.daemon.session import CLOSED_MESSAGE, PROGRAM, Memory, Message, Terms, requests_in
from lanternfish.daemon.suspension import suspend_only_inside
from lanternfish.directory import Network
from lanternfish.host import no_op_callback
from lanternfish.library.database import Database
from lanternfish.library.requests import Request
from lanternfish.runtime import EventLoopDriver, Home, Refused, UdpSockets
from lanternfish.runtime.bridge import INTERRUPT_POLL_INTERVAL_S
from lanternfish.runtime.control_socket import (
    NODE_IS_SILENT_CAUSE,
    NODE_SILENT_AFTER_S,
    Conversation,
    call_api_method,
    node_socket_path,
)
from lanternfish.runtime.home import HOME_FORMAT_VERSION
from lanternfish.system.sockets import monotonic

log = logging.getLogger(__name__)

RETRY_S = 0.02  # Between attempts to take the lock or to reach its holder.
ENDING_PATIENCE_S = 2.0  # A caller that is ending waits this long for another process's node to answer.
STANDING_ASIDE_PATIENCE_S = 10.0  # A process that is being suspended waits this long for its node to let go.
# Root, as a guest, leaves the next node to the home's owner, who could not reach it.
OUTSIDER_DELAY_S = 1.0
FORBIDDEN_PATIENCE_S = 1.0  # A socket that a killed process has left is replaced sooner than this.
NODE_IS_SILENT = WaitingEvent("node", NODE_IS_SILENT_CAUSE, None)
_SUCCESSES = "sharing", "saved", "published", "mirrored"  # A new node reports these again.

WaitHandler = Callable[[WaitingEvent], object]


def _encoded(request: Request) -> Message:
    return standpoint.with_umask(msgspec.to_builtins(request))


class HomeNode:
    """Takes requests from any thread. Once it has stopped, each is refused with the reason `stopped`."""

    def __init__(
        self,
        home: Home,
        command: str,
        limits: Limits,
        network: Network | Refused,
        *,
        can_ask: bool = False,
        patience: float = math.inf,
        on_wait: WaitHandler = lambda wait: log.warning("Waiting, since %s.", wait.cause),
    ) -> None:
        """`network` may be the refusal for a request that needs one. `patience` is for a silent node."""
        self.runner: NodeRunner | None = None  # Set while the node runs in this process.
        self._home, self._patience, self._on_wait = home, patience, on_wait
        self._terms = Terms(
            command=command,
            pid=os.getpid(),
            standpoint=standpoint.Standpoint.here(),
            began_at=monotonic(),
            limits=limits,
            network=network.to_toml() if isinstance(network, Network) else None,
            why_offline=str(network) if isinstance(network, Refused) else None,
            can_ask=can_ask,
            proxy_variables=proxy_variables(),
        )
        self._memory: Memory = defaultdict(dict, progress={}, origins=origins_in(home))
        self._ids = itertools.count()
        self._unanswered: dict[int, tuple[Message, SimpleQueue[Message]]] = {}
        self._lock = threading.RLock()  # The garbage collector may close a stream while it is held.
        self._send: Callable[[Message], object] | None = None
        self._hang_up: Callable[[], object] = no_op_callback
        self._nodes = 0  # How many the session has been on.
        self._heard_at = monotonic()
        self._stopped_at = math.inf
        self._failure: BaseException | None = None
        self._crash: BaseException | None = None
        self._reached_at = monotonic()  # When the node's socket last refused nothing to this account.
        self._unlock: Callable[[], None] | None = None
        self._may_run_node = threading.Lock()  # Held with the home's lock, or else during a suspension.
        self._is_awake = threading.Event()
        self._is_awake.set()
        self._end_suspending = suspend_only_inside(self._standing_aside)
        self._claim: contextlib.ExitStack | None = None  # Set while it is asking for the node.
        self._unmark: Callable[[], None] | None = None
        self._thread = threading.Thread(target=self._run, name="lanternfish", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        """Ends every request and all seeding, and the second time waits for nothing. Safe in a signal."""
        self._stopped_at = monotonic() if self._stopped_at == math.inf else -math.inf
        if send := self._send:
            send({"op": "stop"})

    def close(self) -> None:
        """Stops, and gives up the node if it runs here. Raises any error that has ended its event loop."""
        if os.getpid() != self._terms.pid:
            return
        self._stopped_at = min(self._stopped_at, monotonic())
        try:
            with contextlib.suppress(Refused, OSError):
                self._ask({"op": "end"})
        finally:
            with self._lock:
                self._failure = Refused(CLOSED_MESSAGE, "stopped")
                self._hang_up()
            self._thread.join()
            self._end_suspending()
        crash, self._crash = self._crash, None
        if crash:
            raise crash

    @contextlib.contextmanager
    def _standing_aside(self) -> Iterator[None]:
        """Meanwhile this process holds up no other, and so may be suspended."""
        self._is_awake.clear()
        asked, has_let_go, gives_up_at = None, False, monotonic() + STANDING_ASIDE_PATIENCE_S
        while not has_let_go and monotonic() < gives_up_at:
            if (runner := self.runner) and runner is not asked:  # It may only now be starting.
                runner.driver.call_soon_threadsafe(partial(runner.stand_aside, self._let_go_until_awake))
                asked = runner
            has_let_go = self._may_run_node.acquire(timeout=RETRY_S)
        try:
            yield
        finally:
            if has_let_go:
                self._may_run_node.release()
            self._is_awake.set()

    @property
    def is_silent(self) -> bool:
        return not self.runner and monotonic() > self._heard_at + NODE_SILENT_AFTER_S

    def send_request(self, request: Request) -> Any:
        return self._ask({"op": "call", "request": _encoded(request)})

    def open(self, request: Request, on_wait: WaitHandler | None = None) -> str:
        """Starts a request that lasts until `finish`, and returns the name of its stream."""
        name = str(next(self._ids))
        try:
            self._ask({"op": "open", "stream": name, "request": _encoded(request)}, on_wait)
        except Exception:
            self.finish(name)
            raise
        except BaseException:  # Whoever has interrupted it must be able to rely on its having stopped.
            with contextlib.suppress(Refused):
                self._await(self._post({"op": "finish", "stream": name}), no_op_callback, patience=0)
            raise
        return name

    def finish(self, name: str) -> None:
        """Ends a request without waiting. Even the garbage collector may call this."""
        with contextlib.suppress(Refused):
            self._post({"op": "finish", "stream": name})

    def run_one_shot(self, request: Request, *, waits: bool = True) -> Generator[Event, None, None]:
        """Runs a request and yields its events. `waits` is for a daemon, which may be away."""
        name = str(next(self._ids))
        try:
            yield from self._read(name, _encoded(request), no_op_callback, None)
        except BaseException:
            self.finish(name)
            raise

    @contextlib.contextmanager
    def opened(
        self,
        request: Request,
        *,
        on_idle: Callable[[], object] = no_op_callback,
        on_notice: Callable[[str], object] = no_op_callback,
        on_wait: WaitHandler | None = None,
    ) -> Iterator[Iterator[Event]]:
        """Starts a request, which ends with the context, and yields its events. Both may raise Refused."""
        name = self.open(request, on_wait)
        try:
            yield self._read(name, None, on_idle, on_wait)
        finally:
            with contextlib.suppress(Refused):  # If the node is silent, the message waits for it.
                finishing = self._post({"op": "finish", "stream": name})
                if notice := self._await(finishing, no_op_callback, patience=0):
                    on_notice(notice)

    def _read(
        self, name: str, request: Message | None, on_idle: Callable[[], object], on_wait: WaitHandler | None
    ) -> Iterator[Event]:
        told: dict[object, int] = {}  # The node from which each success was first heard.
        while True:
            try:
                lines = self._ask({"op": "read", "stream": name, "request": request}, on_wait)
            except Refused as refusal:
                resumption = msgspec.to_builtins(self._memory["streams"].get(name, {}))
                if refusal.reason == "stopped" and resumption.get("has_succeeded"):
                    return
                raise
            request = None
            if not lines:
                on_idle()
            for line in lines:
                if "error" in line:
                    raise Refused.from_json(line)
                if "event" not in line:
                    return
                if line["event"] in _SUCCESSES:
                    key = line["event"], line.get("link"), line.get("edition")
                    if told.setdefault(key, self._nodes) != self._nodes:
                        continue
                elif line["event"] == "repairing":
                    told.clear()
                yield event_from_json(line)

    def _post(self, message: Message) -> "tuple[int, SimpleQueue[Message]]":
        if os.getpid() != self._terms.pid:  # The session's thread has stayed behind.
            raise Refused("This Lanternfish belongs to the parent process. Open another after the fork.")
        message["id"], replies = next(self._ids), SimpleQueue[Message]()
        with self._lock:
            self._unanswered[message["id"]] = message, replies
            if self._failure:
                replies.put({})
            elif self._send:
                self._send(message)
        return message["id"], replies

    def _ask(self, message: Message, on_wait: WaitHandler | None = None) -> Any:
        posted = self._post(message)
        try:
            return self._await(posted, on_wait or self._on_wait, self._patience)
        finally:
            with self._lock:
                if self._unanswered.pop(posted[0], None) and self._send:
                    self._send({"op": "cancel", "id": posted[0]})

    def _await(
        self, posted: "tuple[int, SimpleQueue[Message]]", on_wait: WaitHandler, patience: float
    ) -> Any:
        asked_at, silent_turns = monotonic(), 0
        while True:
            with contextlib.suppress(Empty):
                reply = posted[1].get(timeout=INTERRUPT_POLL_INTERVAL_S)
                break
            if monotonic() > self._stopped_at + ENDING_PATIENCE_S:
                raise Refused(CLOSED_MESSAGE, "stopped")
            if not self.is_silent:
                silent_turns = 0
            elif self._has_node_died():
                self._hang_up()
            # The first turn is passed over, since this process may itself have been suspended.
            elif (silent_turns := silent_turns + 1) == 2:
                on_wait(NODE_IS_SILENT)
            elif silent_turns > 2 and monotonic() > asked_at + patience:
                raise Refused(NODE_IS_SILENT_CAUSE, "timeout")
        if not reply:
            assert self._failure
            raise self._failure
        if "error" in reply:
            raise Refused.from_json(reply)
        return reply["result"]

    def _has_node_died(self) -> bool:
        """A killed process keeps its connections for as long as one of its threads waits for a disk."""
        with contextlib.suppress(OSError, Refused):
            if self._send and (unlock := self._home.lock_for_node()):
                unlock()
                return True
        return False

    # The rest runs on the session's own thread.

    def _run(self) -> None:
        try:
            if self._home.check_format() < HOME_FORMAT_VERSION and self._home.is_role_locked("daemon"):
                Database(self._home).open()  # It refuses if that daemon is of an earlier release.
            while not self._failure and self._stopped_at == math.inf:
                if self._nodes and not self._home.path.is_dir():
                    raise Refused(f"The home {self._home.path} has gone. Run this again once it is back.")
                self._is_awake.wait()
                if self._take_lock():
                    self._run_node()
                else:
                    self._attend()
        except BaseException as error:
            self._failure = self._failure or error
        self._end_claim()
        if self._unmark:
            self._unmark()
        with self._lock:
            self._failure = self._failure or Refused(CLOSED_MESSAGE, "stopped")
            for _, replies in [*self._unanswered.values()]:
                replies.put({})

    def _take_lock(self) -> bool:
        """A daemon or a keeper that is starting has the first claim."""
        self._may_run_node.acquire()
        try:
            if self._claim:
                self._unlock = keeper.wait_for_node(self._home, self._memory["points"])
            elif not any(map(self._home.is_role_locked, ("daemon", keeper.ROLE))):
                self._unlock = self._home.lock_for_node()
        finally:
            self._end_claim()
            if not self._unlock:
                self._may_run_node.release()
        return bool(self._unlock)

    def _claim_node(self) -> bool:
        """Asks for the node in the place of being refused, if this process could serve all its sessions."""
        call = partial(call_api_method, node_socket_path(self._home), timeout=NODE_SILENT_AFTER_S)
        with contextlib.suppress(OSError, Refused), contextlib.ExitStack() as claim:
            standpoint.require_fit_to_serve(self._terms.standpoint, standpoint.ask(call), call("needs"))
            claim.enter_context(self._home.lock_role(keeper.ROLE, keeper.CLAIM_PATIENCE_S))
            self._memory["points"] |= call("stop")
            self._claim = claim.pop_all()
        return bool(self._claim)

    def _end_claim(self) -> None:
        if self._claim:
            self._claim.close()
        self._claim = None

    def _let_go(self) -> None:
        if unlock := self._unlock:
            self._unlock = None
            unlock()
            self._may_run_node.release()

    def _let_go_until_awake(self) -> bool:
        self._let_go()
        self._is_awake.wait()
        return self._take_lock()

    def _run_node(self) -> None:
        with contextlib.ExitStack() as running:
            running.callback(self._let_go)
            udp = running.enter_context(contextlib.closing(UdpSockets(None, None)))
            driver = EventLoopDriver(udp, self._home.open_saved_state("user"))
            running.callback(driver.close)
            self.runner = runner = running.enter_context(contextlib.closing(NodeRunner(self._home, driver)))
            running.callback(setattr, self, "runner", None)
            runner.let_go = self._let_go
            send = runner.attach(self._terms_with_memory(), self._hear, is_guest=False)
            runner.try_to_listen()
            with self._linked(send, lambda: driver.call_soon_threadsafe(runner.stop)):
                try:
                    driver.run(runner.node, embedded=self._terms.command == PROGRAM)
                except BaseException as error:
                    self._crash, self._failure = error, Refused(CLOSED_MESSAGE, "stopped")

    def _attend(self) -> None:
        if self._terms.command != PROGRAM:
            gc.enable()
        try:
            node = standpoint.ask(partial(call_api_method, node_socket_path(self._home), timeout=1))
        except PermissionError:
            if monotonic() > self._reached_at + FORBIDDEN_PATIENCE_S:
                message = "Another account, such as root, runs this home's node. Stop that command first."
                raise Refused(message, standpoint.REASON) from None
            time.sleep(RETRY_S)
            return
        except OSError:
            pass
        else:
            with contextlib.suppress(OSError):
                self._converse(sees_same_files=node.files == self._terms.standpoint.files)
            if node.account != self._terms.standpoint.account and not self._failure:
                time.sleep(OUTSIDER_DELAY_S)
        self._reached_at = monotonic()
        time.sleep(RETRY_S)

    def _converse(self, *, sees_same_files: bool) -> None:
        def sights(requests: list[Message]) -> Message:
            paths = () if sees_same_files else standpoint.paths_used_by(requests, self._home)
            return {"sights": standpoint.look_at(paths)} if paths else {}

        def send(message: Message) -> None:
            conversation.send(message | sights([message["request"]]) if message.get("request") else message)

        terms = self._terms_with_memory()
        with Conversation.begin(node_socket_path(self._home)) as conversation:
            conversation.send(msgspec.to_builtins(terms) | sights(requests_in(terms.memory)))
            with self._linked(conversation.send if sees_same_files else send, conversation.abort):
                for message in conversation.messages():
                    self._hear(message)

    def _terms_with_memory(self) -> Terms:
        return msgspec.structs.replace(self._terms, memory=msgspec.to_builtins(dict(self._memory)))

    @contextlib.contextmanager
    def _linked(self, send: Callable[[Message], object], hang_up: Callable[[], object]) -> Iterator[None]:
        with self._lock:
            self._nodes += 1
            self._send, self._hang_up = send, hang_up
            if self._failure or self._stopped_at < math.inf:
                hang_up()
            else:
                for message, _ in [*self._unanswered.values()]:
                    send(message)
        try:
            yield
        finally:
            with self._lock:
                self._send, self._hang_up = None, no_op_callback

    def _hear(self, message: Message) -> None:
        self._heard_at = monotonic()
        for table, changes in message.get("memory", {}).items():
            for key, record in changes.items():
                if record is None:
                    self._memory[table].pop(key, None)
                else:
                    self._memory[table][key] = record
                    if table == "transfers" and not self._unmark and msgspec.to_builtins(record).get("roots"):
                        self._unmark = self._home.note_offering()
        if message.get("reason") == standpoint.REASON and (self._claim or self._claim_node()):
            return  # What was refused goes to the next node.
        with self._lock:
            if self._failure:  # A session that has failed says of any later message only that it is closed.
                return
            if asked := self._unanswered.pop(message.get("id", -1), None):
                asked[1].put(message)
            elif "error" in message and "id" not in message:  # The node has refused the session itself.
                self._failure = Refused.from_json(message)
                self._hang_up()
