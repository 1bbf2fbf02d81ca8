"""A node does not go back to an older relay list, or forget a CREATE, after a full disk or a power cut."""

import contextlib
import errno
import os
import sqlite3
import sys
from random import Random
from types import SimpleNamespace
from unittest import mock

import pytest

from lab.rigs.directory import NETWORK, OfflineDirectoryClient, consensus_of, fake_relay
from lanternfish import system
from lanternfish.cli.doctor import check_clock
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.unsaved_lists import MAX_SAVE_WAIT_S, UNSAVED_LIST_MESSAGE
from lanternfish.host import SAVED_CONSENSUS_KEY, SAVED_ONION_KEYS_KEY, UNSYNCED_VALUE_KEY, Host
from lanternfish.link import Links
from lanternfish.relay.replays import REPLAY_CACHE_ENTRIES_PER_GENERATION, SAVED_REPLAY_PAGE_KEY, ReplayLog
from lanternfish.runtime import EventLoopDriver, UdpSockets
from lanternfish.runtime.driver import SAVE_RETRY_AFTER_S
from lanternfish.runtime.saved_state import SavedState

RELAYS = [fake_relay(number) for number in range(300)]


def save_list(state, serial):
    state.queue_for_saving(
        {SAVED_CONSENSUS_KEY: consensus_of(RELAYS[: 200 + serial], serial).encode_document()}
    )
    return state.save()


def restored_serial(path):
    return OfflineDirectoryClient([], memory=SavedState(path).load()).directory_client.consensus.serial


def refuse(state):
    raise sqlite3.OperationalError("database or disk is full")


@contextlib.contextmanager
def full_disk(folder):
    sizes = {file: file.stat().st_size for file in folder.iterdir()}
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(SavedState, "_connect", refuse)
        yield
    assert sizes == {file: file.stat().st_size for file in folder.iterdir()}


def test_lists_that_arrive_while_the_disk_is_full_survive_a_restart(tmp_path):
    path = tmp_path / "relay.db"
    assert save_list(SavedState(path), 1)
    with full_disk(tmp_path):
        for serial in 20, 30, 40:
            assert not save_list(SavedState(path), serial)
            assert restored_serial(path) == serial
    assert save_list(SavedState(path), 50)
    assert restored_serial(path) == 50


def test_a_power_cut_while_the_disk_is_full_loses_only_the_list_being_written(tmp_path):
    path = tmp_path / "relay.db"
    save_list(SavedState(path), 1)
    with full_disk(tmp_path):
        save_list(SavedState(path), 20)
        before = {file: file.read_bytes() for file in tmp_path.iterdir()}
        save_list(SavedState(path), 30)
        for file, old in before.items():
            file.write_bytes(file.read_bytes()[:4096] + old[4096:])
    assert restored_serial(path) == 20


def test_a_commit_waits_until_its_journal_is_gone_from_the_disk(tmp_path):
    with contextlib.closing(SavedState(tmp_path / "relay.db")._connect()) as database:
        assert database.execute("PRAGMA synchronous").fetchone() == (3,)  # EXTRA


def test_a_list_is_not_used_before_it_is_on_the_disk():
    node = OfflineDirectoryClient([])
    node.directory_client.adopt_consensus(consensus_of(RELAYS[:3]), 0)
    assert SAVED_CONSENSUS_KEY not in node.host.unsaved or not node.directory_client.current.relays


class SlowDisk:
    """A directory client on the real driver, whose writes happen only when the test says so."""

    def __init__(self, driver):
        self.driver, self.host, self.writes = driver, driver.host, []
        driver._workers.submit = self.writes.append
        self.client = DirectoryClient(self.host, Links(self.host), NETWORK, 0, caches=None, authorities=list)
        self.client.rounds._timer.cancel()

    def receive_list(self, serial):
        self.client.adopt_consensus(consensus_of(RELAYS[: 200 + serial], serial), 0)
        self.turn()

    def finish_write(self):
        job = self.writes.pop(0)
        job.done(job.work(), 0)
        self.turn()

    def turn(self, now=0):
        self.host.timers.fire_due_timers(now)
        self.driver._flush_host(now)

    @property
    def serial_in_use(self):
        return self.client.status(0)["serial"]


@pytest.fixture
def node(tmp_path):
    with contextlib.closing(EventLoopDriver(UdpSockets(), SavedState(tmp_path / "relay.db"))) as driver:
        node = SlowDisk(driver)
        node.receive_list(1)
        assert node.serial_in_use == 1  # A first list does not wait for the disk.
        node.finish_write()
        yield node


