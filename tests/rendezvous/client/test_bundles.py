"""A download's first introductions: how many circuits they take, and through which relays."""

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client.introducer import Introducer
from lanternfish.rendezvous.introduction import bundle_introductions, unbundle_introductions
from lanternfish.rendezvous.messages import ServiceRequest
from lanternfish.rendezvous.service.intro_circuits import _OwnIntroCircuit
from lanternfish.wire.reader import length_prefixed

FILM = Original.make("film", [5_000_000])


def circuits_of_a_start(monkeypatch) -> dict[int, list]:
    """The paths that a downloader builds until it has six connections, by their request."""
    world = World(1, Weather(rtt=0.1), relays=30)
    world.seeder(FILM)
    world.settle()
    reader = world.downloader(FILM)
    paths, build = {request: [] for request in ServiceRequest}, CircuitManager.build

    def noting(circuits, path, request, now, **options):
        if circuits._host is reader.machine.host:
            paths[request[0]].append(path)
        return build(circuits, path, request, now, **options)

    monkeypatch.setattr(CircuitManager, "build", noting)
    world.sim.run_until(lambda: len(reader.download.fetch.pool.connections) == 6, 3)
    return paths


def test_six_invitations_to_one_seeder_take_four_circuits(monkeypatch):
    assert len(circuits_of_a_start(monkeypatch)[ServiceRequest.INTRODUCE]) == 4


def test_a_download_that_flows_sends_one_copy_of_an_introduction(monkeypatch):
    world = World(1, Weather(rtt=0.1), relays=12)
    world.seeder(FILM, up=MBIT / 2)
    world.settle()
    world.downloader(FILM)
    world.sim.run(15)
    circuits, send = [], Introducer.send

    def noting(introducer, now, *copies):
        send(introducer, now, *copies)
        circuits.append(len(introducer._attempts))

    monkeypatch.setattr(Introducer, "send", noting)
    world.seeder(FILM)
    world.sim.run_until(lambda: circuits, 60)
    assert circuits[0] == 1


def test_first_introductions_show_the_seeder_no_middle_but_those_of_the_lookups(monkeypatch):
    paths = circuits_of_a_start(monkeypatch)
    assert {path[:2] for path in paths[ServiceRequest.INTRODUCE]} <= {
        path[:2] for path in paths[ServiceRequest.LOOK_UP]
    }
    assert all(len(set(path)) == 3 for path in paths[ServiceRequest.INTRODUCE])


def test_a_bundle_is_read_back_whole_or_not_at_all():
    introductions = [b"a" * 100, b"b" * 110]
    assert unbundle_introductions(bundle_introductions(introductions)) == introductions
    assert unbundle_introductions(bundle_introductions(introductions[:1])) == introductions[:1]
    assert unbundle_introductions(bundle_introductions(introductions)[:-1]) == []
    assert unbundle_introductions(bundle_introductions([*introductions, b"short"])) == []


def test_a_malformed_bundle_does_not_cost_the_introductions_that_share_its_cell(monkeypatch):
    receive, poison = _OwnIntroCircuit._receive, length_prefixed(bytes(8) + b"\xff" * 84)
    monkeypatch.setattr(
        _OwnIntroCircuit,
        "_receive",
        lambda self, command, cell, now: receive(self, command, poison + cell, now),
    )
    assert circuits_of_a_start(monkeypatch)
