"""The compiled modules and their sources send the same bytes at the same times, even on a hostile wire."""

import hashlib
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path
from random import Random

import pytest

from lab import Weather
from lab.fingerprint import repeatable_kem
from lab.world import Original, World
from lanternfish.compiled import COMPILED


@repeatable_kem()
def hash_of_a_download() -> str:
    """From a hidden seeder, so that cells pass lanes and a splice. Half of the relays batch reports."""
    world, random, digest = (
        World(1, Weather(rtt=0.1, loss=0.03, jitter=0.004), relays=8),
        Random(1),
        hashlib.sha256(),
    )
    relays = {relay.address: relay for relay in world.relays}
    for relay in world.relays[::2]:
        relay.host.turn = 0.002

    def meddle(sender, to, datagram, now):
        digest.update(f"{now!r} {sender.name} {to}".encode() + datagram)
        if to in relays and random.random() < 0.1:
            at = random.choice([random.randrange(9), random.randrange(len(datagram))])
            flipped = datagram[:at] + bytes([datagram[at] ^ 1 << random.randrange(8)]) + datagram[at + 1 :]
            copy = random.choice([datagram, flipped, datagram[:at], datagram + b"!"])
            world.sim.inject(copy, sender.address, relays[to])

    world.sim.taps.append(meddle)
    talk = Original.make("talk", [1_000_000])
    world.seeder(talk)
    reader = world.downloader(talk)
    world.sim.run_until(lambda: reader.saved_at, 120)
    drops = sum((relay.host.drops for relay in world.relays), Counter())
    assert drops["wrong size"] > 100 and drops["forged or repeated cell"] > 100
    return digest.hexdigest()


@pytest.mark.slow
@pytest.mark.skipif(bool(COMPILED.why_unused), reason="there is only one build to compare")
def test_both_builds_send_the_same_bytes():
    uncompiled = subprocess.check_output(
        [sys.executable, "-m", "tests.test_both_builds"],
        cwd=Path(__file__).parents[1],
        env=os.environ | {"LANTERNFISH_PURE": "1"},
        text=True,
    )
    assert uncompiled.split() == ["0", hash_of_a_download()]


if __name__ == "__main__":
    print(len(COMPILED.paths), hash_of_a_download())
