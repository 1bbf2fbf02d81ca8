"""Ten addresses spend half a relay's downlink on its rendezvous services, while a download runs through it.

python -m tests.attackers.flooded_relay [SEED]
"""

import sys
from collections import deque
from collections.abc import Callable
from functools import cache, partial

from lab import MBIT
from lab.rigs.floods import TALK, Attacker, fake_proof_nonce, modelled_work
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, World
from lanternfish.directory import Relay
from lanternfish.link import CELL_WIRE_BYTES, CellKind
from lanternfish.onion import Circuit
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.descriptors import intro_circuit_id
from lanternfish.rendezvous.introduction import MAX_INTRODUCTION_BYTES
from lanternfish.rendezvous.messages import Announcement, ServiceCommand, ServiceRequest
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE
from lanternfish.wire.reader import length_prefixed

UP, DOWN = 10 * MBIT, 40 * MBIT
CELLS_PER_SECOND = DOWN / 2 / CELL_WIRE_BYTES
CELLS_PER_REQUEST = 3  # two CREATEs and a DESTROY
TICK = 0.02
WINDOW = 12.0
FULL_TOPIC = b"f" * 32


def announcement(attacker: Attacker, position: bytes) -> bytes:
    random = attacker.random
    proof = proof_of_work.ProofOfWork(proof_of_work.NO_POW_SALT, fake_proof_nonce(16, random))
    return Announcement(
        position, random.randbytes(16), 3600, proof, random.randbytes(ENCRYPTED_DESCRIPTOR_SIZE)
    ).encode()


def repeat(attacker: Attacker, request: Callable[[], Circuit]) -> None:
    """Each circuit is closed after its second CREATE. Its further repeats would fill the whole downlink."""

    def volley() -> None:
        circuits = [request() for _ in range(round(CELLS_PER_SECOND * TICK / CELLS_PER_REQUEST))]
        attacker.sim.after(0.1, lambda: [circuit.close(attacker.sim.now) for circuit in circuits])

    attacker.every(TICK, volley)


def fill_a_topic(attacker: Attacker, victim: Relay) -> None:
    for _ in range(64):
        attacker.ask(victim, ServiceRequest.ANNOUNCE, announcement(attacker, FULL_TOPIC))


def announcements(attacker: Attacker, victim: Relay) -> None:
    def announce() -> Circuit:
        return attacker.ask(
            victim, ServiceRequest.ANNOUNCE, announcement(attacker, attacker.random.randbytes(32))
        )

    repeat(attacker, announce)


def lookups(attacker: Attacker, victim: Relay) -> None:
    fill_a_topic(attacker, victim)
    repeat(attacker, partial(attacker.ask, victim, ServiceRequest.LOOK_UP, FULL_TOPIC))


def polls(attacker: Attacker, victim: Relay) -> None:
    """Many readers ask for a full topic from its start, again and again."""
    fill_a_topic(attacker, victim)
    readers: list[Circuit] = [
        attacker.ask(victim, ServiceRequest.LOOK_UP, FULL_TOPIC, hold=True) for _ in range(400)
    ]

    def poll() -> None:
        readers.append(readers.pop(0))
        readers[0].send(ServiceCommand.POLL, bytes(4), attacker.sim.now)

    attacker.every(TICK, lambda: [poll() for _ in range(round(CELLS_PER_SECOND * TICK))])


def introductions(attacker: Attacker, victim: Relay) -> None:
    claims = [attacker.random.randbytes(16) for _ in range(200)]
    for claim in claims:
        attacker.ask(victim, ServiceRequest.LISTEN, claim, hold=True)

    def introduce() -> Circuit:
        body = intro_circuit_id(attacker.random.choice(claims)) + proof_of_work.ProofOfWork().encode()
        return attacker.ask(
            victim, ServiceRequest.INTRODUCE, body + length_prefixed(bytes(MAX_INTRODUCTION_BYTES))
        )

    repeat(attacker, introduce)


def repeats(attacker: Attacker, victim: Relay) -> None:
    """A tenth of the cells are new requests. The rest repeat recent ones, each of which would be answered."""
    recent: deque[tuple[Circuit, bytes]] = deque(maxlen=1000)

    def volley() -> None:
        cells = round(CELLS_PER_SECOND * TICK)
        for _ in range(cells // 10):
            circuit = attacker.ask(victim, ServiceRequest.LOOK_UP, FULL_TOPIC, hold=True)
            circuit._timer.cancel()
            recent.append((circuit, circuit._handshake.create))
        admitted = [each for each in recent if each[0].is_open] or recent
        for circuit, create in attacker.random.choices(admitted, k=cells - cells // 10):
            circuit._flow_queue.push(CellKind.CREATE, create, attacker.sim.now)

    attacker.every(TICK, volley)


FLOODS = {flood.__name__: flood for flood in (announcements, lookups, polls, introductions, repeats)}


@cache
def run(flood: str | None, seed: int) -> tuple[int, int, float]:
    """The running download's gains in a window before the flood and in one during it; a new one's time."""
    with modelled_work():
        world = World(seed, ROUGH_WITHOUT_JITTER, relays=0)
        for _ in range(3):  # so that every circuit of every download crosses the victim
            world.relay(up=UP, down=DOWN)
        film = Original.make("film", [80_000_000])
        world.seeder(film, TALK, public=True)
        world.settle()
        attacker, sim = Attacker(world), world.sim
        running = world.downloader(film)
        sim.run(15)
        start = running.verified
        sim.run(WINDOW)
        calm = running.verified - start
        if flood:
            address = world.relays[0].address
            FLOODS[flood](
                attacker, next(relay for relay in attacker.listed.relays if relay.address == address)
            )
        sim.run(5)
        before = running.verified
        sim.run(WINDOW)
        gained = running.verified - before
        newcomer = world.downloader(TALK)
        try:
            return calm, gained, sim.run_until(lambda: newcomer.saved_at, 30, step=0.1)
        except TimeoutError:
            return calm, gained, float("inf")


def measure(flood: str, seed: int) -> tuple[float, float]:
    """The share of its speed that the running download keeps, and the new one's time.

    Its speed is that before the flood, or in the same seconds without one: either can be the higher.
    """
    calm, gained, wait = run(flood, seed)
    return gained / max(calm, run(None, seed)[1]), wait


if __name__ == "__main__":
    for name in sys.argv[2:] or FLOODS:
        share, wait = measure(name, int(sys.argv[1]))
        print(f"{name:14} running download at {share:.0%}; a new one saved after {wait:.0f} s", flush=True)
