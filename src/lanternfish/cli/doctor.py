"""The `doctor` command, which diagnoses setup and network problems and says how to fix them.

It contacts only the guards that its home already uses, so it reveals this machine's address to no new relay.
A home that has no guards yet might go on to use either side, so there it contacts only the directories.
"""

import contextlib
import os
import shutil
import socket
import sqlite3
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Literal, NamedTuple

import click

from lanternfish import system
from lanternfish.cli.named_paths import WatchedPath
from lanternfish.cli.options import SECONDS_PARAM_TYPE, CommonOptions, common
from lanternfish.cli.output import print_json, print_notice, print_result
from lanternfish.cli.process import NodeProcess, error_for_early_stop
from lanternfish.compiled import COMPILED
from lanternfish.daemon.remote import DaemonClient
from lanternfish.directory import RelayList
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import no_op_callback
from lanternfish.link.encrypted.probe import PathMtuProbe
from lanternfish.runtime import Home, Refused, UdpSockets, describe_os_error
from lanternfish.runtime.units import format_duration, format_size
from lanternfish.system.sockets import can_segment_udp, make_socket_poller, monotonic
from lanternfish.wire import Address, sizes

if TYPE_CHECKING:
    from lanternfish.node.tcp_fallback import DialFailure

POLL_INTERVAL_S = 0.1
LOW_DISK_SPACE_BYTES = 1_000_000_000
SMALL_UDP_BUFFER_BYTES = 1_000_000
COARSE_TIMER_S = 0.008
TIMER_TRIALS = 5
MIN_RELAYS_FOR_HIDDEN_SEEDERS = 8

# The clock is reported as wrong if the newest relay list seems to be from further in the future, or further
# in the past, than these limits. A list is signed every few minutes, and takes a few more to reach every
# client.
MAX_RELAY_LIST_FUTURE_S = 300
MAX_RELAY_LIST_AGE_S = 3600
CLOCK_PATIENCE_S = 30.0


class DiagnosticResult(NamedTuple):
    """The result of one of `doctor`'s checks, with advice if something is wrong."""

    check: str
    verdict: Literal["ok", "warning", "problem"]
    found: str
    advice: str = ""


@click.command()
@click.option("--to", type=WatchedPath(path_type=Path), default=".", help="The folder you download to.")
@click.option("--patience", type=SECONDS_PARAM_TYPE, default="20", help="How long to wait for the network.")
@common
def doctor(common: CommonOptions, to: Path, patience: float) -> None:
    """Check the system, the network file, UDP, the clock and the disk."""
    problems = 0
    for finding in _examine(common, to, patience):
        problems += finding.verdict == "problem"
        if common.json:
            print_json({"event": "finding"} | finding._asdict())
        else:
            print_result(f"{finding.verdict:9}{finding.check}: {finding.found}")
            if finding.advice:
                print_result(f"{'':9}{finding.advice}")
    if problems:
        raise Refused(
            "Some checks found problems. Follow the advice above, and run `lanternfish doctor` again."
        )


def _examine(common: CommonOptions, to: Path, patience: float) -> Iterator[DiagnosticResult]:
    yield (home := check_folder_is_usable("home", common.home.path, private=True))
    yield check_folder_is_usable("downloads", to.absolute())
    yield from (check_sqlite(), check_timer(), check_udp_segmentation(), check_build())
    if home.verdict != "problem":
        yield check_locks(common.home.path)
    try:
        network = common.require_network()
    except Refused as refusal:
        yield DiagnosticResult(
            "network file", "problem", str(refusal), "Whoever runs your network has a copy."
        )
        return
    found = f"names {len(network.authorities)} directories"
    if network.testing:
        yield DiagnosticResult(
            "network file", "warning", f"{found}, for testing", "Do not rely on it to hide you."
        )
    else:
        yield DiagnosticResult("network file", "ok", found)
    if home.verdict == "problem":
        return
    if _is_unconfirmed(common.home):
        found = "it has been copied or restored, so the network was not tried"
        yield DiagnosticResult("home", "problem", found, "Run: lanternfish home confirm")
    else:
        if not common.json:
            print_notice("Joining the network...")
        DaemonClient(common.home).pass_on_proxy()
        yield from _join(common, patience)
        yield from _check_daemon(common.home)


