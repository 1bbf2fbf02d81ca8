"""A copied or restored home does nothing until it is confirmed, and then gives out nothing withdrawn.

The first table has the ways in which a home comes back, the second what it may have missed, and the third
what must never be taken for a restore.
"""

import contextlib
import errno
import os
import shutil
import tarfile
from pathlib import Path
from unittest import mock

import pytest

from lab.rigs.directory import NETWORK as ANOTHER_NETWORK
from lanternfish import system
from lanternfish.archive.invitation import Invitation
from lanternfish.archive.mirror_notes import MirrorNotes
from lanternfish.directory import Network
from lanternfish.library.joining import join_by_invitation
from lanternfish.library.library import Library
from lanternfish.library.requests import ExcludeFiles, PublishCatalogueRequest, RemoveTransfer
from lanternfish.library.restores import confirm_home, describe_home
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused
from lanternfish.store import FileSelectionRules, LocalDisk
from tests.client.restoring import (
    as_if_never_copied,
    back_up,
    copy_of,
    put_back,
    restore,
    start_and_confirm,
    what_it_does_unconfirmed,
)
from tests.client.test_reconciling import confirm, question, served, settle, voices  # noqa: F401
from tests.library.rig import offer
from tests.store.rig import put

# ruff: noqa: F811


@pytest.fixture
def maps(owner):
    return str(put(owner.folder / "maps", {"sheet": b"sheet"}))


def is_confirmed(home):
    return describe_home(Library(Home(home))).confirmed


def exclude(home, folder, *patterns):
    Library(Home(home)).exclude_files(ExcludeFiles(str(folder), [*patterns]))


def join(home, network):
    join_by_invitation(Library(Home(home)), Invitation.create("", network, {}), leave=True)


# The ways in which a home comes back. Each takes the daemon and the backup, and returns the home to run.


def afresh(owner, backup):
    return put_back(backup, owner.home)


def over_the_home(owner, backup):
    return copy_of(backup, owner.home)


def from_an_archive(owner, backup):
    with tarfile.open(owner.folder / "home.tar", "w") as tar:
        tar.add(backup, "home")
    shutil.rmtree(owner.home)
    with tarfile.open(owner.folder / "home.tar") as tar:
        tar.extraction_filter = getattr(tarfile, "tar_filter", None)
        tar.extractall(owner.folder)
    return owner.home


def from_hard_links(owner, backup):
    shutil.rmtree(owner.home)
    shutil.copy(backup / "library.db", owner.folder / "links/library.db.new")
    (owner.folder / "links/library.db.new").replace(owner.folder / "links/library.db")
    return (owner.folder / "links").rename(owner.home)


def from_a_snapshot(owner, backup):
    as_if_never_copied(home := afresh(owner, backup))
    return home


def the_database_alone(owner, backup):
    return Path(shutil.copy(backup / "library.db", owner.home)).parent


def under_another_name(owner, backup):
    return copy_of(backup, owner.folder / "restored")


def on_another_computer(owner, backup):
    return copy_of(backup, owner.folder / "server/home")


def with_its_record_beside_the_later_one(owner, backup):
    for record in (owner.folder / "records").iterdir():
        shutil.copy2(record, owner.folder)
    return afresh(owner, backup)


def with_its_record(owner, backup):
    lose_the_record(owner.home)
    return with_its_record_beside_the_later_one(owner, backup)


def without_a_record(owner, backup):
    for record in owner.folder.glob(".lanternfish-*"):
        record.unlink()
    return afresh(owner, backup)


def without_its_key(owner, backup):
    (backup / "exclusions.key").unlink()
    return afresh(owner, backup)


def into_an_empty_home(owner, backup):
    shutil.rmtree(owner.home)
    owner.home.mkdir()
    return the_database_alone(owner, backup)


def into_a_new_home(owner, backup):
    shutil.rmtree(owner.home)
    offer(put(owner.folder / "letters", {"letter": b"letter"}), owner.home)
    return the_database_alone(owner, backup)


def after_a_new_home(owner, backup):
    into_a_new_home(owner, backup)
    return afresh(owner, backup)


