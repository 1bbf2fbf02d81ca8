"""Promises of the guides and of `--help`, with real processes."""

import sys
from pathlib import Path

import pytest

from tests.cli.test_without_udp import volunteer  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811

pytestmark = pytest.mark.slow

# The command exits with status 77 as soon as it makes a socket that could reach another machine.
WITHOUT_SOCKETS = """
import os, socket, sys
from lanternfish.cli import main
INTERNET = socket.AF_INET, socket.AF_INET6
sys.addaudithook(lambda event, about: event == "socket.__new__" and about[1] in INTERNET and os._exit(77))
sys.exit(main())
"""


def test_a_search_uses_no_network_and_browse_can_show_only_news_or_lasting_links(reader, archivist):
    maps, tapes = (put(archivist.folder / name, {name: b"a"}) for name in ("maps", "tapes"))
    archivist.daemon()
    reader.ask("catalogue", "subscribe", archivist.ask("catalogue", "publish", maps, "--title=Dock")["link"])
    archivist.ask("catalogue", "publish", "--keep", tapes)
    reader.ask("catalogue", "update")

    reader.command = [sys.executable, "-c", WITHOUT_SOCKETS]
    assert reader.run("catalogue", "update").returncode == 77
    old, new = (reader.ask("catalogue", "search", word) for word in ("maps", "tapes"))
    assert (old["name"], new["name"]) == ("maps", "tapes")

    def shown(*flags):
        words = reader.run("catalogue", "browse", *flags).stdout.split()
        return {one[kind] for one in (old, new) for kind in ("link", "lasting_link") if one[kind] in words}

    assert shown() == {old["link"], new["link"]}
    assert shown("--news") == {new["link"]}
    assert shown("--cite") == {old["lasting_link"], new["lasting_link"]}


def test_the_months_traffic_counts_packed_bytes(reader, archivist):
    content = b"Harbour St" * 4_000_000
    link = archivist.offer("papers", {"census": content})
    reader.ask("get", link, "--to", "room", "--monthly-limit", "1GB")
    reader.daemon()
    assert reader.has("room/papers") == {"census": content}
    assert 0 < reader.ask("list")["month"]["used_bytes"] < len(content) / 2


def test_a_relay_uses_bbr_where_the_system_allows_it_and_says_so(volunteer):
    allowed = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control")
    if not (allowed.exists() and "bbr" in allowed.read_text().split()):
        pytest.skip("this system does not allow BBR")
    volunteer.start_relay()
    assert volunteer.ask("status")["tcp"]["congestion_control"] == "bbr"
