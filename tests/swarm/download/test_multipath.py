"""The controller alone. Each test fails without one rule: see journal/rules-off.md."""

from collections import Counter
from random import Random

import pytest

from lanternfish.swarm.download.multipath import MultipathController, target_claim, target_connection_count
from lanternfish.swarm.download.peer_queue import PeerQueue
from lanternfish.swarm.download.tuning import DEFAULT_MULTIPATH_PARAMETERS

FAR = 1_000_000  # chunks
INITIAL_SIZE = DEFAULT_MULTIPATH_PARAMETERS.initial_size


@pytest.fixture
def rank():
    random = Random(1)

    def best(multipath, peers, now):
        queue = PeerQueue(multipath, random, on_forgotten=None)
        queue.peers = dict(enumerate(peers))
        return queue.best(False, now)

    return best


def steer(working, chunks_left=FAR, *, backing_off=False) -> MultipathController:
    """The controller after it has watched these connections for ten seconds."""
    multipath = MultipathController(DEFAULT_MULTIPATH_PARAMETERS, 0)
    for step in range(1, 31):
        multipath.update_connection_target(working, chunks_left, backing_off, step / 3)
    return multipath


def test_the_busier_the_relays_the_fewer_connections(connect):
    busy, quiet = (steer([connect(rate) for _ in range(6)], 20_000).size for rate in (10, 80))
    assert busy < INITIAL_SIZE < quiet


def test_the_number_at_most_doubles_before_new_connections_are_measured(connect):
    assert INITIAL_SIZE < steer([connect(150) for _ in range(6)], 20_000).size <= 2 * INITIAL_SIZE


def test_a_nearly_finished_download_keeps_more_connections(connect):
    working = [connect(50) for _ in range(6)]
    assert steer(working, 12_000).size >= 2 * steer(working, 200_000).size


def test_of_two_equal_downloads_the_older_claims_more_but_only_up_to_a_limit():
    new, young, old, older, oldest = (
        target_claim(DEFAULT_MULTIPATH_PARAMETERS, 200, 200_000, age_s) for age_s in (0, 60, 600, 3600, 1e6)
    )
    assert new == young < old < older == oldest


def test_a_large_download_on_full_relays_keeps_two_connections_and_gives_way_on_them(connect):
    multipath = steer([connect(30) for _ in range(2)])
    assert (multipath.size, multipath.mean_weight) == (2, pytest.approx(0.18, abs=0.01))


def test_a_large_download_spreads_its_claim_over_more_paths_while_they_are_fast(connect):
    multipath = steer([connect(300) for _ in range(6)], 10_000 * 900)
    assert multipath.size > INITIAL_SIZE and multipath.mean_weight < 0.5


def test_a_small_download_on_full_relays_opens_the_connections_that_it_can_repay(connect):
    assert INITIAL_SIZE + 2 < steer([connect(25) for _ in range(6)], 4500).size <= 4500 / 400


@pytest.mark.parametrize(("left", "is_kept"), [(1, True), (5, False)])
def test_slow_first_rates_after_losing_most_connections_do_not_lower_their_number(connect, left, is_kept):
    multipath = MultipathController(DEFAULT_MULTIPATH_PARAMETERS, 0)

    def watch(seconds, rate, count=None):
        for second in seconds:
            working = [connect(rate / multipath.size) for _ in range(count or multipath.size)]
            multipath.update_connection_target(working, 20_000, False, second)
        return multipath.size, multipath.mean_weight

    before = watch(range(1, 50), 150)
    watch([50], 150, left)
    assert (watch(range(51, 75), 40) == pytest.approx(before, rel=0.01)) == is_kept
    assert watch(range(75, 120), 40)[0] < before[0] / 2


def grow(connect, rate_with) -> int:
    """Returns the size that a large download reaches, if `rate_with(size)` is its total rate."""
    multipath = MultipathController(DEFAULT_MULTIPATH_PARAMETERS, 0)
    for second in range(1, 60):
        working = [connect(rate_with(multipath.size) / multipath.size) for _ in range(multipath.size)]
        multipath.update_connection_target(working, FAR, False, second)
    return multipath.size


def test_a_fast_download_opens_no_more_connections_once_they_add_no_rate(connect):
    assert grow(connect, lambda size: 30_000) <= 9
    assert 12 <= grow(connect, lambda size: 2000 * min(size, 12)) <= 18
    assert grow(connect, lambda size: 2000 * size) >= DEFAULT_MULTIPATH_PARAMETERS.max_size - 1


def test_sizes_from_200_mb_to_20_gb_are_ordered_and_none_is_left_with_one_connection():
    small, middling, large = (
        target_claim(DEFAULT_MULTIPATH_PARAMETERS, 1000, megabytes * 900) for megabytes in (200, 1000, 20_000)
    )
    assert DEFAULT_MULTIPATH_PARAMETERS.max_size > small > 2 * middling > 3 * large
    counts = [target_connection_count(DEFAULT_MULTIPATH_PARAMETERS, 1000, mb * 900) for mb in (200, 20_000)]
    assert counts[0] == small > counts[1] > large
    assert target_connection_count(DEFAULT_MULTIPATH_PARAMETERS, 20, 20_000 * 900) == 2


def test_a_download_that_is_refused_from_the_start_expects_little_of_a_connection():
    assert steer([], backing_off=True).typical_rate == DEFAULT_MULTIPATH_PARAMETERS.min_connection_rate