def after_a_trial_elsewhere(owner, backup):
    confirm_home(Library(Home(trial := on_another_computer(owner, backup))))
    return put_back(backup, trial)


def a_second_time(owner, backup):
    confirm_home(Library(Home(afresh(owner, backup))))
    return afresh(owner, backup)


def and_then_damaged(owner, backup):
    Library(Home(afresh(owner, backup)))
    with open(owner.home / "library.db", "r+b") as file:
        file.write(bytes(100))
    return owner.home


VOUCHED_FOR = afresh, over_the_home, from_an_archive, from_hard_links, from_a_snapshot, the_database_alone
VOUCHED_FOR += under_another_name, a_second_time, with_its_record_beside_the_later_one
OF_UNKNOWN_AGE = on_another_computer, with_its_record, without_a_record, without_its_key
OF_UNKNOWN_AGE += into_an_empty_home, into_a_new_home, after_a_new_home, after_a_trial_elsewhere


@pytest.mark.parametrize("come_back", [*VOUCHED_FOR, *OF_UNKNOWN_AGE, and_then_damaged])
def test_a_home_that_comes_back_does_nothing_and_no_confirmation_gives_out_what_was_excluded(
    owner, voices, maps, come_back
):
    links = [owner.do("share", path=path)["link"] for path in (maps, voices)]
    backup = back_up(owner)
    if come_back is from_hard_links:
        be_linked_into_a_backup(owner.home)
    put(owner.folder / "records", {path.name: path.read_bytes() for path in owner.folder.glob(".lant*-*")})
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    owner.home = come_back(owner, backup)
    if come_back in (under_another_name, on_another_computer, after_a_trial_elsewhere):
        shutil.rmtree(owner.folder / "home")
    for _ in range(2):
        assert not what_it_does_unconfirmed(owner)
    summary = owner.call("confirm_home")
    assert summary["confirmed"] and summary["kind"] in ("hidden", None)
    assert settle(owner) == ({"sheet"} if come_back in VOUCHED_FOR else set())
    if come_back in OF_UNKNOWN_AGE:
        assert all(one["stopped"] for one in summary["transfers"])
        assert "restored" in question(owner, "share", path=maps)[0]
        assert confirm(owner, "share", path=maps)["link"] == links[0]
    if come_back is not and_then_damaged:
        owner.start()
        assert settle(owner) == {"sheet"}


# What a backup may have missed.


def test_only_what_was_withdrawn_after_the_backup_stops_being_served(owner, voices, maps):
    owner.do("share", path=maps)
    owner.do("publish", paths=[voices], title="Harbour")
    owner.do("share", path=str(put(owner.folder / "reprints", {"list": b"private"})))
    letters = owner.do("share", path=str(put(owner.folder / "letters", {"letter": b"letter"})))
    backup = back_up(owner)
    owner.call("exclude", path=f"{voices}/interviews", exclude=["*.csv"])
    owner.call("remove", id=letters["id"])
    for _ in range(2):
        restore(owner, backup)
        for _ in range(100):
            assert served(owner) <= {"sheet"}
            owner.sim.run(0.2)
        assert served(owner) == {"sheet"}
    owner.agree("publish", keep=True)
    assert settle(owner) == {"sheet", "tape", "notes"}


def seed_something(owner, reader, voices, kind):
    """Has the owner seed `voices` in one way, and returns the transfer's id."""
    to = str(owner.folder / "room")
    if kind == "mirror":
        return owner.do("mirror", link=reader.do("publish", paths=[voices], title="All")["link"], to=to)["id"]
    if kind == "download":
        return owner.do("get", link=reader.do("share", path=voices)["link"], to=to, seed=True)["id"]
    if kind == "listed share":
        owner.call("remove", id=owner.do("publish", paths=[voices], title="Harbour")["id"])
        return owner.do("share", path=voices)["id"]
    return owner.do("publish", paths=[voices], title="Harbour")["id"]


