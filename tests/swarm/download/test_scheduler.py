"""Which connection is asked for what. Each test fails without one rule: see journal/rules-off.md."""

from itertools import pairwise
from random import Random

import pytest

from lanternfish.swarm import bits
from lanternfish.swarm.download.connection import INITIAL_WINDOW_CHUNKS
from lanternfish.swarm.download.connection_state import ConnectionSignal
from lanternfish.swarm.download.picker import PiecePicker
from lanternfish.swarm.download.request_table import RequestTable
from lanternfish.swarm.download.scheduler import RequestScheduler
from lanternfish.swarm.download.throttle import DownloadRateLimiter
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL, DownloaderMessage
from lanternfish.wire.sizes import CHUNK_SIZE

NOW = 100.0


def wanting(parcels: int, chunks: int = 200) -> tuple[RequestTable, RequestScheduler]:
    table = RequestTable(
        PiecePicker(Random(1), seeding=False), DownloadRateLimiter(), lambda _: chunks * CHUNK_SIZE
    )
    table.picker.unstarted = bits.lowest_n_bits(parcels)
    return table, RequestScheduler(table)


def hurried(connection) -> list[int]:
    """The first parcel of each HURRY message that a connection has sent."""
    sent = (call.args[0] for call in connection.receiver.send.call_args_list)
    return [int.from_bytes(message[1:4]) for message in sent if message[0] == DownloaderMessage.HURRY]


def test_a_download_that_verifies_nothing_hurries_its_nearest_parcel_and_then_insures_it(connect, peer):
    table, scheduler = wanting(100, chunks=50)
    scheduler.assign([connection := connect(30, peer(parity=True))], NOW)
    for index in range(40):
        table.receive(connection, 1, index, b"")
    scheduler.assign([connection], NOW + 2)
    assert not hurried(connection)
    scheduler.assign([connection], NOW + 4)
    assert hurried(connection) == [1] and connection.asked[1].bit_count() == 10
    scheduler.assign([connection], NOW + 7.5)
    assert hurried(connection) == [1, 1] and 12 < connection.asked[1].bit_count() < 20


def test_a_crawling_connection_spends_no_cells_on_hurrying(connect, peer):
    _, scheduler = wanting(100, chunks=8)
    scheduler.assign([connection := connect(2, peer(parity=True))], NOW)
    for seconds in 4, 7.5:
        scheduler.assign([connection], NOW + seconds)
    assert not hurried(connection) and connection.asked[0].bit_count() > 8


def test_a_download_that_takes_turns_neither_hurries_nor_insures_a_parcel(connect, peer):
    table, scheduler = wanting(100, chunks=50)
    scheduler.takes_turns = True
    scheduler.assign([connection := connect(30, peer(parity=True))], NOW)
    for index in range(40):
        table.receive(connection, 1, index, b"")
    for seconds in 4, 7.5:
        scheduler.assign([connection], NOW + seconds)
    assert not hurried(connection) and connection.asked[1].bit_count() == 10


@pytest.mark.parametrize(("parcels", "is_early"), [(100, False), (2, True)])
def test_a_download_that_takes_turns_reports_only_its_last_losses_early(connect, parcels, is_early):
    table, scheduler = wanting(parcels, chunks=10)
    scheduler.takes_turns = True
    scheduler.assign([connection := connect(2)], NOW)
    for index in range(1, 10):
        table.receive(connection, 0, index, b"")
    connection.served_up_to = NOW + 1
    scheduler.assign([connection], NOW + 2)
    assert connection.receiver.acknowledge_early.called == is_early


def test_a_draining_connection_gives_back_what_is_not_yet_on_its_way(connect):
    _, scheduler = wanting(100)
    scheduler.assign([connection := connect(30)], NOW)
    before = connection.outstanding
    connection.apply_signal(ConnectionSignal.SURPLUS, NOW)
    scheduler.assign([connection], NOW)
    # A round trip brings 30 chunks, and the cancellation waits for an acknowledgement, which takes 32.
    assert 30 + 32 < connection.outstanding < min(before, 50 + 32)


def test_a_first_connection_is_asked_for_one_flight_until_it_has_shown_its_pace(connect):
    _, scheduler = wanting(100)
    scheduler.assign([connection := connect(100, new=True)], NOW)
    assert connection.outstanding == INITIAL_WINDOW_CHUNKS


def test_a_young_connection_gets_work_for_the_rate_that_it_is_about_to_reach(connect):
    young, old = connect(500), connect(500)
    young.opened_at = NOW
    wanting(100)[1].assign([young, old], NOW)
    assert young.outstanding > 1.5 * old.outstanding


