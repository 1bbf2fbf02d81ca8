"""The scenarios on which congestion controllers are compared. Each takes a seed and returns measurements."""

import functools
import statistics
from bisect import bisect

from lab.path_model.model import MBIT, Connection, Fifo, Station, Wire, World
from lanternfish.transport import DownlinkAllocator

AMPLE = 1000 * MBIT

# Each path's number of links, followed by each link's round-trip time, loss, jitter and mean length of a loss
# burst.
PATHS = {
    "best4": (4, 0.08, 0.01, 0.005, 1),
    "mid4": (4, 0.19, 0.03, 0.005, 1),
    "mid6": (6, 0.19, 0.03, 0.005, 1),
    "worst6": (6, 0.30, 0.05, 0.020, 3),
    "lan": (4, 0.001, 0.0, 0.0, 1),
}


def wiring(path):
    _, rtt, loss, jitter, burst = PATHS[path]
    return functools.cache(lambda a, b: Wire(rtt / 2, loss, jitter, burst))


def line(world, path, rate):
    """Returns the stations of a path: a seeder, one bottleneck relay of `rate`, and fast relays after it."""
    return [Station(world, rate if place == 1 else AMPLE) for place in range(PATHS[path][0] + 1)]


def survival(path, links=None):
    count, _, loss, _, _ = PATHS[path]
    return (1 - loss) ** (count - 1 if links is None else links)


def between(connection, start, end):
    return bisect(connection.arrivals, end) - bisect(connection.arrivals, start)


def quantile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def reach(connections, rate, since, until):
    """Returns the seconds until the connections first deliver at `rate` over half a second."""
    for tenth in range(int(10 * (until - since))):
        start = since + tenth / 10
        if sum(between(connection, start, start + 0.5) for connection in connections) >= rate / 2:
            return start - since
    return until - since


def watch(world, fifo, start, end):
    """Runs the model, and returns samples of the queueing delay that a ping through `fifo` would see."""
    delays = []
    for step in range(int(20 * (end - start))):
        world.run(start + step / 20)
        delays.append(fifo.delay(world.now))
    world.run(end)
    return delays


def alone(path, seed, mbit=20, **options):
    """Measures one connection through an otherwise idle relay, for 40 seconds."""
    world = World(seed)
    stations = line(world, path, mbit * MBIT)
    connection = Connection(world, stations, wiring(path), **options)
    world.run(40)
    limit = mbit * MBIT * survival(path)
    return {
        "goodput%": 100 * between(connection, 0, 40) / 40 / limit,
        "steady%": 100 * between(connection, 20, 40) / 20 / limit,
        "to80_s": reach([connection], 0.8 * limit, 0, 40),
        "drop%": 100 * stations[1].dropped / connection.down.sent,
        "dup%": 100 * connection.duplicates / connection.down.sent,
    }


def step(path, seed, **options):
    """Measures one connection while its relay slows from 10 to 2.5 Mbit/s for 15 seconds."""
    world = World(seed)
    stations = line(world, path, 10 * MBIT)
    connection = Connection(world, stations, wiring(path), **options)
    for until, mbit in ((15, 2.5), (30, 10), (55, 10)):
        world.run(until)
        stations[1].rate = mbit * MBIT
    return {
        "low%": 100 * between(connection, 17, 30) / 13 / (2.5 * MBIT * survival(path)),
        "dropped": stations[1].dropped,
        "regain_s": reach([connection], 0.8 * 10 * MBIT * survival(path), 30, 55),
    }


def thaw(seed, **options):
    """Measures how soon a connection speeds up when its share of a relay rises from 2 to 200 cells/s."""
    world = World(seed)
    stations = line(world, "mid4", 2)
    connection = Connection(world, stations, wiring("mid4"), **options)
    world.run(100)
    stations[1].rate = 200
    world.run(200)
    return {"regain_s": reach([connection], 160 * survival("mid4"), 100, 200)}


