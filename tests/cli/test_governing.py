"""Founders list and ban relays with real processes, at a terminal and from Python."""

import contextlib
import re
import urllib.request

import pytest

from lanternfish import __version__
from lanternfish.api import Directory, Refused
from tests.cli.conftest import Person, free_addresses, wait_for
from tests.directory.test_guide import GUIDE

pytestmark = pytest.mark.slow


def test_two_founders_of_three_ban_a_relay_and_the_ban_outlasts_their_disks(tmp_path):
    network, addresses = tmp_path / "network.toml", free_addresses(6)
    with contextlib.ExitStack() as stack:
        *founders, good, bad = (stack.enter_context(Person(tmp_path / name, network)) for name in "abcxy")
        keys = [one.ask("directory", "keygen")["key"] for one in founders]
        members = [f"--directory={key}@{address}" for key, address in zip(keys, addresses, strict=False)]
        network.write_text(good.run("network", "create", "--testing", *members).stdout)
        a, b, c = founders
        assert "No directory is running" in a.refusal("directory", "relays")
        runs = [("directory", "run", "--listen", address) for address in addresses[:3]]
        assert "--confirm 9.0.0" in a.refusal(*runs[0], "--require=9.0.0")
        assert "was not started" in a.at_terminal(*runs[0], "--require=9.0.0", typed=b"n\n").stderr
        port = addresses[5].partition(":")[2]
        running = [a.start(*runs[0]), b.start(*runs[1]), c.start(*runs[2], "--metrics-port", port)]
        good.start("relay", "--listen", addresses[3], "--upload=10Mbit")
        relay = bad.start("relay", "--listen", addresses[4], "--upload=10Mbit", "--contact=Zo\xeb, 555 0100")
        relay.wait_for("ready")
        id = bad.ask("status")["registration"]["id"]
        [line] = (one for one in a.run("directory", "relays").stdout.splitlines() if id in one)
        assert re.search(rf"{addresses[4]} .* Mbit/s  {__version__}  contact: Zo\xeb, 555 0100$", line)

        assert "without its port" in a.refusal("directory", "ban", id, addresses[4])
        assert "has no ban" in a.refusal("directory", "unban", id)
        assert "with 1 of the 2 votes" in a.run("directory", "ban", id, "--reason=Drops #1").stdout
        wait_for(Directory(c.home).bans)
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as answer:
            metrics = answer.read().decode()
        assert "lanternfish_directory_bans_to_consider 1.0" in metrics
        assert all(f"\n{name}" in metrics for name in re.findall(r"lanternfish_\w+", GUIDE.read_text()))
        wait_for(Directory(b.home).bans)
        assert Directory(b.home).ban(id)[0]["holds"]
        wait_for(lambda: Directory(c.home).bans()[0]["holds"])
        older = (a.home / "bans.txt").read_bytes()
        a.ask("directory", "ban", "192.0.2.0/24")
        wait_for(lambda: len(Directory(c.home).bans()) == 2)
        for founder, process in zip((a, b), running, strict=False):
            process.kill()
            for path in *founder.home.glob("directory.db*"), founder.home / "bans.txt":
                path.unlink()
        (a.home / "bans.txt").write_bytes(older)
        for process in a.start(*runs[0]), b.start(*runs[1]):
            process.wait_for("ready")
        relay.wait_for("waiting", lambda event: "banned" in event["cause"])
        assert id not in [one["id"] for one in Directory(c.home).relays()]
        wait_for(lambda: "192.0.2.0/24" in (a.home / "bans.txt").read_text())
        assert Directory(a.home).bans()[0].items() >= {"holds": True, "reason": "Drops #1"}.items()

        with pytest.raises(Refused, match="one line"):
            Directory(b.home).ban(id, reason="a\n10.0.0.0/8")
        assert not b.ask("directory", "unban", id)["holds"]
        wait_for(lambda: len(relay.said("ready")) == 2)
