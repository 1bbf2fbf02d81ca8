"""Guards, and the rules and weights of path choice."""

from collections import Counter
from dataclasses import replace
from itertools import combinations
from random import Random

import pytest

from lab import MBIT
from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lanternfish.directory import RelayList, Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.client.guards import INITIAL_GUARD_BACKOFF_S
from lanternfish.directory.client.weights import PathWeights
from lanternfish.directory.periods import DAY, HOUR
from lanternfish.directory.relays import SETTLING_S, STABLE_SINCE_EXTENSION_TYPE

RELAYS = [fake_relay(number) for number in range(60)]


def paths_over(relays, side=Side.DOWNLOAD, **options):
    reader = OfflineDirectoryClient(relays, **options)
    return reader, PathSelector(reader.host, reader.directory_client, side)


def test_three_relays_are_enough_for_a_public_seeder():
    seed, download, other = relays = [fake_relay(1), fake_relay(2), fake_relay(3)]
    _, paths = paths_over(relays)
    paths.on_relay_failed(seed, 0)
    paths.on_guard_failed(download, 0)
    assert paths.choose_path(0, last_side=Side.SEED) in [(download, seed, other), (download, other, seed)]
    assert paths.choose_path(0, last=download) is None
    assert paths_over(relays, Side.SEED)[1].choose_path(0, last=seed) == (other, download, seed)


@pytest.mark.parametrize("side", Side)
def test_no_path_repeats_a_relay_family_or_subnet(side):
    relays = [
        fake_relay(
            n,
            address=(f"40.{n % 7}.{n}.1", 7),
            family=bytes([n % 6]) * 8 if n < 12 else b"",
            address6=(f"2600:{n % 5}:{n}::1", 7) if n % 3 else None,
        )
        for n in range(30)
    ]
    for seed in range(10):
        _, paths = paths_over(relays, side, seed=seed)
        chosen = [paths.choose_path(0, last=last) for last in relays + [None] * 30]
        assert sum(map(bool, chosen)) > 50
        for path in filter(None, chosen):
            assert path[0].side is side
            for one, other in combinations(path, 2):
                assert one.address[0][:5] != other.address[0][:5]
                assert not one.family or one.family != other.family
                assert not (one.address6 and other.address6) or one.address6[0][:7] != other.address6[0][:7]


def test_guards_are_fast_and_stable_and_survive_a_restart():
    relays = [fake_relay(n, capacity=(50 if n < 24 else 1) * MBIT, stable=n >= 8) for n in range(60)]
    for seed in range(20):
        reader, paths = paths_over(relays, seed=seed)
        guards = paths.refresh_guards(0)
        assert len(guards) == 3 and all(guard in relays[8:24] for guard in guards)
        assert paths_over(relays, seed=seed + 1, memory=reader.host.unsaved)[1].refresh_guards(DAY) == guards


def test_circuits_are_spread_over_the_guards_by_the_square_root_of_capacity():
    guards = [fake_relay(n, Side.DOWNLOAD, n**2 * 10 * MBIT) for n in (1, 2, 3)]
    _, paths = paths_over(guards + [fake_relay(n, Side.SEED) for n in range(10, 30)])
    busy = Counter()
    for _ in range(60):
        busy.update(relay.id for relay in paths.choose_path(0, last_side=Side.SEED, busy=busy))
    assert [busy[guard.id] for guard in guards] == pytest.approx([10, 20, 30], abs=2)


def test_a_very_fast_relay_keeps_as_large_a_part_of_its_capacity_for_other_positions_as_a_fast_one():
    relays = [fake_relay(n, (Side.DOWNLOAD, Side.SEED)[n % 2], 20 * MBIT) for n in range(20)]
    very_fast = fake_relay(20, Side.DOWNLOAD, 150 * MBIT)
    weights = PathWeights(RelayList(0, (*relays, very_fast)))
    parts = [weights.spare_capacity(relay) / relay.capacity for relay in (relays[0], very_fast)]
    assert parts[0] == pytest.approx(parts[1])


def test_guards_and_lanes_together_reserve_three_fifths_of_the_relays_capacity():
    relays = [fake_relay(n, (Side.DOWNLOAD, Side.SEED)[n % 2], 20 * MBIT) for n in range(20)]
    weights = PathWeights(RelayList(0, relays))
    assert sum(map(weights.spare_capacity, relays)) == pytest.approx(weights.capacity * 2 / 5)


@pytest.mark.parametrize("network_age", [1000, 10 * SETTLING_S])
def test_a_newcomer_serves_other_positions_until_users_have_had_time_to_draw_it_as_a_guard(network_age):
    old, *others = (fake_relay(n, (Side.DOWNLOAD, Side.SEED)[n % 2], 20 * MBIT) for n in range(40))
    serial, parts = 2_000_000_000, []
    for seniority in 0, 0.5, 1:
        since = serial - int(seniority * min(network_age, SETTLING_S))
        new = replace(old, extensions=old.extensions | {STABLE_SINCE_EXTENSION_TYPE: since.to_bytes(5)})
        weights = PathWeights(RelayList(serial, [new, *others], founded=serial - network_age))
        assert sum(map(weights.spare_capacity, [new, *others])) == pytest.approx(weights.capacity * 2 / 5)
        parts.append(weights.spare_capacity(new) / new.capacity)
    assert parts == pytest.approx([1, 0.85, 0.4], abs=0.01)


