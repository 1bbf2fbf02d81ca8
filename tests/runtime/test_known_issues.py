"""Known issues of a home's own files. Once one is fixed, its test joins those of its subject."""

import shutil

from lanternfish.directory import Network
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.former_guards import FormerGuards
from lanternfish.runtime.network_file import network_for_user, remember_network
from tests.open_bugs import open_bug
from tests.runtime.test_former_guards import IDS
from tests.runtime.test_network_file import NETWORK, network_of, save_list


@open_bug("download_meets_at_a_former_guard")
def test_a_home_that_is_a_mount_point_knows_its_former_guards_once_it_is_emptied(tmp_path, monkeypatch):
    monkeypatch.setattr("lanternfish.store.mounts.is_mounted_volume", lambda path: path.name == "home")
    (home := tmp_path / "home").mkdir()
    FormerGuards(home).add(IDS[0])
    shutil.rmtree(home)
    home.mkdir()
    assert FormerGuards(home).read() == IDS[:1]


@open_bug("current_network_file_is_called_another_network", Refused)
def test_a_home_that_was_off_through_two_changes_accepts_a_file_that_names_no_earlier_set(tmp_path):
    remember_network(home := Home(tmp_path), NETWORK)
    save_list(home)
    assert network_for_user(home, Network.parse(network_of("ade").to_toml())) == NETWORK
