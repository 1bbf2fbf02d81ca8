"""Release 0.2.0 did not record whether a catalogue was followed only because a lasting link was opened.

A home of 0.3.0 may have run that release.
"""

import pytest

from lanternfish.library.gate import Edition, Gate
from lanternfish.library.library import Library
from lanternfish.library.requests import SubscribeToCatalogue
from lanternfish.runtime import Home
from tests.upgrade.rig import unpack, upgraded_choices


def offered(choices):
    return [link for link in choices.catalogues if not Gate(choices).why_withheld(Edition(link), "visitors")]


@pytest.mark.parametrize("commit", ["a58953ad", "fc2e646a"])
def test_a_gateway_offers_such_a_catalogue_only_once_the_subscription_is_repeated(tmp_path, commit):
    [link] = (choices := upgraded_choices(commit, "reader", tmp_path)).catalogues
    assert choices.catalogues[link].document and not offered(choices)
    home = Home(tmp_path / "reader/home")
    assert not offered(Library(home, for_daemon=True).database.choices)
    Library(home).change_subscription(SubscribeToCatalogue(link))
    assert offered(Library(home, for_daemon=True).database.choices) == [link]


def test_nor_after_an_upgrade_that_was_cut_short_once_the_home_had_its_new_format(tmp_path):
    unpack("a58953ad", tmp_path)
    (home := Home(tmp_path / "reader/home")).upgrade_format_for_library()
    choices = Library(home, for_daemon=True).database.choices
    assert choices.catalogues and not offered(choices)


@pytest.mark.parametrize(
    ("commit", "person"),
    [("a58953ad", "keeper"), ("3331745e", "reader"), ("fc2e646a", "keeper"), ("55dfe400", "reader")],
)
def test_a_mirrored_catalogue_and_other_releases_subscriptions_stay_on_offer(tmp_path, commit, person):
    unpack(commit, tmp_path)
    Library(home := Home(tmp_path / person / "home"))  # Any command may be the first.
    assert offered(Library(home, for_daemon=True).database.choices)
