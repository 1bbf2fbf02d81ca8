"""A home's successive nodes keep to one set of guards, and notice when the saved ones are lost."""

import errno
from dataclasses import replace
from unittest.mock import patch

import pytest

from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lanternfish import system
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import DAY
from lanternfish.link import Links
from lanternfish.onion.seed_guards import CLAIM_REVIEW_INTERVAL_S, UNWRITABLE_HOME_MESSAGE, SeedGuards
from lanternfish.runtime import SavedState

RELAYS = [fake_relay(number) for number in range(200)]


def no_new_files():
    return patch.object(system, "create_owner_only_file", side_effect=OSError(errno.ENOSPC, "full"))


def command(folder, side, seed):
    saved_state = SavedState(folder / "user.db")
    node = OfflineDirectoryClient(RELAYS, seed, saved_state.load())
    node.host.write_through = saved_state.save_at_once
    return node, PathSelector(node.host, node.directory_client, side)


def draws(paths, now):
    return paths.sampled_guards(now), [(lane.middle_id, lane.delay) for _, lane in paths.lanes_in_use(now)]


@pytest.mark.parametrize("side", Side)
def test_nodes_that_are_killed_at_once_draw_one_set_of_guards_and_lanes_and_replace_it_once(tmp_path, side):
    first = draws(command(tmp_path, side, 0)[1], 0)
    assert all(draws(command(tmp_path, side, seed)[1], 0) == first for seed in range(6))
    second = draws_after_expiry(tmp_path, side, 6)
    assert second != first and all(draws_after_expiry(tmp_path, side, seed) == second for seed in range(6))
    assert command(tmp_path, side, 7)[1].sampled_guards(0) == second[0]


def draws_after_expiry(folder, side, seed):
    node, paths = command(folder, side, seed)
    node.publish(RELAYS, at=121 * DAY)
    return draws(paths, 121 * DAY)


def test_no_new_guard_is_used_while_it_cannot_be_saved(tmp_path):
    node, paths = command(tmp_path, Side.SEED, 1)
    first = paths.sampled_guards(0)
    with patch.object(node.host, "write_through", lambda *_: False):
        node.publish([one for one in RELAYS if one not in first[:3]], at=DAY)
        assert paths.sampled_guards(DAY) == first[3:] and not paths.wait_reason()
        node.publish(RELAYS, at=121 * DAY)
        assert draws(paths, 121 * DAY) == draws(paths, 122 * DAY) == ([], [])
        assert "Make room" in paths.wait_reason()
    second = paths.sampled_guards(123 * DAY)
    assert len(second) == 6 and second != first and not paths.wait_reason()


@pytest.mark.parametrize("side", Side)
def test_successive_nodes_ask_the_same_spares_while_the_database_cannot_be_written(tmp_path, side):
    draw_and_save(tmp_path, side)
    with patch.object(SavedState, "_connect", side_effect=OSError(errno.ENOSPC, "full")):
        one, other = (command(tmp_path, side, seed)[1].spare_guards(0) for seed in (2, 3))
    assert one == other and len(one) == 6


@pytest.mark.parametrize("side", Side)
def test_commands_agree_on_guards_in_a_home_that_has_never_saved_anything(tmp_path, side):
    one, other = (command(tmp_path / "absent", side, seed)[1] for seed in (1, 2))
    for now in range(0, 600, 10):
        assert draws(one, now) == draws(other, now) == ([], []) and not one.choose_path(now)
    assert "Make room" in one.wait_reason()
    (tmp_path / "absent").mkdir()
    assert (
        draws(one, 600) == draws(command(tmp_path / "absent", side, 3)[1], 600)
        and len(one.sample) == 6
        and not one.wait_reason()
    )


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
    with patch.object(SavedState, "_connect", side_effect=OSError(errno.ENOSPC, "full")):
        second = draws_after_expiry(tmp_path, side, 2)
        assert first != second == draws_after_expiry(tmp_path, side, 3)
    assert draws_after_expiry(tmp_path, side, 4) == second
    assert command(tmp_path, side, 7)[1].sampled_guards(0) == second[0]


@pytest.mark.parametrize("side", Side)
def test_guards_and_lanes_outlast_the_loss_of_the_whole_database(tmp_path, side):
    first = draw_and_save(tmp_path, side)
    (tmp_path / "user.db").write_bytes(b"")
    assert all(draws(command(tmp_path, side, seed)[1], 0) == first for seed in (2, 3))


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
    return not guards.is_barred(relay)


@pytest.fixture
def guards_of_command(tmp_path):
    def start(seed, has_ipv4=True):
        node, _ = command(tmp_path, Side.SEED, seed)
        node.publish([replace(relay, address6=(f"2600:{n}::1", 7)) for n, relay in enumerate(RELAYS)])
        node.host.has_ipv4 = has_ipv4
        return seed_guards_of(node)

    return start


@pytest.mark.parametrize("has_ipv4", [[False, True], [True, False]])
def test_the_next_node_avoids_the_last_ones_guards_on_either_ip_version(guards_of_command, has_ipv4):
    share = guards_of_command(0, has_ipv4[0])
    share.paths.sampled_guards(0)
    with no_new_files():
        guards = share.paths.refresh_guards(0)
        get = guards_of_command(1, has_ipv4[1])
        assert guards and not any(may_meet_at(get, guard) for guard in guards)


def test_no_guard_is_used_until_the_next_node_would_know_of_that(guards_of_command):
    share = guards_of_command(1)
    share.paths.sampled_guards(0)
    with patch.object(share._host, "write_through", lambda *_: False):
        assert not share.paths.refresh_guards(0) and share.seeding_wait_reason == UNWRITABLE_HOME_MESSAGE
    share._review(CLAIM_REVIEW_INTERVAL_S)
    guards = share.paths.refresh_guards(CLAIM_REVIEW_INTERVAL_S)
    assert guards and not any(may_meet_at(guards_of_command(2), guard) for guard in guards)


def test_an_onlooker_draws_no_guard_and_uses_none_that_the_home_has_not(guards_of_command):
    def onlooker():
        (guards := guards_of_command(9))._host.is_onlooker = True
        return guards.paths

    assert not onlooker().sampled_guards(0)
    assert guards_of_command(1).paths.sampled_guards(0) and not onlooker().refresh_guards(0)
    assert guards_of_command(1).paths.refresh_guards(0) == onlooker().refresh_guards(0) != []
