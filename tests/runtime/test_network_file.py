"""Which network files count as the home's own network."""

import contextlib
import subprocess
import sys
from types import SimpleNamespace

import pytest

from lab.rigs.directory import NETWORK, consensus_of, fake_relay, network_of
from lanternfish.archive.invitation import Invitation
from lanternfish.cli.options import CommonOptions
from lanternfish.cli.process import NodeProcess
from lanternfish.directory import Network
from lanternfish.directory.keys import public_key_text
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.library.joining import join_by_invitation
from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.network_file import (
    NETWORK_FILE_NAME,
    load_network_file,
    network_for_user,
    remember_network,
)


def network(members, testing=True):
    return Network.create([f"{public_key_text(bytes([n]) * 32)}@8.8.8.{n}:7400" for n in members], testing)


@pytest.fixture
def home(tmp_path):
    home = Home(tmp_path)
    assert remember_network(home, network([1, 2, 3]))
    (home.path / "user.db").touch()
    return home


def test_a_file_with_one_directory_replaced_names_the_same_network_and_replaces_nothing(home):
    assert not remember_network(home, network([1, 2, 4]))
    assert network_for_user(home, network([1, 2, 4])) == network([1, 2, 3])


def save_list(home, consensus=None):
    state = home.open_saved_state("user")
    state.queue_for_saving(
        {SAVED_CONSENSUS_KEY: (consensus or consensus_of([fake_relay(0)])).encode_document()}
    )
    assert state.save()


def test_a_file_in_which_the_directories_have_added_addresses_names_the_same_network(tmp_path):
    remember_network(home := Home(tmp_path), NETWORK)
    members = [f"{member},[2600::{n}]:7400" for n, member in enumerate(NETWORK.authorities)]
    later = Network.create(members, NETWORK.testing)
    assert network_for_user(home, later) == later
    save_list(home)  # It leads to the new addresses.
    assert network_for_user(home, later) == NETWORK
    assert join_by_invitation(Library(home), Invitation.create("Driftwood", later, {})) == NETWORK


def test_a_home_that_has_never_had_a_list_takes_new_addresses_of_its_own_directories(home):
    members = network([1, 2, 3]).authorities
    later = Network.create([f"{member},[2001:db8::{n}]:7400" for n, member in enumerate(members)], True)
    assert remember_network(home, network_for_user(home, later))
    assert load_network_file(home) == later


@pytest.mark.parametrize("address", [":7999", ":7400,[2001:db8::{}]:7999"])
def test_an_invitation_that_copies_the_public_keys_gives_a_home_without_a_list_no_address(home, address):
    own = load_network_file(home)
    members = [str(member).replace(":7400", address.format(n)) for n, member in enumerate(own.authorities)]
    forged = Network.create(members, True)
    assert forged != own
    assert join_by_invitation(Library(home), Invitation.create("Stranger", forged, {})) == own
    assert load_network_file(home) == own


def test_a_list_of_a_network_that_was_left_does_not_keep_a_home_from_taking_added_addresses(home):
    save_list(home)
    members = (other := network([4, 5, 6])).authorities
    join_by_invitation(Library(home), Invitation.create("Driftwood", other, {}), leave=True)
    later = Network.create([f"{member},[2001:db8::{n}]:7400" for n, member in enumerate(members)], True)
    assert network_for_user(home, later) == later


def test_a_named_file_takes_no_address_from_a_home_without_a_list(home):
    own = load_network_file(home)
    moved = Network.create([str(member).replace(":7400", ":7999") for member in own.authorities], True)
    assert network_for_user(home, moved) == own
    assert not remember_network(home, moved)


@pytest.mark.parametrize("role", ["user", "relay", "directory"])
def test_only_a_user_takes_a_missing_ipv4_route_for_lasting(home, monkeypatch, role):
    monkeypatch.setattr("lanternfish.cli.process.reaches_by_ipv4", lambda _: False)
    own = load_network_file(home)
    common = SimpleNamespace(home=home, named_network=own, network_if_configured=own, json=True)
    with NodeProcess(common, role, role, ("127.0.0.1", 0)) as process:
        assert process.host.has_ipv4 == (role != "user")


@pytest.mark.parametrize("other", [network([1, 4, 5]), network([1, 2, 4, 5, 6]), network([1, 2, 3], False)])
def test_a_file_without_a_common_majority_names_another_network(home, other):
    with pytest.raises(Refused, match="another network"):
        network_for_user(home, other)


def test_a_damaged_file_is_replaced_only_on_purpose(home):
    (home.path / NETWORK_FILE_NAME).write_bytes(b"\0")
    assert network_for_user(home, named := network([4])) == named
    assert not remember_network(home, named)
    with pytest.raises(Refused, match=r"damaged.*daemon --network"):
        load_network_file(home)
    assert remember_network(home, named, repair=True) and load_network_file(home) == named


