"""Measures the queueing when a user saturates a slow modem of unknown speed: means of eight 25 s runs.

python -m lab.benchmarks.thin_modem
"""

from statistics import mean

from lab import MBIT
from lab.options import new_parser
from lab.rigs.link import LinkTestbed, neighbours

MODEMS = [  # Each modem's rate in Mbit/s, its buffer in seconds, and the jitter of its links.
    (0.5, 0.25, 0.005),
    (1, 0.25, 0.005),
    (1, 1, 0.005),
    (2, 0.25, 0.005),
    (2, 0.1, 0.03),
    (2, 1, 0.03),
    (5, 0.05, 0.005),
]


def flood(seed: int, mbit: float, buffer: float, jitter: float) -> tuple[float, float, float]:
    rig = LinkTestbed(seed, rtt=(0.08, 0.3), loss=0.03, jitter=jitter)
    user = rig.user(up=mbit * MBIT, buffer=buffer)
    for other in neighbours(rig, user, 3) * 3:
        rig.bulk(user, other)
    tenths = [(rig.mbit_sent(user, 0.1), user.up.delay(rig.now)) for _ in range(250)]
    full_s = sum(queue > min(0.15, 0.9 * buffer) for _, queue in tenths) / 10
    return full_s, user.up.dropped, mean(sent for sent, _ in tenths[100:]) / mbit


def main() -> None:
    new_parser(__doc__, seeded=False).parse_args()
    print("Mbit/s buffer  long queue, s  dropped  used after 10 s")
    for mbit, buffer, jitter in MODEMS:
        full_s, dropped, used = map(
            mean, zip(*(flood(n, mbit, buffer, jitter) for n in range(8)), strict=True)
        )
        print(f"{mbit:6} {buffer:6} {full_s:14.1f} {dropped:8.0f} {used:16.2f}")


if __name__ == "__main__":
    main()
