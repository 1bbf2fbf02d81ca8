"""A process that runs a home's node for its commands, once they use more than the home's own disk.

A process cannot end while one of its threads waits for a hung disk, and a script waits for its command to
end. So no command does another's work on such a disk. This process ends with the last of their sessions.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

from lanternfish import system
from lanternfish.runtime import EventLoopDriver, Home, Refused, UdpSockets, call_api_method
from lanternfish.runtime.control_socket import NODE_SILENT_AFTER_S, node_socket_path

ROLE = "keeper"  # While its lock is held, no other command takes the node.
START_PATIENCE_S = 20.0  # How long it waits for the node, and then for a first session.
RETRY_S = 0.02
CLAIM_PATIENCE_S = 0.2  # Commands take the lock of ROLE for a moment, to see whether it is free.


def start(home: Home) -> "subprocess.Popen[bytes] | None":
    """Returns None in a program that embeds Python, which may give its own path as the interpreter's."""
    if not Path(sys.executable or "").name.startswith("python"):
        return None
    process = subprocess.Popen(
        [sys.executable, "-P", "-X", "utf8", "-m", "lanternfish.daemon.keeper", home.path],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        cwd=home.path.anchor,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(filter(os.path.isabs, sys.path))},
        **system.DETACHED_PROCESS_OPTIONS,
    )
    threading.Thread(target=process.wait, daemon=True).start()
    return process


def wait_for_node(home: Home, points: dict[str, list[str]]) -> Callable[[], None] | None:
    """Asks for the node until its lock is free, and collects its points. Hold the lock of ROLE meanwhile."""
    gives_up_at = time.monotonic() + START_PATIENCE_S
    while not home.is_role_locked("daemon") and time.monotonic() < gives_up_at:
        if unlock := home.lock_for_node():
            return unlock
        with contextlib.suppress(OSError, Refused):
            points |= call_api_method(node_socket_path(home), "stop", timeout=NODE_SILENT_AFTER_S)
        time.sleep(RETRY_S)
    return None


def _keep(home: Home) -> None:
    from lanternfish.daemon.runner import NodeRunner

    with contextlib.ExitStack() as running, contextlib.ExitStack() as claim:
        claim.enter_context(home.lock_role(ROLE, CLAIM_PATIENCE_S))
        if not (unlock := wait_for_node(home, points := dict[str, list[str]]())):
            return
        running.callback(unlock)
        claim.close()
        udp = running.enter_context(contextlib.closing(UdpSockets(None, None)))
        driver = EventLoopDriver(udp, home.open_saved_state("user"))
        running.callback(driver.close)
        runner = running.enter_context(contextlib.closing(NodeRunner(home, driver)))
        runner.node.inherit(points, driver.now())
        runner.end_with_last_session(driver.now() + START_PATIENCE_S)
        runner.listen()
        driver.run(runner.node)


if __name__ == "__main__":
    system.configure_encoding_and_limits()
    _keep(Home(Path(sys.argv[1])))