def test_an_invitation_replaces_a_damaged_file_if_the_user_leaves_its_network(home):
    (home.path / NETWORK_FILE_NAME).write_bytes(b"\0")
    invitation = Invitation.create("Driftwood", network([4]), {})
    with pytest.raises(Refused, match="damaged"):
        join_by_invitation(Library(home), invitation)
    join_by_invitation(Library(home), invitation, leave=True)
    assert load_network_file(home) == network([4])


@pytest.mark.parametrize("is_new_home", [False, True])
def test_an_invitation_from_after_a_replacement_is_accepted_and_replaces_nothing(home, tmp_path, is_new_home):
    def join(members):
        invitation = Invitation.create("Driftwood", network(members), {})
        command = [sys.executable, "-m", "lanternfish", "join", "--yes", str(invitation), "--home", home.path]
        return subprocess.run([*command, *options], capture_output=True, text=True)

    options = ["--network", home.path / NETWORK_FILE_NAME] if is_new_home else []
    home = Home(tmp_path / "new") if is_new_home else home
    assert "another network" in join([1, 4, 5]).stderr
    assert join([1, 2, 4]).returncode == 0
    assert load_network_file(home) == network([1, 2, 3])
    settings = Library(home).database.read_snapshot().current_settings
    assert settings.federation_name_for_network(network([1, 2, 3]).digest) == "Driftwood"


@pytest.mark.parametrize("members", [[1, 2, 3], [1, 2, 4]])
def test_join_says_when_the_home_keeps_directories_that_the_invitation_does_not_name(home, members):
    invitation = Invitation.create("Driftwood", network(members), {})
    command = [sys.executable, "-m", "lanternfish", "join", "--yes", str(invitation), "--home", home.path]
    said = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert ("--leave-network" in said) == (4 in members)


def test_a_home_without_a_list_does_not_silently_ignore_a_named_file(home, capsys, caplog):
    own = load_network_file(home)
    moved = Network.create([str(member).replace(":7400", ":7999") for member in own.authorities], True)
    common = SimpleNamespace(home=home, named_network=moved)
    with contextlib.suppress(Refused):
        used = CommonOptions.network_if_configured.func(common)
        assert used == moved or capsys.readouterr().err or caplog.text


def test_a_home_knows_its_networks_file_after_any_number_of_changes(tmp_path):
    remember_network(home := Home(tmp_path), NETWORK)
    second, third, fourth = map(network_of, ("abd", "abde", "adef"))
    held = consensus_of([], successor=second)
    held = consensus_of([], held.serial + 600, by="abd", network=second, successor=third, after=held)
    held = consensus_of([], held.serial + 600, by="ade", network=third, successor=fourth, after=held)
    save_list(home, held)
    for named in second, third, fourth:
        assert network_for_user(home, named) == NETWORK
        assert join_by_invitation(Library(home), Invitation.create("Driftwood", named, {})) == NETWORK
    with pytest.raises(Refused, match="another network"):
        network_for_user(home, network_of("axy"))


def test_a_home_that_was_off_through_two_changes_accepts_the_current_file(tmp_path):
    remember_network(home := Home(tmp_path), NETWORK)
    save_list(home)
    current = network_of("abde").replacing(network_of("abd").replacing(NETWORK.replacing(None)))
    assert network_for_user(home, Network.parse(current.to_toml())) == NETWORK


def test_a_file_that_names_no_earlier_set_is_not_called_anothers_before_the_home_has_caught_up(tmp_path):
    remember_network(home := Home(tmp_path), NETWORK)
    save_list(home)
    second, third = map(network_of, ("abd", "ade"))
    with pytest.raises(Refused, match="If they have replaced your network's"):
        network_for_user(home, third)
    held = consensus_of([], successor=second)
    save_list(
        home, consensus_of([], held.serial + 600, by="abd", network=second, successor=third, after=held)
    )
    assert network_for_user(home, third) == NETWORK


def create_file(tmp_path, names, replaces=None):
    options = [f"--directory={member}" for member in network_of(names).authorities]
    if replaces is not None:
        (tmp_path / "earlier.toml").write_text(replaces)
        options += ["--replaces", str(tmp_path / "earlier.toml")]
    command = [sys.executable, "-m", "lanternfish", "network", "create", "--home", tmp_path / "home"]
    return subprocess.run([*command, *options], capture_output=True, text=True)


def test_a_created_file_says_which_sets_it_replaces(tmp_path):
    first = create_file(tmp_path, "abc").stdout
    assert Network.parse(first).earlier == ()
    third = create_file(tmp_path, "ade", create_file(tmp_path, "abd", first).stdout).stdout
    assert Network.parse(third).earlier == (network_of("abd"), NETWORK)
    for names, replaces, said in ("ade", first, "at a time"), ("abc", first, "already"), ("abd", "", "not a"):
        refused = create_file(tmp_path, names, replaces)
        assert refused.returncode and said in refused.stderr and not refused.stdout


@pytest.mark.parametrize("value", ["1", "[1]", "[[1]]", "[[]]", '["x"]', '[["x"]]'])
def test_a_file_whose_earlier_sets_are_mistyped_is_refused(value):
    with pytest.raises(ValueError, match="director"):
        Network.parse(f"{NETWORK.to_toml()}replaces = {value}")
