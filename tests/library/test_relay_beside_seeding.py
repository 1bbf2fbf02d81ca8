"""A home's relay never runs unless its owner wants it now, and never beside hidden seeding."""

import pytest

from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.library.library import Library
from lanternfish.library.restores import confirm_home
from lanternfish.library.volunteering import Volunteer, load_terms, store_terms
from lanternfish.runtime import Home, Refused
from tests.client.restoring import copy_of, put_back
from tests.library.rig import change_kind, offer
from tests.open_bugs import open_bug
from tests.store.rig import put


@pytest.fixture
def home(tmp_path):
    """A home that has shared publicly, and volunteers."""
    offer(put(tmp_path / "leaflets", {"a": b"leaflet"}), home := tmp_path / "home", public=True)
    store_terms(Library(Home(home), for_daemon=True), Volunteer(upload=10**6))
    return home


def test_a_restored_home_that_is_confirmed_before_its_daemon_starts_has_no_relay(tmp_path, home):
    assert load_terms(Library(Home(home), for_daemon=True).home)
    put_back(copy_of(home, tmp_path / "backups/home"), home)
    assert confirm_home(Library(Home(home))).confirmed
    assert not load_terms(Home(home))


def test_a_home_that_is_made_a_hidden_one_seeds_nothing_beside_its_relay(tmp_path, home):
    change_kind(home, "hidden")
    with pytest.raises(Refused, match="runs a relay"):
        offer(put(tmp_path / "testimony", {"a": b"testimony"}), home)


@pytest.mark.parametrize("has_shared", [False, True])
def test_a_home_whose_relay_has_joined_a_network_seeds_hidden_only_on_its_owners_word(tmp_path, has_shared):
    home, testimony = Home(tmp_path / "home"), put(tmp_path / "testimony", {"a": b"testimony"})
    if has_shared:
        offer(put(tmp_path / "leaflets", {"a": b"leaflet"}), home.path, public=True)
        change_kind(home.path, "hidden")
    home.of_own_relay.open_saved_state("relay").save_at_once(SAVED_CONSENSUS_KEY, b"a list")
    with pytest.raises(Refused, match=r"has run a relay.*delete .*relay\.db"):
        offer(testimony, home.path)
    (home.of_own_relay.path / "relay.db").unlink()
    offer(testimony, home.path)


@open_bug("hidden_seeding_follows_a_relay_at_once", pytest.fail.Exception)
def test_another_home_on_the_same_machine_seeds_nothing_hidden_beside_the_relay(tmp_path, home):
    with pytest.raises(Refused):
        offer(put(tmp_path / "testimony", {"a": b"testimony"}), tmp_path / "second home")
