"""What the relay list and the ring cost in a network larger than the target. No packets are simulated.

python -m lab.benchmarks.population.beyond [--relays 10000] [--collections 100000]
"""

import time
import tracemalloc
from collections import Counter
from dataclasses import replace
from random import Random

from lab.measurements.directory import heavy_tailed
from lab.options import new_parser
from lab.rigs.directory import NETWORK, OfflineDirectoryClient, consensus_of
from lab.rigs.rendezvous import uri_for
from lanternfish.directory import RelayList, Side
from lanternfish.directory.client import PathSelector
from lanternfish.directory.consensus import Consensus, decode_relay_records
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.rendezvous.relay.descriptor_store import MAX_SAFE_STORE_FRACTION, MAX_STORED_DESCRIPTORS
from lanternfish.rendezvous.topic import DAY_S, DESCRIPTOR_REPLICAS, MAX_CLOCK_SKEW_S, Topic


def start_client(document: bytes) -> PathSelector:
    """Does what a cold client does between receiving the list and building its first circuit."""
    records = Consensus.empty(NETWORK).parse_and_verify_next(document).records
    client = OfflineDirectoryClient(list(decode_relay_records(records, {}).values()))
    paths = PathSelector(client.host, client.directory_client, Side.DOWNLOAD)
    assert paths.choose_path(0) and client.directory_client.current.ring_successors(0, bytes(32), 1)
    return paths


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--relays", type=int, default=10_000)
    parser.add_argument("--collections", type=int, default=100_000)
    options = parser.parse_args()
    random = Random(options.seed)
    relays = [
        replace(
            relay, stable=True, extensions=relay.extensions | {ONION_KEY_EXTENSION_TYPE: random.randbytes(32)}
        )
        for relay in heavy_tailed(options.relays)
    ]
    document = consensus_of(relays).encode_document()
    began = time.process_time()
    start_client(document)
    print(f"The list: {len(document) / 1000:.0f} kB, and {time.process_time() - began:.2f} s to a first path")
    tracemalloc.start()
    start_client(document)
    print(f"A client's memory for it: {tracemalloc.get_traced_memory()[1] / 2**20:.1f} MiB at most")
    tracemalloc.stop()

    ring, slots = RelayList(0, relays), Counter()
    for number in range(options.collections):
        position = Topic.for_day(uri_for(number), 0).position
        slots.update(relay.id for relay in ring.ring_successors(0, position, DESCRIPTOR_REPLICAS))
    days = 1 + 2 * MAX_CLOCK_SKEW_S / DAY_S
    mean, most = days * slots.total() / len(relays), days * max(slots.values())
    safe = MAX_SAFE_STORE_FRACTION * MAX_STORED_DESCRIPTORS
    print(f"Slots at a ring relay, with one seeder each: {mean:.0f} on average, {most:.0f} at most")
    print(f"The fullest stops keeping slots for hours at {safe / most:.0f} seeders for each collection")


if __name__ == "__main__":
    main()
