import pytest

from lab import MBIT, Weather
from lab.rigs.link import LinkTestbed
from lab.world import Original, World
from lanternfish.link.encrypted import probe

TALK = Original.make("talk", [3_000_000])
NARROW = 1280 - 20  # the simulator counts IPv4's header, and IPv6's is that much longer


def test_everybody_works_on_the_narrowest_path_that_ipv6_allows():
    world = World(1, Weather(rtt=0.1, loss=0.03), relays=8)
    world.seeder(TALK)
    reader = world.downloader(TALK)
    for machine in world.sim.machines.values():
        machine.mtu = NARROW
    world.sim.run_until(lambda: reader.saved_at, 120)


@pytest.mark.parametrize("seed", range(2))
def test_a_path_that_narrows_during_a_download_changes_nothing(seed):
    def saved_at(mtu):
        world = World(seed, Weather(rtt=0.1, loss=0.03), relays=8)
        seeder = world.seeder(TALK, up=4 * MBIT)
        reader = world.downloader(TALK)
        world.sim.run_until(lambda: reader.machine.down.bytes > 1_000_000)
        seeder.machine.mtu = reader.machine.mtu = mtu
        world.sim.run_until(lambda: reader.saved_at)
        return reader.saved_at

    assert saved_at(NARROW) == saved_at(1500)


@pytest.mark.parametrize(
    ("mtu", "cells_pass", "too_narrow"), [(1280, True, False), (1259, False, True), (0, False, False)]
)
def test_a_probe_tells_a_narrow_path_from_a_blocked_one(mtu, cells_pass, too_narrow):
    rig = LinkTestbed(loss=0.05)
    user, relay = rig.user(), rig.relay(20)
    user.mtu = mtu
    path = probe.PathMtuProbe(user.host, [(relay.address, relay.key.public)])
    user.node.receive = lambda datagram, source, now: path.receive(datagram)
    path.start(rig.now)
    rig.run(10)
    assert (path.cells_pass, path.is_mtu_too_small) == (cells_pass, too_narrow)


def test_a_flood_of_probes_is_not_amplified_and_takes_little_of_the_uplink():
    rig, answers = LinkTestbed(), []
    relay = rig.relay(20)
    rig.taps.append(lambda sender, to, datagram, now: answers.append(datagram))
    question = probe.encode_mtu_probe(relay.key.public, bytes(probe.NONCE_SIZE))
    for _ in range(1000):
        rig.inject(question, ("192.0.2.1", 1), relay)
    rig.run(1)
    assert 0 < len(answers) < 50
    assert all(
        len(each) < len(question) and not probe.mtu_probe_answer(relay.key.public, each) for each in answers
    )
