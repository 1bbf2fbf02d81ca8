"""Tests that a collection is never shown as safer than it is, whatever clocks, logs and seeders do."""

import errno
import io
import shutil
from datetime import datetime
from random import Random

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive import fixity_log
from lanternfish.archive.fixity_log import FixityLog
from lanternfish.client import check_logs
from lanternfish.client.tasks import fixity_check
from lanternfish.daemon.checks import _read_logs
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions, ScheduleFixityChecks
from lanternfish.runtime import Home
from tests.client.restoring import restore
from tests.client.test_destinations import copy_home, share
from tests.client.test_reconciling import VOICES, voices  # noqa: F401
from tests.client.test_saved_downloads import folder, get  # noqa: F401
from tests.store.rig import link, put, rot

# ruff: noqa: F811


@pytest.fixture
def check_in(tmp_path, monkeypatch):
    """Returns a function that checks a folder in a given year, and logs the result to a given log."""

    def check(year, path, log=None):
        class Clock(datetime):
            @classmethod
            def now(cls, tz=None):
                return datetime(year, 1, 1, tzinfo=tz)

        for module in fixity_check, check_logs:
            monkeypatch.setattr(module, "datetime", Clock)
        options = FixityCheckOptions(repair=False, log=log and str(tmp_path / log))
        fixity_check.FixityCheck(Library(Home(tmp_path / "home")), path, options).verify_and_log()

    return check


def results_in(tmp_path):
    return _read_logs([tmp_path / "home" / "fixity.log", tmp_path / "other"])


@pytest.mark.parametrize("logs", [(None, "other"), ("other", None)])
@pytest.mark.parametrize("year", [1971, 2020, 9000])
def test_the_later_of_two_logs_results_stands_whatever_the_clock_said(tmp_path, check_in, logs, year):
    path = put(tmp_path / "voices", VOICES)
    for _ in range(2):
        check_in(2020, path, logs[0])
    rot(path / "tape")
    check_in(year, path, logs[1])
    assert results_in(tmp_path)[str(path)]["state"] == "damaged"
    rot(path / "tape")
    check_in(2020, path, logs[0])
    assert results_in(tmp_path)[str(path)]["state"] == "intact"


def test_misdated_damage_to_one_folder_does_not_hide_damage_to_another(tmp_path, check_in):
    first, second = (put(tmp_path / name, VOICES) for name in ("first", "second"))
    for path in first, second:
        check_in(2019, path)
    rot(first / "tape")
    check_in(9000, first)
    check_in(2020, second)
    rot(second / "tape")
    check_in(2021, second, "other")
    assert results_in(tmp_path)[str(second)]["state"] == "damaged"


def test_a_damaged_line_does_not_bring_back_another_logs_pass(tmp_path, check_in):
    path = put(tmp_path / "voices", VOICES)
    check_in(2019, path)
    check_in(2020, path, "other")
    rot(path / "tape")
    check_in(2021, path)
    rot(tmp_path / "home" / "fixity.log", -10)
    assert str(path) not in results_in(tmp_path)


def test_a_log_that_cannot_be_read_to_its_end_does_not_bring_back_a_pass(tmp_path, check_in, monkeypatch):
    path, read_entries = put(tmp_path / "voices", VOICES), FixityLog.read_entries
    for _ in range(2):
        check_in(2020, path)
    rot(path / "tape")
    check_in(2021, path)

    def read_until_a_bad_sector(log, **options):
        for entry in read_entries(log, **options):
            if entry["intact"] is False:
                raise OSError(errno.EIO, "bad sector")
            yield entry

    monkeypatch.setattr(FixityLog, "read_entries", read_until_a_bad_sector)
    assert str(path) not in results_in(tmp_path)


def test_a_pass_under_another_name_of_a_folder_does_not_outlast_its_damage(tmp_path, check_in):
    path = put(tmp_path / "voices", VOICES)
    link(tmp_path / "alias", path)
    for _ in range(2):
        check_in(2021, tmp_path / "alias")
    rot(path / "tape")
    check_in(2020, path)
    assert {one["state"] for one in results_in(tmp_path).values()} == {"damaged"}


