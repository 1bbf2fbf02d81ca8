"""The promises, on real processes. Nothing here depends on how fast the machine is."""

from random import Random

import pytest

from tests.promises.processes import TIMEOUT, network, weather_a_storm
from tests.promises.record import CHECKS, Part
from tests.promises.storm import DOWNLOADERS_HARMS, Storm, figures
from tests.promises.test_simulated import BUGS as SIMULATED_BUGS

pytestmark = [pytest.mark.slow, pytest.mark.realtime, pytest.mark.timeout(3 * TIMEOUT)]


def planted(bug: str, role: str = "downloader", **fields) -> Part:
    return Part(bug, role, bug=bug, **fields)


BUGS = {
    "visible_files_are_right": [planted("stores_wrong_bytes"), planted("shows_drafts", down_mbit=4)],
    "saved_means_whole": [planted("leaves_a_file_out")],
    "verified_bytes_survive": [
        planted("never_syncs", down_mbit=4, harms=("power",)),
        planted("forgets_its_pieces", down_mbit=4, harms=("kill",)),
    ],
    "commands_end_only_in_success": [planted("gives_up", "waiter")],
    "waits_are_explained": [planted("says_nothing", "waiter")],
    "same_bytes_same_link": [planted("gives_another_link", "seeder")],
    "relay_memory_is_bounded": [planted("queues_without_limit", "relay", side="download", spared=True)],
    "no_relay_is_next_to_both_ends": [planted("enters_on_the_wrong_side", "waiter")],
    "nobody_else_is_contacted": [planted("calls_home", "relay", side="seed")],
    "cells_have_one_size": [planted("sends_short_cells", "waiter")],
}


def test_every_promise_holds_through_a_storm():
    record = weather_a_storm(seed=1)
    assert record.broken() == {}
    assert record.untried() <= {"guards_are_kept"}  # that takes the simulator's wider network
    assert figures(record)["harms"].keys() == set(DOWNLOADERS_HARMS)
    assert record.find("flooded") and record.find("pong")


def test_every_harm_lands_although_the_storm_falls_behind_a_download():
    harms = "pause", "kill", "power"
    cast = [
        *(Part(f"directory{n}", "directory", 100) for n in range(3)),
        *(Part(f"relay{n}", "relay", side=("download", "seed")[n % 2]) for n in range(6)),
        Part("seeder", "seeder", 20, public=True),
        Part("reader", "downloader", harms=harms),
    ]
    with network(cast, seed=1) as stage:
        record, storm = stage.record, Storm(stage, Random(1), gap_s=1, longest_s=1)
        storm.blow(rounds=0)
        while not any(line["verified_bytes"] == line["total_bytes"] for line in record.find("progress")):
            assert stage.now() < TIMEOUT
            stage.wait(2)
        stage.wait(2)
        storm.wait(TIMEOUT, storm.is_over)
    assert tuple(line["harm"] for line in record.find("harmed")) == harms
    assert record.broken() == {}


def test_each_planted_bug_is_caught_by_its_check():
    cast = [
        *(Part(f"directory{n}", "directory", 100) for n in range(3)),
        *(Part(f"relay{n}", "relay", side=("download", "seed")[n % 2]) for n in range(6)),
        Part("seeder", "seeder", 20, public=True),
        Part("flooder", "flooder"),
        Part("innocent", "waiter"),
        *(part for parts in BUGS.values() for part in parts),
    ]
    expected = {(check, part.name) for check, parts in BUGS.items() for part in parts}
    with network(cast, seed=1) as stage:
        record, storm = stage.record, Storm(stage, Random(1), gap_s=1, longest_s=1)
        storm.blow(rounds=0)
        while stage.now() < TIMEOUT and not (expected <= record.broken().keys() and record.find("waiting")):
            storm.wait(1)
    assert not expected - record.broken().keys()
    assert all(record.parts[node].bug for _, node in record.broken())


def test_every_check_has_a_planted_bug():
    assert {check.__name__ for check in CHECKS} == BUGS.keys() | SIMULATED_BUGS.keys()
