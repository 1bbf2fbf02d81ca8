"""The promises, in everyday use of real commands. Without root, no disk is unmounted."""

import json
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest

from tests.promises import planted
from tests.promises.everyday import archives
from tests.promises.everyday.rig import TIMEOUT, Rig

pytestmark = [pytest.mark.slow, pytest.mark.realtime, pytest.mark.timeout(3 * TIMEOUT)]


def test_every_promise_is_tried_and_holds_in_everyday_use():
    command = [sys.executable, "-m", "tests.promises.everyday", "1"]  # it needs mounts of its own
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE) as storm:
        try:
            figures = json.load(storm.stdout)
        finally:
            storm.terminate()
    assert figures["broken"] == []
    assert figures["untried"] == []


@pytest.mark.parametrize("bug", [None, "believes_any_edition"])
def test_a_reader_keeps_its_edition_when_only_an_older_one_is_on_offer(bug, tmp_path_factory):
    """In the storm, the ring usually still holds the newer edition. Here every relay has forgotten it."""
    root = tmp_path_factory.mktemp("lf")  # The name is short, because a home holds sockets.
    command = planted.command(root, bug) if bug else Path(sys.executable).with_name("lanternfish")
    rig = Rig(str(command), root, mounts=False)
    try:
        archives.reader_meets_only_a_stale_mirror(rig, rig.network()[1:], Random(1))
    finally:
        rig.close()
    assert rig.record.evidence()["editions_never_go_back"]
    assert set(rig.record.broken()) == ({("editions_never_go_back", "reader")} if bug else set())
