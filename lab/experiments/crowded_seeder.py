"""How long readers take at a slow seeder that is crowded by a stranger, or by each other.

    python -m lab.experiments.crowded_seeder SCENE SEED [FRACTION]

SCENE is `small`, `large` or `honest`. FRACTION replaces the part of the uplink that new connections may use.
"""

import sys

from lab import MBIT, Weather
from lab.rigs.floods import modelled_work
from lab.rigs.rendezvous import Downloader
from lab.world import Original, User, World
from lanternfish.rendezvous import Connection
from lanternfish.swarm.messages import DownloaderHello, DownloaderMessage, encode_chunk_range_messages
from lanternfish.swarm.upload import seeding
from lanternfish.transport import Receiver

SEEDER_UPLINK = 1 * MBIT
INVITATION_INTERVAL_S = 0.1
SIZES = {"small": 30_000, "large": 300_000, "honest": 100_000}


def keep_reconnecting(world: World, original: Original) -> None:
    """Adds a stranger who invites the seeder ten times a second, and keeps every connection busy."""
    sim, stranger = world.sim, Downloader(world, original.uri).search()
    [want] = encode_chunk_range_messages(DownloaderMessage.WANT, [(1, 20)])
    sim.run_until(lambda: stranger.peers)

    def use(new: Connection) -> None:
        def ask() -> None:
            if new.circuit.is_open:
                receiver.send(want, sim.now)
                sim.after(8, ask)

        wake = new.circuit.notify_data_ready
        receiver = Receiver(stranger.host, new.keys, sim.now, wake=wake, on_message=lambda *_: None, rtt=1)
        new.circuit.source = receiver.next_payload
        new.set_callbacks(receiver.receive, lambda now: None)
        ask()

    def invite() -> None:
        sim.after(INVITATION_INTERVAL_S, invite)
        while stranger.connections:
            use(stranger.connections.pop())
        hello = DownloaderHello(sim.random.randbytes(8), 2, 1, False, False, False)
        stranger.meet(next(iter(stranger.peers.values())), hello.encode())

    invite()


def reading_times_s(scene: str, seed: int, limit_s: float) -> list[float]:
    """Returns the seconds that each reader took, with infinity for those that did not finish."""
    world, original = World(seed, Weather(rtt=(0.08, 0.2), loss=0.02)), Original.make("talk", [SIZES[scene]])
    world.seeder(original, up=SEEDER_UPLINK)
    world.settle()
    if scene != "honest":
        keep_reconnecting(world, original)
        world.sim.run(40)
    started = world.sim.now
    readers: list[User] = [world.downloader(original) for _ in range(120 if scene == "honest" else 6)]
    while world.sim.now < started + limit_s and not all(reader.saved_at for reader in readers):
        world.sim.run(1)
    return sorted((reader.saved_at or float("inf")) - started for reader in readers)


if __name__ == "__main__":
    if sys.argv[3:]:
        seeding.REPLACEMENTS_UPLINK_FRACTION = float(sys.argv[3])
    with modelled_work():
        times = reading_times_s(sys.argv[1], int(sys.argv[2]), 240)
    print(*sys.argv[1:], [round(time, 0) for time in times[:: -(-len(times) // 10)]], f"last {times[-1]:.0f}")
