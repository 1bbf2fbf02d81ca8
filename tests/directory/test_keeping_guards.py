"""Only the signed list and their term replace guards, and a user whose guards answer needs no authority."""

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import (
    Federation,
    OfflineDirectoryClient,
    advance_wall_clocks,
    directory_client,
    fake_relay,
    key_of,
)
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import DAY, HOUR, MINUTE

RELAYS = [fake_relay(number) for number in range(200)]
YEAR = 365 * DAY


def seeder():
    node = OfflineDirectoryClient(RELAYS)
    return node, PathSelector(node.host, node.directory_client, Side.SEED)


def production(relays: int, up: float = 2 * MBIT) -> Federation:
    federation = Federation(1, Weather(rtt=0.1), relays=0, testing=False)
    for _ in range(relays):
        federation.relay(up)
    return federation.settled(HOUR)


def capacities(federation):
    return [relay.capacity for relay in directory_client(federation.c).current.relays]


@pytest.mark.parametrize("error", [YEAR, -YEAR])
def test_a_slip_of_the_users_clock_replaces_no_guard_and_no_middle(error):
    node, paths = seeder()
    before = paths.lanes_in_use(0)
    for slip in range(1, 7):
        node.host.unix_offset += error if slip % 2 else -error
        assert paths.lanes_in_use(slip * MINUTE) == before


def test_a_slip_of_the_authorities_clocks_replaces_no_guard():
    node, paths = seeder()
    before = paths.refresh_guards(0)
    for minute, date in enumerate([YEAR, 2 * MINUTE], 1):
        node.publish(RELAYS, at=date)
        assert paths.refresh_guards(minute * MINUTE) == before


@pytest.mark.parametrize("error", [0, YEAR, -YEAR])
@pytest.mark.parametrize("corrected", [False, True])
def test_guards_that_were_drawn_under_any_clock_serve_at_least_forty_days(error, corrected):
    node, paths = seeder()
    node.host.unix_offset += error
    before = paths.sampled_guards(0)
    node.host.unix_offset -= error * corrected
    for day in 1, 39:
        node.publish(RELAYS, at=day * DAY)
        assert paths.sampled_guards(day * DAY) == before
    node.publish(RELAYS, at=122 * DAY)
    assert len(set(paths.sampled_guards(122 * DAY)) & set(before)) < 3


def test_a_user_who_wakes_after_two_days_asks_only_its_guards():
    federation = production(4)
    users = [federation.user(Side.SEED) for _ in range(6)]
    federation.sim.run(MINUTE)
    seen = set()
    federation.sim.taps.append(lambda sender, to, *_: seen.add(to) if sender in users else None)
    advance_wall_clocks(federation.sim, 2 * DAY)
    for user in users:
        directory_client(user).rounds.refresh_soon(federation.sim.now)
    federation.sim.run(40 * MINUTE)
    assert seen and seen <= {relay.address for relay in federation.relays}


@pytest.mark.parametrize("trouble", ["its own line", "its first three guards"])
def test_a_user_who_has_heard_nothing_asks_no_authority_once_some_guard_answers(trouble):
    federation = Federation(1, Weather(rtt=0.1), relays=12).settled()
    sim, user = federation.sim, federation.user(Side.SEED)
    sim.run(10)
    client, seen = directory_client(user), set()
    if trouble == "its own line":
        user.cut()
        # The line returns in the pause before a round in which the authorities are due to be asked.
        sim.run_until(lambda: client.connectivity.silent_rounds == 2, MINUTE)
        user.heal()
    else:
        dead = {guard.address for guard in user.node.circuit_manager(Side.SEED).paths.refresh_guards(sim.now)}
        sim.taps.append(lambda sender, to, *_: not (sender is user and to in dead))
    sim.taps.append(lambda sender, to, *_: seen.add(to) if sender is user else None)
    sim.run(MINUTE)
    assert seen <= {relay.address for relay in federation.relays}
    assert client.status(sim.now)["age_s"] < 30


def test_authorities_that_are_offline_do_not_blame_the_relays_for_their_bandwidth_tests():
    federation = Federation(1, Weather(rtt=0.1)).settled()
    federation.sim.run(MINUTE)
    history = federation.a.node.authority.reachability.history
    before = [history[key_of(relay)].burst for relay in federation.relays]
    federation.a.cut()
    for rating in federation.a.node.authority.reachability._scanner._rated:
        rating.timer.set(federation.sim.now)
    federation.sim.run(5 * MINUTE)
    assert all(before) and [history[key_of(relay)].burst for relay in federation.relays] == before


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_authorities_that_lose_their_ratings_start_from_the_list(disk):
    federation = production(3, 50 * MBIT)
    sim, authorities = federation.sim, (federation.a, federation.b, federation.c)

    def rate(mbit):
        for authority in authorities:
            authority.node.scanner._timer.cancel()  # Real test downloads would only make the test slow.
            for relay in federation.relays:
                entry = authority.node.authority.reachability.history[key_of(relay)]
                entry.sustained, entry.weighted_uptime = int(mbit * MBIT), 8 * DAY

    rate(20)
    sim.run(61 * MINUTE if disk == "old" else 0)
    backups = [dict(authority.memory) if disk == "old" else {} for authority in authorities]
    rate(100)
    advance_wall_clocks(sim, 30 * DAY)
    signed_at = directory_client(federation.c).consensus.serial
    sim.run_until(lambda: directory_client(federation.c).consensus.serial > signed_at + DAY, 2 * HOUR, step=1)
    sim.run(20 * MINUTE)
    before = capacities(federation)
    assert min(before) > 40 * MBIT
    for authority, backup in zip(authorities[:2], backups, strict=False):
        authority.wipe()
        authority.memory = backup
        authority.restart()
        sim.run(30 * MINUTE)
    assert capacities(federation) == before


def test_a_restart_while_lists_are_dated_a_year_too_early_replaces_no_guard():
    federation = Federation(1, Weather(rtt=0.1), relays=8).settled()
    sim, user = federation.sim, federation.user(Side.SEED)
    sim.run(30)
    right, before = directory_client(user).current.serial, user.host.load_saved_value("entries-seed")
    for error in -YEAR, YEAR:
        for authority in federation.a, federation.b, federation.c:
            authority.host.unix_offset += error
        sim.run(MINUTE)
        user.restart()
        sim.run(MINUTE)
        assert (directory_client(user).current.serial < right) == (error < 0)
    assert user.host.load_saved_value("entries-seed") == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dead line looks the same as dead guards")
def test_a_user_whose_line_returns_while_it_is_asking_the_authorities_reaches_none_of_them():
    federation = Federation(1, Weather(rtt=0.1), relays=12).settled()
    sim, user = federation.sim, federation.user(Side.SEED)
    sim.run(10)
    user.cut()
    sim.run_until(lambda: directory_client(user).rounds._at_authorities, 5 * MINUTE)
    user.heal()
    seen = set()
    sim.taps.append(lambda sender, to, *_: seen.add(to) if sender is user else None)
    sim.run(MINUTE)
    assert seen <= {relay.address for relay in federation.relays}
