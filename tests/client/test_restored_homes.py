"""A home that comes back from a backup catches up with later withdrawals, or else holds its links."""

import contextlib
import errno
import math
import os
import shutil
import subprocess
import sys
from pathlib import Path
from unittest import mock
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lab.rigs.daemon import SimulatedDaemon
from lab.rigs.directory import NETWORK as ANOTHER_NETWORK
from lanternfish import system
from lanternfish.archive.copies import MirrorFolder
from lanternfish.archive.invitation import Invitation
from lanternfish.archive.repair import listen_for_acceptances, tell_repairs_of_new_link
from lanternfish.directory import Network
from lanternfish.library.contents import size_of
from lanternfish.library.database import Database
from lanternfish.library.joining import join_by_invitation
from lanternfish.library.library import Library
from lanternfish.library.requests import ExcludeFiles, PublishCatalogueRequest, RemoveTransfer
from lanternfish.library.rollback import RollbackGuard
from lanternfish.runtime import Home, Refused
from lanternfish.store import FileSelectionRules, LocalDisk
from lanternfish.store.place import Place
from tests.client.test_other_editions import back_up, restore, roll_back
from tests.client.test_reconciling import confirm, question, served, settle, voices  # noqa: F401
from tests.library.rig import offer
from tests.store.rig import put

# ruff: noqa: F811


@pytest.fixture
def maps(owner):
    return str(put(owner.folder / "maps", {"sheet": b"sheet"}))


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
    owner.do("publish", keep=True, all_new_files=True)
    assert settle(owner) == {"sheet", "tape", "notes"}


def test_a_restored_home_catches_up_on_a_full_disk(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.full = True
    restore(owner, backup)
    assert not settle(owner)


@pytest.mark.parametrize("come_back", [restore, roll_back])
@pytest.mark.parametrize("decision", ["shared", "accepted", None])
def test_a_restored_schedule_undoes_no_edit_that_was_kept_since(world, owner, voices, decision, come_back):
    friend = SimulatedDaemon(world, owner.folder.parent / "friend")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))
    owner.do("share", path=voices)
    owner.stream("inspect", path=voices)
    owner.call("verify", paths=[voices], every=100, insist=True)
    owner.stream("inspect", path=voices, accept=True)  # The home knows of this one, so it stops nothing.
    world.sim.run(5)
    backup = back_up(owner)
    put(Path(voices), {"tape": b"redacted"})
    if decision == "shared":
        owner.do("share", path=voices)
    elif decision == "accepted":
        owner.stream("inspect", path=voices, accept=True)
    assert Path(voices, "tape").read_bytes() == b"redacted"
    come_back(owner, backup)
    world.sim.run(150)
    assert (Path(voices, "tape").read_bytes() == b"redacted") == bool(decision)
    owner.call("verify", paths=[voices], every=100, insist=True)
    world.sim.run(150)
    assert Path(voices, "tape").read_bytes() != b"redacted"


REDACTED = b"redacted"


@pytest.fixture
def scheduled(world, owner, voices):
    """Has the owner's daemon undo edits in a folder that a friend seeds too, and returns a file in it."""
    friend = SimulatedDaemon(world, owner.folder.parent / "friend")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))
    owner.do("share", path=voices)
    owner.stream("inspect", path=voices)
    owner.call("verify", paths=[voices], every=100, insist=True)
    world.sim.run(5)
    return Path(voices, "tape")


def lose_the_working_folder(voices):
    shutil.rmtree(Path(voices).with_name(".lanternfish"), ignore_errors=True)


def upgrade(owner, voices):
    """Restarts the daemon with a schedule as the earlier release left it, which made no marks."""
    owner.kill()
    lose_the_working_folder(voices)
    for known in owner.home.glob("fixity/*.accepted"):
        known.unlink()
    backup = back_up(owner)
    with mock.patch("lanternfish.daemon.checks.next_check_due_time", return_value=math.inf):  # None is due.
        roll_back(owner, backup)
        owner.sim.run(5)
    return backup


def keep_a_redaction(owner, tape):
    tape.write_bytes(REDACTED)
    owner.stream("inspect", path=str(tape.parent), accept=True)


def survives_a_restore(owner, backup, tape):
    assert tape.read_bytes() == REDACTED
    restore(owner, backup)
    owner.sim.run(150)
    return tape.read_bytes() == REDACTED


@pytest.mark.parametrize("past", ["upgraded", "restored", "new interval", "shared again"])
def test_a_schedule_goes_on_undoing_edits_that_nobody_has_kept(owner, voices, scheduled, past):
    if past == "upgraded":
        upgrade(owner, voices)
    elif past == "restored":
        restore(owner, back_up(owner))
    elif past == "new interval":
        owner.call("verify", id="voices", every=120, keep_options=True)
    else:
        owner.do("share", path=str(put(Path(voices), {"appendix": b"appendix"})))
    scheduled.write_bytes(REDACTED)
    owner.sim.run(400)
    assert scheduled.read_bytes() != REDACTED


class Killed(BaseException):
    """Stands for the end of the process."""


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize("step", [listen_for_acceptances, tell_repairs_of_new_link])
def test_a_kill_while_a_mark_is_replaced_leaves_a_schedule_its_permission(
    owner, voices, scheduled, step, is_written
):
    def die(place, *mark, write=Place.record_acceptance):
        if is_written:
            write(place, *mark)
        raise Killed

    owner.kill()
    if step is listen_for_acceptances:  # The daemon's first start after an upgrade gives the first mark.
        lose_the_working_folder(voices)
        next(owner.home.glob("fixity/*.accepted")).unlink()
    with mock.patch.object(Place, "record_acceptance", die), pytest.raises(Killed):
        step(Path(voices), owner.home / "fixity")
    owner.start()
    scheduled.write_bytes(REDACTED)
    owner.sim.run(400)
    assert scheduled.read_bytes() != REDACTED
    backup = back_up(owner)
    keep_a_redaction(owner, scheduled)
    lose_the_working_folder(voices)
    assert survives_a_restore(owner, backup, scheduled)


@pytest.mark.parametrize("through", ["subfolder", "parent"])
def test_a_restored_schedule_undoes_no_edit_that_was_shared_through_another_folder(
    owner, voices, scheduled, through
):
    backup, names = back_up(owner), Path(voices, "interviews", "names.csv")
    names.write_bytes(REDACTED)
    owner.do("share", path=str(names.parent if through == "subfolder" else Path(voices).parent))
    scheduled.write_bytes(REDACTED)
    owner.sim.run(400)
    assert scheduled.read_bytes() != REDACTED  # The home that shared it still undoes other edits.
    assert survives_a_restore(owner, backup, names)


@pytest.mark.parametrize(
    "through",
    [
        "subfolder",
        pytest.param("parent", marks=pytest.mark.xfail(strict=True, reason="Inner folders are not told.")),
    ],
)
def test_a_schedule_undoes_no_edit_that_another_home_has_shared_through_another_folder(
    world, owner, voices, scheduled, through
):
    owner.kill()
    (names := Path(voices, "interviews", "names.csv")).write_bytes(REDACTED)
    colleague = SimulatedDaemon(world, owner.folder.parent / "colleague")
    colleague.do("share", path=str(names.parent if through == "subfolder" else Path(voices).parent))
    owner.start()
    world.sim.run(400)
    assert names.read_bytes() == REDACTED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Every link of another home draws a new mark.")
