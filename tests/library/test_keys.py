import errno
import json
import shutil
from pathlib import Path
from unittest import mock

import pytest
from click.testing import CliRunner

from lab.rigs.directory import NETWORK, consensus_of, fake_relay
from lanternfish import system
from lanternfish.archive.publisher import sign_edition
from lanternfish.cli.catalogue import catalogue
from lanternfish.host import SAVED_CONSENSUS_KEY
from lanternfish.library.database import Database
from lanternfish.library.keys import (
    WORKING_KEY_FILE,
    back_up_master_key,
    load_or_create_signer,
    rotate_working_key,
)
from lanternfish.library.library import Library
from lanternfish.library.requests import BackUpCatalogueKey, SubscribeToCatalogue
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.network_file import remember_network
from lanternfish.store import LOCAL_DISK, StoreError
from tests.library.rig import offer
from tests.store.rig import put


def rekey(home, path, unix_time=6000):
    return rotate_working_key(home, path, SubscriptionTable(Database(home)), unix_time)


def test_the_master_key_leaves_the_home_and_the_link_stays(tmp_path):
    home, elsewhere, safe = Home(tmp_path / "home"), Home(tmp_path / "elsewhere"), tmp_path / "safe"
    first = load_or_create_signer(home)
    rekey(home, safe)
    second = load_or_create_signer(home)
    rekey(home, safe, 0)
    third = load_or_create_signer(home)
    rekey(elsewhere, safe, 9000)
    signers = first, second, third, load_or_create_signer(elsewhere)
    assert [(signer.uri, signer.generation) for signer in signers] == [
        (first.uri, generation) for generation in (0, 100, 101, 150)
    ]
    assert len({signer.secret for signer in signers}) == 4
    assert [path.name for path in home.path.glob("*.key")] == [WORKING_KEY_FILE]
    assert safe.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("content", ["", "a thesis", "00" * 32])
def test_no_other_file_is_overwritten_or_taken_for_the_key(tmp_path, content):
    home = Home(tmp_path / "home")
    before = load_or_create_signer(home)
    (tmp_path / "other").write_text(content)
    for path in tmp_path / "other", home.path / "catalogue.key":
        with pytest.raises(Refused):
            rekey(home, path)
    assert (load_or_create_signer(home), (tmp_path / "other").read_text()) == (before, content)


def test_a_damaged_working_key_does_not_become_a_new_catalogue(tmp_path):
    home = Home(tmp_path / "home")
    uri = load_or_create_signer(home).uri
    rekey(home, tmp_path / "safe")
    (home.path / WORKING_KEY_FILE).write_text("00" * 164)
    with pytest.raises(Refused, match="damaged"):
        load_or_create_signer(home)
    with pytest.raises(Refused, match="does not exist"):
        rekey(home, tmp_path / "mistyped")
    assert rekey(home, tmp_path / "safe") == uri


def test_a_copy_of_the_working_key_is_not_shared(tmp_path):
    load_or_create_signer(home := Home(tmp_path / "home"))
    rekey(home, tmp_path / "safe")
    with pytest.raises(Refused, match="your secret key"):
        offer(put(tmp_path / "backups", {"old": (home.path / WORKING_KEY_FILE).read_bytes()}), home.path)


def test_a_new_computer_keeps_the_key_apart_from_what_it_shares(tmp_path):
    home, key = Home(tmp_path / "home"), b"ab" * 32 + b"\n"
    with pytest.raises(Refused, match="your secret key"):
        offer(put(tmp_path / "maps", {"lanternfish-abcd-efgh.key": key}), home.path)
    offer(put(tmp_path / "voices", {"harbour.key": key}), home.path)
    with pytest.raises(Refused, match="may be fetched"):
        rekey(home, tmp_path / "voices" / "harbour.key")


def test_the_master_key_survives_being_named_by_a_second_path_into_the_home(tmp_path, monkeypatch):
    home = Home(tmp_path / "home")
    load_or_create_signer(home)
    key = (home.path / "catalogue.key").read_text()
    (tmp_path / "mount").symlink_to(home.path)
    monkeypatch.setattr(Path, "resolve", lambda path: path)  # as if the symbolic link were a bind mount
    for is_recognised in True, False:
        if not is_recognised:  # as if it were a network share
            monkeypatch.setattr(Path, "samefile", lambda *_: False)
            monkeypatch.setattr(LOCAL_DISK, "sync", lambda _: None)
        with pytest.raises(Refused, match="on another disk"):
            rekey(home, tmp_path / "mount" / "catalogue.key")
        assert (home.path / "catalogue.key").read_text() == key


