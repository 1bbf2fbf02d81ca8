"""More newcomers than the directories can serve: they must wait their turn, and not trample each other."""

from functools import partial

import pytest

from lanternfish.crypto import PrivateKey
from lanternfish.directory import DirectorySecret, Follower, Mirror
from lanternfish.directory.follower import MEMORY
from lanternfish.lab import MBIT
from lanternfish.link import Links
from tests.directory.rig import Federation, edition_of, made_up, secret


class Kiosk:
    """The part of a directory that serves its list, without the probes of relays that are made up."""

    def __init__(self, name, network, bandwidth, host, now):
        key = PrivateKey(DirectorySecret(secret(name)).link_secret)
        self.host, self.links = host, Links(host, identity=key, ceiling=bandwidth)
        self.receive = self.links.receive
        follower = Follower(host, self.links, network, now, mirrors=None, directories=list)
        Mirror(host, self.links, follower, rationed=True)


class Newcomer:
    def __init__(self, network, host, now):
        self.host, links = host, Links(host)
        self.receive = links.receive
        self.follower = Follower(host, links, network, now, mirrors=lambda now: [])
        self.follower.listeners.append(lambda now: host.report("listed"))


def rush(users, mbit, over_s, seed=1):
    """Returns the time for all over the least possible, the cells sent over those needed, the worst queue."""
    federation = Federation(seed, relays=0)
    sim, network = federation.sim, federation.network
    document = edition_of([made_up(n) for n in range(1500)], network=network).document()
    directories = [federation.machines[name] for name in "abc"]
    for machine in directories:
        machine.up.rate = machine.down.rate = mbit * MBIT
        machine.memory = {MEMORY: document}
        machine.start(partial(Kiosk, machine.name, network, mbit * MBIT))
    served, queues = [], []

    def leave(machine, event):
        served.append(machine)
        sim.after(0, machine.kill)

    sim.listeners.append(leave)
    for n in range(users):
        machine = sim.machine(f"user{n}", up=5 * MBIT, down=20 * MBIT)
        sim.after(over_s * n / users, partial(machine.start, partial(Newcomer, network)))

    def all_served():
        queues.extend(machine.node.links.uplink.queued * 1400 / machine.up.rate for machine in directories)
        return len(served) == users

    least = users * len(document) / (3 * mbit * MBIT)
    took = sim.run_until(all_served, 20 * least, step=0.1)
    return took / least, sum(machine.up.bytes for machine in directories) / users / len(document), max(queues)


@pytest.mark.slow
def test_a_rush_of_newcomers_keeps_the_directories_queues_short_and_wastes_little():
    slowness, waste, queue_s = rush(users=250, mbit=4, over_s=5)
    assert queue_s < 1.5
    assert waste < 2
    assert slowness < 6