def test_a_queue_at_a_relay_does_not_prolong_a_connections_youth(connect):
    queued, old = connect(2), connect(2)
    queued.opened_at = NOW - 10
    queued.receiver.rtt = old.receiver.rtt = 4.0
    wanting(100)[1].assign([queued, old], NOW)
    assert queued.outstanding == old.outstanding


def test_a_queue_at_a_relay_does_not_multiply_the_work_that_a_connection_holds(connect):
    queued, distant = connect(2), connect(2)
    queued.receiver.rtt, distant.receiver.rtt = 4.0, 2.3
    wanting(100)[1].assign([queued, distant], NOW)
    assert queued.outstanding == distant.outstanding


def test_a_newcomer_gets_a_chance_when_those_that_hold_all_the_work_have_sent_nothing(connect):
    _, scheduler = wanting(1, chunks=30)
    hoarders = [connect(4, new=True) for _ in range(3)]
    scheduler.assign(hoarders, NOW)
    scheduler.assign([*hoarders, newcomer := connect(4, new=True)], NOW)
    assert newcomer.outstanding


def test_a_parcels_last_losses_are_reported_early(connect):
    table, scheduler = wanting(100, chunks=10)
    scheduler.assign([connection := connect(2)], NOW)
    for index in range(1, 10):
        table.receive(connection, 0, index, b"")
    scheduler.assign([connection], NOW + 1)
    connection.receiver.acknowledge_early.assert_not_called()
    table.receive(
        connection, max(connection.asked), bits.lowest_set_bit(connection.asked[max(connection.asked)]), b""
    )
    scheduler.assign([connection], NOW + 2)
    connection.receiver.acknowledge_early.assert_called()


def test_losses_are_reported_early_once_a_parcel_has_had_its_first_pass(connect):
    """A tenth of the parcel is then missing, and each round of repairs would wait for an acknowledgement."""
    table, scheduler = wanting(100)
    scheduler.assign([connection := connect(80)], NOW)
    for index in range(200):
        if index % 10:
            table.receive(connection, 0, index, b"")
    scheduler.assign([connection], NOW + 1)
    latest = max(connection.asked)
    table.receive(connection, latest, bits.lowest_set_bit(connection.asked[latest]), b"")
    scheduler.assign([connection], NOW + 2)
    connection.receiver.acknowledge_early.assert_called()


def test_a_chunk_that_is_withheld_is_asked_of_another_peer(connect):
    table, scheduler = wanting(100)
    scheduler.assign([withholder := connect(50)], NOW)
    for index in range(1, 200):
        table.receive(withholder, 0, index, b"")
    scheduler.assign([withholder, honest := connect(100)], NOW + 60)
    assert 0 in honest.asked and 0 not in withholder.asked


def test_a_connection_that_slows_down_gives_back_most_of_its_backlog(connect):
    _, scheduler = wanting(100)
    scheduler.assign([connection := connect(400)], NOW)
    before, connection.rate = connection.outstanding, 10
    scheduler.assign([connection], NOW + 1)
    assert connection.outstanding < before / 10


def test_an_origin_is_not_asked_to_finish_what_the_swarm_has(connect):
    table, scheduler = wanting(100)
    origin = connect(50)
    table.picker.count_availability([origin.peer.has, bits.lowest_n_bits(50)])
    origin.peer.irreplaceable = table.picker.has_unique_pieces(origin.peer.has)
    table.start(0)
    scheduler.assign([origin], NOW)
    assert min(origin.asked) >= 50


def test_at_the_end_a_fast_connection_takes_over_a_slow_ones_backlog(connect):
    _, scheduler = wanting(1)
    scheduler.assign([slow := connect(100)], NOW)
    slow.rate = 20
    scheduler.assign([slow, fast := connect(100)], NOW + 1)
    assert fast.outstanding > 2 * slow.outstanding


@pytest.mark.parametrize("relays_have_room", [True, False])
def test_full_relays_are_not_asked_again_for_what_a_slow_connection_has_on_its_way(connect, relays_have_room):
    _, scheduler = wanting(1, chunks=60)
    scheduler.relays_have_room = relays_have_room
    scheduler.assign([slow := connect(100)], NOW)
    slow.rate = 20
    scheduler.assign([slow, connect(100)], NOW + 1)
    assert (slow.outstanding < 40) == relays_have_room and slow.outstanding < 60


def test_the_very_last_chunks_are_asked_of_several_connections(connect):
    connections = [connect(100) for _ in range(5)]
    wanting(1, chunks=4)[1].assign(connections, NOW)
    assert [connection.outstanding for connection in connections] == [4, 4, 4, 0, 0]