def test_peers_that_had_nothing_make_other_unfinished_peers_less_promising(rank, connect, peer):
    seeder, unfinished = peer(), peer(complete=False)
    multipath = steer([connect(50, seeder) for _ in range(6)])
    others = [peer(complete=False) for _ in range(3)]
    assert rank(multipath, [seeder, unfinished], 10)[0] is unfinished
    for other in others:
        other.on_no_wanted_pieces(10)
    assert rank(multipath, [seeder, unfinished, *others], 11)[0] is seeder
    assert rank(multipath, [seeder, unfinished, *others], 100)[0] is not seeder


def test_no_connection_is_added_for_the_last_seconds(connect):
    working = [connect(200) for _ in range(6)]
    assert steer(working, 5000).size == INITIAL_SIZE < steer(working, 15_000).size


def test_no_connection_is_added_for_the_last_few_chunks(connect):
    working = [connect(50) for _ in range(6)]
    assert steer(working, 2500).size == INITIAL_SIZE < steer(working, 10_000).size


def test_on_full_relays_no_spare_circuit_is_built_for_the_last_few_chunks(connect):
    slow, fast = ([connect(rate) for _ in range(6)] for rate in (25, 100))
    assert steer(slow, 2500).spares_wanted == 0
    assert steer(slow, 10_000).spares_wanted == steer(fast, 2500).spares_wanted == 2


def test_while_relays_refuse_circuits_lost_connections_are_not_replaced(connect):
    assert steer([connect(100), connect(100)], backing_off=True).size == 2


def test_the_slowest_connection_is_replaced_now_and_then(connect):
    working = [connect(rate) for rate in (60, 30, 70, 60, 70, 60)]
    multipath = steer(working, 2000)
    multipath.update_connection_target(working, 20_000, False, 10)
    assert multipath.size == len(working) and multipath.wants_new_path(15)
    multipath.on_new_path(15)
    assert not multipath.wants_new_path(16) and multipath.connection_to_drop(working, True, 16) is None
    assert multipath.connection_to_drop([*working, connect(50, new=True)], True, 17) is working[1]


@pytest.mark.parametrize("rate", [20, 60])
def test_a_public_seeder_is_preferred_until_it_is_full(rank, connect, peer, rate):
    public, hidden = peer(public=True), peer()
    working = [connect(rate, public), connect(1.5 * rate, hidden)]
    multipath = steer(working)
    hidden.is_untried = False
    assert all(rank(multipath, [hidden, public], 10)[0] is public for _ in range(50))
    multipath.size = 1
    assert multipath.connection_to_drop(working, True, 10).peer is hidden
    public.full_until = 100
    assert multipath.connection_to_drop(working, True, 10).peer is public


def test_a_hidden_seeder_is_invited_for_comparison_whatever_the_public_one_claims(rank, connect, peer):
    public, hidden = peer(public=True), peer()
    multipath = steer([connect(5, public) for _ in range(3)])
    assert rank(multipath, [public, hidden], 10)[0] is hidden


def test_an_untried_peer_comes_before_a_second_connection_to_a_full_one(rank, connect, peer):
    full, untried = peer(full=True), peer()
    multipath = steer([connect(50, full), *(connect(50) for _ in range(5))], 20_000)
    assert all(rank(multipath, [full, untried], 10)[0] is untried for _ in range(200))


def test_a_peer_with_every_piece_is_tried_first(rank, peer):
    partial, complete = peer(complete=False), peer()
    multipath = MultipathController(DEFAULT_MULTIPATH_PARAMETERS, 0)
    assert sum(rank(multipath, [partial, complete], 0)[0] is complete for _ in range(200)) > 160


def test_downloaders_who_know_the_same_do_not_all_choose_the_same(rank, peer):
    peers = [peer() for _ in range(10)]
    chosen = Counter(
        rank(MultipathController(DEFAULT_MULTIPATH_PARAMETERS, 0), peers, 0)[0] for _ in range(100)
    )
    assert max(chosen.values()) < 30


def test_a_full_peer_gets_no_more_connections_than_outlive_a_death(connect, peer):
    seeder = peer(full=True)
    assert steer([connect(100, seeder) for _ in range(8)], 20_000).size <= 9


def test_a_full_origin_is_left_to_the_rest_of_the_swarm(rank, connect, peer):
    origin = peer(full=True)
    origin.irreplaceable = True
    working = [connect(50, origin), connect(50, origin), *(connect(50) for _ in range(4))]
    assert origin not in rank(steer(working, 20_000), [origin], 10)


def test_peers_on_thin_lines_are_not_taken_for_busy_relays(connect, peer):
    assert steer([connect(3, peer(full=True)) for _ in range(10)]).size > 10


def test_any_number_of_full_mirrors_adds_as_many_connections_as_one(connect, peer):
    one, many = (
        steer([connect(3, peer(full=n < full, public=True)) for n in range(10)]).size for full in (1, 10)
    )
    assert one == many < 10


def test_a_moments_fall_does_not_lower_what_is_expected_of_new_connections(connect):
    working = [connect(100) for _ in range(6)]
    multipath = steer(working)
    for connection in working:
        connection.rate_when_heard = 10
    multipath.update_connection_target(working, FAR, False, 11)
    assert multipath.typical_rate > 80


def test_the_last_connection_to_a_peer_with_unique_pieces_is_kept_although_it_is_the_slowest(connect):
    working = [connect(rate) for rate in (60, 30, 70, 50, 70, 60)]
    working[1].peer.irreplaceable = True
    multipath = steer(working, 2000)
    multipath.update_connection_target(working, 20_000, False, 10)
    assert multipath.connection_to_drop([*working, connect(60)], True, 10) is working[3]
