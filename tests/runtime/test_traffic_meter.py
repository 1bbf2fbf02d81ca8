import calendar
import contextlib
import socket
import sqlite3
from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lanternfish import system
from lanternfish.runtime import EventLoopDriver, Home, UdpSockets, traffic_meter
from lanternfish.runtime.reserve import DiskReserve
from lanternfish.runtime.traffic_meter import TrafficMeter
from tests.open_bugs import open_bug

DATAGRAM_BYTES = 1280
LAST_MINUTE_OF_A_YEAR = calendar.timegm((2030, 12, 31, 23, 59, 0))


@pytest.fixture
def metered(tmp_path):
    """Makes meters in one home, on drivers whose turns the test takes by hand."""
    with contextlib.ExitStack() as stack:

        def make(datagrams_allowed):
            driver = EventLoopDriver(UdpSockets(), Home(tmp_path).open_saved_state("user"))
            stack.callback(driver.close)
            start = driver.now()
            driver.host.unix_offset = LAST_MINUTE_OF_A_YEAR - start
            changes = []
            meter = TrafficMeter(
                driver, Home(tmp_path), "user", datagrams_allowed * DATAGRAM_BYTES, changes.append
            )

            def turn(seconds):
                driver.host.timers.fire_due_timers(start + seconds)
                while driver.host.jobs:
                    job = driver.host.jobs.pop()
                    job.done(job.work(), start + seconds)

            return meter, driver.udp, turn, changes

        yield make


def test_both_directions_count_and_the_new_month_starts_afresh(metered):
    meter, udp, turn, changes = metered(100)
    udp.sent_bytes, udp.received_bytes = 50 * DATAGRAM_BYTES, 49 * DATAGRAM_BYTES
    turn(15)
    assert not meter.spent
    udp.received_bytes += DATAGRAM_BYTES
    turn(16)
    assert meter.spent
    assert meter.quota_renews_in_s(changes[0]) == pytest.approx(44)
    turn(61)
    assert (meter.spent, meter.bytes_used_this_month, len(changes)) == (False, 0, 2)


def test_a_gateway_keeps_a_tenth_of_its_limit_for_takedowns(metered):
    meter, udp, turn, changes = metered(100)
    meter.keeps_reserve, states = lambda: True, []
    for second, datagrams in enumerate([89, 90, 99, 100], 1):
        udp.sent_bytes = datagrams * DATAGRAM_BYTES
        turn(second)
        states.append((meter.spent, meter.is_in_reserve))
    assert states == [(False, False), (True, True), (True, True), (True, False)] and len(changes) == 2


def test_the_count_outlasts_a_restart_and_is_shared_between_processes(metered):
    first, first_udp, first_turn, _ = metered(100)
    second, second_udp, second_turn, _ = metered(100)
    first_udp.sent_bytes = second_udp.sent_bytes = 60 * DATAGRAM_BYTES
    first_turn(15)
    second_turn(15)
    second_turn(16)
    assert second.spent
    first_udp.sent_bytes += 5 * DATAGRAM_BYTES
    first.close()
    restarted, *_ = metered(100)
    assert restarted.spent
    assert restarted.bytes_used_this_month == 125 * DATAGRAM_BYTES


def test_a_datagram_counts_as_its_real_size_in_both_directions(metered):
    meter, udp, *_ = metered(100)
    descriptor, ours = next(each for each in udp.sockets.items() if each[1].family == socket.AF_INET)
    address = "127.0.0.1", ours.getsockname()[1]
    udp.send([(bytes(size), address) for size in (0, 0, 100, 1232)], Counter())
    while udp.received < 4:
        udp.receive(descriptor)
    assert meter.bytes_sent == meter.bytes_received == 48 + 48 + 148 + 1280


