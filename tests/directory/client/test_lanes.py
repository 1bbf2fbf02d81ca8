"""A seeder's lanes, and when guards and middles are drawn again."""

from collections import Counter
from dataclasses import replace

import pytest

from lab import MBIT
from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.client.lanes import LANE_STAYS_WARM_S, MAX_SECRET_DELAY_S
from lanternfish.directory.periods import DAY, HOUR
from lanternfish.directory.records import FAMILY_ID_SIZE

RELAYS = [fake_relay(number) for number in range(200)]


def seeder_over(relays, side=Side.SEED, **options):
    reader = OfflineDirectoryClient(relays, **options)
    return reader, PathSelector(reader.host, reader.directory_client, side)


def lanes(paths, now):
    """The middle and the delay of each guard in use."""
    chosen = [paths.path_from_guard(guard, now) for guard in paths.refresh_guards(now)]
    return {path[0]: (path[1], paths.secret_delay_s(path)) for path in chosen}


def without(relays, gone):
    return [relay for relay in relays if relay not in gone]


def test_each_guard_has_its_own_middle_and_delay_and_they_survive_a_restart():
    reader, paths = seeder_over(RELAYS)
    before = lanes(paths, 0)
    assert {paths.choose_path(0)[:2] for _ in range(200)} == {
        (g, middle) for g, (middle, _) in before.items()
    }
    assert len({*before, *(middle for middle, _ in before.values())}) == 6
    assert len({delay for _, delay in before.values() if 0 < delay < MAX_SECRET_DELAY_S}) == 3
    assert lanes(seeder_over(RELAYS, seed=2, memory=reader.host.unsaved)[1], 30 * DAY) == before


def test_a_middle_that_is_flooded_off_the_list_is_waited_for_and_then_replaced_under_the_same_guard():
    reader, paths = seeder_over(RELAYS)
    before = lanes(paths, 0)
    guard, (middle, delay) = next(iter(before.items()))
    reader.publish(without(RELAYS, [middle]))
    assert len(paths.refresh_guards(1)) == 3 and guard not in paths.refresh_guards(1) + paths.refresh_guards(
        23 * HOUR
    )
    reader.publish(RELAYS)
    assert lanes(paths, DAY) == before
    reader.publish(without(RELAYS, [middle]))
    paths.refresh_guards(2 * DAY)
    new_middle, new_delay = lanes(paths, 3 * DAY + 1)[guard]
    assert new_middle != middle and new_delay != delay


def test_flooding_every_visible_middle_off_the_list_draws_nothing_until_too_few_lanes_are_left():
    reader, paths = seeder_over(RELAYS)
    paths.refresh_guards(0)
    drawn = {lane.middle_id for lane in paths._lanes.by_guard.values()}
    gone = [middle for middle, _ in lanes(paths, 0).values()]
    reader.publish(without(RELAYS, gone))
    stand_ins = [middle for middle, _ in lanes(paths, 1).values()]
    assert len(stand_ins) == 3 and {middle.id for middle in gone + stand_ins} == drawn
    reader.publish(without(RELAYS, gone + stand_ins))
    assert len(lanes(paths, 2)) == 3


def test_a_strangers_circuit_takes_only_a_warm_lane():
    _, paths = seeder_over(RELAYS)
    assert paths.path_to_rendezvous(RELAYS[0], 0) is None
    tested = paths.choose_path(0)
    paths.on_circuit_opened(tested, 0)
    assert {paths.path_to_rendezvous(RELAYS[0], 1)[:2] for _ in range(20)} == {tested[:2]}
    assert paths.path_to_rendezvous(RELAYS[0], LANE_STAYS_WARM_S + 1) is None


def test_naming_a_resting_guard_as_the_rendezvous_point_does_not_bring_its_lane_back():
    _, paths = seeder_over(RELAYS)
    resting, other, _ = paths.refresh_guards(0)
    paths.on_lane_failed(resting, 0)
    paths.on_circuit_opened((*paths.path_from_guard(other, 1)[:2], resting), 1)
    assert resting not in paths.refresh_guards(2)


def test_a_lane_whose_circuits_are_slower_gets_fewer_new_ones():
    _, paths = seeder_over(RELAYS)
    guards = paths.refresh_guards(0)
    for guard in guards:
        paths.on_circuit_opened(paths.path_from_guard(guard, 0), 0)
    for guard, rate in zip(guards, (50, 100), strict=False):
        paths.on_rate_measured(paths.path_from_guard(guard, 0), rate, 0)
    busy = Counter()
    for _ in range(90):
        busy.update(relay.id for relay in paths.path_to_rendezvous(RELAYS[0], 0, busy)[:2])
    assert [busy[guard.id] for guard in guards] == pytest.approx([10, 40, 40], abs=5)


def spread(paths, circuits=140):
    busy = Counter()
    for _ in range(circuits):
        busy.update(relay.id for relay in paths.choose_path(0, busy=busy)[:2])
    return [busy[guard.id] for guard in sorted(paths.refresh_guards(0), key=lambda guard: guard.key)]


@pytest.mark.parametrize("error", [0.8, 1, 1.3])
def test_circuits_are_spread_by_each_lanes_slower_relay_but_do_not_show_a_guards_exact_capacity(error):
    guards = sorted((fake_relay(n, Side.SEED) for n in range(3)), key=lambda guard: guard.key)
    guards = [
        replace(g, capacity=int(2**power * error)) for g, power in zip(guards, (20, 21, 25), strict=True)
    ]
    _, paths = seeder_over(guards + [fake_relay(n, Side.DOWNLOAD, 2**22) for n in range(10, 30)])
    assert spread(paths) == pytest.approx([20, 40, 80], abs=6)