@pytest.mark.parametrize("come_back", [afresh, under_another_name])
@pytest.mark.parametrize("kind", ["publication", "listed share", "mirror", "download"])
def test_a_transfer_that_was_removed_after_the_backup_comes_back_paused(
    owner, reader, voices, kind, come_back
):
    id = seed_something(owner, reader, voices, kind)
    backup = back_up(owner)
    owner.call("remove", id=id)
    for _ in range(2):
        owner.kill()
        owner.home = come_back(owner, backup)
        start_and_confirm(owner)
        assert not settle(owner) and owner.call("summary", id=id)["state"] == "paused"
    owner.call("resume", id=id)
    assert "tape" in settle(owner)


@pytest.mark.parametrize("method", ["remove", "pause"])
def test_so_does_a_download_that_does_not_seed(owner, maps, method):
    owner.do("share", path=maps)
    links = (str(ShareUri(bytes([n]) * 32, 100)) for n in range(2))
    ids = [owner.call("get", link=link, to=str(owner.folder / "room"))["id"] for link in links]
    backup = back_up(owner)
    owner.call(method, id=ids[0])
    restore(owner, backup)
    assert [owner.call("summary", id=id)["state"] == "paused" for id in ids] == [True, False]


def test_until_the_confirmation_a_removed_transfer_too_reports_only_that_it_waits_for_that(
    owner, reader, voices
):
    id = seed_something(owner, reader, voices, "download")
    backup = back_up(owner)
    owner.call("remove", id=id)
    owner.kill()
    afresh(owner, backup)
    reported = len(owner.events)
    assert not what_it_does_unconfirmed(owner)
    assert {one["stage"] for one in owner.events[reported:] if one["event"] == "waiting"} == {"home"}


@pytest.mark.parametrize("has_shared", [False, True])
@pytest.mark.parametrize("kind", ["mirror", "download"])
def test_a_copy_of_unknown_age_pauses_what_it_fetched_only_if_it_may_have_excluded_some_of_it(
    owner, reader, voices, maps, kind, has_shared
):
    id = seed_something(owner, reader, voices, kind)
    if has_shared:
        owner.do("share", path=maps)
    owner.kill()
    owner.home = on_another_computer(owner, owner.home)
    assert not what_it_does_unconfirmed(owner)
    [listed] = [one for one in owner.call("home")["transfers"] if one["id"] == id]
    assert (listed["seeds"], listed["stopped"]) == ("hidden", "paused" if has_shared else None)
    owner.call("confirm_home")
    assert ("tape" in settle(owner)) != has_shared


@pytest.mark.parametrize("event", ["moved", "lost its record", "removed twice"])
def test_a_removal_outlasts_what_happens_to_the_home_afterwards(owner, voices, event):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    backup, home = back_up(owner), owner.home
    owner.call("remove", id=id)
    if event == "removed twice":
        owner.call("remove", id=owner.do("publish", paths=[voices])["id"])
    owner.kill()
    if event == "lost its record":
        lose_the_record(home)
    home = be_renamed(home) if event == "moved" else home
    Library(Home(home), for_daemon=True)
    assert [one.stopped for one in confirm_home(Library(Home(put_back(backup, home)))).transfers] == [
        "paused"
    ]


def test_a_mirror_that_was_removed_may_be_removed_again_in_a_restore_elsewhere(owner, reader, voices):
    id = seed_something(owner, reader, voices, "mirror")
    backup = back_up(owner)
    owner.call("remove", id=id)
    owner.kill()
    owner.home = on_another_computer(owner, backup)
    assert not what_it_does_unconfirmed(owner)
    owner.call("remove", id=id)
    assert not owner.call("confirm_home")["transfers"] and not settle(owner)


def test_a_trial_copy_neither_holds_the_real_home_nor_drops_a_transfer_from_a_later_restore(owner, voices):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    backup = back_up(owner)
    Library(Home(under_another_name(owner, backup)), for_daemon=True).change_transfer(RemoveTransfer(id))
    owner.start()
    assert "tape" in settle(owner)
    restore(owner, backup)
    assert "tape" in settle(owner)