def _check_daemon(home: Home) -> Iterator[DiagnosticResult]:
    """Commands go through a running daemon, which may fare worse than this process did."""
    with contextlib.suppress(Refused):
        if blocked := DaemonClient(home).call("list", limit=0)["blocked"]:
            advice = "If the network answered above, give the daemon a minute, and then restart it."
            yield DiagnosticResult("daemon", "warning", f"says that {blocked}", advice)


def _is_unconfirmed(home: Home) -> bool:
    from lanternfish.library.database import Database

    if (database := Database(home)).path.exists():
        database.read_snapshot()
    return database.is_unconfirmed


def _nearest_existing(path: Path) -> Path:
    return next(folder for folder in (path, *path.parents) if os.path.exists(folder))


def check_folder_is_usable(check: str, path: Path, private: bool = False) -> DiagnosticResult:
    nearest = _nearest_existing(path)
    try:
        with tempfile.TemporaryFile(dir=nearest) as probe:
            probe.write(bytes(4096))
            probe.flush()
            os.fsync(probe.fileno())
    except OSError as error:
        found = f"cannot write in {nearest}: {error.strerror or describe_os_error(error)}"
        return DiagnosticResult(
            check, "problem", found, "Make room, correct its permissions, or name another folder."
        )
    free = shutil.disk_usage(nearest).free
    found = f"{path} can be written, and has {format_size(free)} free"
    if private and nearest == path and not system.is_owner_only(path):
        return DiagnosticResult(
            check,
            "warning",
            f"others may look into {path}",
            f"Run: {system.command_to_restrict_to_owner(path)}",
        )
    if free < LOW_DISK_SPACE_BYTES:
        return DiagnosticResult(
            check, "warning", found, "Make room. A download waits while its disk is full."
        )
    return DiagnosticResult(check, "ok", found)


def check_sqlite() -> DiagnosticResult:
    from lanternfish.library.database import MIN_SQLITE_VERSION

    found = f"version {sqlite3.sqlite_version}"
    if sqlite3.sqlite_version_info < MIN_SQLITE_VERSION:
        advice = "Use a Python that has SQLite {}.{} or later.".format(*MIN_SQLITE_VERSION)
        return DiagnosticResult("SQLite", "problem", f"{found} is too old", advice)
    return DiagnosticResult("SQLite", "ok", found)


def check_timer() -> DiagnosticResult:
    """Times the event loop's shortest wait. The best of several counts, since the machine may be busy."""
    waits = []
    with socket.socket(type=socket.SOCK_DGRAM) as idle:
        poll = make_socket_poller([idle.fileno()])
        poll(1)  # A coarse timer's first wait ends at the next tick, which may be near.
        for _ in range(TIMER_TRIALS):
            began = monotonic()
            poll(1)
            waits.append(monotonic() - began)
    found = f"a wait of 1 ms takes {1000 * min(waits):.0f} ms"
    if min(waits) > COARSE_TIMER_S:
        advice = "Cells will leave in bursts, which slows transfers. Turn off the system's power saving."
        return DiagnosticResult("timer", "warning", found, advice)
    return DiagnosticResult("timer", "ok", found)


def check_udp_segmentation() -> DiagnosticResult:
    with socket.socket(type=socket.SOCK_DGRAM) as sock:
        found = "available" if can_segment_udp(sock) else "absent, which only costs a relay processor time"
    return DiagnosticResult("UDP segmentation", "ok", found)


def check_build() -> DiagnosticResult:
    if COMPILED.why_unused:
        advice = (
            "Fast transfers cost more processor time. Install again with a C compiler and Python's headers."
        )
        return DiagnosticResult("build", "warning", f"uncompiled, as {COMPILED.why_unused}", advice)
    return DiagnosticResult("build", "ok", "compiled")


