"""Real processes behind the kernel's own firewall and NAT, in network namespaces."""

import contextlib
import json
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from lab.rigs.home_lines import COMMAND, Internet, can_run, wait_for

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not can_run(), reason="needs root, iproute2 and nftables")]

JUDGE = Path(__file__).parents[2] / "yardstick" / "judge.py"
PATIENCE = 120


def test_each_relay_finds_out_what_its_line_allows_and_follows_a_new_address(tmp_path):
    with contextlib.ExitStack() as cleanup:
        internet = Internet(cleanup, tmp_path)
        reachable = [internet.relay(kind, "download") for kind in ("open", "forwarded")]
        hidden = [internet.relay(kind, "seed") for kind in ("firewall", "cone", "symmetric")]
        wait_for(lambda: all(relay.said("ready") for relay in reachable + hidden), PATIENCE)
        for relay in reachable + hidden:
            assert relay.status()["registration"]["outbound_only"] == (relay in hidden)
            assert len(relay.said("reach")) == (relay in hidden)

        for relay in reachable:
            relay.change_address()
        wait_for(lambda: all(len(relay.said("ready")) == 2 for relay in reachable), PATIENCE)
        assert not any(relay.status()["registration"]["outbound_only"] for relay in reachable)


def test_a_download_gets_through_when_each_machine_translates_its_own_packets(tmp_path):
    """Here the kernel corrupts the checksums of cells that are sent with UDP segmentation offload."""
    line = {"up_mbit": 10, "down_mbit": 50}
    hidden = line | {"count": 1, "nat": "symmetric"}
    workload = {
        "name": "translated",
        "seed": 1,
        "deadline_s": PATIENCE,
        "links": {"rtt_ms": [20, 40], "loss_pct": [0, 1]},
        "relays": [line | {"count": 4}, hidden],
        "collections": [{"name": "talk", "files": [{"count": 1, "bytes": [2_000_000, 2_000_000]}]}],
        "seeders": [hidden | {"collections": ["talk"], "public": True}],
        "downloaders": [hidden | {"wants": {"talk": 1}, "start_s": 0}],
    }
    (tmp_path / "workload.json").write_text(json.dumps(workload))
    argv = [sys.executable, JUDGE, "run", tmp_path / "workload.json", "--command", shlex.join(COMMAND)]
    assert json.loads(subprocess.run(argv, capture_output=True).stdout)["violations"] == []