def test_a_repair_of_some_files_leaves_the_others_damaged(tmp_path):
    log, entry = FixityLog(tmp_path / "other"), {"path": "/voices", "time": "2020-01-01T00:00:00+00:00"}
    log.append_entry(entry | {"event": "checked", "intact": False, "damaged": ["a", "b"], "missing": []})
    log.append_entry(entry | {"event": "repaired", "files": ["a"], "kept_in": None})
    assert results_in(tmp_path)["/voices"]["state"] == "damaged"


@pytest.mark.parametrize("logs", [(None, "other"), ("other", None)])
def test_a_home_that_has_lost_its_counter_still_orders_its_logs(tmp_path, check_in, logs):
    path = put(tmp_path / "voices", VOICES)
    schedule = ScheduleFixityChecks(paths=[str(path)], every=86400, log=str(tmp_path / "other"))
    Library(Home(tmp_path / "home"), for_daemon=True).schedule_fixity_checks(schedule, [])
    for _ in range(2):
        check_in(2021, path, logs[0])
    (tmp_path / "home" / "fixity.order").unlink()
    rot(path / "tape")
    check_in(2020, path, logs[1])
    assert results_in(tmp_path)[str(path)]["state"] == "damaged"


@pytest.mark.parametrize("digits", [17, 18, 19, 4300, 4301])
def test_a_damaged_counter_stops_no_check_and_hides_no_damage(tmp_path, check_in, digits):
    path, counter = put(tmp_path / "voices", VOICES), tmp_path / "home" / "fixity.order"
    check_in(2020, path)
    counter.write_text("9" * digits)
    check_in(2021, path)
    counter.unlink()
    rot(path / "tape")
    check_in(2022, path, "other")
    assert results_in(tmp_path)[str(path)]["state"] == "damaged"


@pytest.mark.parametrize(
    "damage", ["[" * 100_000, '{"event": "checked", "order": ' + "9" * 4301 + "}"], ids=len
)
def test_a_line_that_json_cannot_hold_is_only_a_damaged_line(tmp_path, check_in, damage):
    check_in(2020, path := put(tmp_path / "voices", VOICES))
    with open(tmp_path / "home" / "fixity.log", "a") as log:
        print(damage, file=log)
    check_in(2021, path)
    assert results_in(tmp_path)[str(path)]["state"] == "intact"


def test_damage_that_an_earlier_release_found_outranks_an_earlier_pass(tmp_path, check_in):
    path = put(tmp_path / "voices", VOICES)
    for _ in range(2):
        check_in(2020, path)
    entry = {"event": "checked", "path": str(path), "time": "2021-01-01T00:00:00+00:00", "intact": False}
    FixityLog(tmp_path / "other").append_entry(entry | {"damaged": ["tape"], "missing": []})
    assert results_in(tmp_path)[str(path)]["state"] == "damaged"
    check_in(2022, path)
    assert results_in(tmp_path)[str(path)]["state"] == "intact"


def counted(world, daemon, id):
    world.sim.run(20)
    daemon.call("count_seeders")
    world.sim.run(60)
    summary = daemon.call("summary", id=id)
    return summary["seeders"], summary["at_risk"]


def test_a_partial_copy_does_not_count_itself(world, owner, reader, get):
    put(owner.folder / "holdings" / "voices", {"large": bytes(600_000)})
    get |= {"link": share(owner, owner.folder / "holdings" / "voices")["link"]}
    id = reader.do("get", seed=True, only=["tape"], **get)["id"]
    owner.kill()
    world.sim.run(900)
    assert counted(world, reader, id) == (0, True)


def test_a_seeder_that_restarts_does_not_count_itself_twice(world, owner, reader, get):
    large = Random(0).randbytes(3_000_000)  # Seeding begins with a part.
    put(owner.folder / "holdings" / "voices", {"large": large})
    get |= {"link": share(owner, owner.folder / "holdings" / "voices")["link"]}
    id = reader.do("get", seed=True, **get)["id"]
    owner.kill()
    world.sim.run(900)
    reader.kill()
    reader.start()
    assert counted(world, reader, id) == (1, True)