def check_locks(home: Path) -> DiagnosticResult:
    try:
        with tempfile.TemporaryDirectory(dir=_nearest_existing(home)) as probe:
            system.lock_file(Path(probe, "lock"))()
            system.lock_folder(Path(probe))()
    except OSError as error:
        found = f"do not work in {home} ({error.strerror}), so nothing can run there"
        return DiagnosticResult("locks", "problem", found, "Name a home on a local disk, with --home.")
    return DiagnosticResult("locks", "ok", "work in the home")


def _join(common: CommonOptions, patience: float) -> Iterator[DiagnosticResult]:
    from lanternfish.library.home_kind import kind_of_home
    from lanternfish.node.user import UserNode, side_last_used

    answered: set[Address] = set()
    circuits = 0
    kept_waiting: str | None = None  # The reason to wait, if a directory has accepted a link but is silent.

    def look(now: float) -> None:
        nonlocal circuits, kept_waiting
        kept_waiting = (
            user.directory_client.wait_reason if user.directory_client.connectivity.is_kept_waiting else None
        )
        circuits = user.status(now)["circuits_ready"]
        if answered or circuits:
            probe.stop()
        tested = circuits if side else answered and user.directory_client.current
        if (tested and user.directory_client.caught_up) or now > began + patience:
            user.keep_circuits_ready(False, now)
            process.schedule_shutdown(now)
        else:
            timer.set(now + POLL_INTERVAL_S)

    def receive(datagram: bytes, source: Address, now: float) -> None:
        probe.receive(datagram)
        user.links.receive(datagram, source, now)

    with NodeProcess(common, "doctor") as process:
        process.show = no_op_callback
        began = process.driver.now()
        user = UserNode(process.host, process.require_network, began)
        user.directory_client.rounds.on_answer.append(lambda address, now: answered.add(address))
        if side := side_last_used(process.host):
            user.seed_guards.is_hidden = kind_of_home(common.home) != "public"
            user.keep_circuits_ready(True, began, side)
        user.receive = receive
        # Start probing the directory authorities halfway through the wait. By then the directory client has
        # contacted them too, so the probe reveals our address to nobody new.
        probe = PathMtuProbe(process.host, user.directory_client.rounds.chooser.listed_authorities())
        probe.start(began + patience / 2)
        timer = process.host.timer(look, began)
        process.run(user)
        buffers = check_udp_buffer_sizes(process.driver.udp)
    if process.signalled:
        raise error_for_early_stop("Stopped before the network had been checked.")
    if not answered and not circuits and not kept_waiting:
        if probe.is_mtu_too_small:
            found = f"short packets get through, but those of {sizes.MTU:,} bytes do not"
            advice = f"Raise the MTU of your VPN, tunnel or router to {sizes.MTU}, or use another line."
            yield DiagnosticResult("UDP", "problem", found, advice)
            return
        if probe.cells_pass:
            found = "gets through, but no directory accepts a link"
            advice = "Check that the network file is current. If it is, they are busy: try again later."
            yield DiagnosticResult("UDP", "problem", found, advice)
            return
        refusals = [reason for reason in process.host.drops if reason.startswith("send")]
        found = f"nobody answered within {patience:g} s" + "".join(f" ({reason})" for reason in refusals[:1])
        advice = (
            "Check that you are online, that no firewall blocks outgoing UDP, and that the file is current."
        )
        yield DiagnosticResult("UDP", "problem", found, advice)
        yield from _check_tcp_failure(user.tcp_fallback.failure)
        return
    if user.tcp_fallback.is_udp_blocked:
        advice = "You can download. To share, use a network that passes UDP packets of 1,280 bytes."
        yield DiagnosticResult("UDP", "warning", "does not get through", advice)
        yield DiagnosticResult("TCP", "ok", "the network answers, so downloads use TCP")
    else:
        yield DiagnosticResult("UDP", "ok", "the network answers")
        yield buffers
    if (relays := user.directory_client.current) is None:
        yield DiagnosticResult(
            "relay list",
            "problem",
            kept_waiting or user.directory_client.wait_reason or "",
            "Tell whoever runs your network.",
        )
        return
    yield check_clock(user.directory_client, process.host.unix_time(process.driver.now()))
    upgrade = user.directory_client.upgrade_advice
    if upgrade.mandatory_upgrade_message:
        # This release builds no circuits then, so nothing can be learnt about the relays.
        yield DiagnosticResult("release", "problem", "is too old for this network", upgrade.warning or "")
        return
    if upgrade.warning:
        yield DiagnosticResult("release", "warning", "is out of date", upgrade.warning)
    yield check_relay_counts(relays)
    if circuits:
        yield DiagnosticResult("circuits", "ok", "built one through three relays")
    elif not (side and user.circuit_manager(side).paths.sample):
        advice = "A relay must not see both readers and sharers. Run this again after a download or a share."
        yield DiagnosticResult(
            "circuits", "warning", "not tested, as this home has used no relay lately", advice
        )
    else:
        advice = (
            "The relays may be down or busy, or a firewall may let only some UDP through. Try again later."
        )
        yield DiagnosticResult("circuits", "problem", f"none could be built within {patience:g} s", advice)
        yield from _check_tcp_failure(user.tcp_fallback.failure)