def test_the_removal_of_the_master_key_from_the_home_is_made_durable(tmp_path, monkeypatch):
    home, synced = Home(tmp_path / "home"), []
    load_or_create_signer(home)
    monkeypatch.setattr(
        LOCAL_DISK, "sync", lambda path: synced.append((path, (path / "catalogue.key").exists()))
    )
    rekey(home, tmp_path / "safe")
    assert synced[-1] == (home.path, False)


@pytest.mark.parametrize(
    ("name", "form"), [("notes.txt", "\ufeff{}\r\n"), ("lanternfish-abcd.key", "Our key, keep it safe: {}")]
)
def test_a_key_that_has_been_through_an_editor_is_not_shared(tmp_path, name, form):
    load_or_create_signer(Home(tmp_path / "home"))
    text = form.format((tmp_path / "home" / "catalogue.key").read_text().strip())
    with pytest.raises(Refused, match="your secret key"):
        offer(put(tmp_path / "voices", {name: text.encode()}), tmp_path / "home")


@pytest.mark.parametrize("kind", ["backup", "earlier release's backup", "moved key"])
def test_a_rotten_key_does_not_begin_another_catalogue(tmp_path, kind):
    uri = load_or_create_signer(home := Home(tmp_path / "home")).uri
    if kind == "moved key":
        rekey(home, path := tmp_path / "safe")
    else:
        path = Path(back_up_master_key(Library(home).database, BackUpCatalogueKey(str(tmp_path)))["backup"])
    sound = path.read_text()[:65] if "earlier" in kind else path.read_text()
    path.write_text(("1" if sound[0] == "0" else "0") + sound[1:])
    with pytest.raises(Refused, match="damaged"):
        rekey(Home(tmp_path / "new"), path)
    path.write_text(sound)
    assert rekey(Home(tmp_path / "new"), path) == uri
    with pytest.raises(Refused, match="your secret key"):
        offer(put(tmp_path / "notes", {"note": sound.encode()}), tmp_path / "new")


def test_a_first_rekey_that_found_the_disk_full_can_be_repeated(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    uri = load_or_create_signer(home := Home(tmp_path / "home")).uri
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(Path, "write_text", fail)
        rekey(home, tmp_path / "safe")
    assert rekey(home, tmp_path / "safe") == uri
    assert sorted(path.name for path in tmp_path.iterdir() if path.suffix != ".generation") == [
        "home",
        "safe",
    ]


def test_a_looping_symbolic_link_is_refused(tmp_path):
    load_or_create_signer(home := Home(tmp_path / "home"))
    (loop := tmp_path / "loop").symlink_to(loop)
    for path in loop, loop / "safe":
        with pytest.raises((Refused, OSError)):
            rekey(home, path)
    with pytest.raises(Refused):
        back_up_master_key(Library(home).database, BackUpCatalogueKey(str(loop)))


def test_a_key_without_a_fingerprint_is_checked_against_the_catalogues_that_the_home_follows(tmp_path):
    uri, home = load_or_create_signer(Home(tmp_path / "old")).uri, Home(tmp_path / "new")
    sound = (tmp_path / "old" / "catalogue.key").read_bytes()
    put(tmp_path, {"sound": sound, "rotten": (b"1" if sound.startswith(b"0") else b"0") + sound[1:]})
    with pytest.raises(Refused, match="subscribe"):
        rekey(home, tmp_path / "rotten")
    Library(home).change_subscription(SubscribeToCatalogue(str(uri)))
    with pytest.raises(Refused, match="damaged"):
        rekey(home, tmp_path / "rotten")
    assert rekey(home, tmp_path / "sound") == uri


def test_a_backup_that_rekey_would_refuse_is_not_confirmed(tmp_path):
    library, request = Library(Home(tmp_path / "home")), BackUpCatalogueKey(str(tmp_path))
    fingerprint = load_or_create_signer(library.home).uri.fingerprint
    backup = Path(back_up_master_key(library.database, request)["backup"])
    other = fingerprint[:-1] + ("b" if fingerprint.endswith("a") else "a")
    backup.write_text(backup.read_text().replace(fingerprint, other))
    with pytest.raises(Refused, match="damaged"):
        back_up_master_key(library.database, request)


def test_the_master_key_is_not_moved_to_a_wildcard_that_matched_nothing(tmp_path):
    load_or_create_signer(home := Home(tmp_path / "home"))
    with pytest.raises(Refused, match="No file matches"):
        rekey(home, tmp_path / "lanternfish-*.key")
    assert (home.path / "catalogue.key").exists()


def rekeyed_within_a_minute(tmp_path):
    homes = Home(tmp_path / "robbed"), Home(tmp_path / "new")
    load_or_create_signer(homes[0])
    for home, unix_time in zip(homes, (6000, 6030), strict=True):
        rekey(home, tmp_path / "safe", unix_time)
        next(tmp_path.glob(".*.generation")).unlink()  # As if each had its own copy of the master key.
    return map(load_or_create_signer, homes)


@pytest.mark.parametrize("document", [b"first", b"second"])
def test_a_key_that_does_not_outrank_the_last_editions_signs_nothing(tmp_path, document):
    stolen, new = rekeyed_within_a_minute(tmp_path)
    last = sign_edition(stolen, b"first", None, 6010)
    assert sign_edition(stolen, document, last, 6040)
    with pytest.raises(StoreError, match="rekey"):
        sign_edition(new, document, last, 6040)


class Clock:
    def __init__(self, unix_time):
        self.unix_time = unix_time

    def time(self):
        return self.unix_time

    def sleep(self, seconds):
        self.unix_time += seconds


def rekeyed_in_turn(tmp_path, monkeypatch, seconds_between):
    """Runs the command in two homes, and moves the clock on between the end of one and the other's start."""
    homes = Home(tmp_path / "robbed"), Home(tmp_path / "new")
    load_or_create_signer(homes[0])
    monkeypatch.setattr("lanternfish.cli.publishing.time", clock := Clock(6000))
    for home in homes:
        done = CliRunner().invoke(catalogue, ["rekey", str(tmp_path / "safe"), "--home", str(home.path)])
        if done.exit_code:
            pytest.fail(done.output)
        clock.sleep(seconds_between)
    return map(load_or_create_signer, homes)


@pytest.mark.parametrize("seconds_between", [0, 30])
def test_a_new_key_outranks_an_unused_one_from_the_same_minute(tmp_path, monkeypatch, seconds_between):
    stolen, new = rekeyed_in_turn(tmp_path, monkeypatch, seconds_between)
    assert new.generation > stolen.generation


def test_a_new_key_outranks_an_unused_one_from_a_faster_clock(tmp_path, monkeypatch):
    stolen, new = rekeyed_in_turn(tmp_path, monkeypatch, -3600)
    assert new.generation > stolen.generation


def test_rekey_says_which_dates_the_new_key_outranks(tmp_path, monkeypatch):
    load_or_create_signer(home := Home(tmp_path / "home"))
    rekey(home, tmp_path / "safe", 600_000)
    monkeypatch.setattr("lanternfish.cli.publishing.time", Clock(6000))
    command = ["rekey", str(tmp_path / "safe"), "--home", str(home.path)]
    notice = " ".join(CliRunner().invoke(catalogue, command).output.split())
    assert "dated before 1970-01-07 22:41:00 UTC" in notice and "earlier key" not in notice
    assert json.loads(CliRunner().invoke(catalogue, [*command, "--json"]).stdout)["time"] == 600_120


NOTHING_CAN_TELL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/two_rekeys_in_one_minute.md"
)