def test_another_homes_share_of_an_unchanged_subfolder_leaves_a_schedule_its_permission(
    world, owner, voices, scheduled
):
    SimulatedDaemon(world, owner.folder.parent / "colleague").do("share", path=f"{voices}/interviews")
    scheduled.unlink()
    world.sim.run(250)
    assert scheduled.exists()


@pytest.mark.parametrize("through", ["subfolder", "parent"])
@pytest.mark.parametrize("is_download", [False, True])
def test_nor_does_it_in_a_folder_that_was_never_shared_itself(world, owner, voices, through, is_download):
    friend = SimulatedDaemon(world, owner.folder.parent / "friend")
    link = friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))["link"]
    folder = owner.folder / "room/voices"
    if is_download:
        owner.do("get", link=link, to=str(folder.parent))
    else:
        shutil.copytree(voices, folder)
    owner.stream("inspect", path=str(folder))
    owner.call("verify", paths=[str(folder)], every=100, insist=True)
    world.sim.run(5)
    backup, names = back_up(owner), folder / "interviews/names.csv"
    names.write_bytes(REDACTED)
    owner.do("share", path=str(names.parent if through == "subfolder" else folder.parent))
    (folder / "tape").write_bytes(REDACTED)
    world.sim.run(400)
    assert (folder / "tape").read_bytes() != REDACTED  # The home that shared it still undoes other edits.
    assert survives_a_restore(owner, backup, names)


def test_nor_does_it_if_the_edit_gave_a_subfolder_its_last_link_again(world, owner, voices):
    (names := Path(voices, "interviews/names.csv")).write_bytes(REDACTED)
    owner.do("share", path=str(names.parent))
    names.write_bytes(b"the names in full")
    friend = SimulatedDaemon(world, owner.folder.parent / "friend")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))
    owner.do("share", path=voices)
    owner.call("verify", paths=[voices], every=100, insist=True)
    world.sim.run(5)
    backup = back_up(owner)
    names.write_bytes(REDACTED)
    owner.do("share", path=str(names.parent))
    names.unlink()  # Otherwise the subfolder's link would protect the content that it is serving.
    restore(owner, backup)
    world.sim.run(400)
    assert not names.exists()


def test_a_restored_schedule_from_an_earlier_release_undoes_no_kept_edit(owner, voices, scheduled):
    backup = upgrade(owner, voices)
    keep_a_redaction(owner, scheduled)
    assert survives_a_restore(owner, backup, scheduled)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a home that has been upgraded.")
def test_nor_does_it_once_the_working_folder_is_lost_too(owner, voices, scheduled):
    backup = upgrade(owner, voices)
    keep_a_redaction(owner, scheduled)
    lose_the_working_folder(voices)
    assert survives_a_restore(owner, backup, scheduled)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No trace of the acceptance is left.")
def test_nor_does_it_if_the_working_folder_is_restored_too(owner, voices, scheduled, tmp_path):
    backup, working = back_up(owner), Path(voices).with_name(".lanternfish")
    earlier = shutil.copytree(working, tmp_path / "working")
    keep_a_redaction(owner, scheduled)
    lose_the_working_folder(voices)
    shutil.copytree(earlier, working)
    assert survives_a_restore(owner, backup, scheduled)


@pytest.mark.parametrize("is_made_again", [False, True])
def test_a_restored_schedule_undoes_no_edit_without_its_mark(owner, voices, scheduled, is_made_again):
    backup = back_up(owner)
    keep_a_redaction(owner, scheduled)
    lose_the_working_folder(voices)
    if is_made_again:
        owner.call("verify", paths=[voices], every=100, insist=True)
    assert survives_a_restore(owner, backup, scheduled)


def test_a_check_without_repairs_does_not_bring_a_restored_home_up_to_date(owner, voices, scheduled):
    backup = back_up(owner)
    keep_a_redaction(owner, scheduled)
    assert survives_a_restore(owner, backup, scheduled)
    owner.stream("inspect", path=voices, repair=False, insist=True)  # This is what `--no-repair` sends.
    owner.sim.run(400)
    assert scheduled.read_bytes() == REDACTED


def test_a_schedule_without_repairs_withdraws_the_permission_of_a_backup(owner, voices, scheduled):
    backup = back_up(owner)
    owner.call("verify", paths=[voices], every=100, repair=False, insist=True)
    scheduled.write_bytes(REDACTED)
    assert survives_a_restore(owner, backup, scheduled)


def test_an_acceptance_replaces_a_lost_mark(owner, voices, scheduled):
    lose_the_working_folder(voices)
    owner.stream("inspect", path=voices, accept=True)
    backup = back_up(owner)
    keep_a_redaction(owner, scheduled)
    assert survives_a_restore(owner, backup, scheduled)


@pytest.mark.parametrize("every", [0, 100])
def test_a_restore_revives_no_withdrawn_permission_to_undo_edits(owner, voices, scheduled, every):
    backup = back_up(owner)
    owner.call("verify", paths=[voices], every=every)
    scheduled.write_bytes(REDACTED)
    assert survives_a_restore(owner, backup, scheduled)


def test_a_new_interval_revives_no_permission_to_undo_edits(owner, voices, scheduled):
    backup = back_up(owner)
    owner.call("verify", id="voices", every=0, keep_options=True)
    scheduled.write_bytes(REDACTED)
    restore(owner, backup)
    owner.call("verify", id="voices", every=120, keep_options=True)
    owner.sim.run(400)
    assert scheduled.read_bytes() == REDACTED


def test_a_link_that_is_never_issued_revives_no_permission_to_undo_edits(owner, voices, scheduled):
    backup = back_up(owner)
    keep_a_redaction(owner, scheduled)
    restore(owner, backup)
    with mock.patch("lanternfish.library.links.ScannedPath", side_effect=Refused("The scan failed.")) as end:
        with contextlib.suppress(Refused):
            owner.call("share", path=voices)
        owner.sim.run(150)
    assert end.called and scheduled.read_bytes() == REDACTED