def _check_tcp_failure(failure: "DialFailure") -> Iterator[DiagnosticResult]:
    if failure.is_setting_at_fault:
        advice = "Correct the proxy's setting."
    elif failure.is_by_proxy:
        advice = "Check the proxy's address, or ask whoever runs this network to let it connect to any port."
    else:
        advice = "If this network has a web proxy, set LANTERNFISH_PROXY=http://HOST:PORT."
    if failure.text:
        yield DiagnosticResult("TCP", "problem", f"does not get through either: {failure.text}", advice)


def check_udp_buffer_sizes(udp: UdpSockets) -> DiagnosticResult:
    size = min(sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) for sock in udp.sockets.values())
    found = f"the system holds {format_size(size)} of waiting datagrams"
    if size < SMALL_UDP_BUFFER_BYTES:
        advice = "For more than about 50 Mbit/s, have root run: sysctl -w net.core.rmem_max=4194304"
        return DiagnosticResult("UDP buffer", "warning", found, advice)
    return DiagnosticResult("UDP buffer", "ok", found)


def why_clock_is_doubted(common: CommonOptions) -> str | None:
    """Compares the clock with the home's list, or else with a new one, if the home may contact a network."""
    if not (network := common.network_if_configured) or _is_unconfirmed(common.home):
        return None
    if check_clock_skew(time.time() - common.home.time_of_saved_list(network)).verdict == "ok":
        return None
    found = next((one for one in _join(common, CLOCK_PATIENCE_S) if one.check == "clock"), None)
    if not found:
        return "could not be compared with the network's"
    return None if found.verdict == "ok" else found.found


def check_clock(directory_client: DirectoryClient, unix_time: float) -> DiagnosticResult:
    # The list in use may be far older than the newest, if the disk takes no writes.
    return check_clock_skew(unix_time - directory_client.consensus.serial)


def check_clock_skew(list_age: float) -> DiagnosticResult:
    """Checks the local clock against the newest signed relay list, which needs no time server."""
    advice = "Turn on automatic time, for example with: timedatectl set-ntp true"
    if list_age < -MAX_RELAY_LIST_FUTURE_S:
        return DiagnosticResult(
            "clock", "problem", f"is {format_duration(-list_age)} behind the directories'", advice
        )
    if list_age > MAX_RELAY_LIST_AGE_S:
        found = f"is {format_duration(list_age)} ahead, or else the directories have stopped signing"
        return DiagnosticResult("clock", "problem", found, advice)
    return DiagnosticResult("clock", "ok", "agrees with the newest relay list")


def check_relay_counts(relays: RelayList) -> DiagnosticResult:
    count = len(relays.relays)
    advice = "The network needs more volunteers, on both sides."
    if relays.incompatibility_message:
        advice = f"There would be more, but {relays.incompatibility_message}."
    if not relays.can_reach_seeders:
        return DiagnosticResult(
            "relay list", "problem", f"{count} relays cannot make a circuit to a seeder", advice
        )
    if count < MIN_RELAYS_FOR_HIDDEN_SEEDERS:
        return DiagnosticResult(
            "relay list", "warning", f"{count} relays may be too few for hidden seeders", advice
        )
    return DiagnosticResult("relay list", "ok", f"{count} relays")


COMMANDS = (doctor,)
