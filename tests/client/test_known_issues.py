"""Known issues that simulated daemons show. Once one is fixed, its test joins those of its subject."""

import contextlib
import os
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from lanternfish.library.keys import WORKING_KEY_FILE
from lanternfish.library.library import Library
from lanternfish.library.requests import RemoveTransfer
from lanternfish.runtime import Home, Refused
from tests.client.restoring import back_up, restore, roll_back
from tests.client.test_moved_collections import publish, terms
from tests.client.test_other_editions import rekey
from tests.client.test_reconciling import settle, voices  # noqa: F401
from tests.client.test_restored_homes import under_another_name
from tests.client.test_saved_downloads import checked
from tests.client.test_slow_catalogues import PATIENCE_S, link  # noqa: F401
from tests.open_bugs import open_bug
from tests.store.rig import put
from tests.swarm.hostile_seeders import Hostile, hostile_seeders

# ruff: noqa: F811


@open_bug("trial_copy_affects_the_real_home")
def test_a_trial_copy_pauses_nothing_although_the_real_home_has_not_started_since(owner, voices):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    backup = back_up(owner)
    Library(Home(under_another_name(owner, backup)), for_daemon=True).change_transfer(RemoveTransfer(id))
    restore(owner, backup)
    assert "tape" in settle(owner)


@open_bug("restored_publisher_signs_with_a_revoked_key", pytest.fail.Exception)
def test_a_restored_publisher_does_not_say_published_with_a_replaced_key(owner, voices, tmp_path):
    owner.do("publish", paths=[voices], title="First")
    backup = back_up(owner)
    rekey(owner, tmp_path / "master.key")
    owner.do("publish", keep=True, title="Second")
    owner.kill()
    owner.sim.run(200)  # The relays forget the newer edition.
    (owner.home / WORKING_KEY_FILE).unlink()
    roll_back(owner, backup)
    with pytest.raises(Refused):
        owner.do("publish", keep=True, title="Third")


def test_a_person_who_has_gone_accepts_nothing_in_the_later_of_two_shares(owner, voices):
    paths = str(put(owner.folder / "maps", {"sheet": b"sheet"})), voices
    for path in paths:
        owner.do("share", path=path)
    put(Path(voices), {"tape": b""})
    owner.machine.job_seconds = 1
    first, later = (owner.call("share", path=path, unattended=False)["id"] for path in paths)
    owner.run(owner.api.open_stream("follow", {"id": first})).close(owner.sim.now)
    owner.machine.job_seconds = 0.001
    owner.follow(later)
    assert checked(owner, voices)["damaged"] == ["tape"]


def test_a_new_file_under_the_name_of_an_accepted_removal_is_no_damage(owner, voices):
    owner.do("share", path=voices)
    Path(voices, "tape").unlink()
    checked(owner, voices, accept=True)
    put(Path(voices), {"tape": b"another recording"})
    assert checked(owner, voices)["damaged"] == []


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_an_exclusion_follows_a_symbolic_link_before_its_first_share_since_an_upgrade(owner, is_upgraded):
    first = put(owner.folder / "first/scans", {f"{n}.pdf": b"%d" % n for n in range(8)} | {"names": b"names"})
    (alias := owner.folder / "scans").symlink_to(first)
    owner.call("remove", id=owner.do("share", path=str(alias), exclude=["names"])["id"])
    with owner.client.library.database.transaction() as draft:
        for key, path in [*draft.paths.items()] * is_upgraded:
            draft.paths[key] = replace(path, place=None, excluded_files=None)  # Release 0.2.0 kept neither.
    owner.start()
    alias.unlink()
    alias.symlink_to(shutil.copytree(first, owner.folder / "second/scans"))
    shutil.rmtree(first)
    with contextlib.suppress(Refused):
        owner.do("share", path=str(alias), all_new_files=True)
    assert "names" not in settle(owner)


def test_two_common_logos_bring_no_exclusion_for_later_files(owner):
    top, logos = owner.folder / "holdings", {"crest.png": b"crest", "banner.png": b"banner"}
    publish(owner, top, exclude=[str(put(top / "voices", logos | {"ana.pdf": b"consent"}) / "*.pdf")])
    put(top / "songs", logos)
    owner.agree("publish", **terms(top))
    put(top / "songs", {"score.pdf": b"a score"})
    with pytest.raises(Refused, match=r"score\.pdf"):
        publish(owner, top, all_new_files=True)
    publish(owner, top, add=[str(top / "songs/score.pdf")])
    assert "score.pdf" in settle(owner)


@pytest.mark.xfail(strict=True, raises=Refused, reason="journal/files-in-doubt.md")
def test_an_unrelated_file_with_a_known_name_size_and_date_is_shared_unasked(owner):
    for text in "one", "two":
        time.sleep(0.05)  # The second must arrive after the first's record, and change times are coarse.
        folder = put(owner.folder / text, {"scan.txt": text.encode()})
        os.utime(folder / "scan.txt", (1_700_000_000.5,) * 2)
        assert owner.do("share", path=str(folder))["link"]


@open_bug("slow_catalogue_never_arrives", TimeoutError)
def test_an_update_gives_up_on_a_seeder_that_only_trickles(owner, reader, link):
    with hostile_seeders() as kinds:
        kinds[owner.machine.host] = Hostile.having(gap_s=PATIENCE_S / 4, chatters=True)
        with pytest.raises(Refused, match="has not arrived"):
            reader.stream("update_catalogues", timeout=12 * PATIENCE_S, links=[link], patience=PATIENCE_S)


@open_bug("script_shares_a_truncated_file")
def test_a_script_gives_no_link_to_a_truncated_file(owner, voices):
    before = owner.do("share", path=voices)
    put(Path(voices), {"tape": b""})
    with contextlib.suppress(Refused):
        owner.do("share", path=voices)
    assert owner.call("summary", id=before["id"])["link"] == before["link"]
