"""Measures what a relay gains by deceiving the authorities, and what detecting it costs, with real timers.

python -m lab.measurements.weights cheat [--without-scanner] [SEED]
python -m lab.measurements.weights busy [SEED]
python -m lab.measurements.weights outage
"""

import sys
from collections import Counter
from contextlib import suppress

from lab import MBIT
from lab.rigs.directory import Federation, directory_client, listing, saturate
from lab.simulator import Machine
from lab.weather import ROUGH
from lanternfish.directory.client.weights import PathWeights
from lanternfish.directory.messages import MessageType
from lanternfish.directory.periods import HOUR, MINUTE
from lanternfish.link import CellKind
from lanternfish.link.cell import CELL_KIND_SHIFT
from lanternfish.wire import sizes


def burst_when_tested(federation: Federation, relay: Machine) -> None:
    """Makes a relay cheat, by switching to a fast uplink only while it sends a packet train."""
    slow, links = relay.up.rate, relay.node.links

    def on_gauge(link, body: bytes, now: float) -> None:
        circuit_id, cells = int.from_bytes(body[-6:-3]), int.from_bytes(body[-3:])
        if (link, circuit_id) not in answered:
            answered.add((link, circuit_id))
            relay.up.rate, relay.up.idle_at = 1000 * MBIT, now
            federation.sim.after(0.2, lambda: setattr(relay.up, "rate", slow))
            for _ in range(cells):
                link.transmit(CellKind.DATA << CELL_KIND_SHIFT | circuit_id, bytes(sizes.CELL_BODY_SIZE), now)

    answered: set[object] = set()
    links.message_handlers[MessageType.GAUGE] = on_gauge
    links.uplink.ceiling = slow


def switch_scanners_off(federation: Federation) -> None:
    for authority in federation.a, federation.b, federation.c:
        authority.node.scanner._timer.cancel()


def is_guard_candidate(federation: Federation, relay: Machine) -> bool:
    listed = listing(relay, federation.a)
    return listed in PathWeights(directory_client(federation.a).current).guards[listed.side].relays


def cheat(seed: int, scanner: bool) -> None:
    """Measures the weights of two 1 Mbit/s relays that claim 1,000 Mbit/s.

    One is there from the start, and the other joins after 12 hours.
    """
    federation = Federation(seed, ROUGH, relays=0, testing=False)
    honest = [federation.relay(mbit * MBIT) for mbit in (5, 5, 6, 6, 8, 8, 10, 10, 12, 12, 20, 20)]
    if not scanner:
        switch_scanners_off(federation)
    cheats = []
    for hour in range(0, 24, 3):
        if hour in (0, 12):
            cheats.append(federation.relay(1 * MBIT, claim=1000 * MBIT))
            burst_when_tested(federation, cheats[-1])
        federation.sim.run(3 * HOUR)
        shares = [listing(relay, federation.a).capacity / relay.up.rate for relay in honest]
        print(f"{hour + 3:2} h: honest relays have {min(shares):.2f}-{max(shares):.2f} of their uplinks")
        for relay in cheats:
            weight, guard = listing(relay, federation.a).capacity, is_guard_candidate(federation, relay)
            print(f"      a cheat has {weight / MBIT:.1f} Mbit/s; may be a guard: {guard}", flush=True)
    used = [relay.up.bytes / relay.up.rate / federation.sim.now for relay in honest]
    print(f"all that an honest relay sent: {min(used):.2%} to {max(used):.2%} of its uplink")


def busy(seed: int) -> None:
    """Measures the scanner's rating of honest relays whose uplinks are all saturated by bulk circuits."""
    federation = Federation(seed, ROUGH, relays=0, testing=False)
    relays = [federation.relay(mbit * MBIT) for mbit in (1, 1, 2, 2, 2, 3, 4, 4)]
    sink = federation.relay(1 * MBIT)
    federation.settled(HOUR).sim.run(2 * MINUTE)
    for relay in relays:
        saturate(federation, relay, sink, round(relay.up.rate / MBIT * federation.sim.random.uniform(3, 6)))
    history = federation.a.node.authority.reachability.history
    for scan in federation.a.node.scanner._scans.values():
        scan.due = 0
    federation.sim.run(15 * MINUTE)
    limits = [history[listing(relay, federation.a).key].sustained / relay.up.rate for relay in relays]
    print("each relay's limit, as a multiple of its uplink:", *(f"{limit:.2f}" for limit in limits))


def outage() -> None:
    """Measures how soon a relay on a testing network is listed again after an outage of 30 seconds."""
    for fault, undo in ("kill", "restart"), ("cut", "heal"), ("pause", "resume"):
        times, outcomes = [], Counter()
        for seed in range(10):
            federation = Federation(seed, ROUGH, relays=8).settled()
            relay = federation.relays[0]
            weight = listing(relay, federation.a).capacity
            getattr(relay, fault)()
            federation.sim.run(30 + seed * 0.3)
            getattr(relay, undo)()
            with suppress(TimeoutError):
                times.append(federation.sim.run_until(lambda f=federation, r=relay: listing(r, f.a)))
                outcomes[listing(relay, federation.a).capacity / weight] += 1
        print(f"{fault}: back in", *(f"{time:.1f}" for time in sorted(times)), f"s; weights {dict(outcomes)}")


if __name__ == "__main__":
    seed = int(sys.argv[-1]) if sys.argv[-1].isdigit() else 1
    if sys.argv[1] == "cheat":
        cheat(seed, "--without-scanner" not in sys.argv)
    elif sys.argv[1] == "busy":
        busy(seed)
    else:
        outage()
