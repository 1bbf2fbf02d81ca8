"""A home seeds either publicly or hidden, and stays so after its transfers have ended."""

from pathlib import Path

import pytest

from lanternfish.library.library import Library
from lanternfish.library.requests import ShareRequest
from lanternfish.runtime import Home, Refused
from tests.client.restoring import back_up, restore
from tests.client.test_reconciling import INVALID_BAG, settle, voices  # noqa: F401
from tests.library.rig import change_kind, offer
from tests.store.rig import put

# ruff: noqa: F811


def as_an_earlier_release_left_it(home):
    for file in home.glob("seeds-*"):
        file.unlink()


@pytest.mark.parametrize("public", [False, True])
@pytest.mark.parametrize("is_library_lost", [False, True])
def test_a_home_keeps_its_kind_until_its_owner_changes_it_by_hand(owner, voices, public, is_library_lost):
    owner.call("remove", id=owner.do("share", path=voices, public=public)["id"])
    owner.kill()
    if is_library_lost:
        (owner.home / "library.db").unlink()
    owner.start()
    request = {"path": voices, "public": not public, "lift_exclusions": True, "all_new_files": True}
    with pytest.raises(Refused, match="--home"):
        owner.call("share", **request)
    change_kind(owner.home, "hidden" if public else "public")
    owner.do("share", **request)


def test_a_download_that_was_seeded_is_not_shared_publicly(owner, reader, voices):
    link = owner.do("share", path=voices)["link"]
    reader.call("remove", id=reader.do("get", link=link, to=str(reader.folder / "room"), seed=True)["id"])
    with pytest.raises(Refused, match="hidden shares"):
        reader.call("share", path=str(reader.folder / "room" / "voices"), public=True)


def test_a_hidden_link_of_an_earlier_release_is_not_served_by_a_waiting_public_request(owner, voices):
    owner.sim.run(1)
    owner.kill()
    Library(Home(owner.home), for_daemon=True).add_transfers(ShareRequest(voices, public=True))
    (owner.home / "seeds-hidden").touch()  # That release let a hidden command pass the waiting request.
    offer(Path(voices), owner.home)
    as_an_earlier_release_left_it(owner.home)
    owner.start()
    assert settle(owner) == set() and "hidden shares" in owner.call("summary", id="voices")["error"]


def test_an_earlier_releases_public_daemon_goes_on_although_its_home_was_once_hidden(owner, voices):
    owner.sim.run(1)
    owner.kill()
    offer(Path(voices, "tape"), owner.home)
    change_kind(owner.home, "public")
    owner.start()
    owner.do("share", path=f"{voices}/interviews", public=True)
    as_an_earlier_release_left_it(owner.home)
    owner.start()
    assert settle(owner) == {"names.csv", "notes"}


@pytest.mark.parametrize("public", [False, True])
def test_a_first_share_that_failed_keeps_out_the_other_kind_only_until_it_is_removed(owner, voices, public):
    with pytest.raises(Refused, match="not a valid bag"):
        owner.do("share", path=str(put(owner.folder / "bag", INVALID_BAG)), public=public)
    with pytest.raises(Refused, match="lanternfish remove") as refusal:
        owner.call("share", path=voices, public=not public)
    owner.call("remove", id=str(refusal.value).rstrip(".").split()[-1])
    owner.do("share", path=voices, public=not public)


@pytest.mark.parametrize("seeded", ["share", "get"])
def test_a_home_that_is_restored_from_before_it_seeded_stays_hidden(owner, reader, voices, seeded):
    owner.sim.run(1)
    backup = back_up(owner)
    if seeded == "share":
        owner.do("share", path=voices)
    else:
        owner.do("get", link=reader.do("share", path=voices)["link"], to=str(owner.folder / "in"), seed=True)
    restore(owner, backup)
    request = {"path": str(put(owner.folder / "maps", {"sheet": b"sheet"})), "public": True}
    with pytest.raises(Refused, match="hidden shares"):
        owner.call("share", **request)
    change_kind(owner.home, "public")
    owner.do("share", **request)
