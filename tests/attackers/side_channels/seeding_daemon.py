"""A `download` guard with the link picks a hidden seeder out of its clients.

It switches a download on and off, and times link pings to each client. The seeder's modem fills, and its
pings slow down. That needs a seeder which keeps download circuits that it does not use, as daemons once did.

    python -m tests.attackers.side_channels.seeding_daemon SEEDS [--without-fix]
"""

import statistics
import sys
from collections import defaultdict
from unittest.mock import patch

from lab import MBIT
from lab.rigs.rendezvous import SimulatedUser
from lanternfish.directory import Side
from lanternfish.host import no_op_callback
from lanternfish.link import CellKind
from lanternfish.link.encrypted.incoming import IncomingLink
from tests.attackers.side_channels.rig import Prober, Setting, get, running, sharing

OTHER_CLIENTS = 9
CYCLES = 6
PINGS = 12  # with the download on, and with it off


def picks_the_seeder(seed: int, stands_by: bool) -> bool:
    with running(Setting(seed, 60, 0)) as net:
        sim = net.sim
        seeder, original = sharing(net, "target")
        seeder.machine.up.rate, seeder.machine.up.buffer = 3 * MBIT, 0.25
        seeder.node.keep_circuits_ready(stands_by, sim.now)
        sim.run(8)

        # The attacker is lucky: of the `download` relays that the seeder uses, it runs the busiest.
        used = {
            relay: link
            for relay in net.candidates(Side.DOWNLOAD)
            for link in net.machines[relay].node.links._incoming
            if link.address == seeder.machine.address
        }
        if not used:
            return False
        guard = max(used, key=lambda relay: len(used[relay].circuits))
        for _ in range(OTHER_CLIENTS):
            Prober(net).time([guard], no_op_callback, sim.now, keep=True)
        sim.run(3)

        clients = [link for link in net.machines[guard].node.links._incoming if link.address not in net.at]
        sent, times, receive = {}, defaultdict(list), IncomingLink.receive

        def note(link, session, cell, source, now) -> None:
            if link in sent and cell[0] & 15 == CellKind.PONG:
                on, then = sent.pop(link)
                times[link, on].append(now - then)
            receive(link, session, cell, source, now)

        def poll(on: bool) -> None:
            for _ in range(PINGS):
                for link in clients:
                    sent[link] = on, sim.now
                    link.ping(sim.now)
                sim.run(0.5)

        attacker = SimulatedUser(net)
        with patch.object(IncomingLink, "receive", note):
            for _ in range(CYCLES):
                poll(on=False)
                download = get(attacker, original)
                sim.run(8)
                poll(on=True)
                download.close(sim.now)
                sim.run(3)

        def rise(link) -> float:
            return statistics.median(times[link, True]) - statistics.median(times[link, False])

        return max(clients, key=rise) is used[guard]


if __name__ == "__main__":
    seeds = range(1, int(sys.argv[1]) + 1)
    picked = sum(picks_the_seeder(seed, "--without-fix" in sys.argv) for seed in seeds)
    print(f"picked out of {OTHER_CLIENTS + 1} clients in {picked} runs of {len(seeds)}")
