"""Runs the relay that the home's owner has volunteered, as a child process in a home of its own.

The child drains its circuits and ends once its standard input closes, so it never outlives a daemon for
long, however that has ended. One that fails is started again.
"""

import contextlib
import os
import subprocess
import threading
from collections import deque
from functools import partial
from typing import Any

from msgspec.structs import asdict

from lanternfish import system
from lanternfish.client.client import Client
from lanternfish.daemon.api import Api
from lanternfish.library.requests import Request
from lanternfish.library.settings import subcommand_argv
from lanternfish.library.validation import errors_as_refusals
from lanternfish.library.volunteering import Volunteer, load_terms, store_terms
from lanternfish.runtime import Refused, running_command_statuses
from lanternfish.runtime.home import VOLUNTEER_FILE_NAME
from lanternfish.runtime.network_file import present_network, remember_network, require_network
from lanternfish.system.forks import keep_from_children

RETRY_S = 10
PREDECESSOR_POLL_S = 0.5


class StopVolunteering(Request, tag="stop_volunteering", frozen=True):
    """An API request to stop the home's relay. It keeps its key, in case it is started again."""


class ShowVolunteering(Request, tag="volunteering", frozen=True):
    """An API request for the terms and the figures of the home's relay."""


class OwnRelay:
    """Keeps a relay running on the stored terms, and answers the API's requests about it."""

    def __init__(self, api: Api, client: Client) -> None:
        self._client, self._library, self._home = client, client.library, client.library.home
        self._child: subprocess.Popen[bytes] | None = None
        self._error: str | None = None
        self._changing = threading.Lock()
        self._has_changed = threading.Event()
        self._is_closed = False
        run = client.host.await_blocking_job
        api.register_handler(lambda terms: run("own relay", partial(self._change, terms)), Volunteer)
        api.register_handler(lambda _: run("own relay", partial(self._change, None)), StopVolunteering)
        api.register_handler(lambda _: run("own relay's status", self._describe), ShowVolunteering)
        threading.Thread(target=self._supervise, name="own relay", daemon=True).start()

    def close(self) -> None:
        with self._changing:
            self._is_closed = True
            self._dismiss_child()

    def _change(self, terms: Volunteer | None) -> None:
        with self._changing:
            if terms:
                require_network(self._client.network)
                if self._library.database.is_unconfirmed:
                    raise Refused("This home has been copied or restored. Confirm it first.")
                store_terms(self._library, terms)
            else:
                self._forget_terms()
            self._error = None
            self._dismiss_child()

    def _forget_terms(self) -> None:
        self._home.delete_file(VOLUNTEER_FILE_NAME)
        system.fsync_path(self._home.path.resolve())

    def _dismiss_child(self) -> None:
        self._has_changed.set()
        if self._child and self._child.stdin:
            self._child.stdin.close()

    def _supervise(self) -> None:
        while not self._is_closed:
            try:
                with errors_as_refusals():
                    pause_s = self._run_child()
            except Refused as error:
                self._error, pause_s = str(error), RETRY_S
            self._has_changed.wait(pause_s)

    def _run_child(self) -> float | None:
        """Runs the relay until it ends, if one is wanted. Returns how long to wait before trying again."""
        with contextlib.ExitStack() as held:
            with self._changing:
                self._has_changed.clear()
                if self._is_closed or not (terms := load_terms(self._home)):
                    return None
                if self._library.database.is_unconfirmed:  # The terms go before it can be confirmed.
                    return None
                if self._home.of_own_relay.is_role_locked("relay"):  # The last daemon's is still draining.
                    return PREDECESSOR_POLL_S
                # This runs last, so that "off" means that the role is free.
                held.callback(setattr, self, "_child", None)
                held.callback(self._library.roles.acquire("relay"))
                self._child = child = held.enter_context(self._start_child(terms))
                assert child.stdin and child.stderr
                held.callback(keep_from_children(child.stdin.fileno()))
            last_words = b"".join(deque(child.stderr, 1)).decode(errors="replace").strip()
        if not self._has_changed.is_set():
            _, is_refusal, reason = last_words.partition("lanternfish: ")
            raise Refused(reason if is_refusal else "The relay has ended unexpectedly.")
        return 0

    def _start_child(self, terms: Volunteer) -> subprocess.Popen[bytes]:
        network = present_network(self._home, require_network(self._client.network))
        remember_network(home := self._home.of_own_relay, network)
        flags = ["--json", "--until-stdin-closes", f"--listen=0.0.0.0:{terms.port}"]
        flags += [f"--upload={terms.upload:.0f}B/s"]
        flags += [f"--monthly-quota={terms.monthly_quota}B"] if terms.monthly_quota else []
        flags += [f"--hours={terms.hours}"] if terms.hours else []
        return subprocess.Popen(
            [*subcommand_argv("relay", home), *flags],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            # The daemon's settings, such as its network file, are not the relay's.
            env={name: value for name, value in os.environ.items() if not name.startswith("LANTERNFISH_")},
            cwd=home.path,
            **system.DETACHED_PROCESS_OPTIONS,
        )

    def _describe(self) -> dict[str, Any]:
        terms, refusal, home = None, None, self._home.of_own_relay
        with contextlib.suppress(Refused):  # `_supervise` has met the same damage, and reports it.
            terms = load_terms(self._home)
        try:
            self._library.roles.refuse_relay_beside_hidden_seeding()
        except Refused as error:
            refusal = str(error)
        status = next((one for one in running_command_statuses(home) if "registration" in one), None)
        if status:
            self._error = None
        if not (self._home.path / VOLUNTEER_FILE_NAME).exists():
            state = "stopping" if self._child or home.is_role_locked("relay") else "off"
        elif status and self._child and not self._has_changed.is_set():
            state = "listed" if status["registration"]["listed"] else "testing"
            state = f"resting_for_{status['resting']}" if status["resting"] else state
        else:
            state = "failed" if self._error else "starting"
        return {
            "state": state,
            "terms": terms and asdict(terms),
            "error": self._error if state == "failed" else None,
            "refusal": refusal,
            "relay": status,
        }