def test_a_collection_that_was_dropped_after_the_backup_is_never_served_again(owner, voices, maps):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, without=[maps])
    owner.kill()
    owner.sim.run(3600)  # The relays forget the newer edition.
    restore(owner, backup)
    assert "sheet" not in settle(owner)
    owner.agree("publish", keep=True, without=[maps])
    assert settle(owner) == {"tape", "notes", "names.csv"}


@pytest.mark.parametrize("is_named", [False, True])
def test_nor_does_a_script_that_keeps_the_backups_collections_list_it_again(owner, voices, maps, is_named):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    backup = back_up(owner)
    owner.agree("publish", **({"keep": True, "without": [maps]} if is_named else {"paths": [voices]}))
    restore(owner, backup)
    owner.agree("publish", keep=True)
    assert settle(owner) == {"tape", "notes", "names.csv"}
    for paths in [maps], []:
        owner.agree("publish", keep=True, paths=paths)
    assert "sheet" in settle(owner)


def test_nor_if_the_release_that_dropped_it_kept_no_note_of_that(owner, voices, maps):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    backup = back_up(owner)
    with mock.patch("lanternfish.library.taken_back.record"):
        owner.do("publish", keep=True, without=[maps])
    restore(owner, backup)
    owner.agree("publish", keep=True)
    assert settle(owner) == {"tape", "notes", "names.csv"}


def test_a_backup_from_before_the_first_share_has_its_exclusions(owner, voices):
    backup = back_up(owner)
    owner.do("share", path=voices)
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    confirm(owner, "share", path=voices)
    assert settle(owner) == {"tape", "notes"}


@pytest.mark.parametrize("elsewhere", [False, True])
def test_a_share_that_was_pending_in_the_backup_and_removed_since_is_not_given_out(owner, voices, elsewhere):
    owner.machine.job_seconds = 1
    id = owner.call("share", path=voices)["id"]
    backup = back_up(owner)
    owner.machine.job_seconds = 0.001
    owner.follow(id)
    owner.call("remove", id=id)
    owner.kill()
    owner.home = (on_another_computer if elsewhere else afresh)(owner, backup)
    start_and_confirm(owner)
    assert not settle(owner)
    confirm(owner, "share", path=voices)
    assert "tape" in settle(owner)


