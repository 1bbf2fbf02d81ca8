"""The one test with real processes that is written to run on any system, the network included."""

from random import Random

import pytest

from lanternfish import system
from tests.cli.conftest import archivist, network_file, reader  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.everywhere]

FILES = {system.to_disk_file_name("Café: why?"): b"line\nline\r\n", "tapes/one": Random(0).randbytes(4 << 20)}


def test_a_download_is_killed_resumed_by_the_daemon_and_verified(archivist, reader):  # noqa: F811
    get = "get", archivist.offer("talks", FILES), "--to", reader.folder / "out"
    first = reader.start(*get, "--download-limit", "2Mbit")
    first.wait_for("progress", lambda event: event["verified_bytes"] > 1 << 19)
    first.kill()
    assert not (reader.folder / "out/talks").exists()
    reader.daemon()
    assert reader.ask(*get)["event"] == "saved"
    assert reader.has("out/talks") == FILES
    assert reader.ask("verify", reader.folder / "out/talks")["intact"]
    assert reader.ask("stop")["stopped"]
