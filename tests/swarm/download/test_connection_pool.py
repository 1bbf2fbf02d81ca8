"""How `ConnectionPool.adjust_connections` manages the connections of a download, without a network."""

from unittest.mock import Mock

import pytest

from lanternfish.swarm.download.connection_state import (
    CONNECTION_STATE_TRANSITIONS,
    ConnectionSignal,
    ConnectionState,
)
from lanternfish.swarm.download.dialler import MAX_IDLE_CONNECTIONS
from lanternfish.swarm.messages import DownloaderMessage


def test_every_open_state_ends_when_the_connection_dies_and_nothing_leaves_the_closed_state():
    for state in ConnectionState:
        assert (
            CONNECTION_STATE_TRANSITIONS.get((state, ConnectionSignal.DEAD), ConnectionState.CLOSED)
            is ConnectionState.CLOSED
        )
        assert any(source is state for source, _ in CONNECTION_STATE_TRANSITIONS) == (
            state is not ConnectionState.CLOSED
        )


def test_a_connection_that_crawls_is_suspect_until_it_recovers(rig, connect):
    crawler, sound = rig.add(connect(2)), rig.add(connect(100))
    rig.review(0)
    assert (crawler.state, sound.state) == (ConnectionState.SUSPECT, ConnectionState.ACTIVE)
    crawler.rate = 50
    rig.review(0.3)
    assert crawler.state is ConnectionState.ACTIVE


def test_a_connection_asks_for_a_review_when_it_falls_silent_and_only_then(rig, connect):
    connection = rig.add(connect(50))
    connection.receiver.heard_at = 0
    assert not connection.has_fallen_silent(0.5) and connection.has_fallen_silent(1)
    rig.review(1)
    assert not connection.has_fallen_silent(1.1)


def test_invitations_that_went_over_a_failing_connection_are_repeated_at_once(rig, connect):
    connection = rig.add(connect(50))
    connection.carried_invitations = [invitation := Mock()]
    connection.receiver.heard_at = 0
    rig.review(1)
    invitation.resend_via_intro_points.assert_called_once_with(1)


@pytest.mark.parametrize("trouble", ["slow", "silent", "choked"])
def test_an_invitation_also_goes_round_its_carrier_unless_a_sibling_is_only_slow(rig, connect, trouble):
    seeder = rig.announce_seeder()
    sibling, _ = rig.add(connect(2, seeder)), rig.add(connect(100, seeder))
    sibling.receiver.heard_at = -4 if trouble == "silent" else 5
    sibling.receiver.loss, sibling.usual_rate = 0.7, 50 if trouble == "choked" else 2
    rig.have_spares()
    rig.review(5)
    assert sibling.state is ConnectionState.SUSPECT
    repeated = {each.resend_via_intro_points.called for each in rig.pool.dialler.calls}
    assert repeated == {trouble != "slow"}


def test_an_idle_connection_is_not_suspect_for_missing_one_keepalive(rig, connect):
    idle = rig.add(connect(50), has_work=False)
    idle.receiver.heard_at = 0
    rig.review(5, 20)
    assert idle.state is ConnectionState.IDLE


def test_a_new_connection_is_not_suspect_for_falling_short_of_our_guess(rig, connect):
    newcomer = rig.add(connect(50, new=True))
    newcomer.rate, newcomer.receiver.loss = 10, 0.6
    rig.review(0)
    assert newcomer.state is ConnectionState.ACTIVE


def test_a_connection_is_not_suspect_for_the_losses_of_starting_too_fast(connect):
    connection = connect(32, new=True)
    connection.outstanding, connection.had_work_at, connection.receiver.loss = 100, 1000, 0.7
    for step in range(1, 20):
        connection.delivered += 8 if step < 5 else 2
        connection.update_rate_estimate(0.3 * step)
        assert connection.classify_health(0, 0.3 * step) is ConnectionSignal.HEALTHY


def test_nor_for_a_round_trip_of_silence_while_its_last_chunks_are_repaired(connect):
    connection = connect(20)
    connection.outstanding, connection.receiver.heard_at = 2, 0
    assert not connection.has_fallen_silent(1.5) and connection.has_fallen_silent(3)


def test_a_suspect_connection_is_closed_once_it_has_been_replaced(rig, connect):
    crawler = rig.add(connect(2))
    for _ in range(rig.pool.multipath.size):
        rig.add(connect(100))
    rig.review(0)
    assert crawler.state is ConnectionState.CLOSED and crawler not in rig.pool.connections


def test_a_surplus_connection_finishes_its_requests_before_it_closes(rig, connect):
    slowest = rig.add(connect(20))
    for _ in range(rig.pool.multipath.size):
        rig.add(connect(30))
    rig.review(0, 0.3)
    assert slowest.state is ConnectionState.DRAINING and not slowest.takes_requests
    slowest.outstanding = 0
    rig.review(0.6)
    assert slowest.state is ConnectionState.CLOSED


def test_a_silent_connection_counts_against_those_of_its_relays_that_carry_no_sound_one(rig, connect):
    silent = rig.add(connect(20), "guard", "dead", "shared")
    rig.add(connect(100), "guard", "other", "shared")
    silent.receiver.heard_at = 0
    rig.review(2, 2.3)
    rig.circuits.paths.penalise_relay.assert_called_once_with("dead", 2)
    rig.spares.close_spares_through.assert_not_called()


