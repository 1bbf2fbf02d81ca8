"""Each attack in `side_channels/` works without its fix, and not with it. Its command runs it at length."""

import gc
from contextlib import ExitStack, nullcontext
from functools import partial
from multiprocessing import get_context

import pytest

from lanternfish.directory import Side
from tests.attackers.side_channels import (
    grants,
    load_reports,
    long_links,
    loss_rates,
    lost_handshakes,
    rations,
    replayed_create,
    ring_round_trips,
    round_trips,
    same_seeder,
    seeding_daemon,
    slow_handshakes,
    stray_answers,
    stray_cells,
    timed_bursts,
    warm_links,
)
from tests.attackers.side_channels.both_addresses import shares
from tests.attackers.side_channels.rig import Setting
from tests.open_bugs import open_bug

SEEDS = 1, 2, 3
PROCESSES = 3


def hits_among_3000_relays(attack, seconds: float, fixed: bool, seed: int) -> int:
    result = attack(Setting(seed, 3000, seconds, fixed=fixed))
    if attack is lost_handshakes.attack:  # It is weak, so the first hundredth of the candidates counts.
        return sum(rank <= result.candidates / 100 for rank in result.ranks)
    return result.hits


@pytest.mark.parametrize(
    ("attack", "side", "relays", "seconds"),
    [
        (warm_links, Side.SEED, 200, 30),
        pytest.param(round_trips, Side.SEED, 300, 100, marks=pytest.mark.slow),
        pytest.param(warm_links, Side.DOWNLOAD, 200, 1500, marks=pytest.mark.slow),
        pytest.param(round_trips, Side.DOWNLOAD, 300, 100, marks=pytest.mark.slow),
        pytest.param(ring_round_trips, Side.DOWNLOAD, 300, 100, marks=pytest.mark.slow),
        pytest.param(load_reports, Side.SEED, 200, 400, marks=pytest.mark.slow),
        pytest.param(load_reports, Side.DOWNLOAD, 200, 400, marks=pytest.mark.slow),
    ],
    ids=lambda value: getattr(value, "__name__", str(value)).rpartition(".")[2],
)
def test_guards_are_found_only_without_the_fix(attack, side, relays, seconds):
    def hits(fixed: bool) -> int:
        return sum(attack.attack(Setting(seed, relays, seconds, side, fixed)).hits for seed in SEEDS)

    # Of nine guards. Chance gives about a half, and four once in a thousand runs.
    assert hits(fixed=True) < 4 <= hits(fixed=False)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("attack", "seconds"),
    [
        (rations, 240),
        (slow_handshakes, 600),
        (long_links, 200),
        (lost_handshakes, 600),
        (loss_rates, 200),
        (stray_cells, 200),
        (stray_answers, 400),
    ],
    ids=lambda value: getattr(value, "__name__", str(value)).rpartition(".")[2],
)
@pytest.mark.cores(PROCESSES)
def test_an_adapted_attack_finds_a_guard_only_without_its_fix(attack, seconds):
    unfixed, fixed = (partial(hits_among_3000_relays, attack.attack, seconds, each) for each in (False, True))
    # The weakest of these attacks wins one run in four without its fix, so the fix is tried where it won.
    # The runs with the fix are started early, for the seeds on which it may prove to have won.
    new_pool = partial(get_context("fork").Pool, initializer=partial(gc.set_threshold, 1_000_000))
    with ExitStack() as stack:

        def start_with_fix(seed: int):
            pool = stack.enter_context(new_pool(1))
            return pool, pool.apply_async(fixed, [seed])

        started = {seed: start_with_fix(seed) for seed in range(1, PROCESSES + 1)}
        with new_pool(PROCESSES) as without:
            first = next(seed for seed, hits in enumerate(without.imap(unfixed, range(1, 13)), 1) if hits)
        # Chance alone makes `loss_rates` name a guard in about one run of twenty.
        seeds = range(first, first + (5 if attack is loss_rates else 1))
        runs = [started.pop(seed, None) or start_with_fix(seed) for seed in seeds]
        for needless, _ in started.values():
            needless.terminate()
        where_it_won, *later = (run.get() for _, run in runs)
    assert where_it_won == 0 and sum(later) <= 1


@pytest.mark.slow
@pytest.mark.parametrize(
    ("attack", "seconds"), [(rations, 240), (slow_handshakes, 600)], ids=["rations", "slow_handshakes"]
)
def test_an_attack_on_a_mesh_finds_no_guard_of_a_seeder_with_lanes(attack, seconds, monkeypatch):
    """The test above gives these attacks a mesh of middles. This one gives them the real seeder."""
    monkeypatch.setattr(attack, "mesh", nullcontext)
    assert attack.attack(Setting(1, 3000, seconds)).hits == 0


@pytest.mark.slow
def test_grants_show_a_guards_load_only_without_the_fix():
    def suspects(fixed: bool) -> int:
        """The download loads three middles too, so the guards can only be among the first six."""
        runs = [grants.attack(Setting(seed, 200, 0, fixed=fixed)) for seed in SEEDS]
        return sum(rank <= 6 for run in runs for rank in run.ranks)

    assert suspects(fixed=True) < 4 <= suspects(fixed=False)  # Of nine guards. Chance gives 1.2.


@pytest.mark.slow
@open_bug("timed_bursts_find_a_busy_guard")
def test_a_timed_burst_finds_no_guard(monkeypatch):
    monkeypatch.setattr(timed_bursts, "BURST_CELLS", 300)
    assert sum(timed_bursts.attack(Setting(seed, 200, 0)).hits for seed in SEEDS) < 3


@pytest.mark.parametrize("seeding", [True, False], ids=["seeder", "reader"])
def test_a_replayed_create_names_the_collection_only_without_the_fix(seeding):
    def hits(fixed: bool) -> int:
        return sum(replayed_create.attack(Setting(seed, 30, 0, fixed=fixed), seeding).hits for seed in SEEDS)

    assert hits(fixed=True) == 0 and hits(fixed=False) >= 2


@pytest.mark.slow
def test_a_download_guard_finds_a_seeder_only_if_it_keeps_download_circuits():
    assert sum(seeding_daemon.picks_the_seeder(seed, stands_by=True) for seed in SEEDS) >= 2
    assert not any(seeding_daemon.picks_the_seeder(seed, stands_by=False) for seed in SEEDS)


def test_collections_are_linked_by_their_middles_unless_each_has_a_home():
    assert same_seeder.middles_in_common(1, one_home=True, relays=300) >= 3
    assert same_seeder.middles_in_common(1, one_home=False, relays=300) < 3


def test_a_relay_seldom_knows_both_users_in_a_large_network():
    assert all(0 < share < 0.1 for share in shares(300).values())
