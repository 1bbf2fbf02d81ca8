"""Invitations and settings, through the commands, a real daemon and the Python interface."""

import random

import pytest

from lab.rigs.directory import NETWORK as ANOTHER_NETWORK
from lanternfish.api import Lanternfish, Refused
from lanternfish.archive.invitation import Invitation
from lanternfish.daemon.remote import DaemonClient
from lanternfish.directory import Network
from lanternfish.runtime import Home
from tests.cli.browser import link_behind, origin_of
from tests.cli.conftest import Person, free_addresses, salted
from tests.store.rig import put

pytestmark = pytest.mark.slow

HOSTILE = str(Invitation.create("Driftwood", ANOTHER_NETWORK, {}))


@pytest.fixture
def invited(archivist):
    """Makes an invitation file in the archivist's folder, and returns its link and fingerprint."""
    letters = put(archivist.folder / "letters", {"first.txt": salted(b"Dear")})
    link = archivist.start("catalogue", "publish", letters, "--title", "Harbour").wait_for("published")[
        "link"
    ]
    return archivist.ask("network", "invite", link, "--name", "Driftwood", "--file", "driftwood.lanternfish")


def test_the_command_shows_who_invites_and_joins_only_when_told_to(newcomer, archivist, invited):
    file = archivist.folder / "driftwood.lanternfish"
    unasked = newcomer.run("join", file)
    assert unasked.returncode == 1 and not newcomer.home.exists()
    assert all(part in unasked.stderr for part in ("Driftwood", invited["fingerprint"], "Harbour", "--yes"))
    assert newcomer.ask("join", file, "--yes")["title"] == "Harbour"
    newcomer.ask("get", newcomer.ask("catalogue", "search", "first")["link"])
    assert newcomer.has("letters") == archivist.has("letters")

    network = newcomer.home / "network.toml"
    joined = network.read_text()
    assert Network.parse(joined) == Network.parse((archivist.home / "network.toml").read_text())
    assert "another network" in newcomer.refusal("join", HOSTILE, "--yes")
    assert network.read_text() == joined
    newcomer.ask("join", HOSTILE, "--yes", "--leave-network")
    assert network.read_text() == ANOTHER_NETWORK.to_toml()


def test_open_starts_without_a_network_and_leaves_the_question_to_the_page(newcomer, archivist, invited):
    newcomer.callback(newcomer.run, "stop")
    first = newcomer.run("open", "--no-browser")
    assert first.returncode == 0 and "network" not in first.stderr
    for invitation in invited["link"], archivist.folder / "driftwood.lanternfish":
        url = newcomer.ask("open", "--no-browser", invitation)["url"]
        assert (origin_of(url), link_behind(url)) == (origin_of(first.stdout), invited["link"])
    assert newcomer.ask("list")["network"] is None and newcomer.ask("status")["command"] == "daemon"
    assert "No network" in newcomer.refusal("share", put(newcomer.folder / "notes", {"a": b"a"}))
    newcomer.ask("verify", "notes")  # `verify` works without a network.
    assert newcomer.ask("join", invited["link"], "--yes")["title"] == "Harbour"
    assert newcomer.ask("list")["network"] == {"name": "Driftwood", "testing": True}
    assert newcomer.run("join", HOSTILE, "--yes", "--leave-network").returncode == 1


def test_a_daemon_without_a_network_takes_the_one_that_a_command_names(newcomer, archivist, network_file):
    newcomer.daemon()
    newcomer.ask("get", archivist.offer("letters", {"a": salted(b"x")}), "--network", network_file)
    assert newcomer.ask("list")["network"] == {"name": None, "testing": True}


def test_a_program_takes_the_same_invitation(archivist, invited, tmp_path, monkeypatch):
    monkeypatch.delenv("LANTERNFISH_NETWORK", raising=False)
    link = archivist.ask("catalogue", "search", "first")["link"]
    for invitation in invited["link"], archivist.folder / "driftwood.lanternfish", None:
        with Lanternfish(tmp_path / "program", invitation=invitation) as node:
            assert node.open(link, "first.txt").read() == archivist.has("letters")["first.txt"]
    with pytest.raises(Refused, match="another network"):
        Lanternfish(tmp_path / "program", invitation=HOSTILE)


