"""The record beside a home proves a restore, stays current on a failing disk, and never misleads."""

import contextlib
import errno
import os
import shutil
import time
from pathlib import Path
from unittest import mock

import pytest

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.library.copied_files import record_copied_files
from lanternfish.library.library import Library
from lanternfish.library.records import CopiedFile
from lanternfish.library.requests import (
    ExcludeFiles,
    PublishCatalogueRequest,
    RemoveTransfer,
    ShareRequest,
    SubscribeToCatalogue,
    UnsubscribeFromCatalogue,
)
from lanternfish.library.restores import confirm_home
from lanternfish.library.rollback import WITNESS_FILE
from lanternfish.runtime import Home, Refused
from tests.client.restoring import as_if_never_copied, copy_of, put_back
from tests.client.test_restored_homes import (
    Killed,
    beside_a_full_disk,
    exclude,
    failing_at,
    failing_beside,
    in_a_sandbox,
    is_confirmed,
)
from tests.library.rig import change_kind, offer
from tests.open_bugs import open_bug
from tests.store.rig import put


@pytest.fixture
def folder(tmp_path):
    return put(tmp_path / "voices", {"a": b"a", "b": b"b", "c": b"c"})


@pytest.fixture
def home(tmp_path, folder):
    (tmp_path / "state").mkdir()
    offer(folder, home := tmp_path / "state/home")
    return home


@pytest.fixture
def backup(tmp_path, home):
    return copy_of(home, tmp_path / "backup")


def after_confirming(home):
    """Returns whether the home's one folder is held, and what it excludes."""
    [patterns] = confirm_home(library := Library(Home(home))).exclusions.values()
    return any(path.held_by_restore for path in library.database.choices.paths.values()), patterns


def test_a_record_is_kept_current_on_a_disk_that_has_no_room_for_a_new_file(home, folder, backup):
    [size] = (record.stat().st_size for record in home.parent.glob(".lanternfish-*"))
    with failing_beside(home, errno.ENOSPC, "create_owner_only_file"):
        exclude(home, folder, "a")
    assert [record.stat().st_size for record in home.parent.glob(".lanternfish-*")] == [size]
    assert after_confirming(put_back(backup, home)) == (False, ["a"])


@pytest.mark.parametrize("by", ["the running daemon", "the next command"])
def test_a_record_that_could_not_be_written_is_written_once_there_is_room(home, folder, backup, by):
    daemon = Library(Home(home), for_daemon=True)
    with beside_a_full_disk(home):
        daemon.exclude_files(ExcludeFiles(str(folder), ["a"]))
        daemon.reload_from_database()
    daemon.reload_from_database() if "daemon" in by else Library(Home(home))
    assert after_confirming(put_back(backup, home)) == (False, ["a"])


@pytest.mark.parametrize("error", [Killed, OSError(errno.ENOSPC, "full")])
@pytest.mark.parametrize("way", ["over the home", "snapshot"])
def test_no_restore_loses_an_exclusion_that_took_effect_in_spite_of_a_fault(tmp_path, folder, error, way):
    for step in range(100):
        (tmp_path / str(step)).mkdir()
        offer(folder, home := tmp_path / f"{step}/home")
        backup = copy_of(home, tmp_path / f"backup{step}")
        with failing_at(step, error) as taken, contextlib.suppress(Killed, Refused):
            exclude(home, folder, "a")
        assert is_confirmed(home), step
        if after_confirming(home) == (False, ["a"]):
            copy_of(backup, home) if way == "over the home" else as_if_never_copied(put_back(backup, home))
            assert not is_confirmed(home) and after_confirming(home) == (False, ["a"]), step
            if len(taken) <= step:
                return
    pytest.fail("the exclusion never ended")


@pytest.mark.parametrize("way", ["in place", "hard links"])
def test_a_record_that_is_restored_with_the_home_never_vouches_for_less_than_it_had(
    tmp_path, home, folder, way
):
    [record] = home.parent.glob(".lanternfish-*")
    backup = copy_of(home, tmp_path / "backup")
    (os.link if way == "hard links" else shutil.copy)(record, tmp_path / "record")
    with (
        failing_beside(home, errno.ENOSPC, "create_owner_only_file")
        if way == "in place"
        else mock.MagicMock()
    ):
        exclude(home, folder, "a")
    if way == "in place":
        shutil.copy(tmp_path / "record", record)
    else:
        (tmp_path / "record").replace(record)
    for later in {*home.parent.glob(".lanternfish-*")} - {record}:
        later.unlink()
    assert after_confirming(put_back(backup, home)) in [(True, []), (False, ["a"])]