def shallow(seed, **options):
    """Measures a bottleneck with a buffer of only 20 ms, where loss is the only sign of congestion."""
    world = World(seed)
    stations = line(world, "mid4", AMPLE)
    fifo = stations[2].downlink = Fifo(10 * MBIT, 0.02)
    connection = Connection(world, stations, wiring("mid4"), **options)
    world.run(60)
    return {
        "goodput%": 100 * between(connection, 0, 60) / 60 / (fifo.rate * survival("mid4", 2)),
        "drop%": 100 * fifo.dropped / (fifo.dropped + fifo.passed),
    }


def downlink(seed, mbit=10, rationed=True, **options):
    """Measures eight connections that share a downlink with an 800 ms buffer.

    Every 5 seconds a new connection replaces the oldest.
    """
    world = World(seed)
    fifo = Fifo(mbit * MBIT, 0.8)
    rationing = DownlinkAllocator(world.host, fifo.read) if rationed else None
    connections, delays = [], []

    def add():
        rtt = world.random.uniform(0.1, 0.25)
        wires = functools.cache(lambda a, b: Wire(rtt / 2, 0.03))
        stations = [Station(world, 30 * MBIT) for _ in range(4)] + [Station(world, AMPLE, fifo)]
        connections.append(Connection(world, stations, wires, downlink=rationing, **options))

    for _ in range(8):
        add()
    for oldest in range(18):
        delays += watch(world, fifo, 5 * oldest, 5 * oldest + 5)
        connections[oldest].close()
        add()
    return {
        "used%": 100 * fifo.passed / 90 / fifo.rate,
        "drop%": 100 * fifo.dropped / (fifo.dropped + fifo.passed),
        "p50_ms": 1000 * quantile(delays, 0.5),
        "p95_ms": 1000 * quantile(delays, 0.95),
    }


def uplink(path, seed, **options):
    """Measures six connections from a seeder whose own 20 Mbit/s uplink is the bottleneck."""
    world = World(seed)
    seeder, downloader = Station(world, 20 * MBIT), Station(world, 20 * MBIT)
    relays = [Station(world, 20 * MBIT) for _ in range(12)]
    wires, hops = wiring(path), PATHS[path][0] - 1
    connections = [
        Connection(world, [seeder, *world.random.sample(relays, hops), downloader], wires, **options)
        for _ in range(6)
    ]
    world.run(30)
    limit = seeder.rate * survival(path, hops + 1)
    return {
        "goodput%": 100 * sum(len(connection.arrivals) for connection in connections) / 30 / limit,
        "to80_s": reach(connections, 0.8 * limit, 0, 30),
    }


def crowd(count, seed, each=2.2, **options):
    """Measures many connections that all cross the same three relays, at `each` cells/s per connection."""
    world = World(seed)
    relays = [Station(world, count * each) for _ in range(3)]
    wires, connections = wiring("mid4"), []
    joined, start, end = (30, 90, 150) if each < 10 else (5, 15, 35)
    for number in range(count):
        world.run(joined * number / count)
        path = [Station(world, AMPLE), *world.random.sample(relays, 3), Station(world, AMPLE)]
        connections.append(Connection(world, path, wires, **options))
    world.run(start)
    dropped = sum(relay.dropped for relay in relays)
    world.run(end)
    got = [between(connection, start, end) for connection in connections]
    gaps = [b - a for c in connections for a, b in zip(c.arrivals, c.arrivals[1:], strict=False) if a > start]
    return {
        "goodput%": 100 * sum(got) / (end - start) / (count * each * survival("mid4", 2)),
        "jain": sum(got) ** 2 / count / sum(cells**2 for cells in got),
        "drop%": 100 * (sum(relay.dropped for relay in relays) - dropped) / sum(got),
        "gap99_s": quantile(gaps, 0.99),
    }


