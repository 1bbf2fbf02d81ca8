"""Nobody is sent to directories that have all been replaced, or stays with them."""

from unittest.mock import Mock

import pytest
from click.testing import CliRunner

from lab.rigs.directory import (
    NETWORK,
    Federation,
    advance_wall_clocks,
    consensus_of,
    directory_client,
    fake_relay,
    network_of,
)
from lanternfish.archive.invitation import Invitation
from lanternfish.cli.federation import invite
from lanternfish.daemon.own_relay import OwnRelay
from lanternfish.directory.periods import HOUR
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.library.volunteering import Volunteer
from lanternfish.runtime import Home
from lanternfish.runtime.network_file import remember_network, remembered_network

PRESENT = network_of("def")


@pytest.fixture
def home(tmp_path):
    """A user who joined under the first three directories, and has followed three replacements."""
    held, signers = None, "abc"
    for serial, successors in enumerate(["abd", "ade", "def", None], 1):
        sets = {"network": network_of(signers), "successor": successors and network_of(successors)}
        held, signers = consensus_of([fake_relay(1)], serial, by=signers, after=held, **sets), successors
    remember_network(home := Home(tmp_path / "home"), NETWORK)
    state = home.open_saved_state("user")
    state.queue_for_saving({SAVED_CONSENSUS_KEY: held.encode_document()})
    assert state.save()
    return home


def test_a_readers_own_relay_starts_with_the_present_directories(home, monkeypatch):
    monkeypatch.setattr("lanternfish.daemon.own_relay.subprocess.Popen", Mock())
    OwnRelay._start_child(Mock(_home=home, _client=Mock(network=NETWORK)), Volunteer(upload=1e6, port=7400))
    assert remembered_network(home.of_own_relay) == PRESENT


def test_an_invitation_names_the_present_directories(home):
    printed = CliRunner().invoke(invite, ["--name", "Harbour", "--home", str(home.path)]).stdout
    assert str(Invitation.create("Harbour", PRESENT, {})) in printed


def test_a_relay_that_was_off_while_all_directories_were_replaced_learns_of_them_from_other_relays():
    federation = Federation().settled()
    sim, (away, *others) = federation.sim, federation.relays
    federation.machines |= {name: sim.machine(name) for name in "ef"}
    away.kill()
    for retired, names in ("c", "abd"), ("b", "ade"), ("a", "def"):
        successors = federation.network_of(names).replacing(directory_client(others[0]).network)
        federation.machines[retired].kill()
        for name in names:
            federation.start(name, successors)
        sim.run_until(lambda new=successors: directory_client(others[0]).consensus.header.network == new, 120)
    advance_wall_clocks(sim, 4 * HOUR)
    away.restart()
    sim.run_until(lambda: away.node.publisher.status(sim.now)["directories"] == ["reaches us"] * 3, 90)