def test_an_original_that_was_set_aside_is_held_when_it_takes_its_copys_place(home, folder):
    copy_of(aside := home.rename(home.with_name("aside")), home)
    confirm_home(Library(Home(home)))
    exclude(home, folder, "a")
    shutil.rmtree(home)
    assert not is_confirmed(aside.rename(home)) and after_confirming(home) == (False, ["a"])


@pytest.mark.parametrize("for_daemon", [False, True])
@pytest.mark.parametrize("used", ["the original, before", "the original, afterwards", "the copy"])
def test_so_it_is_although_one_of_the_two_was_used_under_another_name(home, folder, used, for_daemon):
    def use(path, when):
        for _ in range(9 if when == used else 0):
            confirm_home(Library(Home(path), for_daemon=for_daemon))

    copy_of(aside := home.rename(home.with_name("aside")), home)
    confirm_home(Library(Home(home)))
    use(aside, "the original, before")
    exclude(home, folder, "a")
    use(aside, "the original, afterwards")
    use(home.rename(home.with_name("broken")), "the copy")
    assert not is_confirmed(aside.rename(home)) and after_confirming(home) == (False, ["a"])


def test_a_snapshot_that_is_tried_in_another_folder_leaves_the_live_record_alone(home, folder, backup):
    exclude(home, folder, "a")
    as_if_never_copied(trial := copy_of(backup, backup.with_name("trial")))
    assert Library(Home(trial), for_daemon=True).database.is_unconfirmed
    as_if_never_copied(put_back(backup, home))
    assert not is_confirmed(home) and after_confirming(home) == (False, ["a"])


def answer_question(folder, home, **terms):
    with pytest.raises(Refused, match=r"restored.*may be private") as refusal:
        offer(folder, home, **terms)
    offer(folder, home, confirm=str(refusal.value).split()[-1].rstrip("."), **terms)


def test_the_waiver_does_not_pass_a_restore_without_a_record_at_another_path(home, folder, backup):
    exclude(home, folder, "a")
    confirm_home(Library(Home(backup)))
    answer_question(moved := folder.rename(folder.with_name("moved")), backup, all_new_files=True)
    offer(put(moved, {"d": b"d"}), backup, all_new_files=True)


def test_the_waiver_passes_a_folder_that_was_made_after_the_restore(folder, backup):
    confirm_home(Library(Home(backup)))
    os.utime((new := put(folder.with_name("new"), {"d": b"d"})) / "d", (time.time() + 1,) * 2)
    offer(new, backup, all_new_files=True)
    assert Library(Home(backup)).database.read_snapshot().issued_links_of_path(str(new))


@pytest.mark.parametrize("is_said", ["at once", "later", "never"])
def test_a_copy_asks_about_new_files_until_it_is_said_to_be_up_to_date(folder, backup, is_said):
    confirm_home(Library(Home(backup)), up_to_date=is_said == "at once")
    answer_question(folder, backup)
    confirm_home(Library(Home(backup)), up_to_date=is_said == "later")
    with pytest.raises(Refused, match="may be private") if is_said == "never" else contextlib.nullcontext():
        offer(put(folder, {"d": b"d"}), backup)


def test_a_home_that_moves_with_the_folder_above_it_is_not_held(home):
    assert is_confirmed(home.parent.rename(home.parent.with_name("moved")) / home.name)


def test_a_file_that_another_account_names_like_a_later_record_holds_no_home(home):
    [record] = home.parent.glob(".lanternfish-*")
    record.with_suffix(".999").write_bytes(bytes(100))
    assert is_confirmed(home)


@pytest.mark.parametrize("all_new_files", [False, True])
@pytest.mark.parametrize("kind", ["share", "publish"])
def test_no_flag_that_a_service_repeats_lifts_a_hold(home, folder, backup, kind, all_new_files):
    def run_service(code):
        terms = {"all_new_files": all_new_files, "confirm": code, "unattended": True}
        Library(Home(home)).add_transfers(
            ShareRequest(str(folder), **terms)
            if kind == "share"
            else PublishCatalogueRequest(paths=[str(folder)], title="Harbour", **terms)
        )

    code = None
    for _ in range(2):
        for record in home.parent.glob(".lanternfish-*"):
            record.unlink()
        confirm_home(Library(Home(put_back(backup, home))))
        with pytest.raises(Refused, match=r"restored.*a, b, c") as refusal:
            run_service(code)
        run_service(code := str(refusal.value).split()[-1].rstrip("."))