def test_a_crash_at_any_moment_leaves_the_list_in_use_or_a_newer_one(node, tmp_path):
    for serial in 2, 3, 4:
        node.receive_list(serial)
        assert node.serial_in_use == restored_serial(tmp_path / "relay.db") == 1
    while node.writes:
        node.finish_write()
        assert node.serial_in_use <= restored_serial(tmp_path / "relay.db")
    assert node.serial_in_use == 4


def test_a_full_disk_does_not_keep_a_node_on_an_old_list(node, tmp_path):
    with full_disk(tmp_path):
        for serial in 2, 3:
            node.receive_list(serial)
            node.finish_write()
            assert node.serial_in_use == restored_serial(tmp_path / "relay.db") == serial


def test_a_node_whose_disk_hangs_says_so_and_uses_the_newest_list_once_the_disk_answers(node):
    events = []
    node.driver.listeners.append(lambda event, now: events.append(event))
    for serial in range(2, 20):
        node.receive_list(serial)
    node.client.rounds._end_round(0)
    node.client.rounds._timer.cancel()
    node.turn(MAX_SAVE_WAIT_S)
    assert events == [{"event": "warning", "message": UNSAVED_LIST_MESSAGE}]
    assert node.client.caught_up and len(node.client.unsaved_lists) == 2
    while node.writes:
        node.finish_write()
    assert node.serial_in_use == 19 and not node.client.unsaved_lists


def test_a_list_that_even_the_reserve_refuses_is_used_only_once_a_retry_has_saved_it(node, tmp_path):
    for reserve in tmp_path.glob("*-reserve?"):
        reserve.unlink()
    with full_disk(tmp_path):
        node.receive_list(2)
        node.finish_write()
        assert not node.writes and node.serial_in_use == restored_serial(tmp_path / "relay.db") == 1
    node.turn(SAVE_RETRY_AFTER_S)
    node.finish_write()
    assert node.serial_in_use == restored_serial(tmp_path / "relay.db") == 2


def test_the_doctor_does_not_blame_the_clock_for_a_list_that_the_disk_holds_back(node):
    node.client.adopt_consensus(consensus_of(RELAYS, 10**6), 0)
    assert node.serial_in_use == 1 and check_clock(node.client, 10**6).verdict == "ok"


@pytest.mark.parametrize("has_database", [False, True])
def test_a_disk_that_never_took_a_list_holds_none_back(tmp_path, has_database):
    state = SavedState(tmp_path / "relay.db")
    if has_database:
        state.save_at_once("side", b"seed")
    with contextlib.closing(EventLoopDriver(UdpSockets(), state)) as driver, full_disk(tmp_path):
        node = SlowDisk(driver)
        for serial in 1, 2, 3:
            node.receive_list(serial)
            node.finish_write()
            assert node.serial_in_use == serial


def test_a_node_has_not_caught_up_until_it_uses_the_list_that_it_fetched(node):
    node.receive_list(2)
    node.client.rounds._end_round(0)
    assert not node.client.caught_up
    while node.writes:
        node.finish_write()
    assert node.client.caught_up and node.serial_in_use == 2


def test_a_node_catches_up_although_lists_arrive_faster_than_its_disk_takes_them(node):
    node.receive_list(2)
    for serial in range(3, 8):
        node.receive_list(serial)
        node.client.rounds._end_round(0)
        node.finish_write()
    assert node.client.caught_up and node.client.unsaved_lists


def test_a_list_that_a_hung_disk_never_took_survives_a_crash(node, tmp_path):
    node.receive_list(2)
    node.turn(MAX_SAVE_WAIT_S)
    assert node.serial_in_use <= restored_serial(tmp_path / "relay.db")


@pytest.mark.parametrize(
    ("count", "has_reserve"),
    [
        (700, True),
        (3 * REPLAY_CACHE_ENTRIES_PER_GENERATION, True),
        pytest.param(700, False, marks=pytest.mark.xfail(strict=True, reason="nothing can be written")),
    ],
)
def test_creates_that_arrive_while_the_disk_is_full_are_remembered_after_restarts(
    tmp_path, count, has_reserve
):
    path, creates = tmp_path / "relay.db", []

    def restart_and_accept(new):
        state = SavedState(path)
        log = ReplayLog(host := Host(Random(1), 0, state.load()))
        seen = log.restore_cache()
        assert all(create in seen for create in creates[-REPLAY_CACHE_ENTRIES_PER_GENERATION:])
        for _ in range(new):
            creates.append(b"\0" + len(creates).to_bytes(8))
            log.append(creates[-1], 0)
        log.save(0)
        host.unsaved.pop(UNSYNCED_VALUE_KEY, None)
        state.queue_for_saving(host.unsaved)
        return state.save()

    assert restart_and_accept(1)
    for reserve in () if has_reserve else tmp_path.glob("*-reserve?"):
        reserve.unlink()
    with full_disk(tmp_path):
        assert not restart_and_accept(count)
        assert not restart_and_accept(300)
    for new in 300, count, 0:  # The reserve's pages are by now older than the database's.
        assert restart_and_accept(new)


