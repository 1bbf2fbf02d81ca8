"""A Bloom filter for each onion key in place of the replay cache, and what a flood then does to honest users.

A filter is never cleared. When the newest key's is partly full, the relay makes another key, and erases the
oldest together with its filter. See journal/bugs/a_flood_flushes_the_replay_cache.md.

    python -m lab.experiments.replay_filter
"""

import hashlib
import struct
import time
from contextlib import suppress
from random import Random

from lab.rigs.directory import listing, production_federation
from lab.rigs.onion import CircuitAttempt
from lanternfish.directory import Side
from lanternfish.host import budget
from lanternfish.onion import CloseReason
from lanternfish.onion.handshake import HopHandshake
from lanternfish.relay.replays import ReplayCache
from lanternfish.wire import Malformed

FILTER_BYTES = 3 * budget.MIB  # For each of two keys.
HASHES = struct.Struct("7I")
NEW_KEY_AFTER_CELLS = 2_000_000
# The simulated flood is put straight into the filter. It and the filter are both this much smaller.
SCALE = 256
FLOODS_PER_S = 0, 100, 540, 1080, 2700
HOURS, USERS, STEP_S = 3, 4, 60


class ReplayFilter:
    """The hash is keyed, because a flooder chooses its cells."""

    def __init__(self, size: int, secret: bytes) -> None:
        self.count, self._bits, self._secret = 0, bytearray(size), secret

    def __contains__(self, create: bytes) -> bool:
        return all(self._bits[at >> 3] >> (at & 7) & 1 for at in self._positions(create))

    def add(self, create: bytes) -> None:
        self.count += 1
        for at in self._positions(create):
            self._bits[at >> 3] |= 1 << (at & 7)

    def _positions(self, create: bytes) -> list[int]:
        digest = hashlib.blake2s(create[:33], key=self._secret, digest_size=HASHES.size).digest()
        return [each % (8 * len(self._bits)) for each in HASHES.unpack(digest)]


class FilteringRelay:
    """Gives a running relay the filters. They are not saved, so this says nothing about restarts."""

    def __init__(self, machine) -> None:
        self.new_keys = 0
        self._keys, self._random = machine.node.publisher.onion_keys, machine.host.random
        self._filters: dict[bytes, ReplayFilter] = {}
        machine.node.circuit_table._open = self._open

    def admit(self, public: bytes, create: bytes) -> bool:
        if all(key.public != public for key in self._keys):
            return False
        if public not in self._filters:
            self._filters[public] = ReplayFilter(FILTER_BYTES // SCALE, self._random.randbytes(16))
        if create in (seen := self._filters[public]):
            return False
        seen.add(create)
        if public == self._keys.newest and seen.count >= NEW_KEY_AFTER_CELLS // SCALE:
            del self._keys._keys[:-1]
            self._filters = {public: seen}
            self._keys._rotate()
            self.new_keys += 1
        return True

    def _open(self, create: bytes) -> HopHandshake | None:
        for key in self._keys:
            with suppress(Malformed):
                handshake = HopHandshake(key, create)
                return handshake if self.admit(key.public, create) else None
        return None


def measure_full_size() -> None:
    random, seen, cache = Random(1), ReplayFilter(FILTER_BYTES, b"secret"), ReplayCache()
    cells = [random.randbytes(33) for _ in range(50_000)]
    for memory in cache, seen:
        began = time.process_time()
        for cell in cells:
            if cell not in memory:
                memory.add(cell)
        print(type(memory).__name__, f"{(time.process_time() - began) / len(cells) * 1e6:.1f} microseconds")
    print("cells | new cells refused | first cell remembered")
    for count in 1_000_000, 2_000_000, 3_000_000, 5_000_000:
        while seen.count < count:
            seen.add(random.randbytes(33))
        refused = sum(random.randbytes(33) in seen for _ in cells) / len(cells)
        print(count, f"{refused:.2%}", cells[0] in seen, sep=" | ", flush=True)


def measure_flood(per_s: int) -> None:
    """The flooder uses the listed key. Users follow the list as usual, and try one circuit a minute."""
    federation, random = production_federation(3), Random(1)
    sim, target = federation.sim, federation.relays[0]
    relay, users, attempts = FilteringRelay(target), [], []
    for _ in range(USERS):
        users.append(federation.user())
        sim.run(220)
    for _ in range(HOURS * 3600 // STEP_S):
        listed = listing(target, federation.a).onion_key
        for _ in range(per_s * STEP_S // SCALE):
            relay.admit(listed, random.randbytes(33))
        for user in users:
            path = [listing(each, user) for each in federation.relays]
            attempts.append(CircuitAttempt(user.node.circuit_manager(Side.DOWNLOAD), path, b"\xff", sim.now))
        sim.run(STEP_S)
    # A circuit that reaches the third hop is refused there, since that knows no such service.
    failed = sum(each.why is not CloseReason.REFUSED for each in attempts) / len(attempts)
    print(per_s, relay.new_keys, f"{failed:.1%}", sep=" | ", flush=True)


def main() -> None:
    print("flood, cells a second | new keys | honest circuits that failed")
    for per_s in FLOODS_PER_S:
        measure_flood(per_s)
    measure_full_size()


if __name__ == "__main__":
    main()