def test_a_relay_that_has_many_of_our_circuits_is_seldom_drawn_for_another():
    relays = [fake_relay(n, (Side.DOWNLOAD, Side.SEED)[n % 2]) for n in range(12)]
    _, paths = paths_over(relays)
    drawn = Counter(
        paths.choose_path(0, last_side=Side.SEED, busy={relays[1].id: 6})[1].id for _ in range(1000)
    )
    assert drawn[relays[1].id] < drawn[relays[3].id] / 4


def test_a_dead_guard_is_stood_in_for_as_soon_as_anybody_else_answers_and_returns_after_a_test():
    _, paths = paths_over(RELAYS)
    dead, *others = guards = paths.refresh_guards(0)
    paths.on_guard_failed(dead, 1)
    assert paths.refresh_guards(1) == others
    paths.on_circuit_opened(others[:1], 1.3)
    assert len(paths.refresh_guards(1.3)) == 3 and dead not in paths.refresh_guards(1.3)
    assert paths.guards.links_to_test(2) == [] and paths.guards.links_to_test(
        later := 2 + INITIAL_GUARD_BACKOFF_S
    ) == [dead]
    assert dead not in paths.refresh_guards(later)
    paths.guards.on_link_answered(dead.id)
    assert paths.refresh_guards(later) == guards


def test_an_outage_of_our_own_brings_in_no_stand_in():
    _, paths = paths_over(RELAYS)
    guards = paths.refresh_guards(0)
    for guard in guards:
        paths.on_guard_failed(guard, 1)
    assert paths.refresh_guards(60) == guards
    paths.on_circuit_opened(guards[1:2], 60)
    assert paths.refresh_guards(61) == guards


def test_when_all_three_die_at_once_the_stand_ins_get_their_turn():
    _, paths = paths_over(RELAYS)
    guards = paths.refresh_guards(0)
    for guard in guards:
        paths.on_guard_failed(guard, 1)
    paths.guards.on_any_node_answered(paths.guards.witnesses[0].address, 2)
    assert len(set(paths.refresh_guards(2)) - set(guards)) == 3


def test_a_month_of_broken_links_herds_a_seeder_nowhere():
    _, paths = paths_over(RELAYS, Side.SEED)
    random, lanes = Random(1), set()
    for now in range(0, 30 * DAY, HOUR):
        for second in range(now, now + 40, 10):
            guard, middle, last = paths.choose_path(second)
            lanes.add((guard, middle))
            random.choice([paths.on_guard_failed, paths.on_lane_failed, paths.on_failure_beyond_guard])(
                guard, second
            )
            paths.on_relay_failed(middle, second)
            paths.on_circuit_opened([last], second)
    assert len(lanes) == len({guard for guard, _ in lanes}) == 6


def test_even_delisting_draws_new_guards_only_slowly():
    relays = [fake_relay(number) for number in range(400)]
    reader, paths = paths_over(relays)
    seen = set()
    for now in range(0, DAY, 600):
        seen.update(paths.refresh_guards(now))
        reader.publish(relay for relay in relays if relay not in seen)
    assert 20 <= len(seen) <= 24  # two samples saved up, and one draw every two hours


def test_a_guard_that_turns_up_on_the_other_side_is_never_used():
    reader, paths = paths_over(RELAYS)
    turncoat = paths.refresh_guards(0)[0]
    reader.publish(replace(relay, side=Side.SEED) if relay == turncoat else relay for relay in RELAYS)
    assert turncoat.id not in [guard.id for guard in paths.refresh_guards(1)]


def test_a_seeder_chooses_the_same_hops_whichever_rendezvous_point_is_named():
    def towards(rendezvous_point):
        _, paths = paths_over(RELAYS, Side.SEED)
        for guard in paths.refresh_guards(0):
            paths.on_circuit_opened(paths.path_from_guard(guard, 0), 0)
        return paths.path_to_rendezvous(rendezvous_point, 0)

    own = towards(RELAYS[0])[:2]
    for rendezvous_point in own:
        assert towards(rendezvous_point) == (*own, rendezvous_point)


def test_a_doubt_lowers_a_relays_chance_and_fades():
    _, paths = paths_over(RELAYS[:4])

    def chance(now):
        return sum(paths.pick_relay(now, side=None) == RELAYS[0] for _ in range(1000))

    before = chance(0)
    paths.penalise_relay(RELAYS[0], 0)
    assert chance(0) < before * 0.6
    assert chance(120) > before * 0.8


def test_fast_guards_come_back_after_an_outage_in_which_slow_ones_stood_in():
    relays = [fake_relay(n, capacity=(100 if n < 24 else 5) * MBIT) for n in range(80)]
    reader, paths = paths_over(relays)
    fast = paths.refresh_guards(0)
    for guard in fast:
        paths.on_guard_failed(guard, 1)
    reader.publish(relays[24:])
    for now in range(10, DAY, HOUR):
        slow = paths.refresh_guards(now)
    assert len(slow) == 3 and all(guard.capacity == 5 * MBIT for guard in slow)
    reader.publish(relays)
    assert paths.refresh_guards(DAY) == fast


def test_without_ipv4_a_user_enters_only_through_second_addresses():
    relays = [fake_relay(n, address6=(f"2600:{n}::1", 7) if n < 10 else None) for n in range(60)]
    _, paths = paths_over(relays, has_ipv4=False)
    assert all(paths.choose_path(0)[0].address[0].startswith("2600:") for _ in range(20))