def reboot_three_times(world, daemon):
    """A reboot gives a whole copy new ring slots, and leaves its old descriptors to expire."""
    for boot in range(3):
        daemon.machine.name += str(boot)
        daemon.start()
        world.sim.run(10)


def test_another_homes_restarts_do_not_count_as_more_copies(world, owner, reader, get):
    put(owner.folder / "holdings" / "voices", {"large": bytes(600_000)})
    get |= {"link": share(owner, owner.folder / "holdings" / "voices")["link"]}
    id = reader.do("get", seed=True, only=["tape"], **get)["id"]
    reboot_three_times(world, owner)
    assert counted(world, reader, id) == (1, True)


def test_a_partial_copys_restarts_do_not_hide_a_whole_copy_from_the_count(world, owner, reader, get):
    path = put(owner.folder / "holdings" / "voices", {"large": bytes(600_000)})
    get |= {"link": share(owner, path)["link"]}
    id = reader.do("get", seed=True, only=["tape"], **get)["id"]
    owner.kill()
    world.sim.run(200)
    reboot_three_times(world, reader)
    owner.start()  # Its descriptor now follows a whole page of the reader's.
    assert counted(world, reader, id) == (1, True)


def test_a_copy_that_changes_its_key_slot_counts_once(world, owner, reader, get, tmp_path):
    path = put(owner.folder / "holdings" / "voices", {"large": bytes(600_000)})
    get |= {"link": share(owner, path)["link"]}
    catalogue = owner.do("publish", paths=[str(path)], title="Harbour")["link"]
    other = SimulatedDaemon(world, tmp_path / "other")
    part = other.do("get", link=get["link"], seed=True, only=["tape"], to=str(tmp_path / "part"))["id"]
    other.call("mirror", link=catalogue, to=str(tmp_path / "mirror"))
    world.sim.run(60)
    id = reader.do("get", seed=True, only=["tape"], **get)["id"]
    other.call("remove", id=part)
    reboot_three_times(world, other)
    assert counted(world, reader, id) == (2, False)


def test_restarts_do_not_raise_the_count_in_a_catalogue(world, owner, voices, reader):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    reader.call("subscribe", link=catalogue)
    world.sim.run_until(lambda: reader.call("search")["collections"], 120)
    reboot_three_times(world, owner)
    reader.call("count_seeders", catalogue=catalogue)
    world.sim.run(60)
    assert reader.call("search")["collections"][0]["seeders"] == 1


@pytest.mark.parametrize("paused", [False, True])
def test_an_old_homes_first_answer_has_a_mirrors_progress(world, owner, voices, reader, tmp_path, paused):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    id = reader.call("mirror", link=catalogue, to=str(reader.folder / "mirror"))["id"]
    world.sim.run_until(lambda: reader.client.transfers[id].resume_data.total_bytes, 300)
    assert not reader.call("summary", id=id)["verified_bytes"]
    if paused:
        reader.call("pause", id=id)
    copy_home(reader, tmp_path / "backup")
    reader.call("resume", id=id)
    world.sim.run_until(lambda: reader.call("summary", id=id)["verified_bytes"], 300)
    restore(reader, tmp_path / "backup")
    summary = reader.run(reader.api._summary(reader.client.transfers[id]))
    assert summary["verified_bytes"] == sum(map(len, VOICES.values()))


def test_a_paused_mirror_does_not_count_a_deleted_copy_again(world, owner, voices, reader):
    catalogue = owner.do("publish", paths=[voices], title="Harbour")["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"))["id"]
    owner.kill()
    shutil.rmtree(next((reader.folder / "mirror").glob("*/voices")))
    world.sim.run_until(lambda: not reader.call("summary", id=id)["verified_bytes"], 120)
    reader.call("pause", id=id)
    reader.start()
    assert not reader.call("summary", id=id)["verified_bytes"]


