"""Two seeders of different collections work out which of their readers are the same people.

    python -m tests.attackers.side_channels.colluding_seeders {roomy,full,stream} [--seeds 5]

Four readers with equal lines each fetch both collections, so a guess matches one in four. The seeders
compare three signals: the queue that acknowledgements report, the rate of delivery, and the pauses in
acknowledgements. The last two would remain if acknowledgements said nothing of the line.

In `stream`, TCP is only modelled: after a loss, nothing passes from a reader to that guard for a round trip.
"""

from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from itertools import permutations
from typing import Any

import numpy as np

from lab import MBIT, Weather
from lab.options import new_parser
from lab.world import OUT, Original, User, World
from lanternfish.crypto import derive_key
from lanternfish.store import DownloadDestination
from lanternfish.swarm.download import Download
from lanternfish.swarm.messages import DOWNLOAD_TOKEN_SIZE
from lanternfish.swarm.upload.connection import UploadConnection

READERS, SETTLING_S, WATCHED_S, STEP_S = 4, 15, 40, 0.1
STREAM_LOSS, STREAM_STALL_S = 0.02, 0.2
SIGNALS = "queue", "rate", "pauses"


class Eavesdropper:
    """Wraps a seeder's congestion controller, and passes on the queue that each acknowledgement reports."""

    def __init__(self, controller: Any, on_report: Callable[[float], None]) -> None:
        self._controller, self._on_report = controller, on_report

    def __getattr__(self, name: str) -> Any:
        return getattr(self._controller, name)

    def set_receiver_rate_limit(self, rate: float, line_wait_s: float) -> None:
        self._on_report(line_wait_s)
        self._controller.set_receiver_rate_limit(rate, line_wait_s)


def matches(scene: str, seed: int) -> Counter[str]:
    """Returns how many of the readers each signal matches rightly."""
    world = World(seed, Weather(rtt=(0.08, 0.2), loss=0.02), relays=20)
    sim, originals = world.sim, [Original.make(name, [20_000_000]) for name in ("maps", "songs")]
    seeders = [
        world.seeder(each, public=True, up=(20 if scene == "full" else 4) * MBIT) for each in originals
    ]
    world.settle()
    readers = [
        world.downloader(originals[0], down=(2 if scene == "full" else 100) * MBIT) for _ in range(READERS)
    ]
    sim.listeners.clear()  # The world would take two downloads for one that loses its progress.
    second = originals[1].uri
    downloads = [
        (
            one.download,
            one.machine.node.start_download(second, DownloadDestination(second, OUT, disk=one.disk), sim.now),
        )
        for one in readers
    ]
    stalled_until: defaultdict[object, float] = defaultdict(float)
    machines = [one.machine for one in readers]

    def carry(sender, to, _datagram, now: float) -> bool:
        if scene != "stream" or sender not in machines:
            return True
        if now >= stalled_until[sender, to] and sim.random.random() < STREAM_LOSS:
            stalled_until[sender, to] = now + STREAM_STALL_S
        return now >= stalled_until[sender, to]

    sim.taps.append(carry)
    sim.run(SETTLING_S)
    steps, began = round(WATCHED_S / STEP_S), sim.now
    series: defaultdict[bytes, np.ndarray] = defaultdict(lambda: np.zeros((len(SIGNALS), steps + 1)))
    counted: dict[UploadConnection, int] = {}

    def note(token: bytes, wait_s: float) -> None:
        step = min(steps, int((sim.now - began) / STEP_S))
        series[token][0, step] += wait_s
        series[token][2, step] += 1

    for step in range(steps):
        for connection in [each for seeder in seeders for each in seeder.machine.node._seeder._connections]:
            if connection not in counted:
                sender = connection._sender
                sender._controller = Eavesdropper(sender._controller, partial(note, connection.token))
            series[connection.token][1, step] += connection.sent_chunks - counted.get(
                connection, connection.sent_chunks
            )
            counted[connection] = connection.sent_chunks
        sim.run(STEP_S)

    def seen(download: Download, seeder: User) -> np.ndarray:
        token = derive_key(download.fetch.pool._secret, seeder.seedings[0].key, DOWNLOAD_TOKEN_SIZE)
        waits, chunks, acks = series[token]
        # Rates are compared by the second. Pauses are what remains of the acknowledgements beside those.
        by_second = partial(np.convolve, v=np.ones(10) / 10, mode="same")
        return np.array(
            [by_second(waits) / by_second(acks + 1e-9), by_second(chunks), acks - by_second(acks)]
        )

    first, others = ([seen(pair[at], seeders[at]) for pair in downloads] for at in (0, 1))
    found = Counter[str]()
    for at, signal in enumerate(SIGNALS):
        likeness = np.array([[correlation(one[at], other[at]) for other in others] for one in first])
        if signal == "rate":  # Downloads that share a line may move together, or against each other.
            likeness = abs(likeness)
        orders = [*permutations(range(READERS))]
        sim.random.shuffle(orders)
        best = max(orders, key=lambda order: likeness[range(READERS), order].sum())
        found[signal] = sum(reader == guess for reader, guess in enumerate(best))
    return found


def correlation(one: np.ndarray, other: np.ndarray) -> float:
    return (
        float(np.corrcoef(one[10:-10], other[10:-10])[0, 1])
        if one[10:-10].std() and other[10:-10].std()
        else 0
    )


def main() -> None:
    parser = new_parser(__doc__, seeded=False)
    parser.add_argument("scene", choices=["roomy", "full", "stream"])
    parser.add_argument("--seeds", type=int, default=5)
    options = parser.parse_args()
    found = sum((matches(options.scene, seed) for seed in range(1, options.seeds + 1)), Counter[str]())
    print(
        f"{options.scene}: of {READERS * options.seeds} readers, matched by",
        {one: found[one] for one in SIGNALS},
    )


if __name__ == "__main__":
    main()
