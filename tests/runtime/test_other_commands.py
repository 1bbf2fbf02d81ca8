"""The commands of one home agree on their guards, and notice when the saved ones are lost."""

import contextlib
import errno
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lanternfish import system
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import DAY
from lanternfish.link import Links
from lanternfish.onion.seed_guards import CLAIM_REVIEW_INTERVAL_S, SeedGuards
from lanternfish.runtime import SavedState
from lanternfish.runtime.other_commands import CLAIMS_FILE_NAME, OtherCommandsInHome

RELAYS = [fake_relay(number) for number in range(200)]


def no_new_files():
    return patch.object(system, "create_owner_only_file", side_effect=OSError(errno.ENOSPC, "full"))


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
    node, paths = command(tmp_path, Side.SEED, 1)
    first = draws(paths, 0)
    node.publish(RELAYS, at=121 * DAY)
    with patch.object(SavedState, "compare_and_save", return_value=None):
        second = draws(paths, 121 * DAY)
        assert first != second == draws(paths, 122 * DAY) and "entries-seed" in node.host.unsaved


@pytest.mark.parametrize("side", Side)
def test_commands_agree_on_guards_in_a_home_that_has_never_saved_anything(tmp_path, side):
    one, other = (command(tmp_path / "absent", side, seed)[1] for seed in (1, 2))
    for now in range(0, 600, 10):
        assert draws(one, now) == draws(other, now) == ([], []) and not one.choose_path(now)
    assert "Make room" in one.wait_reason()
    (tmp_path / "absent").mkdir()
    assert draws(one, 600) == draws(other, 600) and len(one.sample) == 6 and not one.wait_reason()


def draw_and_save(folder, side):
    node, paths = command(folder, side, 1)
    drawn = draws(paths, 0)
    (state := SavedState(folder / "user.db")).load()
    state.queue_for_saving(node.host.unsaved)
    assert state.save()
    return drawn


@pytest.mark.parametrize("side", Side)
def test_commands_agree_on_new_guards_and_lanes_while_the_database_cannot_be_written(tmp_path, side):
    first = draw_and_save(tmp_path, side)
    commands = [command(tmp_path, side, seed) for seed in range(2, 5)]
    for node, _ in commands:
        node.publish(RELAYS, at=121 * DAY)
    with patch.object(SavedState, "_connect", side_effect=OSError(errno.ENOSPC, "full")):
        second = draws(commands[0][1], 121 * DAY)
        assert first != second == draws(commands[1][1], 121 * DAY)
    assert draws(commands[2][1], 121 * DAY) == second
    assert command(tmp_path, side, 7)[1].sampled_guards(0) == second[0]


@pytest.mark.parametrize("side", Side)
def test_guards_and_lanes_outlast_the_loss_of_the_whole_database(tmp_path, side):
    first = draw_and_save(tmp_path, side)
    (tmp_path / "user.db").write_bytes(b"")
    assert all(draws(command(tmp_path, side, seed)[1], 0) == first for seed in (2, 3))


def test_a_name_is_held_until_it_is_released_or_its_command_ends(tmp_path):
    one, other = (OtherCommandsInHome(SavedState(tmp_path / "user.db")) for _ in range(2))
    with contextlib.closing(one):
        one.hold(["a", "b"])
        assert other.hold_any(["a"]) and not one.hold_any(["a"]) and not other.hold_any(["c"])
        one.release(["a"])
        assert not other.hold_any(["a"]) and other.hold_any(["a", "b"])
    assert not other.hold_any(["b"])


@pytest.mark.parametrize("size", [0, 1])
def test_a_state_file_that_is_cut_to_almost_nothing_is_reported(tmp_path, caplog, size):
    command(tmp_path, Side.SEED, 1)[1].refresh_guards(0)
    path = tmp_path / "user.db"
    assert SavedState(path).load() and not caplog.text
    path.write_bytes(path.read_bytes()[:size])
    assert SavedState(path).load() == {}
    assert "user.db is damaged" in caplog.text and (tmp_path / "user.db.damaged-1").exists()


def seed_guards_of(node):
    return SeedGuards(node.host, Links(node.host), node.directory_client, lambda _: False, lambda: True)


def may_meet_at(guards, relay):
    guards.paths.sampled_guards(0)
    return guards.claim_rendezvous_point(SimpleNamespace(path=[relay]), "collection", 0)


@pytest.fixture
def guards_of_command(tmp_path, request):
    def start(seed, has_ipv4=True):
        node, _ = command(tmp_path, Side.SEED, seed)
        request.addfinalizer(node.host.other_commands.close)
        node.publish([replace(relay, address6=(f"2600:{n}::1", 7)) for n, relay in enumerate(RELAYS)])
        node.host.has_ipv4 = has_ipv4
        return seed_guards_of(node)

    return start


@pytest.mark.parametrize("has_ipv4", [[False, True], [True, False]])
def test_commands_on_different_ip_versions_see_each_others_claims_on_a_full_disk(guards_of_command, has_ipv4):
    get, share = map(guards_of_command, range(2), has_ipv4)
    get.paths.sampled_guards(0), share.paths.sampled_guards(0)
    with no_new_files():
        guards = share.paths.refresh_guards(0)
        assert guards and not any(may_meet_at(get, guard) for guard in guards)


def test_a_claim_that_is_made_on_a_full_disk_holds_from_the_moment_that_the_disk_recovers(guards_of_command):
    share = guards_of_command(1)
    share.paths.sampled_guards(0)
    with no_new_files():
        guard = share.paths.refresh_guards(0)[0]
    assert not may_meet_at(guards_of_command(2), guard)


def test_nothing_is_granted_until_the_file_for_claims_can_be_made(guards_of_command, tmp_path):
    SavedState(tmp_path / "user.db").compare_and_save("an earlier value", b"")
    with no_new_files():
        share, get = guards_of_command(1), guards_of_command(2)
        guard = share.paths.sampled_guards(0)[0]
        assert not share.paths.refresh_guards(0) and not may_meet_at(get, guard)
    assert may_meet_at(get, guard)
    share._review(CLAIM_REVIEW_INTERVAL_S)
    guards = share.paths.refresh_guards(CLAIM_REVIEW_INTERVAL_S)
    assert guards and guard not in guards


def test_claims_are_shown_again_after_their_file_has_been_deleted(guards_of_command, tmp_path):
    share = guards_of_command(1)
    share.is_seeding = True
    guard = share.paths.refresh_guards(0)[0]
    with contextlib.suppress(PermissionError):  # Windows does not let the file be deleted.
        (tmp_path / CLAIMS_FILE_NAME).unlink()
    share._review(CLAIM_REVIEW_INTERVAL_S)
    assert not may_meet_at(guards_of_command(2), guard)


def test_the_positions_of_locks_do_not_tell_other_accounts_which_names_a_home_holds(tmp_path):
    home = OtherCommandsInHome(SavedState(tmp_path / "user.db"))
    with contextlib.closing(home), open(tmp_path / CLAIMS_FILE_NAME, "rb") as file:
        assert home.hold(["a"]) and not system.is_name_locked(file, b"a")
    assert system.is_owner_only(tmp_path / CLAIMS_FILE_NAME)