def test_a_restart_does_not_forget_what_a_single_check_wrote_to_another_log(reader, get, folder, tmp_path):
    id, log = reader.do("get", **get)["id"], tmp_path / "audit.log"
    reader.stream("inspect", path=str(folder), repair=False)
    for state in "damaged", "intact":
        rot(folder / "tape")
        reader.stream("inspect", path=str(folder), repair=False, log=str(log))
        log.unlink()
        reader.start()
        reader.sim.run(10)
        assert reader.call("summary", id=id)["fixity"]["state"] == state


@pytest.mark.parametrize("damage", [b'{"event": "che', b"x" * 10_000 + b"\n"], ids=["torn", "rotten"])
def test_a_damaged_copy_of_an_entry_voids_only_the_passes_before_it(reader, get, folder, tmp_path, damage):
    id = reader.do("get", **get)["id"]
    reader.stream("inspect", path=str(folder), log=str(tmp_path / "audit.log"))
    with open(reader.home / check_logs.FIXITY_COPIES_NAME, "ab") as copies:
        copies.write(damage)
    for state in "unchecked", "intact", "intact":
        reader.start()
        reader.sim.run(10)
        assert reader.call("summary", id=id)["fixity"]["state"] == state
        reader.stream("inspect", path=str(folder))


def test_a_torn_end_of_the_homes_log_voids_no_later_pass_in_another_log(reader, get, folder, tmp_path):
    id = reader.do("get", **get)["id"]
    reader.stream("inspect", path=str(folder))
    with open(reader.home / check_logs.FIXITY_LOG_NAME, "ab") as log:
        log.write(b'{"event": "che')
    for state in "unchecked", "intact", "intact":
        reader.start()
        reader.sim.run(10)
        assert reader.call("summary", id=id)["fixity"]["state"] == state
        reader.stream("inspect", path=str(folder), log=str(tmp_path / "audit.log"))
    assert len([*check_logs.FixityLog(reader.home / check_logs.FIXITY_LOG_NAME).read_entries()]) == 2


@pytest.mark.parametrize("fault", ["torn", "unreadable"])
def test_a_schedules_damaged_log_voids_only_the_passes_before_it(reader, get, folder, tmp_path, fault):
    def state_after_a_restart():
        reader.start()
        reader.sim.run(10)
        return reader.call("summary", id=id)["fixity"]["state"]

    def tear():
        with open(log, "ab") as file:
            file.write(b'{"event": "che')

    id, log = reader.do("get", **get)["id"], tmp_path / "audit.log"
    # The scheduled path is damaged, so its result stands, and no restart adds to its log.
    maps = put(tmp_path / "maps", {"sheet": b"sheet"})
    reader.stream("inspect", path=str(maps))
    rot(maps / "sheet")
    reader.call("verify", paths=[str(maps)], every=36500 * 86400, repair=False, log=str(log))
    reader.call("verify", paths=[str(maps)], repair=False, log=str(log))
    reader.sim.run(10)
    reader.stream("inspect", path=str(folder))
    if fault == "torn":
        tear()
    else:
        log.unlink()
        log.mkdir()
    assert [state_after_a_restart(), state_after_a_restart()] == ["unchecked"] * 2
    reader.stream("inspect", path=str(folder))
    assert [state_after_a_restart(), state_after_a_restart()] == ["intact"] * 2
    if fault == "torn":
        tear()
        assert state_after_a_restart() == "unchecked"


def test_a_bad_sector_in_a_log_hides_none_of_the_entries_after_it(tmp_path, check_in, monkeypatch):
    class WithBadSector(io.FileIO):
        def readinto(self, buffer):
            if 4096 <= (at := self.tell()) < 8192:
                raise OSError(errno.EIO, "Input/output error")
            return super().readinto(memoryview(buffer)[: 4096 - at] if at < 4096 else buffer)

    early, late = (put(tmp_path / name, VOICES) for name in ("early", "late"))
    for path in [early] * 2 + [late] * 60:
        check_in(2020, path)
    monkeypatch.setattr(
        fixity_log, "open", lambda path, _: io.BufferedReader(WithBadSector(path)), raising=False
    )
    assert {path: one["state"] for path, one in results_in(tmp_path).items()} == {str(late): "intact"}