def test_a_seek_goes_before_what_the_seeder_would_send_first(connect):
    table, scheduler = wanting(100)
    scheduler.assign([connection := connect(200)], NOW)
    scheduler.awaited, table.picker.preferred = [90], 1 << 90
    scheduler.assign([connection], NOW)
    assert hurried(connection) == [90]


def test_the_last_chunks_of_an_awaited_parcel_are_asked_of_several_connections(connect):
    table, scheduler = wanting(100)
    scheduler.assign([first := connect(50)], NOW)
    for index in range(195):
        table.receive(first, 0, index, b"")
    scheduler.awaited = [0]
    scheduler.assign([first, second := connect(50)], NOW)
    assert first.asked[0] == second.asked.get(0)


def test_the_others_can_finish_a_download_with_parity_if_one_connection_fails(connect, peer):
    connections = [connect(100, peer(parity=True)) for _ in range(5)]
    wanting(1, chunks=4)[1].assign(connections, NOW)
    assert [connection.outstanding for connection in connections] == [5, 1, 1, 1, 1]
    assert not connections[1].asked[0] & connections[2].asked[0]


def test_a_request_that_is_overdue_is_covered_by_parity_from_the_others(connect, peer):
    _, scheduler = wanting(1, chunks=30)
    scheduler.assign([withholder := connect(100, peer(parity=True))], NOW)
    withholder.receiver.rtt = 60
    scheduler.assign([withholder, honest := connect(20, peer(parity=True))], NOW + 3)
    assert honest.outstanding > 30


@pytest.mark.parametrize("relays_have_room", [True, False])
def test_the_last_round_trip_is_insured_against_loss_if_relays_have_room(connect, peer, relays_have_room):
    connections = [connect(100, peer(parity=True)) for _ in range(4)]
    for connection in connections:
        connection.receiver.loss = 0.2
    _, scheduler = wanting(2)
    scheduler.relays_have_room = relays_have_room
    for tick in range(3):
        scheduler.assign(connections, NOW + tick / 10)
    asked = sum(connection.outstanding for connection in connections)
    assert 500 < asked < 560 if relays_have_room else asked == 400


def test_a_parcel_that_parity_completes_is_cancelled_everywhere(connect, peer):
    table, scheduler = wanting(1, chunks=4)
    scheduler.assign(connections := [connect(100, peer(parity=True)) for _ in range(3)], NOW)
    spares = [(each, bits.keep_highest_bits(each.asked[0], 1).bit_length() - 1) for each in connections]
    assert not any(table.receive(connection, 0, index, b"") for connection, index in spares)
    assert table.receive(connections[0], 0, 0, b"")
    assert not any(connection.asked for connection in connections)


def test_parity_that_was_not_asked_for_is_ignored(connect):
    table, scheduler = wanting(100)
    scheduler.assign([connection := connect(50)], NOW)
    table.receive(connection, 0, CHUNKS_IN_PARCEL, b"")
    assert not table.open[0].parity


def test_a_seek_to_a_parcel_that_is_far_back_in_a_queue_brings_it_to_the_front(connect, peer):
    table, scheduler = wanting(100)
    scheduler.assign([connection := connect(1000, peer(parity=True))], NOW)
    last = max(connection.asked)
    scheduler.awaited, table.picker.preferred = [last], 1 << last
    scheduler.assign([connection], NOW)
    assert hurried(connection) == [last]
    assert connection.asked[last].bit_count() > 200


def test_new_connections_each_get_a_share_of_an_awaited_parcel_as_they_open(connect, peer):
    table, scheduler = wanting(100)
    connections = []
    scheduler.awaited, table.picker.preferred = [7], 1 << 7
    for _ in range(5):
        connections.append(connect(100, peer(parity=True), new=True))
        scheduler.assign(connections, NOW)
    assert not table.open[7].free
    assert [connection.asked[7].bit_count() for connection in connections] == [56, 56, 56, 56, 39]


def test_a_parcel_that_failed_its_check_moves_whole_from_a_connection_that_withholds_it(connect):
    table, scheduler = wanting(1, chunks=30)
    table.start(0).failed_verification = True
    scheduler.assign([withholder := connect(100)], NOW)
    withholder.rate, withholder.receiver.rtt = 2, 60
    scheduler.assign([withholder, honest := connect(100)], NOW + 1)
    assert (withholder.outstanding, honest.outstanding) == (0, 30)