def test_what_a_successor_has_removed_stays_paused_in_a_restore_of_the_original(home, folder):
    [id] = Library(Home(home), for_daemon=True).add_transfers(ShareRequest(str(folder)))
    backup = copy_of(home, home.parent.with_name("backup"))
    confirm_home(successor := Library(Home(copy_of(home, home.with_name("new"))), for_daemon=True))
    Library(Home(home), for_daemon=True)
    successor.change_transfer(RemoveTransfer(id))
    assert [one.stopped for one in confirm_home(Library(Home(put_back(backup, home)))).transfers] == [
        "paused"
    ]


def test_a_restored_home_is_not_held_again_when_it_moves_to_a_folder_that_it_cannot_write(home, backup):
    confirm_home(Library(Home(put_back(backup, home))))
    moved, access = home.rename(home.parent.with_name("moved")), os.access
    with mock.patch.object(os, "access", lambda path, mode: path != moved.parent and access(path, mode)):
        assert is_confirmed(moved)


def test_a_sandbox_holds_no_home_whose_daemon_has_run_outside_one_since_the_restore(home, backup):
    confirm_home(Library(Home(put_back(backup, home)), for_daemon=True))
    with in_a_sandbox(home):
        assert is_confirmed(home)


@pytest.mark.parametrize("come_back", [put_back, copy_of])
def test_a_backup_from_before_a_sandbox_is_held_even_if_it_never_runs_in_one_again(
    home, folder, backup, come_back
):
    with in_a_sandbox(home):
        exclude(home, folder, "a")
    assert after_confirming(come_back(backup, home)) == (True, [])


def without_hard_links(error=errno.EXDEV):
    """A subvolume refuses only the links that leave it."""

    def link(old, new, real=os.link):
        if error != errno.EXDEV or Path(old).parent != Path(new).parent:
            raise OSError(error, os.strerror(error))
        real(old, new)

    return mock.patch.object(os, "link", link)


def see_it_stop_and_delete_the_witness(home, folder):
    [witness] = home.parent.glob(".lanternfish.witness-*")
    assert Library(Home(home), for_daemon=True).database.is_unconfirmed
    for step in lambda: confirm_home(Library(Home(home))), lambda: exclude(home, folder, "a"):
        with pytest.raises(Refused, match=rf"Delete .*{witness.name}"):
            step()
    assert not is_confirmed(home)
    witness.unlink()


@pytest.mark.parametrize("come_back", [put_back, copy_of])
@pytest.mark.parametrize("error", [errno.EXDEV, errno.EPERM], ids=["subvolume", "no hard links"])
def test_a_sandboxed_home_stops_while_it_cannot_reach_its_witness(tmp_path, folder, error, come_back):
    with without_hard_links(error):
        offer(folder, home := tmp_path / "home")
        backup = copy_of(home, tmp_path / "backups/home")
        with in_a_sandbox(home):
            see_it_stop_and_delete_the_witness(home, folder)
            assert is_confirmed(home) and after_confirming(home) == (False, [])
            exclude(home, folder, "a")
        exclude(home, folder, "b")
        with in_a_sandbox(home):
            exclude(home, folder, "c")  # The command outside has left no witness that stops it again.
        assert after_confirming(come_back(backup, home)) == (True, ["a", "b"])


@pytest.mark.parametrize("up_to_date", [False, True])
def test_a_backup_is_held_if_its_home_could_have_changed_where_its_record_was_hidden(
    tmp_path, folder, up_to_date
):
    with without_hard_links():
        offer(folder, home := tmp_path / "home")
        backup = copy_of(home, tmp_path / "backups/home")
        with mock.patch("lanternfish.library.rollback.is_mounted_volume", return_value=True):
            if not up_to_date:
                exclude(home, folder, "a")
        confirm_home(library := Library(Home(put_back(backup, home))), up_to_date=up_to_date)
    assert bool(library.database.choices.record_at(folder).copy_hold) != up_to_date


@open_bug("sandbox_leaves_a_stale_record")
def test_a_backup_is_held_if_a_copy_has_excluded_a_file_elsewhere(tmp_path, home, folder, backup):
    confirm_home(Library(Home(elsewhere := copy_of(backup, tmp_path / "server/home"))))
    exclude(elsewhere, folder, "a")
    assert after_confirming(put_back(backup, home)) != (False, [])