def test_the_reserve_for_creates_does_not_take_the_last_of_a_disk(tmp_path, monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=2_500_000))
    state = SavedState(tmp_path / "relay.db")
    state.queue_for_saving({SAVED_REPLAY_PAGE_KEY.format(0): bytes(16)})
    assert state.save()
    assert sum(file.stat().st_size for file in tmp_path.iterdir()) < 100_000


def test_a_database_that_is_damaged_while_the_disk_is_full_does_not_cost_the_reserves_creates(tmp_path):
    path, keys = tmp_path / "relay.db", [SAVED_REPLAY_PAGE_KEY.format(number) for number in range(3)]
    pages = dict(zip(keys, [b"first", b"second, and more", b"third"], strict=True))
    state = SavedState(path)
    state.queue_for_saving({keys[0]: b"first", keys[1]: b"second", "other": b"intact"})
    assert state.save()
    with full_disk(tmp_path):
        state.queue_for_saving({key: pages[key] for key in keys[1:]})
        assert not state.save()
    path.write_bytes(path.read_bytes().replace(b"intact", b"broken"))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(SavedState, "_connect", refuse)
        for _ in range(2):
            assert SavedState(path).load().items() >= pages.items()


INTACT = {"guards": b"chosen once", "keys": b"secret"}


@pytest.fixture
def damaged(tmp_path):
    state = SavedState(path := tmp_path / "user.db")
    state.queue_for_saving(INTACT | {"other": b"intact"})
    assert state.save()
    path.write_bytes(path.read_bytes().replace(b"intact", b"broken"))
    return path


@contextlib.contextmanager
def room_for_pages(count):
    """Lets no database grow beyond this many pages. An empty table takes three."""
    open_database = system.open_sqlite_database

    def open_limited(*arguments, **options):
        database = open_database(*arguments, **options)
        with contextlib.suppress(sqlite3.DatabaseError):
            database.execute(f"PRAGMA max_page_count = {count}")
        return database

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(system, "open_sqlite_database", open_limited)
        yield


@pytest.mark.parametrize("pages", [1, 4])
def test_a_damaged_databases_intact_entries_survive_restarts_on_a_full_disk(damaged, pages):
    large = {"large": bytes(20_000)}
    SavedState(damaged).save_at_once("large", large["large"])
    with room_for_pages(pages):
        for _ in range(3):
            state = SavedState(damaged)
            assert state.load() == INTACT | large
            assert state.read_value("guards") == INTACT["guards"]
            state.queue_for_saving({"new": b"value"})
            assert not state.save()
        assert list(damaged.parent.iterdir()) == [damaged]
    assert state.save()
    assert SavedState(damaged).load() == INTACT | large | {"new": b"value"}
    assert sorted(file.name for file in damaged.parent.iterdir()) == ["user.db", "user.db.damaged-1"]


@pytest.mark.parametrize("can_link", [True, False])
def test_a_late_repair_keeps_the_intact_entries_and_the_damaged_file(damaged, monkeypatch, can_link):
    if not can_link:
        monkeypatch.setattr(os, "link", mock.Mock(side_effect=PermissionError))
    state = SavedState(damaged)
    with room_for_pages(1):
        assert state.load() == INTACT
    assert state.save_at_once("guards", b"new")
    assert SavedState(damaged).load() == INTACT | {"guards": b"new"}
    assert len(list(damaged.parent.glob("*.damaged-*"))) == 1