def fair_rates(paths, survives):
    """Returns the max-min fair rate of each path, if the fraction `survives` of cells crosses each link."""
    room = {station: station.rate for path in paths for station in path[:-1]}
    rates, rising, level = {}, list(range(len(paths))), 0.0
    while rising:
        demand = dict.fromkeys(room, 0.0)
        for i in rising:
            for place, station in enumerate(paths[i][:-1]):
                demand[station] += survives**place
        full = min((s for s in room if demand[s]), key=lambda s: room[s] / demand[s])
        rise = room[full] / demand[full]
        level += rise
        for station in room:
            room[station] -= rise * demand[station]
        rates |= {i: level for i in rising if full in paths[i][:-1]}
        rising = [i for i in rising if i not in rates]
    return [rates[i] for i in range(len(paths))]


def mesh(seed, count=36, dry=False, **options):
    """Measures connections of three or five hops that come and go on saturated relays of mixed sizes.

    With `dry`, each connection's data arrives in batches and runs out between them.
    """
    world = World(seed)
    random = world.random
    sizes = [random.uniform(*span) for span in [(40, 60)] * 2 + [(10, 25)] * 8 + [(3, 8)] * 6]
    relays = [Station(world, mbit * MBIT) for mbit in sizes]
    wires = functools.cache(lambda a, b: Wire(delay(frozenset((a, b))), random.uniform(0.01, 0.05)))
    delay = functools.cache(lambda pair: random.uniform(0.04, 0.15))
    # A separate random generator gives every controller the same arrivals and departures of connections.
    plan = World(seed + 1).random
    live, connections = {}, []

    def replace(old, now):
        if old:
            old.close()
            del live[old]
        hops, length = [], plan.choice((3, 5, 5))
        while len(hops) < length:
            hops += {plan.choices(relays, sizes)[0]} - set(hops)
        path = [Station(world, plan.uniform(5, 30) * MBIT), *hops, Station(world, AMPLE)]
        connection = Connection(world, path, wires, stock=0 if dry else 10**12, **options)
        live[connection] = path
        connections.append(connection)
        world.at(now + plan.uniform(20, 60) * (1 if old else plan.random()), replace, connection)
        if dry:
            refill(connection, now)

    def refill(connection, now):
        if connection in live:
            if connection.supplied == connection.stock:
                connection.restock(210 * random.randint(1, 6), now)
            world.at(now + random.uniform(0.2, 2), refill, connection)

    for _ in range(count):
        replace(None, 0)
    start, end, ideal = 10, 50, []
    for second in range(start, end):
        world.run(second)
        paths = list(live.values())
        rates = fair_rates(paths, 0.97)
        ideal.append(sum(rate * 0.97 ** (len(path) - 1) for rate, path in zip(rates, paths, strict=True)))
    world.run(end)
    sent = sum(connection.down.sent for connection in connections)
    return {
        "goodput%": 100
        * sum(between(c, start, end) for c in connections)
        / (end - start)
        / statistics.mean(ideal),
        "drop%": 100 * sum(relay.dropped for relay in relays) / sent,
        "dup%": 100 * sum(connection.duplicates for connection in connections) / sent,
        "acks%": 100 * sum(connection.up.sent for connection in connections) / sent,
        "rtt_s": statistics.mean(connection.sender.rtt for connection in live),
    }


bind = functools.partial
SCENARIOS = {
    "mesh": mesh,
    "mesh-dry": bind(mesh, dry=True),
    **{f"alone-{path}": bind(alone, path) for path in ("best4", "mid4", "mid6", "worst6", "lan")},
    **{f"uplink-{path}": bind(uplink, path) for path in ("mid4", "worst6")},
    **{f"step-{path}": bind(step, path) for path in ("mid4", "worst6")},
    "downlink": downlink,
    "downlink-unrationed": bind(downlink, rationed=False),
    "thaw": thaw,
    "shallow": shallow,
    "crowd-slow": bind(crowd, 200),
    "crowd-fast": bind(crowd, 25, each=88),
}
