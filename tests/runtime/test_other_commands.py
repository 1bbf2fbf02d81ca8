"""The commands of one home agree on their guards, and notice when the saved ones are lost."""

import contextlib
import sys
from dataclasses import replace
from types import SimpleNamespace

import pytest

from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lanternfish import system
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import DAY
from lanternfish.link import Links
from lanternfish.onion.relay_claims import RelayClaims, RelayUse
from lanternfish.onion.seed_guards import CLAIM_REVIEW_INTERVAL_S, SeedGuards
from lanternfish.runtime import SavedState
from lanternfish.runtime.other_commands import OtherCommandsInHome

RELAYS = [fake_relay(number) for number in range(200)]


def command(folder, side, seed):
    saved_state = SavedState(folder / "user.db")
    node = OfflineDirectoryClient(RELAYS, seed, saved_state.load())
    node.host.other_commands = OtherCommandsInHome(saved_state)
    return node, PathSelector(node.host, node.directory_client, side)


def draws(paths, now):
    return paths.sampled_guards(now), [(lane.middle_id, lane.delay) for _, lane in paths.lanes_in_use(now)]


@pytest.mark.parametrize("side", Side)
def test_commands_that_start_together_draw_one_set_of_guards_and_lanes_and_replace_it_once(tmp_path, side):
    commands = [command(tmp_path, side, seed) for seed in range(6)]
    first = draws(commands[0][1], 0)
    assert all(draws(paths, 0) == first for _, paths in commands)
    for node, _ in commands:
        node.publish(RELAYS, at=121 * DAY)
    second = draws(commands[-1][1], 121 * DAY)
    assert second != first and all(draws(paths, 121 * DAY) == second for _, paths in commands)
    assert command(tmp_path, side, 7)[1].sampled_guards(0) == second[0]


def test_a_command_keeps_its_guards_while_they_cannot_be_saved(tmp_path):
    node, paths = command(tmp_path / "absent", Side.SEED, 1)
    first = draws(paths, 0)
    assert draws(paths, DAY) == first and "entries-seed" in node.host.unsaved


def test_a_name_is_held_until_it_is_released_or_its_command_ends(tmp_path):
    one, other = (OtherCommandsInHome(SavedState(tmp_path / "user.db")) for _ in range(2))
    with contextlib.closing(one):
        one.hold(["a", "b"])
        assert other.hold_any(["a"]) and not one.hold_any(["a"]) and not other.hold_any(["c"])
        one.release(["a"])
        assert not other.hold_any(["a"]) and other.hold_any(["a", "b"])
    assert not other.hold_any(["b"]) and not list((tmp_path / "run" / "claims").iterdir())


@pytest.mark.parametrize("size", [0, 1])
def test_a_state_file_that_is_cut_to_almost_nothing_is_reported(tmp_path, caplog, size):
    command(tmp_path, Side.SEED, 1)[1].refresh_guards(0)
    path = tmp_path / "user.db"
    assert SavedState(path).load() and not caplog.text
    path.write_bytes(path.read_bytes()[:size])
    assert SavedState(path).load() == {}
    assert "user.db is damaged" in caplog.text and (tmp_path / "user.db.damaged-1").exists()


def test_a_claim_that_could_not_be_shown_is_shown_once_files_can_be_created_again(tmp_path):
    (tmp_path / "run").write_text("This file keeps a folder of its name from being made.")
    node, _ = command(tmp_path, Side.SEED, 1)
    guards = SeedGuards(node.host, Links(node.host), node.directory_client, lambda _: False, lambda: True)
    guards.is_seeding = True
    guard = guards.paths.refresh_guards(0)[0]
    (tmp_path / "run").unlink()
    with contextlib.closing(node.host.other_commands):
        guards._review(CLAIM_REVIEW_INTERVAL_S)
        other = RelayClaims(command(tmp_path, Side.SEED, 2)[0].host, testing=False)
        assert other.is_claimed(guard, RelayUse.SEEDING_GUARD)


def seed_guards_of(node):
    return SeedGuards(node.host, Links(node.host), node.directory_client, lambda _: False, lambda: True)


def may_meet_at(guards, relay):
    guards.paths.sampled_guards(0)
    return guards.claim_rendezvous_point(SimpleNamespace(path=[relay]), "collection", 0)


@pytest.mark.parametrize("on_ipv6", [[False, True], [True, False]])
def test_commands_on_different_ip_versions_divide_the_relays_alike_without_claims(tmp_path, on_ipv6):
    relays = [replace(relay, address6=(f"2600:{n}::1", 7)) for n, relay in enumerate(RELAYS)]
    (tmp_path / "run").touch()
    commands = []
    for seed, is_on_ipv6 in enumerate(on_ipv6):
        node, _ = command(tmp_path, Side.SEED, seed)
        node.publish(relays)
        node.host.has_ipv4 = not is_on_ipv6
        commands.append(seed_guards_of(node))
        commands[-1].paths.sampled_guards(0)
    share, get = commands
    assert not any(may_meet_at(get, guard) for guard in share.paths.refresh_guards(0))


def test_a_command_on_ipv6_avoids_the_guards_that_another_saved_after_it_started(tmp_path):
    relays = [replace(relay, address6=(f"2600:{n}::1", 7)) for n, relay in enumerate(RELAYS)]
    (tmp_path / "run").touch()
    commands = []
    for seed, has_ipv4 in enumerate([False, True]):
        node, _ = command(tmp_path, Side.SEED, seed)
        node.publish(relays)
        node.host.has_ipv4 = has_ipv4
        commands.append(seed_guards_of(node))
        commands[-1].paths.sampled_guards(0)
    get, share = commands
    guards = share.paths.refresh_guards(0)
    assert guards and not any(may_meet_at(get, guard) for guard in guards)


HAS_MARKS = sys.platform in ("linux", "win32")


def retried_late(condition):
    return pytest.mark.xfail(condition, strict=True, raises=AssertionError, reason="it waits for a retry")


@pytest.mark.parametrize(
    "has_marks",
    [
        pytest.param(True, marks=retried_late(not HAS_MARKS)),
        pytest.param(False, marks=retried_late(True)),
    ],
)
def test_a_claim_that_could_not_be_shown_holds_from_the_moment_that_the_disk_recovers(
    has_marks, tmp_path, monkeypatch
):
    if not has_marks:
        monkeypatch.setattr(system, "has_folder_mark", lambda *_: False)
    (tmp_path / "run").touch()
    share, _ = command(tmp_path, Side.SEED, 1)
    guard = seed_guards_of(share).paths.refresh_guards(0)[0]
    (tmp_path / "run").unlink()
    node, _ = command(tmp_path, Side.SEED, 2)
    with contextlib.closing(share.host.other_commands), contextlib.closing(node.host.other_commands):
        assert not may_meet_at(seed_guards_of(node), guard)


@pytest.mark.skipif(not HAS_MARKS, reason="only Linux and Windows can mark a folder")
def test_a_name_without_a_file_is_held_until_it_is_released_or_its_command_ends(tmp_path):
    (tmp_path / "run").touch()
    one, other = (OtherCommandsInHome(SavedState(tmp_path / "user.db")) for _ in range(2))
    with contextlib.closing(one):
        assert not one.hold(["a", "b"])
        assert other.hold_any(["a"]) and not one.hold_any(["a"]) and not other.hold_any(["c"])
        one.release(["a"])
        assert not other.hold_any(["a"]) and other.hold_any(["a", "b"])
    assert not other.hold_any(["b"])
