"""Duplicates against an erasure code, for a small object and for the end of a long transfer.

    python -m experiments.congestion.last_flight

The code is an ideal one over the last BLOCK messages, as Reed-Solomon would be: any BLOCK of the coded
messages give them all, and coding takes no time. Lost ones are also resent, as usual.
"""

import math

from lab.path_model.model import MBIT, Connection, World
from lab.path_model.scenarios import line, quantile, wiring

BLOCK = 160
TRIALS = 100

# messages, and the path's rate
TRANSFERS = {"64 KB": (53, 20 * MBIT), "tail": (1000, 150)}

# copies, and parity as a share of the block
SCHEMES = {"resend only": (1, 0), "duplicates": (2, 0), "code +25%": (1, 0.25), "code +60%": (1, 0.6)}


def transfer(path, needed, rate, copies, parity, seed):
    """Seconds from the first sending of the last message until all is known, and the cells sent in excess."""
    world, block = World(seed), min(BLOCK, needed)
    connection = Connection(
        world, line(world, path, rate), wiring(path), stock=needed + math.ceil(parity * block)
    )
    connection.sender.copies = copies

    def complete():
        plain = sum(number in connection.seen for number in range(1, needed - block + 1))
        return plain == needed - block and len(connection.seen) >= needed

    while connection.supplied < needed:
        world.run(world.now + 0.02)
    since = world.now if needed > BLOCK else 0
    while not complete() and world.now < since + 120:
        world.run(world.now + 0.02)
    took = world.now - since
    world.run(world.now + connection.sender.rtt / 2)  # until the seeder could be told to stop
    return took, connection.down.sent - needed


def main():
    print(f"{'':28} median    p95  extra cells")
    for name, (needed, rate) in TRANSFERS.items():
        for path in "mid4", "worst6":
            for scheme, (copies, parity) in SCHEMES.items():
                runs = [transfer(path, needed, rate, copies, parity, seed) for seed in range(TRIALS)]
                times, extra = zip(*runs, strict=True)
                figures = (
                    f"{quantile(times, 0.5):5.2f}s {quantile(times, 0.95):5.2f}s {sum(extra) / TRIALS:8.0f}"
                )
                print(f"{name:6}{path:8}{scheme:14} {figures}", flush=True)


if __name__ == "__main__":
    main()