def test_a_stored_monthly_limit_holds_for_the_daemon_and_for_commands(reader, archivist):
    link = archivist.offer("tapes", {"tape": (tape := random.Random(1).randbytes(8_000_000))})
    daemon, remote = reader.daemon("--download-limit", "8Mbit"), DaemonClient(Home(reader.home))
    with pytest.raises(Refused, match="was given when"):
        remote.call("configure", download_limit=None)
    assert remote.call("configure", monthly_limit=1_000_000)["fixed"] == ["download_limit"]
    remote.call("get", link=link, to=str(reader.folder))
    reader.transfer(waiting=lambda wait: wait and wait["stage"] == "monthly limit")
    daemon.terminate()
    alone = reader.start("get", link, "--to", reader.folder / "alone")
    alone.wait_for("waiting", lambda wait: wait["stage"] == "monthly limit")
    alone.kill()
    reader.daemon()
    remote.call("configure", monthly_limit=None)
    reader.transfer(state="saved")
    assert reader.has("tapes") == {"tape": tape}


@pytest.fixture
def other_network(tmp_path):
    """A network file whose one directory is never started, and that directory's address."""
    with Person(tmp_path / "others") as others:
        [address] = free_addresses(1)
        member = f"{others.ask('directory', 'keygen')['key']}@{address}"
    (path := tmp_path / "other.toml").write_text(Network.create([member], testing=True).to_toml())
    return path


@pytest.mark.parametrize("command", ["doctor --patience 1", "ping LINK", "get LINK", "daemon", "share notes"])
def test_no_command_takes_a_user_to_another_network(archivist, other_network, command):
    link = archivist.offer("notes", {"a": b"private"})
    archivist.close()
    ours = (archivist.home / "network.toml").read_bytes()
    tried = archivist.run(*command.replace("LINK", link).split(), "--network", other_network)
    assert tried.returncode == 1 and "another network" in tried.stdout + tried.stderr
    assert (archivist.home / "network.toml").read_bytes() == ours
    with pytest.raises(Refused, match="another network"):
        Lanternfish(archivist.home, other_network)


def test_a_relay_moves_its_own_home_to_another_network_but_not_a_users(archivist, reader, other_network):
    def remembered_after_relay(person, *options):
        relay = person.start("relay", "--listen", *free_addresses(1), "--upload", "1Mbit", *options)
        person.wait_for(lambda: '"circuits"' in person.run("status", "--json").stdout)
        assert relay.terminate() == 0
        return (person.home / "network.toml").read_text()

    archivist.start("share", put(archivist.folder / "notes", {"a": b"notes"}), "--public").wait_for("sharing")
    archivist.close()
    ours = remembered_after_relay(reader)
    assert remembered_after_relay(archivist, "--network", other_network) == ours
    assert remembered_after_relay(reader, "--network", other_network) == other_network.read_text()


def test_a_home_that_only_a_program_has_used_keeps_its_network(reader, network_file, other_network):
    Lanternfish(reader.home, network_file).close()
    reader.run("doctor", "--patience", 1, "--network", other_network)
    assert (reader.home / "network.toml").read_text() == network_file.read_text()
    with pytest.raises(Refused, match="another network"):
        Lanternfish(reader.home, other_network).close()


def test_only_the_daemon_replaces_a_damaged_network_file(archivist, network_file, other_network):
    archivist.offer("notes", {"a": b"private"})
    archivist.close()
    (path := archivist.home / "network.toml").write_bytes(b"\0")
    archivist.run("doctor", "--patience", 1, "--network", other_network)
    assert path.read_bytes() == b"\0"
    archivist.daemon()
    archivist.wait_for(lambda: path.read_text() == network_file.read_text())


def test_a_publisher_who_tries_its_own_invitation_does_not_look_its_catalogue_up(archivist):
    archivist.daemon()
    link = archivist.ask("catalogue", "publish", put(archivist.folder / "maps", {"a": b"a"}), "--title=T")[
        "link"
    ]
    invitation = archivist.ask("network", "invite", "--name", "Harbour", link)["link"]
    assert archivist.ask("join", invitation, "--yes")["event"] == "joined"
