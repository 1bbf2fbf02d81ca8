"""Open bugs that the real commands show. Once one is fixed, its test joins those of its command."""

import pytest

from tests.cli.test_without_udp import firewall, link, proxy  # noqa: F401
from tests.open_bugs import open_bug

# ruff: noqa: F811

pytestmark = pytest.mark.slow


@open_bug("seeder_is_told_nothing_is_seeded_after_udp_returns")
def test_the_warning_that_udp_is_blocked_ends_with_the_block(reader, firewall, link):
    reader.daemon()
    getting = reader.start("get", link, "--to", reader.folder / "room", "--seed")
    reader.wait_for(lambda: reader.ask("list")["warnings"])
    firewall.unlink()
    getting.wait_for("sharing")
    assert reader.ask("list")["warnings"] == []


@open_bug("daemon_ignores_the_commands_proxy")
def test_a_commands_proxy_is_used_by_the_daemon_or_said_not_to_be(reader, firewall, link, proxy):
    reader.daemon()
    reader.environment["LANTERNFISH_PROXY"] = f"http://ann:secret@127.0.0.1:{proxy.server_address[1]}"
    done = reader.run("get", link, "--to", "room")
    done.check_returncode()
    assert proxy.carried or "LANTERNFISH_PROXY" in done.stderr
