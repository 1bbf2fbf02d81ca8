"""A hostile seeder cannot make a download try middle after middle, until one is the seeder's own relay."""

from collections import defaultdict
from unittest.mock import patch

from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lab.rigs.rendezvous import SimulatedUser
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector, middle_sets
from lanternfish.directory.client.middle_sets import FIRST_MIDDLES
from lanternfish.directory.periods import HOUR
from lanternfish.host import no_op_callback
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.rendezvous.service import SeederListener
from tests.attackers.side_channels.rig import Setting, get, running, sharing

RELAYS = [fake_relay(number) for number in range(1000)]


def middles(paths, key, circuits, seconds, since=0):
    drawn = ((paths.choose_path(since), since + seconds * n / circuits) for n in range(circuits))
    return {(paths.with_known_middle(key, path, now) or path)[1] for path, now in drawn}


def test_a_collection_gets_a_few_new_middles_an_hour_and_shares_them_with_no_other():
    node = OfflineDirectoryClient(RELAYS, 1)
    paths = PathSelector(node.host, node.directory_client, Side.DOWNLOAD)
    first = middles(paths, "one", 2000, 2 * HOUR)
    assert FIRST_MIDDLES < len(first) <= FIRST_MIDDLES + 6
    assert len(first & middles(paths, "other", 2000, 2 * HOUR)) < 8


def test_a_collection_whose_middles_have_all_left_gets_another():
    node = OfflineDirectoryClient(RELAYS, 1)
    paths = PathSelector(node.host, node.directory_client, Side.DOWNLOAD)
    first = middles(paths, "one", 100, 1)
    node.publish([relay for relay in RELAYS if relay not in first], at=60)
    later = middles(paths, "one", 100, 1, since=60)
    assert 0 < len(later) < 5 and not later & first


def test_a_seeder_that_never_answers_is_shown_no_further_middles(monkeypatch):
    monkeypatch.setattr(middle_sets, "FIRST_MIDDLES", 6)
    monkeypatch.setattr(SeederListener, "_answer", no_op_callback)
    built, build = defaultdict(list), CircuitManager.build

    def note(circuits, path, request, now, **options):
        if circuits.paths.side is Side.DOWNLOAD and now > began + 10:  # The first reuse the lookups' middles.
            built[request[0]].append((path[1], options.get("levelled")))
        return build(circuits, path, request, now, **options)

    with running(Setting(1, 100, 0)) as net:
        _, original = sharing(net, "bait", 1000)
        net.sim.run(20)
        began = net.sim.now
        with patch.object(CircuitManager, "build", note):
            get(SimulatedUser(net), original)
            net.sim.run(240)
    for kind in ServiceRequest.WAIT, ServiceRequest.INTRODUCE:
        assert len(built[kind]) > 15 and len({middle for middle, _ in built[kind]}) <= 6
    assert sum(is_levelled for _, is_levelled in built[ServiceRequest.WAIT]) > 10
