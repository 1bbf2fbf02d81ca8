"""How often one relay knows both users of a transfer by address, in whatever roles. Nobody misbehaves.

Guards are drawn by the production code, among 3,000 relays, for pairs of users.

    python -m tests.attackers.side_channels.both_addresses [PAIRS [RELAYS [SEEDING GUARDS OF A READER]]]
"""

import sys
from collections import Counter
from random import Random
from types import SimpleNamespace

from lab.rigs.directory import NETWORK
from lanternfish.directory import Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.periods import PRODUCTION_TIMINGS
from lanternfish.host import Host, no_op_callback
from tests.attackers.side_channels.rig import Net, Setting

PUBLIC_CONTACTS = 7  # three introduction points and four ring relays, for one collection
CONNECTIONS = 10


def shares(pairs: int, relays: int = 3000, readers_guards: int = 3) -> dict[str, float]:
    listed = Net(Setting(1, relays, 0)).listed
    client = SimpleNamespace(
        current=listed,
        periods=PRODUCTION_TIMINGS,
        network=NETWORK,
        rounds=SimpleNamespace(on_answer=[], note_path_selection=no_op_callback),
    )
    random, found = Random(1), Counter[str]()

    def paths(side: Side) -> PathSelector:
        return PathSelector(Host(random, 1.8e9), client, side)

    for _ in range(pairs):
        ours, theirs = (
            {
                side: set(paths(side).refresh_guards(0)[: count if side is Side.SEED else None])
                for side in Side
            }
            for count in (readers_guards, None)
        )
        seeder = paths(Side.SEED)
        contacts = {seeder.pick_relay(0, side=Side.SEED) for _ in range(PUBLIC_CONTACTS)}
        points = {seeder.pick_relay(0, side=Side.SEED) for _ in range(CONNECTIONS)}
        seed, download = (bool(ours[side] & theirs[side]) for side in (Side.SEED, Side.DOWNLOAD))
        found["hidden seeder, and the downloader also seeds"] += seed
        found["hidden seeder, and both do both"] += seed or download
        found["public seeder, and the downloader also seeds"] += seed or bool(ours[Side.SEED] & contacts)
        found["at a rendezvous point, were that not avoided"] += bool(ours[Side.SEED] & points)
    return {case: count / pairs for case, count in found.items()}


if __name__ == "__main__":
    for case, share in shares(*map(int, sys.argv[1:] or [10_000])).items():
        print(f"{share:6.2%}  {case}")