@pytest.mark.parametrize("listed_at", [600_000, pytest.param(6000, marks=NOTHING_CAN_TELL)])
def test_a_key_from_another_copy_of_the_master_key_outranks_it_too(tmp_path, listed_at):
    robbed, new = Home(tmp_path / "robbed"), Home(tmp_path / "new")
    load_or_create_signer(robbed)
    rekey(robbed, tmp_path / "safe", 600_000)
    copy = Path(shutil.copy(tmp_path / "safe", put(tmp_path / "bank", {"will": b""})))
    remember_network(new, NETWORK)
    listed = consensus_of([fake_relay(0)], listed_at).encode_document()
    new.open_saved_state("user").save_at_once(SAVED_CONSENSUS_KEY, listed)
    rekey(new, copy, 6000)
    assert load_or_create_signer(new).generation > load_or_create_signer(robbed).generation


def test_a_damaged_note_of_the_last_generation_is_ignored(tmp_path):
    load_or_create_signer(home := Home(tmp_path / "home"))
    rekey(home, tmp_path / "safe")
    [note] = tmp_path.glob(".*.generation")
    note.write_bytes(b"9999" + note.read_bytes())
    rekey(home, tmp_path / "safe")
    assert load_or_create_signer(home).generation == 101


@pytest.mark.parametrize("second_place", ["stick", "bank"])
def test_rekey_erases_the_draft_of_the_master_key_that_a_crash_has_left(tmp_path, second_place):
    secret = load_or_create_signer(home := Home(tmp_path / "home")).secret.hex().encode()
    others = [
        put(tmp_path / name, {"lanternfish-draft-00000000.key": b"ab" * 32}) for name in ("stick", "bank")
    ]
    with (
        mock.patch.object(system, "rename_without_replacing", side_effect=SystemExit),
        mock.patch.object(Path, "unlink"),
        pytest.raises(SystemExit),
    ):
        rekey(home, tmp_path / "stick/safe")
    rekey(home, safe := tmp_path / second_place / "safe")
    assert [path for path in tmp_path.rglob("*") if path.is_file() and secret in path.read_bytes()] == [safe]
    assert all((folder / "lanternfish-draft-00000000.key").exists() for folder in others)