def test_a_viewers_parcel_that_failed_its_check_leaves_a_peer_that_withholds_it(connect):
    table, scheduler = wanting(1, chunks=30)
    scheduler.endgame_disabled, scheduler.awaited = True, [0]
    table.start(0).failed_verification = True
    liar, honest = connect(500), connect(100)
    liar.receiver.rtt = 60
    connections = [liar, connect(400, liar.peer), honest]
    scheduler.assign(connections, NOW)
    assert liar.outstanding == 30
    scheduler.assign(connections, NOW + 6)
    assert [connection.outstanding for connection in connections] == [0, 0, 30]

    # The parcel fails its next check too, and the liar is still the fastest.
    for index in range(30):
        piece = table.receive(honest, 0, index, b"")
    piece.discard_corrupt_ranges([range(30 * CHUNK_SIZE)])
    table.reopen(piece)
    scheduler.assign(connections, NOW + 7)
    assert [connection.outstanding for connection in connections] == [0, 0, 30]


def test_slow_peers_get_ever_longer_turns_with_a_parcel_that_failed_its_check(connect):
    table, scheduler = wanting(1, chunks=30)
    scheduler.endgame_disabled = True
    table.start(0).failed_verification = True
    connections, holders = [connect(10), connect(10)], []
    for connection in connections:
        connection.receiver.rtt = 60
    for second in range(120):
        scheduler.assign(connections, NOW + second)
        holders.append(connections[0].outstanding > 0)
    assert 2 <= sum(before != after for before, after in pairwise(holders)) <= 5


def test_a_peer_is_not_made_to_share_a_failed_parcel_with_chunks_that_another_sent_in_its_turn(connect):
    table, scheduler = wanting(1, chunks=30)
    scheduler.endgame_disabled = True
    table.start(0).failed_verification = True
    connections = liar, honest = [connect(500), connect(100)]
    liar.receiver.rtt = 60
    scheduler.assign(connections, NOW)
    table.receive(liar, 0, 0, b"wrong")
    for second in 6, 8:
        scheduler.assign(connections, NOW + second)
    assert (liar.outstanding, honest.outstanding) == (0, 30)
    for index in range(30):
        table.receive(liar, 0, index, b"wrong")
        piece = table.receive(honest, 0, index, b"right")
    assert piece.chunks == [b"right"] * 30


def test_a_peer_that_abandons_its_turns_with_a_failed_parcel_does_not_keep_the_others_turns_short(connect):
    table, scheduler = wanting(1, chunks=30)
    scheduler.endgame_disabled = True
    table.start(0).failed_verification = True
    connections = flapper, slow = [connect(500), connect(1)]
    slow.receiver.rtt, held, longest = 60, 0, 0
    for second in range(200):
        flapper.peer.has = int(not flapper.outstanding)
        table.cancel_parcel_requests(flapper)
        scheduler.assign(connections, NOW + second)
        held = held + 1 if slow.outstanding else 0
        longest = max(longest, held)
    assert longest > 40


def test_an_idle_connection_takes_over_an_overdue_parcel_whatever_its_holder_claims(connect):
    _, scheduler = wanting(1)
    scheduler.endgame_disabled = True
    withholder, honest = connect(500), connect(100)
    withholder.receiver.rtt = 60
    for second in 0, 5:
        scheduler.assign([withholder, honest], NOW + second)
    assert not honest.outstanding
    scheduler.assign([withholder, honest], NOW + 10)
    assert honest.outstanding == 200


@pytest.mark.parametrize("new_key_every_s", [2, 8])
@pytest.mark.parametrize("parcels", [1, 3])
def test_a_slow_peer_finishes_failed_parcels_although_new_identities_keep_arriving(
    parcels, new_key_every_s, connect
):
    table, scheduler = wanting(parcels, chunks=30)
    for number in range(parcels):
        table.start(number).failed_verification = True
    fakes, honest, finished = [], connect(100), []
    for second in range(400 * parcels):
        if second % new_key_every_s == 0:
            fakes.append(connect(500))
            if len(fakes) > 4:
                table.forget_connection(fakes.pop(0))
        for connection in *fakes, honest:
            connection.receiver.rtt = 60
        scheduler.assign([*fakes, honest], NOW + second)
        for connection in *fakes, honest:
            for number, chunks in list(connection.asked.items())[:1]:
                chunk = b"right" if connection is honest else b"wrong"
                if connection is honest or chunks.bit_count() > 1:
                    finished.append(table.receive(connection, number, chunks.bit_length() - 1, chunk))
    assert [piece.chunks for piece in finished if piece] == [[b"right"] * 30] * parcels


@pytest.mark.parametrize("index", [CHUNKS_IN_PARCEL - 1, 2 * CHUNKS_IN_PARCEL - 1])
def test_the_highest_data_and_parity_indexes_that_a_seeder_can_name_are_only_waste(connect, index):
    table, scheduler = wanting(1)
    scheduler.assign([connection := connect(30)], NOW)
    outstanding = connection.outstanding
    assert table.receive(connection, 0, index, b"") is None
    assert (table.wasted_chunks, connection.outstanding) == (1, outstanding)
