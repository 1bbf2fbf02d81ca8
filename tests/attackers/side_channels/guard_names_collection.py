"""A guard works out which collection of a public catalogue its user seeds or reads.

With `timing`, the guard sends nothing. It times each cell and its answer, which gives the round trip from the
middle to a ring relay, and compares that with the four ring relays of each collection. Like the other
attacks, it is given the round trips between relays. With `probing`, the guard asks each collection's seeder
for a few connections, as any downloader may, and counts the circuits that its own user then builds.

`--padded-middles` tries a defence that was not adopted: every middle pads its round trip to the last hop.

    python -m tests.attackers.side_channels.guard_names_collection timing|probing
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from unittest.mock import patch

import click

from lab.rigs.rendezvous import Downloader, Seeder, uri_for
from lanternfish.directory import Relay, Side
from lanternfish.link import DATA_CELL_KIND
from lanternfish.manifest import ShareUri
from lanternfish.onion.handshake import HopHandshake
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS, Topic, topic_day_number
from tests.attackers.side_channels.rig import Net, Setting, running
from tests.attackers.side_channels.round_trips import distance

MEAN_JITTER_S = 0.010
JITTER_SPREAD_S = 0.003
UNEXPLAINED = 0.03  # The likelihood given to a round trip that matches none of a collection's ring relays.

INVITATIONS_PER_PROBE = 12
PROBE_S = 5.0


def padded_middles() -> AbstractContextManager[object]:
    read = HopHandshake.__init__

    def read_as_padded(proposed: HopHandshake, identity, create: bytes) -> None:
        read(proposed, identity, create)
        proposed.padded |= proposed.depth == 1

    return patch.object(HopHandshake, "__init__", read_as_padded)


def _rank(true: ShareUri, uris: list[ShareUri], score: Callable[[ShareUri], float]) -> int:
    """Returns the true collection's rank from 1. Ties count against the attacker."""
    return sum(score(uri) >= score(true) for uri in uris)


def _time_circuits(
    net: Net, guards: list[Relay], seconds: float
) -> dict[Relay, dict[ForwardingHop, list[float]]]:
    """Returns, for each guard, the round trips that it measured beyond itself on each of its circuits."""
    guard_of = {net.machines[guard].node.circuit_table: guard for guard in guards}
    round_trips = {guard: defaultdict(list) for guard in guards}
    sent_at, forward, backward = {}, ForwardingHop._forward, ForwardingHop._backward

    def note_departure(hop: ForwardingHop, inner: bytes, now: float) -> None:
        if hop._table in guard_of and hop._link.address not in net.at:
            sent_at[hop] = now
        forward(hop, inner, now)

    def note_arrival(hop: ForwardingHop, kind, body: bytes, now: float) -> None:
        if kind is DATA_CELL_KIND and hop in sent_at:
            own_padding = getattr(hop, "_delay", 0)
            round_trips[guard_of[hop._table]][hop].append(now - sent_at.pop(hop) - own_padding)
        backward(hop, kind, body, now)

    with (
        patch.object(ForwardingHop, "_forward", note_departure),
        patch.object(ForwardingHop, "_backward", note_arrival),
    ):
        net.sim.run(seconds)
    return round_trips


def timing(setting: Setting, collections: int = 2000) -> list[int]:
    """Returns the rank that each of the victim's three guards gives to the true collection."""
    with running(setting) as net:
        uris, seeding = [uri_for(number) for number in range(collections)], setting.side is Side.SEED
        true = net.sim.random.choice(uris)
        seeder = Seeder(net)
        seeder.offer(true)
        victim = seeder if seeding else Downloader(net, true).search()
        guards = victim.node.circuit_manager(setting.side).paths.refresh_guards(net.sim.now)
        round_trips = _time_circuits(net, guards, setting.seconds)
        topics = {
            uri: Topic.for_day(uri, topic_day_number(uri, victim.host.unix_time(net.sim.now))) for uri in uris
        }
        rings = {
            uri: net.listed.ring_successors(topic.day, topic.position, DESCRIPTOR_REPLICAS)
            for uri, topic in topics.items()
        }

        def likelihood(uri: ShareUri, middle: Relay, beyond_middle: float) -> float:
            errors = [beyond_middle - distance(net, setting, middle, r) for r in rings[uri] if r != middle]
            return UNEXPLAINED + sum(math.exp(-((error / JITTER_SPREAD_S) ** 2) / 2) for error in errors)

        def rank_at(guard: Relay) -> int:
            samples = []
            for hop, times in round_trips[guard].items():
                middle = net.at[hop._next_link.address]
                if not seeding or len(times) <= 2:  # A seeder's long-lived circuits do not lead to the ring.
                    to_middle = distance(net, setting, guard, middle)
                    samples.append((middle, statistics.median(times) - to_middle - MEAN_JITTER_S))
            scores = {uri: sum(math.log(likelihood(uri, *sample)) for sample in samples) for uri in uris}
            return _rank(true, uris, scores.__getitem__)

        return [rank_at(guard) for guard in guards]


def probing(setting: Setting, collections: int = 100) -> list[int]:
    """Returns the rank that each of a seeder's three guards gives to the true collection."""
    with running(setting) as net:
        sim, uris = net.sim, [uri_for(number) for number in range(collections)]
        true, victim, bystander, prober = sim.random.choice(uris), Seeder(net), Seeder(net), Downloader(net)
        offers = {uri: (victim if uri == true else bystander).offer(uri) for uri in uris}
        sim.run(60)
        built: defaultdict[Relay, Counter[ShareUri]] = defaultdict(Counter)
        build = victim.circuits.build

        def count_at_guard(path, *arguments, **options):
            built[path[0]][prober.uri] += 1
            return build(path, *arguments, **options)

        with patch.object(victim.circuits, "build", count_at_guard):
            for prober.uri in uris:
                invitations = [
                    prober.meet(offers[prober.uri].descriptor) for _ in range(INVITATIONS_PER_PROBE)
                ]
                sim.run(PROBE_S)
                for invitation in invitations:
                    invitation.close(sim.now)
        return [
            _rank(true, uris, built[guard].__getitem__)
            for guard in victim.circuits.paths.refresh_guards(sim.now)
        ]


@click.command(context_settings={"show_default": True})
@click.argument("method", type=click.Choice(["timing", "probing"]))
@click.option("--seeds", default=5)
@click.option("--relays", default=3000)
@click.option("--reader", is_flag=True, help="Time a reader instead of a hidden seeder.")
@click.option("--padded-middles", "padded", is_flag=True)
def main(method: str, seeds: int, relays: int, reader: bool, padded: bool) -> None:
    attack = timing if method == "timing" else probing
    with padded_middles() if padded else nullcontext():
        for seed in range(1, seeds + 1):
            ranks = attack(Setting(seed, relays, 1800, Side.DOWNLOAD if reader else Side.SEED))
            click.echo(f"seed {seed}: the three guards rank the true collection {ranks}")


if __name__ == "__main__":
    main()
