"""How a download looks after its connections. Each test fails without one rule: see journal/rules-off.md."""

from unittest.mock import Mock

import pytest

from lanternfish.swarm.download.connection_pool import ConnectionPool
from lanternfish.swarm.messages import Up


@pytest.fixture
def pool() -> ConnectionPool:
    """With no network: its circuits are a mock, whose relays never refuse."""
    circuits = Mock(**{"budget.strained.return_value": False})
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lanternfish.swarm.download.connection_pool.Finder", Mock())
        return ConnectionPool(Mock(), circuits, Mock(), Mock(), Mock(), 0, circuit_pool=Mock())


def busy(pool: ConnectionPool, connection, *path: str):
    connection.outstanding, connection.fed_at = 10, 100
    connection.circuit.path = path
    connection.circuit.suspects.return_value = path[1:]
    pool.connections.append(connection)
    return connection


def test_a_connection_that_crawls_is_not_counted_on(pool, connect):
    crawler, sound = busy(pool, connect(2)), busy(pool, connect(100))
    pool._examine(0)
    assert pool._working(0) == [sound] and crawler.doubted


def test_a_silent_connection_counts_against_those_of_its_relays_that_carry_no_sound_one(pool, connect):
    silent = busy(pool, connect(20), "guard", "dead", "shared")
    busy(pool, connect(100), "guard", "other", "shared").measure = Mock()
    silent.receiver.heard_at = 0
    pool._examine(2)
    pool._circuits.paths.doubt.assert_called_once_with("dead", 2)
    pool._circuit_pool.avoid.assert_called_once_with("dead", 2)


def test_a_silent_connections_part_of_a_full_uplink_passes_to_its_siblings(pool, connect, peer):
    seeder = peer(full=True)
    sibling, silent = busy(pool, connect(50, seeder)), busy(pool, connect(50, seeder))
    silent.receiver.heard_at = sibling._counted_at = 0
    sibling.measure = silent.measure = Mock()
    pool._examine(1.5)
    assert sibling.rate == 100


def test_a_late_invitation_is_replaced_before_it_fails(pool):
    pool._invited = {Mock(invited_at=0): Mock() for _ in range(pool.multipath.size)}
    assert pool._vacancies(1) == 0 < pool._vacancies(5)


def test_a_peer_that_has_nothing_for_us_makes_way_for_an_untried_one(pool, connect, peer):
    pool.connections.append(connect(50))
    pool._peer_list.peers[b"untried"] = peer()
    pool._tend_starved(5)
    assert pool.connections
    pool._tend_starved(20)
    assert not pool.connections


def test_spares_are_kept_unless_the_network_is_crowded(pool, connect):
    def spares(size: int) -> int:
        pool.multipath.size, pool.connections = size, [connect(50) for _ in range(size)]
        pool._restock(0)
        return sum(pool._circuit_pool.stock.call_args.args[:2])

    assert spares(2) == 0 < spares(6)


def test_holdings_are_asked_for_again_when_no_peer_seems_to_have_anything(pool, connect):
    pool.connections.append(connection := connect(50))
    connection.watching = True
    pool._tend_starved(0)
    pool._tend_starved(5)
    connection.receiver.send.assert_not_called()
    pool._tend_starved(20)
    connection.receiver.send.assert_called_once_with(bytes([Up.WATCH]), 20, urgent=False)


def test_copies_are_sent_at_the_end_only_where_relays_have_room(pool):
    pool.multipath.typical_rate = 100
    assert pool.affords_copies(0)
    pool.multipath.typical_rate = 20
    assert not pool.affords_copies(0)
