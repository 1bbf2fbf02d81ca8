"""The promises, in the simulator. A failing test's name holds its seed."""

from contextlib import nullcontext
from multiprocessing import get_context
from random import Random
from statistics import fmean

import pytest

from lab import Weather
from tests.promises import bugs, crowding
from tests.promises.record import Part, no_relay_is_next_to_both_ends, percentile
from tests.promises.simulated import TIMEOUT, Simulated, weather_a_storm
from tests.promises.storm import usual_cast

pytestmark = pytest.mark.slow

PROCESSES = 3
STALL_BOUND_MS = 50
BULK_GAP_MS = 273  # among 96 circuits at 10 Mbit/s; the least of seeds 1 to 3 at 79e9ced
SMALL_CROWD_GAP_MS = 250  # the README's bound among 50 circuits
WIDE = 30  # relays: far more on each side than a user may enter by
MIN_LOOKS = 100  # that see a file

BUGS = {
    "downloads_finish": bugs.never_replaces_a_connection,
    "guards_are_kept": bugs.keeps_no_guards,
    "authorities_never_sign_twice": bugs.signs_twice,
}


@pytest.mark.parametrize("seed", range(1, 5))
def test_every_promise_holds_through_a_storm(seed):
    record = weather_a_storm(seed)
    assert record.broken() == {}
    assert record.untried() <= {"relay_memory_is_bounded", "guards_are_kept"}
    assert record.evidence()["visible_files_are_right"] >= MIN_LOOKS


@pytest.mark.parametrize("seed", range(1, 3))
def test_every_promise_holds_through_a_storm_among_relays_behind_nat(seed):
    assert weather_a_storm(seed, behind_nat=4).broken() == {}


@pytest.mark.parametrize(("seed", "max_hold"), [(5, 0.02), (6, 0.2)])
def test_every_promise_holds_through_a_storm_on_links_that_reorder(seed, max_hold):
    assert weather_a_storm(seed, reorder=0.25, max_hold=max_hold).broken() == {}


def test_every_promise_holds_and_is_tried_in_a_wide_storm():
    record = weather_a_storm(1, WIDE)
    assert record.broken() == {}
    assert record.untried() == {"relay_memory_is_bounded"}  # only a real process can be weighed


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize("relays", [20, WIDE])
def test_a_storm_catches_users_who_keep_no_guards(relays, seed):
    """Among fewer relays a storm may harm so many that a user has nobody but its guards to choose from."""
    with bugs.keeps_no_guards():
        assert {check for check, _ in weather_a_storm(seed, relays).broken()} == {"guards_are_kept"}


@pytest.mark.parametrize("check", [None, *BUGS])
def test_a_planted_bug_is_caught_by_its_check_alone(check):
    cast = [part for part in usual_cast(24, 0, Random(1)) if part.role in ("directory", "relay")]
    cast += [Part("seeder", "seeder", public=True), Part("downloader", "downloader")]
    with BUGS.get(check, nullcontext)():
        stage = Simulated(cast, Weather(), [2_000_000], seed=1)
        stage.nodes["downloader"].start()
        stage.sim.run_until(lambda: stage.record.find("manifest"))
        stage.nodes["seeder"].kill()
        stage.wait(30)
        stage.nodes["seeder"].start()
        stage.wait(TIMEOUT)
    assert {name for name, _ in stage.record.broken()} == {check} - {None}


@pytest.mark.parametrize("bug", [nullcontext, bugs.enters_on_the_wrong_side])
def test_a_downloader_who_also_seeds_is_caught_on_the_wrong_side(bug):
    cast = [part for part in usual_cast(12, 0, Random(1)) if part.role in ("directory", "relay")]
    cast += [Part("seeder", "seeder"), Part("downloader", "downloader", stays=True)]
    stage = Simulated(cast, Weather(), [2_000_000], seed=1)
    with bug():
        stage.nodes["downloader"].start()
        stage.sim.run_until(lambda: stage.record.find("saved"), TIMEOUT)
    held = [held for _, held, _ in no_relay_is_next_to_both_ends(stage.record)]
    assert held == [bug is nullcontext]


@pytest.mark.parametrize("bug", [nullcontext, bugs.enters_on_the_wrong_side])
def test_such_a_downloader_is_caught_even_if_its_data_shows_no_direction(bug):
    cast = [part for part in usual_cast(12, 0, Random(1)) if part.role in ("directory", "relay")]
    cast += [Part("seeder", "seeder"), Part("downloader", "downloader", stays=True)]
    stage = Simulated(cast, Weather(), [2_000_000], seed=1)
    with bug():
        stage.nodes["downloader"].start()
        while not stage.record.find("saved") and stage.now() < TIMEOUT:
            stage.wait(0.1)
    stage.record.lines = [line for line in stage.record.lines if line["event"] != "sent_many"]
    held = [held for _, held, _ in no_relay_is_next_to_both_ends(stage.record)]
    assert held == [bug is nullcontext]


def mean_of_worst_percent(gaps):
    """A connection that replaced another shows a gap of many seconds, so no gap counts for more than 3."""
    return fmean(min(gap, 3) for gap in sorted(gaps)[-len(gaps) // 100 :])


def test_a_crowd_in_trouble_stalls_nobody_else():
    gaps = {}
    runs = [crowding.measure(seed, pooled_gaps=gaps) for seed in range(1, 5)]
    for figures in runs:
        assert figures["added_p99_ms"] <= STALL_BOUND_MS
        assert figures["impaired_gap_p99_ms"] <= BULK_GAP_MS
        assert figures["impaired_gap_p95_ms"] <= figures["loaded_gap_p95_ms"]
        assert figures["impaired_cells_each"] >= figures["loaded_cells_each"]
    # About one gap in a hundred follows two lost cells, so a single run's 99th percentile jumps about.
    assert mean_of_worst_percent(gaps["impaired"]) <= mean_of_worst_percent(gaps["loaded"])


def gaps_of(seed):
    crowding.measure(seed, pooled_gaps=(gaps := {}))
    return gaps


@pytest.mark.cores(PROCESSES)
def test_a_crowd_in_trouble_lengthens_no_bystanders_gaps():
    """One run's 99th percentile jumps about (journal/bugs/one_run_judged_a_crowds_gaps.md)."""
    with get_context("fork").Pool(PROCESSES) as pool:
        runs = pool.map(gaps_of, range(1, 13), chunksize=1)
    gaps = {phase: [gap for run in runs for gap in run[phase]] for phase in ("loaded", "impaired")}
    assert 1000 * percentile(gaps["impaired"], 99) <= SMALL_CROWD_GAP_MS
    assert percentile(gaps["impaired"], 98) <= percentile(gaps["loaded"], 98)
    assert mean_of_worst_percent(gaps["impaired"]) <= mean_of_worst_percent(gaps["loaded"])


def test_a_busy_circuit_among_fifty_keeps_to_the_published_gap():
    """The relays have a fifth of the speed for which the bound is published, so this case is harder."""
    figures = crowding.measure(1, circuits=50, downloaders=10)
    assert max(figures["loaded_gap_p99_ms"], figures["impaired_gap_p99_ms"]) <= SMALL_CROWD_GAP_MS


def test_a_crowd_that_starts_all_at_once_stalls_nobody_else():
    assert crowding.measure(1)["starting_added_p99_ms"] <= STALL_BOUND_MS


def test_the_stall_bound_is_broken_by_plain_round_robin():
    with bugs.serves_round_robin():
        assert crowding.measure(1)["added_p99_ms"] > STALL_BOUND_MS