def test_an_exclusion_that_is_lifted_after_a_restore_stays_lifted(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    confirm(owner, "share", path=voices, exclude=[""])
    owner.start()
    assert "names.csv" in settle(owner)


def test_the_record_beside_the_home_names_nothing_and_binds_no_new_home(owner, voices):
    owner.do("share", path=voices, exclude=["*.csv"])
    [record] = owner.folder.glob(".lanternfish-*")
    assert b"voices" not in record.read_bytes() and not record.stat().st_mode & 0o077
    owner.kill()
    shutil.rmtree(owner.home)
    assert len(offer(Path(voices), owner.home).shared_path.manifest.files) == 3


@pytest.mark.xfail(strict=True, reason="The machine is as it was when it rightly served the file.")
def test_a_home_that_is_rolled_back_in_place_does_not_serve_what_it_had_excluded(owner, voices):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    roll_back(owner, backup)
    assert "names.csv" not in settle(owner)


def on_a_new_computer(world, owner, *, with_record):
    computer = SimulatedDaemon(world, owner.folder.parent / "new computer")
    world.sim.run(1)
    computer.kill()
    shutil.rmtree(computer.home)
    shutil.copytree(owner.home, computer.home, ignore=shutil.ignore_patterns("run"))
    for record in owner.folder.glob(".lanternfish-*") if with_record else ():
        shutil.copy2(record, computer.folder)
    return computer


@pytest.mark.parametrize("with_record", [False, True])
def test_a_copy_of_unknown_age_serves_nothing_until_its_owner_confirms(world, owner, voices, with_record):
    link = owner.do("share", path=voices)["link"]
    computer = on_a_new_computer(world, owner, with_record=with_record)
    owner.kill()
    for _ in range(2):
        computer.start()
        assert not settle(computer) and "restored" in computer.call("summary", id="voices")["error"]
    text, _ = question(computer, "share", path=voices)
    assert "restored" in text and "names.csv" in text
    assert confirm(computer, "share", path=voices)["link"] == link
    computer.start()
    assert "tape" in settle(computer)


@pytest.mark.parametrize("with_record", [False, True])
def test_a_trial_restore_vouches_only_for_later_backups(world, owner, voices, maps, with_record):
    owner.do("share", path=voices)
    owner.do("share", path=maps)
    computer, backup = on_a_new_computer(world, owner, with_record=with_record), back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    computer.start()
    confirm(computer, "share", path=maps)
    later = back_up(computer)
    computer.kill()
    shutil.copytree(backup, computer.home, dirs_exist_ok=True)
    computer.start()
    assert not settle(computer)
    restore(computer, backup)
    assert not settle(computer)
    restore(computer, later)
    assert settle(computer) == {"sheet"}


def test_a_request_that_was_pending_in_the_copy_gives_out_nothing(world, owner, voices):
    owner.machine.job_seconds = 1
    owner.call("share", path=voices)
    owner.kill()
    computer = on_a_new_computer(world, owner, with_record=False)
    computer.start()
    assert not settle(computer)


def test_a_home_whose_files_only_changed_their_permissions_is_no_copy(owner, voices):
    owner.do("share", path=voices)
    owner.kill()
    for path in owner.home.iterdir():
        os.chmod(path, path.stat().st_mode)
    next(owner.folder.glob(".lanternfish-*")).unlink()  # As in a container that keeps only its volume.
    owner.start()
    assert "tape" in settle(owner)


def test_a_home_from_an_earlier_release_is_guarded_once_its_daemon_has_started(tmp_path):
    folder, home = put(tmp_path / "voices", {"tape": b"tape"}), tmp_path / "home"
    offer(folder, home)
    for path in *home.glob("exclusions.*"), *tmp_path.glob(".lanternfish-*"):
        path.unlink()
    Library(Home(home), for_daemon=True)
    assert list(tmp_path.glob(".lanternfish-*"))


def is_held(home):
    return any(path.copy_hold for path in Library(Home(home)).database.read_snapshot().paths.values())


def copy_anew(folder):
    """Replaces a folder with a copy of it, as a restore does."""
    copy = shutil.copytree(folder, folder.with_name("copy"))
    shutil.rmtree(folder)
    copy.rename(folder)


@pytest.mark.parametrize("command_first", [False, True])
@pytest.mark.parametrize("holder", ["get", "mirror"])
def test_a_copy_of_unknown_age_seeds_no_download_or_mirror_until_it_is_resumed(
    world, owner, voices, holder, command_first
):
    owner.do("share", path=voices)
    partner = SimulatedDaemon(world, owner.folder.parent / "partner")
    reprints, to = str(put(partner.folder / "reprints", {"list": b"private"})), str(owner.folder / "room")
    if holder == "get":
        id = owner.do("get", link=partner.do("share", path=reprints)["link"], to=to, seed=True)["id"]
    else:
        id = owner.do("mirror", link=partner.do("publish", paths=[reprints], title="All")["link"], to=to)[
            "id"
        ]
    computer = on_a_new_computer(world, owner, with_record=False)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    if command_first:
        Library(Home(computer.home)).exclude_files(ExcludeFiles(voices, ["notes"]))
    computer.start()
    assert not settle(computer) and "restored" in computer.client.library.database.warning
    computer.start()
    assert not settle(computer)
    computer.call("resume", id=id)
    computer.start()
    assert settle(computer) == {"list"}


def test_a_confirmation_in_a_copy_does_not_revive_an_earlier_link_with_other_files(world, owner, voices):
    owner.do("share", path=str(put(Path(voices), {".informants": b"secret"})), hidden=True)
    owner.do("share", path=voices, hidden=False)
    computer = on_a_new_computer(world, owner, with_record=False)
    owner.do("share", path=voices, exclude=[".*"])
    owner.kill()
    computer.start()
    assert ".informants" not in question(computer, "share", path=voices)[0]
    confirm(computer, "share", path=voices)
    assert settle(computer) == {"tape", "notes", "names.csv"}


def test_an_exclusion_that_could_not_be_copied_leaves_no_record_to_trust(owner, voices, monkeypatch):
    def create_only_inside_the_home(path):
        if path.parent == owner.folder:
            raise OSError(errno.ENOSPC, "the disk is full")
        create(path)

    owner.do("share", path=voices)
    backup, create = back_up(owner), system.create_owner_only_file
    with monkeypatch.context() as patch:
        patch.setattr(system, "create_owner_only_file", create_only_inside_the_home)
        owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    assert "names.csv" not in settle(owner)


def test_twin_homes_in_one_folder_do_not_hide_each_others_exclusions(tmp_path):
    folder, home = put(tmp_path / "voices", {"a": b"a", "b": b"b", "c": b"c"}), tmp_path / "home"
    offer(folder, home)
    twin, backup = (shutil.copytree(home, tmp_path / name) for name in ("twin", "backup"))
    running = [Library(Home(one), for_daemon=True) for one in (home, twin)]
    for library, name in zip(running, "ab", strict=True):
        library.exclude_files(ExcludeFiles(str(folder), [name]))
    assert Library(Home(backup)).database.read_snapshot().own_exclusion_patterns(str(folder)) == {"a", "b"}


@pytest.mark.skipif(not hasattr(os, "mkfifo"), reason="needs named pipes")
def test_a_pipe_in_the_records_place_is_not_read(tmp_path):
    offer(folder := put(tmp_path / "voices", {"a": b"a", "b": b"b"}), home := tmp_path / "home")
    (record := next(tmp_path.glob(".lanternfish-*"))).unlink()
    os.mkfifo(record)  # Another account can do this in /tmp, once a cleaner has deleted the file.
    words = "share", str(tmp_path / "unplugged"), str(folder), "--exclude", "a", "--home", str(home)
    result = subprocess.run([sys.executable, "-m", "lanternfish", *words], capture_output=True, timeout=60)
    assert b"no longer served: a" in result.stderr


def test_a_home_that_is_a_volume_of_its_own_leaves_nothing_outside_it(tmp_path, monkeypatch):
    home = tmp_path / "encrypted"
    monkeypatch.setattr(os.path, "ismount", lambda path: Path(path) == home.resolve())
    offer(put(tmp_path / "voices", {"tape": b"tape"}), home)
    assert not list(tmp_path.glob(".lanternfish-*")) and not is_held(home)
    copy_anew(home)
    assert is_held(home)


def test_a_copy_is_noticed_although_it_gets_the_inode_numbers_of_what_it_replaces(tmp_path, monkeypatch):
    folder, real = put(tmp_path / "voices", {"tape": b"tape"}), LocalDisk.inode_and_ctime
    if not system.inode_generation(folder / "tape"):  # This file system has none, so use its inode numbers.
        monkeypatch.setattr(system, "inode_generation", lambda path: path.stat().st_ino)
    monkeypatch.setattr(LocalDisk, "inode_and_ctime", lambda *given: (7, real(*given)[1]))  # As ext4 may.
    offer(folder, home := tmp_path / "account" / "home")
    copy_anew(home.parent)
    assert is_held(home)


def without_a_key(home):
    """Makes a home look as an earlier release left it."""
    with mock.patch.object(RollbackGuard, "name_key_in"), Database(Home(home)).transaction() as draft:
        draft.paths.update(
            {key: replace(path, given_out=None, guarded_by=None) for key, path in draft.paths.items()}
        )
    for path in home.glob("exclusions.*"):
        path.unlink()
    return home


def still_open(case):
    reason = "The machine is as it would be if nothing had been excluded."
    return pytest.param(case, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    "case",
    [
        "backup without a key",
        "key file missing",
        "no hard links",
        "key cannot be made",
        "used elsewhere",
        still_open("used as a copy elsewhere"),
        still_open("unattended"),
    ],
)
def test_no_restored_home_serves_what_it_had_excluded(owner, voices, monkeypatch, case):
    if case == "no hard links":  # As on exFAT.
        monkeypatch.setattr(os, "link", Mock(side_effect=PermissionError(errno.EPERM, "not permitted")))
        without_a_key(owner.home)
    if case == "key cannot be made":
        monkeypatch.setattr(system, "rename_exclusively", Mock(side_effect=PermissionError))
    owner.do("share", path=voices)
    owner.kill()
    backup, home = back_up(owner), owner.home
    if case == "backup without a key":
        without_a_key(backup)
    for path in backup.glob("exclusions.*") if case == "key file missing" else ():
        path.unlink()
    if case == "used elsewhere":
        home = owner.home.rename(put(owner.folder / "laptop", {"other": b""}) / "home")
        owner.home.mkdir()
    if case == "used as a copy elsewhere":
        home = shutil.copytree(backup, owner.folder / "laptop" / "home")
    Library(Home(home)).exclude_files(ExcludeFiles(voices, ["*.csv"]))
    if case == "unattended":
        copy = shutil.copytree(backup, owner.folder / "server" / "home")
        with contextlib.suppress(Refused):
            assert len(offer(Path(voices), copy).shared_path.manifest.files) == 2
    else:
        restore(owner, backup)
        assert "names.csv" not in settle(owner)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It passes for a home that has been upgraded.")
def test_nor_does_a_backup_without_a_key_on_another_computer(world, owner, voices):
    owner.do("share", path=voices)
    owner.kill()
    without_a_key(owner.home)
    computer = on_a_new_computer(world, owner, with_record=False)
    Library(Home(owner.home)).exclude_files(ExcludeFiles(voices, ["*.csv"]))
    computer.start()
    assert "names.csv" not in settle(computer)


def test_a_backup_from_before_the_first_share_catches_up(owner, voices):
    backup = back_up(owner)
    owner.do("share", path=voices)
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    confirm(owner, "share", path=voices)
    assert settle(owner) == {"tape", "notes"}


@pytest.mark.parametrize("excluded_by", ["this release", "an earlier release"])
def test_a_backup_without_a_key_asks_even_an_unattended_command(tmp_path, excluded_by):
    offer(folder := put(tmp_path / "voices", {"tape": b"tape", "names": b"names"}), home := tmp_path / "home")
    backup = without_a_key(shutil.copytree(home, tmp_path / "backup"))
    Library(Home(home)).exclude_files(ExcludeFiles(str(folder), ["names"]))
    if excluded_by == "an earlier release":
        for path in without_a_key(home).parent.glob(".lanternfish*"):
            path.unlink()
        Library(Home(home), for_daemon=True)
        assert not is_held(home)
    shutil.rmtree(home)
    for _ in range(2):
        with pytest.raises(Refused, match=r"restored.*names"):
            offer(folder, backup.rename(home) if backup.exists() else home)
    assert offer(folder, home, all_new_files=True) and offer(folder, home) and not is_held(home)


def test_a_backup_without_a_key_seeds_no_download_until_it_is_resumed(world, owner, voices):
    partner = SimulatedDaemon(world, owner.folder.parent / "partner")
    link = partner.do("share", path=str(put(partner.folder / "reprints", {"list": b"private"})))["link"]
    id = owner.do("get", link=link, to=str(owner.folder / "room"), seed=True)["id"]
    backup = without_a_key(back_up(owner))
    owner.do("share", path=voices)
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    assert not settle(owner)
    owner.call("resume", id=id)
    owner.start()
    assert settle(owner) == {"list"}


def test_a_backup_without_a_key_goes_on_if_nothing_has_been_withdrawn(owner, voices):
    owner.do("share", path=voices)
    restore(owner, without_a_key(back_up(owner)))
    assert "names.csv" in settle(owner)


@pytest.mark.parametrize(
    "into", ["an empty home", "a new home", "another computer", "a new home that has shared"]
)
def test_a_database_that_is_restored_alone_is_held(world, owner, voices, maps, into):
    owner.do("share", path=voices)
    backup = back_up(owner)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    shutil.rmtree(owner.home)
    if into == "another computer":
        owner = SimulatedDaemon(world, owner.folder.parent / "new computer")
    elif into != "an empty home":
        owner.start()
    if into == "a new home that has shared":
        owner.do("share", path=maps)
    world.sim.run(1)
    owner.kill()
    owner.home.mkdir(exist_ok=True)
    shutil.copy(backup / "library.db", owner.home)
    for _ in range(2):
        owner.start()
        assert not settle(owner)
    confirm(owner, "share", path=voices, exclude=["*.csv"])
    owner.start()
    assert settle(owner) == {"tape", "notes"}


@pytest.mark.parametrize("kind", ["publication", "listed share", "mirror", "download", still_open("reader")])
def test_a_transfer_that_was_removed_after_the_backup_stays_removed(world, owner, voices, maps, kind):
    partner, to = SimulatedDaemon(world, owner.folder.parent / "partner"), str(owner.folder / "room")
    if kind == "mirror":
        request = "mirror", {"link": partner.do("publish", paths=[voices], title="All")["link"], "to": to}
    elif kind in ("download", "reader"):
        request = "get", {"link": partner.do("share", path=voices)["link"], "to": to, "seed": True}
    elif kind == "listed share":
        owner.call("remove", id=owner.do("publish", paths=[voices], title="Harbour")["id"])
        request = "share", {"path": voices}
    else:
        request = "publish", {"paths": [voices], "title": "Harbour"}
    if kind == "download":
        owner.do("share", path=maps)
    id = owner.do(request[0], **request[1])["id"]
    backup = back_up(owner)
    owner.call("remove", id=id)
    restore(owner, backup)
    assert settle(owner) == ({"sheet"} if kind == "download" else set())
    assert "removed since" in owner.client.library.database.warning
    owner.do(request[0], **request[1])
    owner.start()
    assert "tape" in settle(owner)
    restore(owner, backup)  # The removal has been undone.
    assert "tape" in settle(owner)


@pytest.mark.parametrize("damaged", ["0" * 64, "not a key"])
def test_a_home_whose_key_is_damaged_goes_on_serving(owner, voices, damaged):
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    (owner.home / "exclusions.key").write_text(damaged)
    for _ in range(3):
        owner.start()
        assert settle(owner) == {"tape", "notes"}


def test_a_collection_that_was_dropped_after_the_backup_is_never_served_again(owner, voices, maps):
    owner.do("publish", paths=[voices, maps], title="Harbour")
    backup = back_up(owner)
    owner.do("publish", keep=True, without=[maps])
    owner.kill()
    owner.sim.run(3600)  # The relays forget the newer edition.
    restore(owner, backup)
    assert "sheet" not in settle(owner)
    owner.do("publish", keep=True, without=[maps], all_new_files=True)
    assert settle(owner) == {"tape", "notes", "names.csv"}


def test_a_removal_in_a_copy_beside_the_home_leaves_the_home_alone(owner, voices):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    Library(Home(back_up(owner)), for_daemon=True).change_transfer(RemoveTransfer(id))
    owner.start()
    assert "tape" in settle(owner)


def test_a_new_transfer_may_draw_the_id_of_a_removed_one(owner, voices, maps, monkeypatch):
    id = owner.call("remove", id=owner.do("share", path=voices)["id"])["id"]
    monkeypatch.setattr("lanternfish.library.library.new_transfer_id", lambda taken: id)
    owner.call("share", path=maps)
    assert settle(owner) == {"sheet"}


def test_an_exclusion_that_an_earlier_releases_daemon_has_lifted_stays_lifted(tmp_path, monkeypatch):
    folder, home = put(tmp_path / "voices", {"a": b"a", "b": b"b"}), Home(tmp_path / "home")
    offer(folder, home.path, rules=FileSelectionRules(exclude=("a",)))
    with monkeypatch.context() as earlier:  # That release drops the revision when it rewrites a record.
        earlier.setattr("lanternfish.library.database.raise_revisions", lambda *_: None)
        with Database(home).transaction() as draft:
            for key, path in [*draft.paths.items()]:
                draft.paths[key] = replace(path, rules=FileSelectionRules(), revision=0)
    assert not Database(home).read_snapshot().own_exclusion_patterns(str(folder))


@pytest.mark.parametrize("kept", [("a", "b"), ("b",)])
def test_only_the_content_that_such_a_daemon_has_let_out_again_is_released(tmp_path, monkeypatch, kept):
    folder, home = put(tmp_path / "voices", {"a": b"a", "b": b"bb", "c": b"c"}), Home(tmp_path / "home")
    offer(folder, home.path)
    backup = shutil.copytree(home.path, tmp_path / "backup")
    Library(home).exclude_files(ExcludeFiles(str(folder), ["a", "b"]))
    with monkeypatch.context() as earlier:
        earlier.setattr("lanternfish.library.database.raise_revisions", lambda *_: None)
        with Database(home).transaction() as draft:
            for key, path in [*draft.paths.items()]:
                rules = FileSelectionRules(exclude=kept)
                draft.paths[key] = replace(path, rules=rules, revision=0, withdrawn=b"")
    for _ in range(2):
        choices = Library(home, for_daemon=True).database.choices
        assert choices.own_exclusion_patterns(str(folder)) == {*kept}
        assert sorted(map(size_of, choices.withdrawn_contents)) == [1, 2][-len(kept) :]
    assert Database(Home(backup)).read_snapshot().own_exclusion_patterns(str(folder)) >= {*kept}


def test_a_home_that_only_mirrors_may_be_moved(world, owner, voices):
    partner, to = SimulatedDaemon(world, owner.folder.parent / "partner"), str(owner.folder / "room")
    link = partner.do("publish", paths=[voices], title="All")["link"]
    owner.call("remove", id=owner.do("mirror", link=link, to=to)["id"])
    owner.do("mirror", link=link, to=to)
    owner.kill()
    computer = on_a_new_computer(world, owner, with_record=False)
    computer.start()
    assert "tape" in settle(computer)


def test_a_new_home_in_a_deleted_ones_place_is_not_held(owner, voices, maps):
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    shutil.rmtree(owner.home)
    owner.start()
    owner.do("share", path=maps)
    restore(owner, back_up(owner))
    assert settle(owner) == {"sheet"}


@pytest.mark.parametrize("has_excluded", [False, True])
def test_a_backup_is_held_only_if_a_later_home_in_its_place_has_excluded(owner, voices, has_excluded):
    owner.do("share", path=voices, exclude=["notes"])
    backup = back_up(owner)
    owner.kill()
    shutil.rmtree(owner.home)
    owner.start()
    owner.do("share", path=voices, exclude=["*.csv"] if has_excluded else None)
    restore(owner, backup)
    assert settle(owner) == (set() if has_excluded else {"tape", "names.csv"})


def test_a_share_that_was_pending_in_the_backup_and_removed_since_is_not_given_out(owner, voices):
    owner.machine.job_seconds = 1
    id = owner.call("share", path=voices)["id"]
    backup = back_up(owner)
    owner.machine.job_seconds = 0.001
    owner.follow(id)
    owner.call("remove", id=id)
    restore(owner, backup)
    assert not settle(owner)
    confirm(owner, "share", path=voices)
    assert "tape" in settle(owner)


def confine_to_its_home(owner, monkeypatch):
    """Makes the daemon a service that may write only to its home, as with `ProtectSystem=strict`."""

    def only_inside_the_home(write):
        def attempt(path, *rest):
            if path.parent == owner.folder:
                raise OSError(errno.EROFS, "read-only file system")
            write(path, *rest)

        return attempt

    access = os.access
    for name in "create_owner_only_file", "write_file_at_offset":
        monkeypatch.setattr(system, name, only_inside_the_home(getattr(system, name)))
    monkeypatch.setattr(
        os, "access", lambda path, mode: Path(path).parent != owner.folder and access(path, mode)
    )


def test_a_record_that_the_daemon_cannot_even_empty_vouches_for_no_backup(owner, voices, monkeypatch):
    owner.do("share", path=voices)
    backup = back_up(owner)
    confine_to_its_home(owner, monkeypatch)
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.start()
    assert settle(owner) == {"tape", "notes"}
    restore(owner, backup)
    assert "names.csv" not in settle(owner)


@pytest.mark.parametrize("backed_up", ["in the sandbox", still_open("before the sandbox")])
def test_nor_does_a_command_outside_the_sandbox_trust_that_record(owner, voices, monkeypatch, backed_up):
    owner.do("share", path=voices)
    backup = back_up(owner) if backed_up == "before the sandbox" else None
    with monkeypatch.context() as sandbox:
        confine_to_its_home(owner, sandbox)
        owner.start()
        backup = backup or back_up(owner)
        owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    shutil.rmtree(owner.home)
    Library(Home(shutil.copytree(backup, owner.home))).exclude_files(ExcludeFiles(voices, []))
    confine_to_its_home(owner, monkeypatch)
    owner.start()
    assert "names.csv" not in settle(owner)


def test_the_record_that_a_deleted_home_left_is_not_shared_with_hidden_files(tmp_path):
    folder = put(tmp_path / "stick", {"voices/tape": b"tape", ".lanternfish-notes": b"notes"})
    offer(folder / "voices", folder / "home")
    shutil.rmtree(folder / "home")
    with pytest.raises(Refused, match="exclusions of a Lanternfish home"):
        offer(folder, tmp_path / "home", rules=FileSelectionRules(hidden=True))
    assert len(offer(folder, tmp_path / "home").shared_path.manifest.files) == 1
    rules = FileSelectionRules(hidden=True, exclude=(".lanternfish-" + "?" * 16,))
    assert len(offer(folder, tmp_path / "home", rules=rules).shared_path.manifest.files) == 2


def test_a_backup_without_a_key_is_held_when_it_is_copied_over_its_own_restore(owner, voices):
    owner.do("share", path=voices)
    backup = without_a_key(back_up(owner))
    owner.do("share", path=voices, exclude=["*.csv"])
    restore(owner, backup)
    owner.kill()
    shutil.copytree(backup, owner.home, dirs_exist_ok=True)
    owner.start()
    assert not settle(owner)
    confirm(owner, "share", path=voices, exclude=["*.csv"])
    owner.start()
    assert settle(owner) == {"tape", "notes"}


@pytest.mark.parametrize("history", ["removed twice", "changed, and then removed"])
def test_the_last_removal_of_a_publication_outlasts_a_restore(owner, voices, maps, history):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    backup = back_up(owner)
    if history == "removed twice":
        owner.call("remove", id=id)
    paths = [voices] if history == "removed twice" else [voices, maps]
    owner.call("remove", id=owner.do("publish", paths=paths)["id"])
    restore(owner, backup)
    assert not settle(owner) and not owner.client.choices.transfers


def test_an_unattended_publisher_in_a_copy_asks(owner, voices):
    owner.do("share", path=voices)
    owner.do("publish", paths=[voices], title="Harbour")
    copy = shutil.copytree(back_up(owner), owner.folder / "server" / "home")
    with pytest.raises(Refused, match=r"restored.*names\.csv"):
        Library(Home(copy)).add_transfers(PublishCatalogueRequest(paths=[voices]))


@pytest.mark.parametrize("event", ["moved", "deleted"])
def test_a_new_record_takes_over_the_removals(owner, voices, event):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    backup, home = back_up(owner), owner.home
    owner.call("remove", id=id)
    owner.kill()
    if event == "moved":
        home = home.rename(put(owner.folder / "larger", {"other": b""}) / "home")
    else:
        next(owner.folder.glob(".lanternfish-*")).unlink()
    Library(Home(home), for_daemon=True)
    shutil.rmtree(home)
    assert not Library(Home(shutil.copytree(backup, home)), for_daemon=True).database.choices.transfers


@pytest.mark.parametrize("has_shared", [False, True])
def test_a_restore_under_another_name_keeps_a_removal(world, owner, voices, maps, has_shared):
    partner = SimulatedDaemon(world, owner.folder.parent / "partner")
    link = partner.do("publish", paths=[voices], title="All")["link"]
    id = owner.do("mirror", link=link, to=str(owner.folder / "room"))["id"]
    if has_shared:
        owner.do("share", path=maps)
    restored = Home(back_up(owner))
    owner.call("remove", id=id)
    owner.kill()
    if has_shared:  # A command comes first, after which the home no longer looks like a copy.
        offer(Path(maps), restored.path)
    assert id not in Library(restored, for_daemon=True).database.choices.transfers


@pytest.mark.parametrize("excludes", [False, True])
def test_an_earlier_releases_database_is_held_in_a_new_home_that_has_shared(owner, voices, maps, excludes):
    owner.do("share", path=voices)
    backup = without_a_key(back_up(owner))
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    shutil.rmtree(owner.home)
    owner.start()
    put(Path(maps), {"draft": b"draft"})
    owner.do("share", path=maps, exclude=["draft"] if excludes else None)
    owner.kill()
    shutil.copy(backup / "library.db", owner.home)
    for _ in range(2):
        owner.start()
        assert not settle(owner)
    confirm(owner, "share", path=voices, exclude=["*.csv"])
    owner.start()
    assert settle(owner) == {"tape", "notes"}


def test_so_it_is_if_the_new_home_has_shared_one_of_its_folders_again(owner, voices, maps):
    put(Path(maps), {"draft": b"draft"})
    owner.do("share", path=voices)
    owner.do("share", path=maps)
    backup = without_a_key(back_up(owner))
    owner.do("share", path=voices, exclude=["*.csv"])
    owner.kill()
    shutil.rmtree(owner.home)
    owner.start()
    owner.do("share", path=maps, exclude=["draft"])
    owner.kill()
    shutil.copy(backup / "library.db", owner.home)
    for _ in range(2):
        owner.start()
        assert not settle(owner)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The copy may have been the home's successor.")
def test_a_removal_in_a_trial_copy_is_not_applied_to_a_later_restore(owner, voices):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    backup = back_up(owner)
    trial = shutil.copytree(backup, owner.folder / "trial")
    Library(Home(trial), for_daemon=True).change_transfer(RemoveTransfer(id))
    restore(owner, backup)
    assert "tape" in settle(owner)


def test_a_removal_in_a_successor_under_another_name_is_applied_to_a_later_restore(owner, voices):
    """The disk is as in the test above, but here the copy is the home that its owner went on using."""
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    backup = back_up(owner)
    owner.kill()
    successor = shutil.copytree(backup, owner.folder / "successor")
    Library(Home(successor), for_daemon=True).change_transfer(RemoveTransfer(id))
    restore(owner, backup)
    assert not settle(owner)


def test_a_removal_in_a_retired_home_leaves_its_successor_alone(owner, voices):
    id = owner.do("publish", paths=[voices], title="Harbour")["id"]
    successor = Home(back_up(owner))
    Library(successor, for_daemon=True)
    owner.call("remove", id=id)
    assert id in Library(successor, for_daemon=True).database.choices.transfers


def back_up_a_mirror(world, owner, voices):
    partner = SimulatedDaemon(world, owner.folder.parent / "partner")
    link = partner.do("publish", paths=[voices], title="All")["link"]
    id = owner.do("mirror", link=link, to=str(owner.folder / "room"))["id"]
    return id, back_up(owner)


def remove_a_mirror_after_a_backup(world, owner, voices):
    id, backup = back_up_a_mirror(world, owner, voices)
    owner.call("remove", id=id)
    return backup


def test_a_mirror_that_was_removed_after_its_home_was_renamed_stays_removed(world, owner, voices):
    id, backup = back_up_a_mirror(world, owner, voices)
    owner.kill()
    renamed = owner.home.rename(owner.folder / "renamed")
    Library(Home(renamed), for_daemon=True).change_transfer(RemoveTransfer(id))
    shutil.copytree(backup, owner.home)
    assert not Library(Home(owner.home), for_daemon=True).database.choices.transfers


def test_a_trial_elsewhere_leaves_the_record_of_a_former_mirror_alone(world, owner, voices, maps):
    remove_a_mirror_after_a_backup(world, owner, voices)
    trial = shutil.copytree(owner.home, owner.folder / "try" / "home", ignore=shutil.ignore_patterns("run"))
    owner.do("share", path=maps)
    shutil.rmtree(owner.folder / "backup")
    backup = back_up(owner)
    Library(Home(trial), for_daemon=True)
    restore(owner, backup)
    assert settle(owner) == {"sheet"}


def test_a_backup_from_before_the_first_share_vouches_for_no_later_one_elsewhere(owner, voices, maps):
    home = shutil.copytree(owner.home, owner.folder / "new" / "home", ignore=shutil.ignore_patterns("run"))
    owner.do("share", path=voices)
    backup = back_up(owner)
    offer(Path(maps), home)
    assert not is_held(home)
    shutil.rmtree(home)
    assert is_held(shutil.copytree(backup, home))


@pytest.mark.parametrize("past", ["mirrored", "mirrored after an upgrade", "shared"])
def test_a_record_left_on_another_disk_vouches_for_no_later_backup(world, owner, voices, maps, past):
    if past == "shared":
        owner.do("share", path=voices)
    else:
        remove_a_mirror_after_a_backup(world, owner, voices)
    owner.kill()
    if "upgrade" in past:
        (owner.home / "exclusions.new").unlink()
    moved = shutil.copytree(owner.home, owner.folder / "disk" / "home", ignore=shutil.ignore_patterns("run"))
    shutil.rmtree(owner.home)
    for path in (voices, maps) if past == "shared" else (maps,):
        offer(Path(path), moved)
    assert not is_held(moved)
    assert is_held(shutil.copytree(moved, owner.home))


@pytest.mark.parametrize("then", ["renamed", "record deleted", "mount point"])
def test_a_moved_home_keeps_its_epoch_without_a_record(tmp_path, voices, maps, monkeypatch, then):
    offer(Path(voices), home := tmp_path / "first" / "home")
    moved = shutil.copytree(home, tmp_path / "disk" / "home")
    shutil.rmtree(home)
    if then == "mount point":
        monkeypatch.setattr(os.path, "ismount", lambda path: Path(path) == moved)
    offer(Path(voices), moved)
    if then == "renamed":
        (tmp_path / "folder").mkdir()
        moved = moved.rename(tmp_path / "folder" / "home")
    elif then == "record deleted":
        for record in moved.parent.glob(".lanternfish-*"):
            record.unlink()
    offer(Path(maps), moved)
    assert not is_held(moved)
    assert is_held(shutil.copytree(moved, home))


@pytest.mark.parametrize(
    ("is_backup_earlier", "is_in_container"),
    [
        (False, False),
        (False, True),
        (True, False),
        pytest.param(True, True, marks=pytest.mark.xfail(strict=True, reason="The record is out of reach.")),
    ],
)
def test_a_record_vouches_for_no_backup_of_a_home_that_became_a_mount_point(
    tmp_path, voices, maps, monkeypatch, is_backup_earlier, is_in_container
):
    offer(Path(voices), home := tmp_path / "disk" / "home")
    earlier = shutil.copytree(home, tmp_path / "earlier")
    with monkeypatch.context() as patch:
        seen = home
        if is_in_container:  # The home's own folder is not visible from there.
            seen = home.parent.rename(tmp_path / "container") / "home"
        patch.setattr(os.path, "ismount", lambda path: Path(path) == seen)
        offer(Path(maps), seen)
        assert not is_held(seen)
        seen.parent.rename(home.parent)
    later = shutil.copytree(home, tmp_path / "later")
    shutil.rmtree(home)
    assert is_held(shutil.copytree(earlier if is_backup_earlier else later, home))


def test_a_home_that_was_a_mount_point_for_a_while_is_not_held(tmp_path, voices, maps, monkeypatch):
    offer(Path(voices), home := tmp_path / "disk" / "home")
    beside = sorted(home.parent.iterdir())
    with monkeypatch.context() as patch:
        patch.setattr(os.path, "ismount", lambda path: Path(path) == home)
        offer(Path(maps), home)
    assert sorted(home.parent.iterdir()) == beside and not is_held(home)
    offer(put(tmp_path / "letters", {"letter": b"letter"}), home)
    later = shutil.copytree(home, tmp_path / "later")
    shutil.rmtree(home)
    assert not is_held(shutil.copytree(later, home))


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a limit that has been lowered.")
def test_nor_does_it_if_an_earlier_release_raised_the_limit(reader, enlarged):
    for limit in reader.folder.glob("m/.mirror/*.limit"):
        limit.write_text(f"{SMALL_DISK_BYTES}\n")  # That release leaves it as it was.
    restore(reader, enlarged[1])
    reader.sim.run(100)
    assert copies_in(reader) == 4


def test_a_mirror_shrinks_although_its_new_limit_cannot_be_recorded(reader, enlarged):
    with mock.patch.object(MirrorFolder, "record_limit", side_effect=OSError(errno.ENOSPC, "full")):
        reader.do("mirror", **enlarged[0], disk=SMALL_DISK_BYTES)
    assert copies_in(reader) == 1


def test_a_limit_that_could_not_be_recorded_at_first_is_recorded_later(reader, enlarged):
    asked, backup = enlarged
    [limit] = reader.folder.glob("m/.mirror/*.limit")
    limit.write_text(f"{SMALL_DISK_BYTES}\n")
    with mock.patch.object(MirrorFolder, "record_limit", side_effect=OSError(errno.ENODEV, "unplugged")):
        reader.do("mirror", **asked, disk=10**10)
        reader.sim.run(20)
    reader.sim.run(10)
    restore(reader, backup)
    reader.sim.run(100)
    assert copies_in(reader) == 4


def move_to(network, daemon):
    daemon.kill()
    join(daemon.home, network)


@pytest.mark.parametrize("is_backup_earlier", [False, True])
@pytest.mark.parametrize("seeds", ["share", "mirror"])
def test_a_restored_home_seeds_nothing_on_a_network_that_it_has_left(
    world, owner, voices, seeds, is_backup_earlier
):
    if seeds == "share":
        owner.do("share", path=voices)
    else:
        shutil.rmtree(back_up_a_mirror(world, owner, voices)[1])
    move_to(world.network, owner)
    earlier = back_up(owner)
    move_to(ANOTHER_NETWORK, owner)
    assert not is_held(owner.home)
    later = shutil.copytree(owner.home, owner.folder / "later", ignore=shutil.ignore_patterns("run"))
    for _ in range(2):
        shutil.rmtree(owner.home)
        shutil.copytree(earlier if is_backup_earlier else later, owner.home)
        database = Library(Home(owner.home), for_daemon=True).database
        [transfer] = database.choices.transfers.values()
        assert (is_held(owner.home) if seeds == "share" else transfer.paused) == is_backup_earlier
        assert ("left its network" in (database.warning or "")) == is_backup_earlier
    move_to(ANOTHER_NETWORK, owner)
    if seeds == "share":
        offer(Path(voices), owner.home)
        assert not is_held(owner.home)


def join(home, network):
    join_by_invitation(Library(Home(home)), Invitation.create("", network, {}), leave=True)


def may_seed(home):
    try:
        Library(Home(home)).roles.acquire("hidden")()
    except Refused as refusal:
        assert "left its network" in str(refusal)
        return False
    return True


@pytest.mark.parametrize("stays", [False, True])
@pytest.mark.parametrize("first", ["share, backup, move", "backup, share, move", "backup, move, share"])
def test_a_home_on_a_left_network_is_refused_until_it_joins_one(world, tmp_path, voices, first, stays):
    join(home := tmp_path / "home", world.network)
    steps = {
        "share": lambda: offer(Path(voices), home),
        "backup": lambda: shutil.copytree(home, tmp_path / "backup"),
        "move": lambda: join(home, ANOTHER_NETWORK),
    }
    for step in first.split(", "):
        steps[step]()
    assert may_seed(home)
    shutil.rmtree(home)
    shutil.copytree(tmp_path / "backup", home)
    for _ in range(2):
        assert not may_seed(home)
        with pytest.raises(Refused, match="left its network"):
            offer(Path(voices), home)
        assert "left its network" in Library(Home(home), for_daemon=True).database.warning
    with mock.patch.object(RollbackGuard, "_write", side_effect=OSError(errno.EROFS, "read-only")):
        join(home, world.network if stays else ANOTHER_NETWORK)
    assert may_seed(home)


@pytest.mark.parametrize("change", ["an address", "a trial copy's network", "the file, by hand"])
def test_a_home_is_not_refused_for_a_network_that_it_has_not_left(world, tmp_path, voices, change):
    join(home := tmp_path / "home", ANOTHER_NETWORK)
    offer(Path(voices), home)
    if change == "the file, by hand":
        join(home, world.network)
        (home / "network.toml").write_text(ANOTHER_NETWORK.to_toml())
    backup = shutil.copytree(home, tmp_path / "backup")
    if change == "an address":
        first, *others = map(str, ANOTHER_NETWORK.authorities)
        moved = f"{first.partition('@')[0]}@93.184.216.34:7400"
        join(home, Network.create([moved, *others], ANOTHER_NETWORK.testing))
    elif change == "a trial copy's network":
        join(shutil.copytree(home, tmp_path / "trial"), world.network)
    assert may_seed(home)
    shutil.rmtree(home)
    shutil.copytree(backup, home)
    assert may_seed(home) and not is_held(home)


def test_copies_of_an_unused_home_do_not_decide_each_others_kind(world, tmp_path, voices):
    join(hidden := tmp_path / "hidden", world.network)
    public, backup = (shutil.copytree(hidden, tmp_path / name) for name in ("public", "backup"))
    offer(Path(voices), hidden)
    offer(put(tmp_path / "maps", {"sheet": b"sheet"}), public, public=True)
    shutil.rmtree(hidden)
    with pytest.raises(Refused, match="hidden shares"):
        offer(Path(voices), shutil.copytree(backup, hidden), public=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A reader keeps nothing beside its home.")
def test_a_restored_reader_is_warned_of_a_network_that_it_has_left(world, owner):
    move_to(world.network, owner)
    backup = back_up(owner)
    move_to(ANOTHER_NETWORK, owner)
    shutil.rmtree(owner.home)
    assert Library(Home(shutil.copytree(backup, owner.home)), for_daemon=True).database.warning


def test_a_mirror_that_is_removed_in_a_trial_copy_stays_in_the_real_home(world, owner, voices):
    id, backup = back_up_a_mirror(world, owner, voices)
    owner.kill()
    Library(Home(backup), for_daemon=True).change_transfer(RemoveTransfer(id))
    assert id in Library(Home(owner.home), for_daemon=True).database.choices.transfers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a home that has been moved.")
def test_a_removed_mirror_stays_removed_in_a_restore_elsewhere(world, owner, voices):
    backup = remove_a_mirror_after_a_backup(world, owner, voices)
    home = shutil.copytree(backup, owner.folder / "server" / "home")
    assert all(one.paused for one in Library(Home(home), for_daemon=True).database.choices.transfers.values())


def test_a_home_that_only_mirrors_takes_its_removals_along(world, owner, voices):
    backup = remove_a_mirror_after_a_backup(world, owner, voices)
    owner.kill()
    home = owner.home.rename(put(owner.folder / "larger", {"other": b""}) / "home")
    Library(Home(home), for_daemon=True)
    shutil.rmtree(home)
    assert not Library(Home(shutil.copytree(backup, home)), for_daemon=True).database.choices.transfers


def test_the_record_that_such_a_home_writes_elsewhere_vouches_for_no_share(world, owner, voices, maps):
    remove_a_mirror_after_a_backup(world, owner, voices)
    home = shutil.copytree(owner.home, owner.folder / "server" / "home", ignore=shutil.ignore_patterns("run"))
    Library(Home(home), for_daemon=True)
    owner.do("share", path=maps)
    owner.start()
    assert settle(owner) == {"sheet"}
    shutil.rmtree(home)
    assert is_held(shutil.copytree(owner.home, home, ignore=shutil.ignore_patterns("run")))


def test_a_trial_copy_does_not_stop_an_upgraded_home_in_a_sandbox(owner, voices, monkeypatch):
    owner.do("share", path=voices)
    owner.kill()
    for path in without_a_key(owner.home).parent.glob(".lanternfish*"):
        path.unlink()
    with monkeypatch.context() as sandbox:
        confine_to_its_home(owner, sandbox)
        owner.start()
        if "tape" not in settle(owner):
            pytest.fail("the upgrade alone has stopped the share")
    Library(Home(back_up(owner)), for_daemon=True)
    confine_to_its_home(owner, monkeypatch)
    for _ in range(2):
        owner.start()
        assert "tape" in settle(owner)


def test_a_schedule_undoes_no_edit_that_gave_another_homes_subfolder_its_last_link_again(
    world, owner, voices
):
    colleague, friend = (SimulatedDaemon(world, owner.folder.parent / name) for name in ("other", "friend"))
    (names := Path(voices, "interviews/names.csv")).write_bytes(REDACTED)
    colleague.do("share", path=str(names.parent))
    names.write_bytes(b"the names in full")
    friend.do("share", path=str(shutil.copytree(voices, friend.folder / "voices")))
    owner.do("share", path=voices)
    owner.call("verify", paths=[voices], every=100, insist=True)
    world.sim.run(5)
    owner.kill()
    names.write_bytes(REDACTED)
    colleague.do("share", path=str(names.parent))
    owner.start()
    world.sim.run(400)
    assert names.read_bytes() == REDACTED