def test_so_does_one_that_is_restored_into_its_sandbox(home, folder, backup):
    with in_a_sandbox(put_back(backup, home)):
        see_it_stop_and_delete_the_witness(home, folder)
        assert after_confirming(home) == (True, [])
        exclude(home, folder, "a")
    assert after_confirming(put_back(backup, home)) == (True, [])


def test_a_sandbox_that_shows_only_when_writing_lets_no_change_pass_the_record(tmp_path, folder):
    writes = "create_owner_only_file", "write_file_at_offset", "rename_replacing"
    with without_hard_links():
        offer(folder, home := tmp_path / "home")
        with failing_beside(home, errno.EACCES, *writes), pytest.raises(Refused, match=r"Delete .*witness"):
            exclude(home, folder, "a")


def test_a_record_vouches_again_once_the_home_has_left_its_sandbox(tmp_path, home, folder):
    with in_a_sandbox(home):
        exclude(home, folder, "a")
    exclude(home, folder, "b")
    backup = copy_of(home, tmp_path / "backup")
    exclude(home, folder, "c")
    assert after_confirming(put_back(backup, home)) == (False, ["a", "b", "c"])


def test_no_record_vouches_while_its_witness_cannot_be_linked_into_the_home(tmp_path, folder):
    offer(folder, home := tmp_path / "home")
    (home / WITNESS_FILE).unlink()
    with mock.patch.object(os, "link", side_effect=OSError(errno.ENOSPC, "full")):
        exclude(home, folder, "a")
    assert after_confirming(put_back(copy_of(home, tmp_path / "backup"), home)) == (True, ["a"])


@pytest.mark.skipif(not hasattr(os, "geteuid") or os.geteuid(), reason="needs root")
def test_the_files_that_root_makes_for_a_services_home_belong_to_the_service(tmp_path, folder):
    (home := tmp_path / "home").mkdir(0o700)
    os.chown(home, 1234, 1234)
    offer(folder, home)
    made = [*home.glob("exclusions.*"), *home.glob("stamp*"), *tmp_path.glob(".lanternfish-*")]
    assert len(made) == 7 and {path.stat().st_uid for path in made} == {1234}


def test_a_key_that_belongs_to_root_stops_neither_stamps_nor_records(home, folder, tmp_path):
    roots, read_text = (home / "exclusions.key").read_text(), Path.read_text

    def unless_roots(path, *arguments, **options):
        if (text := read_text(path, *arguments, **options)) == roots:
            raise PermissionError(errno.EACCES, "Permission denied")
        return text

    with mock.patch.object(Path, "read_text", unless_roots):
        exclude(home, folder, "a")
        backup = copy_of(home, tmp_path / "backup")
        exclude(home, folder, "b")
        assert not is_confirmed(copy_of(backup, home))
        assert after_confirming(home) == (False, ["a", "b"])


@pytest.mark.parametrize("come_back", [put_back, copy_of])
def test_a_home_that_was_made_hidden_after_the_backup_stays_hidden(tmp_path, folder, come_back):
    offer(put(tmp_path / "leaflets", {"a": b"leaflet"}), home := tmp_path / "home", public=True)
    backup = copy_of(home, tmp_path / "backups/home")
    change_kind(home, "hidden")
    offer(folder, home)
    assert confirm_home(Library(Home(come_back(backup, home)))).kind == "hidden" and offer(folder, home)
    with pytest.raises(Refused, match="hidden shares"):
        offer(folder, home, public=True)


def test_a_gateway_that_seeds_nothing_does_not_offer_again_what_it_has_unsubscribed_from(tmp_path):
    gateway = Library(Home(home := tmp_path / "home"), for_daemon=True)
    kept, dropped = (str(CatalogueUri(bytes([n]) * 32)) for n in range(2))
    for link in kept, dropped:
        gateway.change_subscription(SubscribeToCatalogue(link))
    assert not list(tmp_path.glob(".lanternfish-*"))
    gateway.database.guard.note_visitors()
    backup = copy_of(home, tmp_path / "backups/home")
    gateway.change_subscription(UnsubscribeFromCatalogue(dropped))
    assert confirm_home(Library(Home(put_back(backup, home)))).catalogues == [kept]


def test_a_restored_home_knows_which_files_of_downloads_have_been_excluded_since(home, folder, backup):
    exclude(home, folder, "a")
    with Library(Home(home)).database.transaction() as draft:
        record_copied_files(draft, {str(folder): (files := {CopiedFile("a", "a link", b"its content")})})
    assert Library(Home(put_back(backup, home))).database.choices.excluded_copied_files == files