def test_a_count_that_can_be_read_but_not_written_still_holds(metered, monkeypatch):
    first, udp, *_ = metered(100)
    udp.sent_bytes = 100 * DATAGRAM_BYTES
    first.close()
    monkeypatch.setattr(
        system, "open_sqlite_database", lambda path: sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)
    )
    restarted, udp, turn, changes = metered(100)
    assert restarted.spent
    udp.received_bytes = 7
    turn(15)
    turn(30)
    assert restarted.bytes_used_this_month == 100 * DATAGRAM_BYTES + 7 and not changes


def refuse_writes(monkeypatch):
    def open_to_read(path, **_):
        return sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)

    monkeypatch.setattr(system, "open_sqlite_database", open_to_read)


@pytest.mark.parametrize("ending", ["closed", "killed"])
def test_traffic_on_a_full_disk_outlasts_restarts_but_not_the_month(metered, monkeypatch, tmp_path, ending):
    metered(100)
    sizes = {file: file.stat().st_size for file in tmp_path.iterdir()}
    with monkeypatch.context() as patch:
        refuse_writes(patch)
        for run in range(3):
            meter, udp, turn, _ = metered(100)
            assert meter.bytes_used_this_month == run * 40 * DATAGRAM_BYTES
            udp.sent_bytes = 40 * DATAGRAM_BYTES
            meter.close() if ending == "closed" else turn(15)
        assert sizes == {file: file.stat().st_size for file in tmp_path.iterdir()}
    assert metered(100)[0].bytes_used_this_month == 120 * DATAGRAM_BYTES
    monkeypatch.setattr(TrafficMeter, "_month_at", lambda *_: 12 * 2031)
    assert metered(100)[0].bytes_used_this_month == 0


def test_every_commands_traffic_on_a_full_disk_counts_once_when_there_is_room_again(metered, monkeypatch):
    commands = metered(1000), metered(1000)
    with monkeypatch.context() as patch:
        refuse_writes(patch)
        for _, udp, turn, _ in commands:
            udp.sent_bytes = 40 * DATAGRAM_BYTES
            turn(15)
    metered(1000)[0].close()
    for meter, udp, turn, _ in commands:
        udp.sent_bytes += DATAGRAM_BYTES
        turn(30)
        meter.close()
    assert metered(1000)[0].bytes_used_this_month == 82 * DATAGRAM_BYTES


@open_bug("unwritable_usage_file_renews_quota")
def test_traffic_outlasts_a_restart_on_a_disk_that_refuses_even_to_overwrite(metered, monkeypatch):
    meter, udp, *_ = metered(100)
    refuse_writes(monkeypatch)
    monkeypatch.setattr(DiskReserve, "save", lambda *_: False)
    udp.sent_bytes = 100 * DATAGRAM_BYTES
    meter.close()
    assert metered(100)[0].spent


def with_another_total(change):
    def damage(content):
        total = (100 * DATAGRAM_BYTES).to_bytes(3)
        assert content.count(total) == 1
        return content.replace(total, (100 * DATAGRAM_BYTES ^ change).to_bytes(3))

    return damage


@pytest.mark.parametrize(
    "damage",
    [lambda _: b"", lambda _: b"junk" * 999, with_another_total(1 << 16), with_another_total(1 << 22)],
    ids=["emptied", "overwritten", "lowered", "raised"],
)
@pytest.mark.parametrize("while_running", [False, True])
def test_damage_to_the_usage_file_neither_renews_nor_spends_the_quota(
    metered, tmp_path, damage, while_running
):
    meter, udp, turn, _ = metered(100)
    udp.sent_bytes = 100 * DATAGRAM_BYTES
    turn(15)
    (path := tmp_path / "user-usage.db").write_bytes(damage(path.read_bytes()))
    if while_running:
        turn(30)
        turn(45)
        assert meter.bytes_used_this_month == 100 * DATAGRAM_BYTES
    meter._driver.stop(0)
    meter._driver.run(SimpleNamespace(receive=None), embedded=True)  # This saves the node's state.
    assert metered(100)[0].bytes_used_this_month == 100 * DATAGRAM_BYTES


