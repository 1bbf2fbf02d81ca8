"""Real processes, sockets and disks, driven as a person or a script would drive them."""

import json
import random
import subprocess
import sys
import time

import pytest

from lab import originals, records

pytestmark = [pytest.mark.slow, pytest.mark.realtime, pytest.mark.timeout(400)]


class Shell:
    def __init__(self, folder):
        self.folder = folder
        self.host = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}.1"
        self.children = []

    def command(self, home, *argv):
        return [sys.executable, "-m", "lanternfish", *map(str, argv), "--home", self.folder / home]

    def ask(self, home, *argv):
        return subprocess.run(self.command(home, *argv), stdout=subprocess.PIPE, text=True, check=True).stdout

    def start(self, home, *argv):
        argv = self.command(home, *argv, "--network", self.folder / "network.toml", "--json")
        self.children.append(subprocess.Popen(argv, stdout=subprocess.PIPE))
        return self.children[-1]


def wait_for(process, event, having=lambda event: True):
    for heard in map(json.loads, process.stdout):
        if heard["event"] == event and having(heard):
            return heard
    raise AssertionError(f"it ended with status {process.wait()} before saying {event}")


@pytest.fixture(scope="module")
def shell(tmp_path_factory):
    shell = Shell(tmp_path_factory.mktemp("network"))
    try:
        addresses = {f"directory{n}": f"{shell.host}:{7000 + n}" for n in range(3)}
        members = [
            f"--directory={shell.ask(home, 'directory', 'keygen').strip()}@{address}"
            for home, address in addresses.items()
        ]
        (shell.folder / "network.toml").write_text(
            shell.ask("admin", "network", "create", "--testing", *members)
        )
        for home, address in addresses.items():
            shell.start(home, "directory", "run", "--listen", address)
        for n in range(8):
            flags = ["--listen", f"{shell.host}:{7100 + n}", "--side", ("seed", "download")[n % 2]]
            shell.start(f"relay{n}", "relay", "--upload", "10Mbit", *flags)
        for child in shell.children:
            wait_for(child, "ready")
        yield shell
    finally:
        for child in shell.children:
            child.kill()
            child.communicate()


@pytest.mark.parametrize("flags", [[], ["--public"]], ids=["hidden", "public"])
def test_a_download_that_is_killed_resumes_and_matches_the_original(shell, tmp_path, flags):
    original = tmp_path / f"talk{len(flags)}"
    originals.write(original, [12_000_000, 0, 16_384, 1])
    link = wait_for(shell.start(f"seeder{len(flags)}", "share", original, *flags), "sharing")["link"]
    get = f"reader{len(flags)}", "get", link, "--to", tmp_path / "out"

    first = shell.start(*get)
    before = wait_for(first, "progress", lambda event: event["verified_bytes"])["verified_bytes"]
    first.kill()
    first.wait()
    assert originals.compare(original, tmp_path / "out" / original.name)[0] == 0

    second = shell.start(*get)
    assert wait_for(second, "progress")["verified_bytes"] >= before
    assert wait_for(second, "saved")["path"] == str(tmp_path / "out" / original.name)
    assert second.wait() == 0
    assert originals.compare(original, tmp_path / "out" / original.name) == (0, 0)


def test_the_demo_succeeds():
    demo = subprocess.run([sys.executable, "-m", "lab", "demo"], capture_output=True, text=True)
    assert demo.returncode == 0, demo.stderr
    assert "Killed relay" in demo.stderr


def lab(*argv):
    return [sys.executable, "-m", "lab", *map(str, argv)]


def start_two_machines(tmp_path, downloads, *options):
    """Returns the workload, each machine's options for its folders, and their processes."""
    small = json.loads(subprocess.check_output(lab("population", 1, f"--network-part={1 / 300}")))
    small["collections"] = [{"name": "c0", "files": [{"count": 10, "bytes": [0, 200_000]}]}]
    small["seeders"] = [group for group in small["seeders"] if group["collections"] == ["c0"]]
    small["downloaders"] = [
        small["downloaders"][0] | {"count": downloads, "wants": {"c0": 1}, "start_s": [0, 1]}
    ]
    small["idlers"][0]["count"] = 5
    workload = tmp_path / "workload.json"
    workload.write_text(json.dumps(small))
    subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    # Everybody starts at once and waits for the others, so it does not matter how late the machines come up.
    shared = workload, f"--hosts={subnet}.1,{subnet}.2", f"--epoch={time.time()}", "--warmup=0"
    places = [[f"--folder={tmp_path / str(n)}", f"--homes={tmp_path / str(n) / 'homes'}"] for n in range(2)]
    commands = [lab("machine", *shared, *options, f"--index={n}", *places[n]) for n in range(2)]
    return workload, places, [*map(subprocess.Popen, commands)]


def test_a_machine_serves_until_the_other_ones_download_is_saved_and_both_leave_digests(tmp_path):
    workload, _, machines = start_two_machines(tmp_path, 1, "--linger=20")
    try:
        assert [machine.wait() for machine in machines] == [0, 0]
    finally:
        for machine in machines:
            machine.terminate()
            machine.wait()
    digests = [tmp_path / str(n) / records.DIGEST_FILE for n in range(2)]
    *tables, last = subprocess.check_output(lab("report", workload, *digests, "--machines=2")).splitlines()
    figures = json.loads(last)
    assert (figures["downloads_checked"], figures["violations"]) == (1, [])
    assert min(records.Digest.load(path).end_s for path in digests) > figures["seconds_p95"]
    assert any(b"the relay list" in line for line in tables)


def test_two_machines_shares_merge_into_one_report(tmp_path):
    workload, places, machines = start_two_machines(tmp_path, 3)

    def who_said(event, role):
        lines = [line for path in tmp_path.glob("*/record.jsonl") for line in records.read(path.parent)]
        cast = {line["who"] for line in lines if line["event"] == "cast" and line["role"] == role}
        return cast & {line["who"] for line in lines if line["event"] == event}

    try:
        while len(who_said("saved", "downloader")) < 3 or len(who_said("ready", "relay")) < 10:
            assert [machine.poll() for machine in machines] == [None, None]
            time.sleep(0.5)
    finally:
        for machine in machines:
            machine.terminate()
            machine.wait()
    digests = [tmp_path / f"digest{n}" for n in range(2)]
    for place, digest in zip(places, digests, strict=True):
        subprocess.check_call(lab("digest", *place, "--to", digest))
    output = subprocess.check_output(
        lab("report", workload, *digests, "--machines=2", "--plot", tmp_path / "a.png")
    )
    figures = json.loads(output.splitlines()[-1])
    assert (figures["downloads_checked"], figures["relays_listed"], figures["violations"]) == (3, 10, [])
    assert (tmp_path / "a.png").stat().st_size
