"""What a seeder would gain at a crowded relay by replacing an introduction circuit after a stranger's burst.

python -m lab.experiments.replaced_introduction_circuit
"""

from lab import MBIT
from lab.rigs.link import LinkTestbed, delays
from lanternfish.link import CellKind

INTRODUCTIONS_PER_S, BURST_CELLS, PATH_DELAY_S = 0.5, 20, 0.095


def measure(slowed_downloads: int, burst_every_s: int) -> str:
    rig = LinkTestbed()
    relay, other = rig.relay(5, up=5 * MBIT), rig.relay(100)
    kept = rig.steady(relay, other, INTRODUCTIONS_PER_S)
    rig.run(12)
    for _ in range(300):
        rig.bulk(relay, other)
    downloads = [rig.steady(relay, other, 1) for _ in range(slowed_downloads)]
    rig.run(8)
    for end in downloads * 14:
        end.flow_queue.push(CellKind.DATA, round(rig.now * 1e6).to_bytes(8), rig.now)
    rig.run(20)
    since, replacements = rig.now, []
    for _ in range(60 // burst_every_s):
        for end in [kept, *replacements[-1:]] * BURST_CELLS:
            end.flow_queue.push(CellKind.DATA, round(rig.now * 1e6).to_bytes(8), rig.now)
        rig.run(3)  # The seeder waits for the burst to end.
        for end in replacements:
            end.timer.cancel()
        replacements.append(rig.steady(relay, other, INTRODUCTIONS_PER_S))
        rig.run(burst_every_s - 3)
    old, new = (
        max(delay for end in ends for delay in delays(end, other, since + 3)) - PATH_DELAY_S
        for ends in ([kept], replacements)
    )
    fair_rate = relay.node.links.uplink.fair_rate(rig.now)
    return f"kept {old:.1f} s, replaced {new:.1f} s, a new circuit's fair rate {fair_rate:.2f} cells a second"


if __name__ == "__main__":
    for count in 300, 1200:
        for interval_s in 60, 10:
            print(f"{count} downloads, a burst every {interval_s} s:", measure(count, interval_s), flush=True)