def test_a_crash_during_the_repair_of_a_database_loses_no_intact_entry(damaged, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(system, "create_owner_only_file", sys.exit)
        SavedState(damaged).load()
    assert SavedState(damaged).load() == INTACT


@pytest.mark.parametrize("step", ["rename_replacing", "rename_exclusively"])
def test_nor_does_one_on_a_disk_that_cannot_exchange_names(damaged, monkeypatch, step):
    with monkeypatch.context() as patch, contextlib.suppress(SystemExit):
        patch.setattr(system, "exchange_paths", lambda *_: False)
        patch.setattr(system, step, lambda *_: sys.exit())
        SavedState(damaged).load()
    assert SavedState(damaged).load() == INTACT


@pytest.mark.parametrize("lost", [slice(0, 16), slice(100, 512), slice(0, 4096)])
def test_damage_to_the_first_page_of_a_database_costs_no_entry(tmp_path, lost):
    values = {SAVED_ONION_KEYS_KEY: b"keys"} | {f"page {n}": bytes([n]) * 3000 * n for n in range(9)}
    (state := SavedState(path := tmp_path / "relay.db")).queue_for_saving(values)
    assert state.save()
    content = bytearray(path.read_bytes())
    content[lost] = bytes(len(content[lost]))
    path.write_bytes(content)
    assert SavedState(path).load() == SavedState(path).load() == values


def test_an_unreadable_database_on_a_full_disk_holds_no_list_back(damaged):
    damaged.write_bytes(b"garbage" * 1000)
    with room_for_pages(1):
        state = SavedState(damaged)
        assert state.load() == {}
        assert not save_list(state, 1) and not state.holds_outdated_consensus


def test_a_disk_that_was_full_before_the_first_create_shows_that_it_has_lost_some(tmp_path):
    def has_gap():
        return ReplayLog(Host(Random(1), 0, SavedState(tmp_path / "relay.db").load())).has_gap

    assert not has_gap()
    (tmp_path / "relay.db-unsynced").touch()  # A full disk takes the file's name, but not its content.
    assert has_gap()
    (tmp_path / "relay.db-unsynced").write_bytes(b"a CREATE")
    assert not has_gap()


def test_erasing_a_draft_that_is_another_name_of_the_database_leaves_the_database_whole(tmp_path):
    state = SavedState(path := tmp_path / "relay.db")
    state.queue_for_saving(INTACT)
    assert state.save()
    (tmp_path / ".draft-relay.db-00").hardlink_to(path)  # A kill just after the file's creation leaves this.
    state.queue_for_saving({SAVED_ONION_KEYS_KEY: b"new"})
    assert state.save() and list(tmp_path.iterdir()) == [path]
    assert SavedState(path).load() == INTACT | {SAVED_ONION_KEYS_KEY: b"new"}


@pytest.mark.parametrize("has_lost_more", [False, True])
def test_an_empty_file_of_creates_shows_a_loss_only_until_the_new_keys_are_saved(tmp_path, has_lost_more):
    def has_gap():
        return ReplayLog(Host(Random(1), 0, SavedState(tmp_path / "relay.db").load())).has_gap

    (tmp_path / "relay.db-unsynced").touch()
    state = SavedState(tmp_path / "relay.db")
    ReplayLog(host := Host(Random(1), 0, state.load()))
    state.queue_for_saving({"other": b"value"})
    assert state.save() and has_gap()
    state.queue_for_saving(host.unsaved | {SAVED_ONION_KEYS_KEY: b"new"})
    with room_for_pages(1):
        state.queue_for_saving({"large": bytes(20_000)})
        assert not state.save()
    assert has_gap()
    if has_lost_more:
        state.unsynced.save(b"a CREATE", host)  # Nothing runs the job that would write it.
    assert state.save()
    assert has_gap() == has_lost_more


def start_replay_log(path):
    """Returns a relay's replay log, and a function that writes only its unsynced value to the disk."""
    state = SavedState(path)
    log = ReplayLog(host := Host(Random(1), 0, state.load()))

    def write():
        if UNSYNCED_VALUE_KEY in host.unsaved:
            state.unsynced.save(host.unsaved.pop(UNSYNCED_VALUE_KEY), Host(Random(1)))
            state.unsynced._write()

    return log, write


def refuse_new_file(path):
    raise OSError(errno.ENOSPC, "No space left on device")


@pytest.mark.parametrize("count", [100, 700])
@pytest.mark.parametrize(
    "had_an_inode",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/full_disk_forgets_replays.md"
            ),
        ),
    ],
)
def test_a_disk_without_a_free_inode_hides_no_loss_of_creates(tmp_path, monkeypatch, had_an_inode, count):
    log, write = start_replay_log(tmp_path / "relay.db")
    if had_an_inode:
        write()
    monkeypatch.setattr(system, "ensure_owner_only_file", lambda path: path.exists() or refuse_new_file(path))
    creates = [b"\0" + (number << 8).to_bytes(8) for number in range(1, count + 1)]  # They end in zeros.
    for create in creates:
        log.append(create, 0)
    write()
    log, _ = start_replay_log(tmp_path / "relay.db")
    seen = log.restore_cache()
    assert log.has_gap == (count == 700) and all(create in seen for create in creates[-512:])


def test_a_disk_that_takes_only_a_part_of_the_latest_creates_shows_the_loss(tmp_path):
    resource = pytest.importorskip("resource")
    log, write = start_replay_log(tmp_path / "relay.db")
    for number in range(1, 301):
        log.append(b"\0" + number.to_bytes(8), 0)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1024, limits[1]))
    try:
        write()
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert start_replay_log(tmp_path / "relay.db")[0].has_gap


def test_a_relay_that_has_seen_no_create_claims_their_room_and_keeps_its_keys(tmp_path):
    for _ in range(2):
        log, write = start_replay_log(tmp_path / "relay.db")
        write()
        assert not log.has_gap and (tmp_path / "relay.db-unsynced").stat().st_size == 4096