@pytest.mark.parametrize("side", Side)
def test_a_short_absence_of_two_guards_draws_no_others(side):
    reader, paths = seeder_over(RELAYS, side)
    guards = paths.refresh_guards(0)
    sample = list(paths._guard_sample.members)
    reader.publish(without(RELAYS, guards[:2]))
    for now in 1, 23 * HOUR:
        paths.refresh_guards(now)
        assert paths._guard_sample.members == sample[2:]
    paths.refresh_guards(DAY + 2)
    assert len(paths._guard_sample.members) == 6
    reader.publish(RELAYS)
    assert paths.refresh_guards(DAY + 3) == guards


@pytest.mark.parametrize("side", Side)
@pytest.mark.parametrize("restart", [False, True])
def test_slow_guards_and_middles_are_drawn_again_when_the_capacity_returns_under_new_keys(side, restart):
    slow = [fake_relay(n, capacity=5 * MBIT) for n in range(40)]
    reader, paths = seeder_over(slow + [fake_relay(n, capacity=100 * MBIT) for n in range(100, 124)], side)
    paths.refresh_guards(0)
    reader.publish(slow)
    assert all(relay in slow for relay in paths.choose_path(DAY)[:2])
    relays = slow + [fake_relay(n, capacity=100 * MBIT) for n in range(200, 224)]
    reader.publish(relays)
    if restart:
        reader, paths = seeder_over(relays, side, memory=reader.host.unsaved)
        reader.publish(relays, at=DAY + 60)
    lasting = 2 if side is Side.SEED else 1
    assert not any(relay in slow for _ in range(20) for relay in paths.choose_path(DAY + 60)[:lasting])


def first_guards(relays, seeders=300):
    return Counter(seeder_over(relays, seed=seed)[1].refresh_guards(0)[0] for seed in range(seeders))


def test_one_address_is_drawn_as_a_seeders_guard_no_more_often_for_being_very_fast():
    address = "99.0.0.1"
    hoarder = [fake_relay(n, Side.SEED, 240 * MBIT, address=(address, n)) for n in (901, 902)]
    drawn = first_guards(hoarder + [fake_relay(n, capacity=80 * MBIT) for n in range(18)])
    assert sum(drawn[relay] for relay in hoarder) / drawn.total() == pytest.approx(1 / 10, abs=0.05)


def test_the_few_relays_that_last_do_not_become_everybodys_guards():
    drawn = first_guards([fake_relay(n, stable=n < 14) for n in range(200)], seeders=100)
    assert sum(count for relay, count in drawn.items() if relay.stable) < 20


def test_a_third_of_the_capacity_leaving_and_returning_draws_nothing():
    reader, paths = seeder_over(RELAYS)
    before = lanes(paths, 0)
    ours = [*paths._guard_sample.members, *paths._lane_middles.values()]
    for hour in range(1, 10):
        reader.publish(without(RELAYS, without(RELAYS, ours)[: 66 * (hour % 2)]))
        assert lanes(paths, hour * HOUR) == before


def test_nothing_is_drawn_when_the_stable_relays_become_too_few_to_count():
    relays = [fake_relay(n, stable=n < 48) for n in range(400)]
    reader, paths = seeder_over(relays)
    before = lanes(paths, 0)
    ours = [*paths._guard_sample.members, *paths._lane_middles.values()]
    reader.publish(without(relays, without(relays[:48], ours)[:20]))
    assert lanes(paths, HOUR) == before


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("relation", ["family", "subnet"])
def test_a_lane_whose_relays_become_related_is_not_used_and_later_gets_a_new_middle(relation, restart):
    reader, paths = seeder_over(RELAYS)
    guard, (middle, _) = next(iter(lanes(paths, 0).items()))
    changed = [replace(relay, family=bytes(range(FAMILY_ID_SIZE))) for relay in (guard, middle)]
    if relation == "subnet":
        changed = [guard, replace(middle, address=(guard.address[0], 1))]
    relays = without(RELAYS, [guard, middle]) + changed
    if restart:
        reader, paths = seeder_over(relays, memory=reader.host.unsaved)
    reader.publish(relays)
    assert len(lanes(paths, 20)) == 3 and changed[0] not in lanes(paths, 20)
    assert paths.path_from_guard(changed[0], 20) is None
    assert lanes(paths, DAY + 40)[changed[0]][0].id != middle.id


@pytest.mark.parametrize("side", Side)
def test_a_relay_with_most_of_the_capacity_may_leave_every_night(side):
    fast = fake_relay(900, side, 240 * MBIT)
    slow = [fake_relay(number, capacity=2 * MBIT) for number in range(40)]
    reader, paths = seeder_over([fast, *slow], side)
    before = paths.sampled_guards(0), dict(paths._lane_middles)
    for night in range(1, 5):
        reader.publish(slow, at=night * DAY)
        paths.sampled_guards(night * DAY)
        reader.publish([fast, *slow], at=night * DAY + 8 * HOUR)
        assert (paths.sampled_guards(night * DAY + 8 * HOUR), paths._lane_middles) == before
