"""No key encrypts two different things under one nonce, whatever is lost, repeated, rekeyed or restarted."""

from random import SystemRandom

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lab import MBIT, Weather
from lab.world import Original, World
from lanternfish.crypto import sealing, symmetric_state
from lanternfish.link.encrypted import incoming, outgoing
from lanternfish.rendezvous import topic
from lanternfish.runtime import EventLoopDriver, SavedState, UdpSockets

MANGLED = Weather(rtt=(0.05, 0.15), loss=0.03, garble=0.02, duplicate=0.05)
TALK = Original.make("talk", [2_000_000])


@pytest.fixture
def encryptions(monkeypatch):
    """Every AES-GCM encryption of every node, by key and nonce."""
    seen: dict[tuple[bytes, bytes], int] = {}

    class Witness:
        def __init__(self, key: bytes) -> None:
            self._key, self._cipher = key, AESGCM(key)
            self.decrypt = self._cipher.decrypt

        def encrypt(self, nonce: bytes, plaintext: bytes, associated: bytes | None) -> bytes:
            sealed = self._cipher.encrypt(nonce, plaintext, associated)
            assert seen.setdefault((self._key, nonce), hash(sealed)) == hash(sealed), "a nonce was used twice"
            return sealed

    for module in symmetric_state, sealing, topic:
        monkeypatch.setattr(module, "AESGCM", Witness)
    return seen


def test_no_nonce_repeats_across_restarts_rekeys_and_repeated_handshakes(encryptions, monkeypatch):
    monkeypatch.setattr(outgoing, "REKEY_AFTER_S", 1)
    monkeypatch.setattr(outgoing, "KEEPALIVE_INTERVAL_S", 3)
    monkeypatch.setattr(incoming, "MIN_REKEY_INTERVAL_S", 1)
    world = World(1, MANGLED, relays=8)
    seeder = world.seeder(TALK, up=1 * MBIT)
    world.settle()
    reader = world.downloader(TALK)
    for machine in reader.machine, seeder.machine, *world.relays[:3], world.authorities[0]:
        world.sim.run(5)
        machine.restart()
    world.sim.run_until(lambda: reader.saved_at, 120)
    assert len(encryptions) > 20_000


def test_the_check_fails_if_a_sealer_steps_back(encryptions, monkeypatch):
    world = World(1, relays=6)
    world.seeder(TALK)
    links = world.downloader(TALK).machine.node.links
    with pytest.raises(AssertionError, match="used twice"):
        for _ in range(30):
            world.sim.run(1)
            for _, session in links.by_index.values():
                session.sealer.count = max(0, session.sealer.count - 1)


def test_real_nodes_draw_on_the_operating_system(tmp_path):
    driver = EventLoopDriver(UdpSockets(("127.0.0.1", 0)), SavedState(tmp_path / "memory.db"))
    assert type(driver.host.random) is SystemRandom