def test_an_earlier_release_may_add_to_the_total(metered, tmp_path):
    metered(100)
    with contextlib.closing(sqlite3.connect(tmp_path / "user-usage.db")) as database, database:
        database.execute("UPDATE usage SET bytes = bytes + 500")
    assert metered(100)[0].bytes_used_this_month == 500


def test_a_datagram_that_is_longer_than_a_cell_counts_in_full(metered):
    meter, udp, *_ = metered(100)
    descriptor, ours = next(each for each in udp.sockets.items() if each[1].family == socket.AF_INET)
    udp.send([(bytes(9000), ("127.0.0.1", ours.getsockname()[1]))], Counter())
    while not udp.received:
        udp.receive(descriptor)
    assert meter.bytes_received == meter.bytes_sent


@pytest.mark.parametrize("datagrams", [10, 100])
def test_commands_that_are_killed_within_seconds_do_not_renew_the_limit(metered, datagrams):
    for _ in range(100 // datagrams):
        meter, udp, turn, _ = metered(100)
        assert not meter.spent
        udp.received_bytes = datagrams * DATAGRAM_BYTES
        turn(1)
    assert metered(100)[0].spent


def test_commands_that_run_at_once_soon_hear_of_each_other(metered):
    commands = [metered(100) for _ in range(4)]
    for second in range(1, 10):
        for meter, udp, turn, _ in commands:
            udp.received_bytes += 0 if meter.spent else 5 * DATAGRAM_BYTES
            turn(second)
    assert sum(udp.received_bytes for _, udp, *_ in commands) <= (100 + 2 * 4 * 5) * DATAGRAM_BYTES


def test_a_count_that_cannot_be_saved_is_not_tried_at_every_check(metered, monkeypatch):
    _, udp, turn, _ = metered(100)
    monkeypatch.setattr(system, "open_sqlite_database", Mock(side_effect=OSError))
    monkeypatch.setattr(traffic_meter.log, "warning", warning := Mock())
    udp.received_bytes = 50 * DATAGRAM_BYTES
    for second in range(1, 10):
        turn(second)
    assert warning.call_count == 1


def test_very_many_crashes_do_not_add_up(metered):
    for _ in range(3):
        _, udp, turn, _ = metered(1000)
        udp.received_bytes = 5 * DATAGRAM_BYTES
        turn(1)
    assert metered(1000)[0].bytes_used_this_month >= 15 * DATAGRAM_BYTES


def test_a_node_that_has_run_for_a_while_saves_only_every_ten_seconds(metered, monkeypatch):
    _, udp, turn, _ = metered(10**9)
    udp.received_bytes = 10_000 * DATAGRAM_BYTES
    turn(1)
    monkeypatch.setattr(traffic_meter, "_add", add := Mock(wraps=traffic_meter._add))
    for second in range(2, 32):
        udp.received_bytes += 5 * DATAGRAM_BYTES
        turn(second)
    assert add.call_count == 3


def test_a_steady_transfer_stops_at_its_limit_and_not_half_a_second_later(metered):
    meter, udp, turn, _ = metered(1100)
    for millisecond in range(2000):
        udp.received_bytes += DATAGRAM_BYTES * (not meter.spent)
        turn(millisecond / 1000)
    assert 1100 <= meter.bytes_used_this_month / DATAGRAM_BYTES <= 1110


@open_bug("monthly_limit_forgets_ten_seconds")
def test_a_crash_between_two_checks_forgets_nothing(metered):
    _, udp, turn, _ = metered(1000)
    for tenth in range(10):
        udp.received_bytes += 10 * DATAGRAM_BYTES
        turn(tenth / 10)
    assert metered(1000)[0].bytes_used_this_month >= udp.received_bytes


def test_a_limit_that_is_set_while_the_meter_rests_is_checked_at_once(metered):
    meter, udp, turn, _ = metered(100)
    start = meter._checked[0]
    meter.set_limit(None, start)
    turn(1)
    meter.set_limit(100 * DATAGRAM_BYTES, start + 2)
    udp.sent_bytes = 100 * DATAGRAM_BYTES
    turn(3)
    assert meter.spent