def test_an_exclusion_that_is_lifted_after_a_restore_stays_lifted(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    confirm(owner, "share", path=voices, lift_exclusions=True)
    restore(owner, back_up(owner, "later"))
    assert "names.csv" in settle(owner)


def test_sharing_again_in_a_copy_does_not_revive_an_earlier_link_with_other_files(owner, voices):
    owner.do("share", path=str(put(Path(voices), {".informants": b"secret"})), hidden=True)
    owner.do("share", path=voices, hidden=False)
    owner.kill()
    owner.home = on_another_computer(owner, owner.home)
    start_and_confirm(owner)
    confirm(owner, "share", path=voices)
    assert settle(owner) == {"tape", "notes", "names.csv"}


def test_an_unattended_publisher_in_a_copy_asks(owner, voices):
    owner.do("publish", paths=[voices], title="Harbour")
    confirm_home(library := Library(Home(on_another_computer(owner, owner.home))))
    with pytest.raises(Refused, match=r"restored.*names\.csv"):
        library.add_transfers(PublishCatalogueRequest(paths=[voices]))


def test_a_restored_home_on_a_full_disk_does_nothing_and_is_confirmed_once_there_is_room(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    afresh(owner, backup)
    owner.full = True
    assert not what_it_does_unconfirmed(owner)
    with pytest.raises(Refused, match="full"):
        owner.call("confirm_home")
    owner.full = False
    assert owner.call("confirm_home")["exclusions"] == {voices: ["*.csv"]} and not settle(owner)


@contextlib.contextmanager
def failing_beside(home, number, *names):
    """Makes functions of `system` fail for the files beside a home."""

    def only_inside(write):
        def attempt(path, *rest):
            if path.parent == home.parent:
                raise OSError(number, os.strerror(number))
            write(path, *rest)

        return attempt

    with mock.patch.multiple(system, **{name: only_inside(getattr(system, name)) for name in names}):
        yield


@contextlib.contextmanager
def in_a_sandbox(home):
    """As for a service that may write only to its home, with `ProtectSystem=strict`."""
    access, writes = os.access, ("create_owner_only_file", "write_file_at_offset", "rename_replacing")
    with (
        failing_beside(home, errno.EROFS, *writes),
        mock.patch.object(
            os, "access", lambda path, mode: ".lanternfish-" not in str(path) and access(path, mode)
        ),
    ):
        yield


def as_a_mount_point(home):
    return mock.patch("lanternfish.library.rollback.is_mounted_volume", lambda path: path == home.resolve())


def beside_a_full_disk(home):
    """As on btrfs, where even overwriting a file takes room."""
    return failing_beside(home, errno.ENOSPC, "create_owner_only_file", "write_file_at_offset")


@contextlib.contextmanager
def in_another_folder(home):
    (home.parent / "larger").mkdir()
    yield home.rename(home.parent / "larger/home")
    (home.parent / "larger/home").rename(home)


@pytest.mark.parametrize("is_backup_earlier", [False, True])
@pytest.mark.parametrize("trouble", [in_a_sandbox, as_a_mount_point, beside_a_full_disk, in_another_folder])
def test_a_record_that_has_missed_an_exclusion_vouches_for_no_backup(tmp_path, trouble, is_backup_earlier):
    offer(folder := put(tmp_path / "voices", {"a": b"a", "b": b"b", "c": b"c"}), home := tmp_path / "home")
    earlier = copy_of(home, tmp_path / "backups/earlier")
    with trouble(home) as moved:
        used = moved if isinstance(moved, Path) else home
        exclude(used, folder, "a")
        later = copy_of(used, tmp_path / "backups/later")
        exclude(used, folder, "b")
        assert is_confirmed(used)
    put_back(earlier if is_backup_earlier else later, home)
    confirm_home(Library(Home(home)))
    with in_a_sandbox(home) if trouble is in_a_sandbox and is_backup_earlier else contextlib.nullcontext():
        library = Library(Home(home), for_daemon=True)
    assert [path.copy_hold for path in library.database.choices.paths.values()] == ["found"]


def test_a_home_that_cannot_make_its_key_is_held_after_a_restore(tmp_path):
    with mock.patch.object(Home, "load_or_create_secret", side_effect=PermissionError):
        offer(folder := put(tmp_path / "voices", {"a": b"a", "b": b"b"}), home := tmp_path / "home")
        backup = copy_of(home, tmp_path / "backups/home")
        exclude(home, folder, "a")
        confirm_home(library := Library(Home(put_back(backup, home))))
    assert [path.copy_hold for path in library.database.choices.paths.values()] == ["found"]


def test_twin_homes_in_one_folder_do_not_hide_each_others_exclusions(tmp_path):
    offer(folder := put(tmp_path / "voices", {"a": b"a", "b": b"b", "c": b"c"}), home := tmp_path / "home")
    twin, backup = (copy_of(home, tmp_path / name) for name in ("twin", "backup"))
    exclude(twin, folder, "a")
    exclude(home, folder, "b")
    assert confirm_home(Library(Home(backup))).exclusions == {str(folder): ["a", "b"]}


@pytest.mark.parametrize("place", ["home", "restored"])
def test_a_home_that_has_left_its_network_since_must_join_one_before_it_is_confirmed(world, tmp_path, place):
    join(home := tmp_path / "home", world.network)
    backup = copy_of(home, tmp_path / "backups/home")
    offer(put(tmp_path / "maps", {"sheet": b"sheet"}), home)
    join(home, ANOTHER_NETWORK)
    shutil.rmtree(home)
    for _ in range(2):
        with pytest.raises(Refused, match="left its network"):
            confirm_home(Library(Home(copy_of(backup, tmp_path / place))))
    join(tmp_path / place, world.network)
    assert not is_confirmed(tmp_path / place) and confirm_home(Library(Home(tmp_path / place))).confirmed


def test_a_directorys_new_address_is_no_change_of_network(tmp_path):
    join(home := tmp_path / "home", ANOTHER_NETWORK)
    offer(put(tmp_path / "maps", {"sheet": b"sheet"}), home)
    backup = copy_of(home, tmp_path / "backups/home")
    first, *others = map(str, ANOTHER_NETWORK.authorities)
    moved = f"{first.partition('@')[0]}@93.184.216.34:7400"
    join(home, Network.create([moved, *others], ANOTHER_NETWORK.testing))
    assert confirm_home(Library(Home(put_back(backup, home)))).confirmed


@pytest.mark.parametrize("come_back", [afresh, over_the_home, on_another_computer])
def test_a_reader_does_not_return_to_a_network_that_it_has_left(world, owner, reader, maps, come_back):
    join(owner.home, world.network)
    owner.call("get", link=reader.do("share", path=maps)["link"], to=str(owner.folder / "in"))
    owner.kill()
    backup = back_up(owner)
    join(owner.home, ANOTHER_NETWORK)
    assert not list(owner.folder.glob(".lanternfish*"))
    owner.home = come_back(owner, backup)
    assert not what_it_does_unconfirmed(owner, seconds=60)
    assert str(world.network.authorities[0]).partition("@")[2] in owner.call("home")["network"]


@pytest.mark.parametrize("place", ["home", "restored", "server/home"])
def test_a_backup_from_before_the_first_hidden_share_does_not_seed_publicly_unasked(world, tmp_path, place):
    join(home := tmp_path / "home", world.network)
    backup = copy_of(home, tmp_path / "backups/home")
    offer(folder := put(tmp_path / "maps", {"sheet": b"sheet"}), home)
    shutil.rmtree(home)
    summary = describe_home(library := Library(Home(copy_of(backup, tmp_path / place))))
    assert (summary.confirmed, summary.kind) == (False, None if place == "server/home" else "hidden")
    if summary.kind:
        confirm_home(library)
        with pytest.raises(Refused, match="hidden shares"):
            offer(folder, tmp_path / place, public=True)


# What is no restore.


def change_permissions(home):
    for path in [home, *home.iterdir()]:
        os.chmod(path, path.stat().st_mode)


def be_linked_into_a_backup(home):
    shutil.copytree(home, home.parent / "links", copy_function=os.link, ignore=lambda *_: ["run"])


def lose_the_record(home):  # As in a container that keeps only its volume.
    next(home.parent.glob(".lanternfish-*")).unlink()


def damage_the_key(home):
    (home / "exclusions.key").write_text("not a key")


def damage_the_stamps_name(home):
    content = (home / "library.db").read_bytes()
    (home / "library.db").write_bytes(content.replace(b" confirmed-1", b" confirmed-0"))


def be_renamed(home):
    return home.rename(put(home.parent / "larger", {"other": b""}) / "renamed")


def have_a_copy_in_use(home):
    confirm_home(Library(Home(copy_of(home, home.parent / "trial"))))


def replace_a_deleted_home(home):
    shutil.rmtree(home)
    offer(home.parent / "voices", home)


@pytest.mark.parametrize(
    "event",
    [
        change_permissions,
        be_linked_into_a_backup,
        lose_the_record,
        damage_the_key,
        damage_the_stamps_name,
        be_renamed,
        have_a_copy_in_use,
        replace_a_deleted_home,
    ],
)
def test_an_ordinary_event_holds_no_home(tmp_path, event):
    offer(folder := put(tmp_path / "voices", {"a": b"a", "b": b"b"}), home := tmp_path / "home")
    home = event(home) or home
    for _ in range(2):
        assert is_confirmed(home) and not Library(Home(home), for_daemon=True).database.is_unconfirmed
        assert offer(folder, home)


def test_nor_does_a_disk_that_renumbers_its_inodes(tmp_path, monkeypatch):
    offer(put(tmp_path / "voices", {"a": b"a"}), home := tmp_path / "home")
    real = LocalDisk.inode_and_ctime
    monkeypatch.setattr(LocalDisk, "inode_and_ctime", lambda *given: (7, real(*given)[1]))
    assert is_confirmed(home)


class Killed(BaseException):
    """Stands for the end of the process."""


@contextlib.contextmanager
def failing_at(step, error):
    """Makes one of the steps that change a file fail, and for a kill or a full disk all those after it."""

    def counted(real):
        def attempt(*arguments, **options):
            taken.append(real)
            if len(taken) > step:
                raise error
            return real(*arguments, **options)

        return attempt

    taken = []
    names = "ensure_owner_only_file", "create_owner_only_file", "write_file_at_offset", "rename_replacing"
    with (
        mock.patch.multiple(
            system, **{name: counted(getattr(system, name)) for name in (*names, "fsync_path")}
        ),
        mock.patch.object(Path, "unlink", counted(Path.unlink)),
    ):
        yield taken


@pytest.mark.parametrize("error", [Killed, OSError(errno.ENOSPC, "full")])
@pytest.mark.parametrize("is_new", [False, True])
def test_nor_does_a_kill_or_a_full_disk_at_any_step_of_a_change(tmp_path, error, is_new):
    folder = put(tmp_path / "voices", {"a": b"a", "b": b"b"})
    for step in range(100):
        home = tmp_path / f"{step}/home"
        home.parent.mkdir()
        if not is_new:
            offer(folder, home)
        with failing_at(step, error) as taken, contextlib.suppress(Killed, Refused):
            exclude(home, folder, "a")
        assert is_confirmed(home), step
        if len(taken) <= step:
            return
    pytest.fail("the change never ended")


def test_nor_do_two_commands_in_one_home(tmp_path):
    offer(
        folder := put(tmp_path / "voices", {str(n): b"%d" % n for n in range(9)}), home := tmp_path / "home"
    )
    libraries = Library(Home(home), for_daemon=True), Library(Home(home))
    for n in range(8):
        libraries[n % 2].exclude_files(ExcludeFiles(str(folder), [str(n)]))
        assert all(describe_home(library).confirmed for library in libraries)
    assert len([*home.glob("stamp-*")]) == 2


# The record beside the home.


def test_the_record_beside_the_home_names_nothing_and_binds_no_new_home(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    [record] = owner.folder.glob(".lanternfish-*")
    assert b"voices" not in record.read_bytes() and not record.stat().st_mode & 0o077
    owner.kill()
    shutil.rmtree(owner.home)
    assert len(offer(Path(voices), owner.home).shared_path.manifest.files) == 3


@pytest.mark.skipif(not hasattr(os, "mkfifo"), reason="needs named pipes")
def test_a_pipe_in_the_records_place_is_not_read(tmp_path):
    offer(folder := put(tmp_path / "voices", {"a": b"a", "b": b"b"}), home := tmp_path / "home")
    (record := next(tmp_path.glob(".lanternfish-*"))).unlink()
    os.mkfifo(record)  # Another account can do this in /tmp, once a cleaner has deleted the file.
    exclude(home, folder, "a")
    assert [one.is_file() for one in tmp_path.glob(".lanternfish-*")] == [True]


def test_a_home_that_is_a_volume_of_its_own_leaves_nothing_outside_it(tmp_path):
    with as_a_mount_point(home := tmp_path / "encrypted"):
        offer(put(tmp_path / "voices", {"tape": b"tape"}), home)
        assert not list(tmp_path.glob(".lanternfish*")) and is_confirmed(home)
        assert not is_confirmed(put_back(copy_of(home, tmp_path / "backup"), home))


def test_a_copy_is_noticed_although_it_gets_the_inode_numbers_of_what_it_replaces(tmp_path, monkeypatch):
    folder, real = put(tmp_path / "voices", {"tape": b"tape"}), LocalDisk.inode_and_ctime
    if not system.inode_generation(folder / "tape"):  # This file system has none, so use its inode numbers.
        monkeypatch.setattr(system, "inode_generation", lambda path: path.stat().st_ino)
    monkeypatch.setattr(LocalDisk, "inode_and_ctime", lambda *given: (7, real(*given)[1]))  # As ext4 may.
    offer(folder, home := tmp_path / "home")
    assert not is_confirmed(copy_of(home, tmp_path / "copy"))


def test_the_record_that_a_deleted_home_left_is_not_shared_with_hidden_files(tmp_path):
    folder = put(tmp_path / "stick", {"voices/tape": b"tape", ".lanternfish-notes": b"notes"})
    offer(folder / "voices", folder / "home")
    shutil.rmtree(folder / "home")
    with pytest.raises(Refused, match="exclusions of a Lanternfish home"):
        offer(folder, tmp_path / "home", rules=FileSelectionRules(hidden=True))
    assert len(offer(folder, tmp_path / "home").shared_path.manifest.files) == 1
    rules = FileSelectionRules(
        hidden=True, exclude=(".lanternfish-" + "?" * 16 + "*", ".lanternfish.witness-*")
    )
    assert len(offer(folder, tmp_path / "home", rules=rules).shared_path.manifest.files) == 2


# A mirror's limit.


@pytest.fixture
def enlarged(owner, reader, request):
    """Gives a mirror more space, or no limit, after a backup. Returns its request and the backup."""
    paths = [str(put(owner.folder / f"box{n}", {"reel": bytes([n]) * 500_000})) for n in range(4)]
    asked = {"link": owner.do("publish", paths=paths, title="Boxes")["link"], "to": str(reader.folder / "m")}
    reader.do("mirror", **asked, disk=SMALL_DISK_BYTES)
    assert copies_in(reader) == 1
    backup = back_up(reader)
    reader.do("mirror", **asked, disk=getattr(request, "param", 10**9))
    reader.sim.run_until(lambda: copies_in(reader) == 4, 300, step=1)
    reader.sim.run(10)
    return asked, backup


SMALL_DISK_BYTES = 800_000


def copies_in(daemon):
    return len([*daemon.folder.glob("m/*/box*/reel")])


@pytest.mark.parametrize("enlarged", [10**9, None], indirect=True)
def test_a_restored_home_does_not_shrink_a_mirror_to_its_earlier_limit(reader, enlarged):
    asked, backup = enlarged
    [before] = reader.call("list")["transfers"]
    assert "Keeping 1 of" not in (before["notice"] or "")
    restore(reader, backup)
    reader.sim.run(100)
    for method in "pause", "resume":
        reader.call(method, id=before["id"])
        reader.sim.run(100)
    after = reader.call("summary", id=before["id"])
    assert copies_in(reader) == 4 and "Nothing is deleted" in after["notice"]
    assert (after["state"], after["verified_bytes"]) == ("seeding", before["verified_bytes"])
    reader.do("mirror", **asked, disk=SMALL_DISK_BYTES)
    assert copies_in(reader) < 4


def test_a_limit_that_an_earlier_release_raised_is_shown_and_can_be_raised_again_first(reader, enlarged):
    asked, backup = enlarged
    for limit in reader.folder.glob("m/.mirror/*.limit"):
        limit.write_text(f"{SMALL_DISK_BYTES}\n")  # That release leaves it as it was.
    reader.kill()
    afresh(reader, backup)
    assert not what_it_does_unconfirmed(reader, seconds=100)
    assert [one["disk"] for one in reader.call("home")["transfers"]] == [SMALL_DISK_BYTES]
    reader.call("mirror", **asked, disk=10**9)
    reader.call("confirm_home")
    reader.sim.run(100)
    assert copies_in(reader) == 4


def test_a_mirror_shrinks_although_its_new_limit_cannot_be_recorded(reader, enlarged):
    with mock.patch.object(MirrorNotes, "record_limit", side_effect=OSError(errno.ENOSPC, "full")):
        reader.do("mirror", **enlarged[0], disk=SMALL_DISK_BYTES)
    assert copies_in(reader) == 1


def test_a_limit_that_could_not_be_recorded_at_first_is_recorded_later(reader, enlarged):
    asked, backup = enlarged
    [limit] = reader.folder.glob("m/.mirror/*.limit")
    limit.write_text(f"{SMALL_DISK_BYTES}\n")
    with mock.patch.object(MirrorNotes, "record_limit", side_effect=OSError(errno.ENODEV, "unplugged")):
        reader.do("mirror", **asked, disk=10**10)
        reader.sim.run(20)
    reader.sim.run(10)
    restore(reader, backup)
    reader.sim.run(100)
    assert copies_in(reader) == 4
