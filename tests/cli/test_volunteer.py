"""What docs/guides/volunteer.md promises, with real processes."""

import contextlib
import io
import os
import socket
import subprocess
import sys
import urllib.request

import pytest
from prometheus_client.parser import text_string_to_metric_families
from rich.console import Console

from lanternfish.cli.monitor import render_status_table
from lanternfish.operator.metrics import PROMETHEUS_COUNTERS, PROMETHEUS_GAUGES
from tests.cli.conftest import free_addresses

pytestmark = pytest.mark.slow


def start_relay(person, *options):
    return person.start("relay", "--listen", *free_addresses(1), "--upload", "20Mbit", *options)


def test_a_relay_shows_aggregates_and_ends_gently(reader):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    relay = start_relay(reader, "--metrics-port", port, "--monthly-quota", "500GB")
    relay.wait_for("ready")

    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as answer:
        text = answer.read().decode()
    families = {family.name: family for family in text_string_to_metric_families(text)}
    assert {f"lanternfish_{name}" for name in PROMETHEUS_GAUGES | PROMETHEUS_COUNTERS} <= set(families)
    assert families["lanternfish_listed"].samples[0].value == 1
    assert {label for family in families.values() for s in family.samples for label in s.labels} <= {"reason"}
    assert "127." not in "".join(line.rpartition(" ")[0] for line in text.splitlines())

    console = Console(record=True, width=100, file=io.StringIO())
    console.print(render_status_table(reader.ask("status"), [0, 2_500_000]))
    shown = console.export_text()
    assert all(words in shown for words in ("listed on the", "of 20.0 Mbit/s", "of 500 GB", "▁█"))
    command = [sys.executable, "-m", "lanternfish", "monitor"]
    with subprocess.Popen(command, env=reader.environment, stdout=subprocess.PIPE, text=True) as piped:
        try:
            assert "listed on the" in piped.stdout.readline()
        finally:
            piped.kill()
    assert relay.terminate() == 0


def test_a_relay_rests_when_its_quota_is_used_also_after_a_restart(reader):
    for _ in range(2):
        relay = start_relay(reader, "--monthly-quota", "10kB")
        assert relay.wait_for("resting")["resumes_in_s"] > 0
        status = reader.wait_for(lambda: reader.ask("status").get("month") and reader.ask("status"))
        assert (status["month"]["spent"], status["draining"]) == (True, True)
        assert relay.terminate() == 0


def test_a_relay_that_cannot_be_reached_is_told_why(reader):
    listen, elsewhere = free_addresses(2)
    relay = reader.start("relay", "--listen", listen, "--announce", elsewhere, "--upload", "20Mbit")
    assert f"forward UDP port {elsewhere.split(':')[1]}" in relay.wait_for("reach")["message"]
    assert reader.ask("status")["registration"]["outbound_only"]


def test_a_relay_that_listens_on_every_address_learns_its_own(reader):
    port = free_addresses(1)[0].split(":")[1]
    relay = reader.start("relay", "--listen", f"0.0.0.0:{port}", "--upload", "20Mbit")
    relay.wait_for("ready")
    assert not relay.said("reach") and relay.terminate() == 0


@pytest.mark.parametrize("form", [[], ["--json"]])
def test_a_relay_whose_log_is_on_a_full_disk_goes_on(reader, form):
    options = "--listen", *free_addresses(1), "--upload", "20Mbit", "--monthly-quota", "10kB", *form
    command = [sys.executable, "-m", "lanternfish", "relay", *options]
    with (
        open("/dev/full", "wb") as log,
        subprocess.Popen(command, env=reader.environment, stdout=log, stderr=log) as relay,
    ):
        try:
            reader.wait_for(lambda: relay.poll() is not None or reader.ask("status").get("draining"))
            assert relay.poll() is None and reader.ask("status")["draining"]
        finally:
            relay.kill()


# The command, on a disk that has no room for the folder `run` for three seconds after it is first needed.
ON_A_FULL_DISK = """
import errno, functools, os, time
from lanternfish import cli
mkdir, first_try = os.mkdir, functools.cache(time.monotonic)

def mkdir_if_there_is_room(path, *arguments, **options):
    if os.path.basename(path) == "run" and first_try() + 3 > time.monotonic():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), path)
    mkdir(path, *arguments, **options)

os.mkdir = mkdir_if_there_is_room
cli.main()
"""


def test_a_relay_whose_disk_is_full_at_its_first_start_waits_for_room(reader):
    reader.command = [sys.executable, "-c", ON_A_FULL_DISK]
    start_relay(reader).wait_for("ready")


def test_a_relay_whose_log_nobody_reads_goes_on_and_can_be_stopped(reader):
    [listen] = free_addresses(1)
    ip, port = listen.split(":")
    options = "--listen", listen, "--upload", "20Mbit", "--monthly-quota", "10MB"
    command = [sys.executable, "-m", "lanternfish", "relay", *options]
    (unread, log), junk = socket.socketpair(), socket.socket(type=socket.SOCK_DGRAM)

    def has_announced_its_rest():
        for _ in range(3000):
            junk.sendto(bytes(1232), (ip, int(port)))
        return reader.ask("status").get("draining")

    with (
        unread,
        log,
        junk,
        subprocess.Popen(command, env=reader.environment, stdout=log, stderr=log) as relay,
    ):
        try:
            reader.wait_for(lambda: "draining" in reader.ask("status"))
            with contextlib.suppress(BlockingIOError):
                while True:
                    log.send(b"\n", socket.MSG_DONTWAIT)
            reader.wait_for(has_announced_its_rest)
            relay.terminate()
            assert relay.wait() == 0
        finally:
            relay.kill()


def test_bad_settings_are_refused(reader):
    relay = "relay", "--upload", "20Mbit", "--listen"
    assert "Leave out" in reader.refusal(*relay, "0.0.0.0:7400", "--upnp", "--announce", "192.0.2.1:7400")
    assert "not UTF-8" in reader.refusal(*relay, "0.0.0.0:7400", "--family", os.fsdecode(b"caf\xe9"))
    assert "No relay is running" in reader.refusal("monitor")
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert "Choose another" in reader.refusal(*relay, *free_addresses(1), "--metrics-port", port)


OUTGROWING_RELAY = """
import os
from lanternfish.cli import main
from lanternfish.host import budget
from lanternfish.operator import memory_usage

memory_usage.RESTART_AFTER_S, kept = 3, []
if "HAS_GROWN" in os.environ:
    print('{"event": "second start"}', flush=True)
else:
    os.environ["HAS_GROWN"] = "1"
    real = memory_usage.monitor_memory

    def monitor_and_grow(node, now, *others):
        real(node, now, *others)
        node.host.timer(lambda now: kept.append(bytes([1]) * budget.MAX_RESIDENT_BYTES), now + 1)

    memory_usage.monitor_memory = monitor_and_grow
main()
"""


@pytest.mark.skipif(sys.platform == "win32", reason="Windows cannot restart a process in place")
def test_a_relay_that_cannot_give_its_memory_back_starts_again_with_its_whole_limits(reader):
    plain, reader.command = reader.command, [sys.executable, "-c", OUTGROWING_RELAY]
    relay = start_relay(reader)
    reader.command = plain
    relay.wait_for("second start")
    reader.wait_for(lambda: reader.ask("status").get("registration", {}).get("listed"))
    status = reader.ask("status")
    assert (status["memory_room"], status["pid"]) == (1, relay.process.pid)
    assert relay.terminate() == 0