def test_spare_circuits_through_a_suspect_guard_are_given_up_and_other_guards_are_not_blamed(rig, connect):
    silent = rig.add(connect(20), "dead guard", "other guard", "last")
    rig.add(connect(20), "other guard", "middle", "other last")
    silent.circuit.suspect_hops.return_value = silent.circuit.path
    silent.receiver.heard_at = 0
    rig.review(2)
    rig.spares.close_spares_through.assert_called_once_with("dead guard", 2)
    assert {call.args[0] for call in rig.circuits.paths.penalise_relay.call_args_list} == {
        "dead guard",
        "last",
    }


def test_a_silent_connections_part_of_a_full_uplink_passes_to_its_siblings(rig, connect, peer):
    seeder = peer(full=True)
    sibling, silent = rig.add(connect(50, seeder)), rig.add(connect(50, seeder))
    silent.receiver.heard_at = 0
    rig.review(1.5)
    assert sibling.rate == 100


@pytest.mark.parametrize(("seconds_left", "is_flowing"), [(10, True), (10, False), (100, True)])
def test_a_flowing_download_makes_no_trial_that_its_end_would_cut_short(
    rig, connect, seconds_left, is_flowing
):
    rig.add(connect(100))
    rig.announce_seeder()
    rig.pool.multipath.time_left_s = seconds_left
    made = rig.trials(range(60), rig.pool.dialler.progress.on_verified if is_flowing else lambda now: None)
    assert bool(made) == (seconds_left == 100 or not is_flowing)


def test_only_a_peer_that_may_still_serve_counts_as_another_whole_copy(rig):
    untried = rig.announce_seeder()
    rig.announce_seeder("partial", complete=False)
    for name, value in ("failures", 1), ("banned", True), ("last_rate", 0):
        rig.announce_seeder(name, **{name: value})
    assert rig.pool.dialler.queue.whole_peers == {untried}


def test_a_late_invitation_is_replaced_before_it_fails(rig):
    rig.announce_seeder()
    rig.have_spares()
    rig.review(0, 1)
    assert rig.spares.take_best_spare.call_count == rig.pool.multipath.size
    rig.review(4)
    assert rig.spares.take_best_spare.call_count > rig.pool.multipath.size


def test_a_peer_that_has_nothing_for_us_makes_way_for_an_untried_one(rig, connect):
    idle = rig.add(connect(50), has_work=False)
    rig.announce_seeder()
    rig.review(5)
    assert idle.state is ConnectionState.IDLE
    rig.review(20)
    assert idle.state is ConnectionState.CLOSED


def test_connections_far_beyond_the_size_are_closed_if_they_bring_nothing(rig, connect):
    for _ in range(40):
        rig.add(connect(50, new=True), has_work=False)
    rig.review(2)
    assert len(rig.pool.connections) == 40
    rig.review(5)
    assert len(rig.pool.connections) == rig.pool.multipath.size + MAX_IDLE_CONNECTIONS


def test_spares_are_kept_unless_the_network_is_crowded(rig, connect):
    def spares(size: int) -> int:
        rig.pool.multipath.size = size
        rig.pool.connections.clear()
        for _ in range(size):
            rig.add(connect(50))
        rig.pool.dialler.review(True, 0)
        return rig.circuits_wanted

    assert spares(6) > 0 == spares(2)


@pytest.mark.parametrize("failures", [4, 8])
def test_circuits_are_kept_ready_for_a_lost_seeders_return_but_not_for_ever(rig, failures):
    rig.announce_seeder(served_before=True, failures=failures, backoff_until=1000)
    rig.review(0)
    assert (rig.circuits_wanted >= rig.pool.multipath.size) == (failures == 4)


def test_holdings_are_asked_for_again_when_no_peer_seems_to_have_anything(rig, connect):
    connection = rig.add(connect(50), has_work=False)
    connection.watching = True
    rig.review(0, 5)
    connection.receiver.send.assert_not_called()
    rig.review(20)
    connection.receiver.send.assert_called_once_with(bytes([DownloaderMessage.WATCH]), 20, urgent=False)


def test_neither_an_outage_nor_a_full_seeder_is_taken_for_full_relays(rig, connect, peer):
    rig.pool.multipath.typical_rate = 20
    assert not rig.pool.finds_relays_full(0)
    rig.add(connect(20, peer(full=True)))
    assert not rig.pool.finds_relays_full(0)
    rig.add(connect(20))
    assert rig.pool.finds_relays_full(0)


def test_copies_are_sent_at_the_end_only_where_relays_have_room(rig):
    rig.pool.multipath.typical_rate = 100
    assert rig.pool.allows_redundant_requests(0)
    rig.pool.multipath.typical_rate = 20
    assert not rig.pool.allows_redundant_requests(0)


@pytest.mark.parametrize("on_trial", [True, False])
def test_trials_do_not_replace_the_one_connection_that_delivers_before_they_are_judged(
    on_trial, rig, connect
):
    real = rig.add(connect(2))
    for _ in range(8):
        other = rig.add(connect(100))
        other.delivered, other.measured_for, other.is_on_trial = 0, 3, on_trial
    rig.review(0)
    assert (real in rig.pool.connections) == on_trial
