"""What each way of giving readers a guard on port 443 gains, and what it gives to a hostile relay.

The attacker has 5% of the relays, and all of them listen on 443. See
journal/bugs/reader_with_only_port_443_may_have_no_guard.md.

    python -m lab.experiments.guards_on_https_port
"""

from lab.rigs.directory import OfflineDirectoryClient, fake_relay
from lanternfish.directory import Relay, Side
from lanternfish.directory.client import PathSelector

RELAYS = [fake_relay(number, Side.DOWNLOAD) for number in range(180)]
HOSTILE = set(RELAYS[:9])
USERS = 1000


def draw(relays: list[Relay], seed: int) -> list[Relay]:
    node = OfflineDirectoryClient(relays, seed)
    return list(PathSelector(node.host, node.directory_client, Side.DOWNLOAD).sampled_guards(0))


def main() -> None:
    usual = [draw(RELAYS, seed) for seed in range(USERS)]
    print("on 443 | design | shut out | has a hostile guard | a block leads to a hostile guard")
    for count in 9, 20, 60:
        listening = set(RELAYS[:count])
        pairs = [(own, draw(RELAYS[:count], USERS + seed)) for seed, own in enumerate(usual)]
        designs = {
            "today": usual,
            "two of six": [own[:4] + extra[:2] for own, extra in pairs],
            "one of six": [own[:5] + extra[:1] for own, extra in pairs],
            "one if none": [own if listening & set(own) else own[:5] + extra[:1] for own, extra in pairs],
        }
        for name, samples in designs.items():
            first = [next((guard for guard in sample if guard in listening), None) for sample in samples]
            exposed = sum(not HOSTILE.isdisjoint(sample) for sample in samples)
            counts = first.count(None), exposed, sum(guard in HOSTILE for guard in first)
            print(f"{count / len(RELAYS):.0%} | {name} |", " | ".join(f"{n / USERS:.0%}" for n in counts))


if __name__ == "__main__":
    main()
