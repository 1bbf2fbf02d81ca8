"""An attacker with a share link and ten cores, who tries to keep a downloader from the one real seeder.

Proof of work is modelled: a search takes as much virtual time as scrypt would, and its score has the same
distribution. Everything else is production code, and all the attacker's messages go through real circuits.

    python -m lab.rigs.floods [SEEDS]
"""

import statistics
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import count
from random import Random
from unittest.mock import patch

from lab.rigs.rendezvous import SimulatedUser, ring_of, topic_of
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, User, World
from lanternfish.directory import Relay, Side
from lanternfish.onion import Circuit
from lanternfish.rendezvous import SeederDescriptor, proof_of_work
from lanternfish.rendezvous.descriptors import IntroCircuitAddress, SeederKeys, intro_circuit_id
from lanternfish.rendezvous.introduction import Invitation, collection_label, initiate_handshake
from lanternfish.rendezvous.messages import (
    DESCRIPTORS_PER_CELL,
    Announcement,
    AnnouncementReceipt,
    DescriptorPage,
    IntroduceStatus,
    ServiceRequest,
)
from lanternfish.rendezvous.relay import descriptor_store, introduction_point
from lanternfish.rendezvous.service import SeederListener
from lanternfish.rendezvous.topic import topic_day_number
from lanternfish.swarm import messages
from lanternfish.wire import Reader
from lanternfish.wire.reader import length_prefixed

# The proof-of-work hash rate of one core of the machine that was measured, at 87 microseconds per hash.
TRIES_PER_SECOND = 11_500
CORES = 10
ADDRESSES = 10
TALK = Original.make("talk", [300_000])


def fake_proof_nonce(target: int, random: Random) -> bytes:
    """Returns a fake proof-of-work nonce that encodes its own score, which is at least `target`."""
    return min(int(target / (1 - random.random())), proof_of_work.MAX_POW_SCORE).to_bytes(
        4
    ) + random.randbytes(4)


@contextmanager
def modelled_work() -> Iterator[None]:
    def search(self, first):
        random = Random(first)
        found = random.random() > (1 - 1 / self._target) ** proof_of_work.POW_HASHES_PER_JOB
        return fake_proof_nonce(self._target, random) if found else None

    with (
        patch.object(
            proof_of_work, "proof_of_work_score", lambda subject, salt, nonce: int.from_bytes(nonce[:4])
        ),
        patch.object(proof_of_work.ProofOfWorkSearch, "_try_from", search),
    ):
        yield


def ignore(*_: object) -> None:
    pass


class Attacker:
    """Floods the hash ring and introduction points. It needs no anonymity, so its circuits have one hop."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.sim = world.sim
        self.random = Random(world.sim.seed)
        self.bots = [SimulatedUser(world) for _ in range(ADDRESSES)]
        for bot in self.bots:
            bot.node.circuit_manager(Side.SEED)
        self.sim.run_until(lambda: all(bot.node.directory_client.current for bot in self.bots))
        self.listed = self.bots[0].node.directory_client.current
        self.topic = topic_of(world, TALK.uri)
        self.replicas = self.listed.ring_successors(self.topic.day, self.topic.position, 4)
        self.sent = 0

    def every(self, seconds: float, action: Callable[[], object]) -> None:
        action()
        self.sim.after(seconds, lambda: self.every(seconds, action))

    def ask(
        self, relay: Relay, request: ServiceRequest, body: bytes, hear=ignore, hold: bool = False
    ) -> Circuit:
        def answered(reply: bytes, now: float) -> None:
            hear(reply)
            if not hold:
                circuit.close(now)

        self.sent += 1
        circuits = self.bots[self.sent % ADDRESSES].node.circuit_manager(Side.SEED)
        circuit = circuits.build(
            [relay], bytes([request]) + body, self.sim.now, on_open=answered, on_cell=ignore, on_close=ignore
        )
        return circuit

    def silent_seeders(self) -> Iterator[SeederDescriptor]:
        """Yields descriptors of fake seeders that accept introductions but never connect.

        That wastes more of a downloader's time than any other kind of fake.
        """
        places = []
        for relay in self.random.sample(self.listed.relays, 3):
            self.ask(relay, ServiceRequest.LISTEN, claim := self.random.randbytes(16), hold=True)
            places.append(IntroCircuitAddress(relay.id, intro_circuit_id(claim)))
        while True:
            yield SeederKeys(self.random.randbytes(32), TALK.uri).sign(
                self.random.random() < 0.5, True, places
            )

    def idle_seeders(self) -> Iterator[SeederDescriptor]:
        """Yields descriptors of fake seeders that connect and claim every piece, but send nothing."""
        greeting = messages.encode_seeder_greeting(messages.FULL_BITSET)
        listeners = [
            SeederListener(
                bot.host, bot.node.circuit_manager(Side.SEED), bot.node.directory_client, b"", False
            )
            for bot in self.bots
        ]
        for listener in listeners:
            listener._path_to = lambda rendezvous_point, now: (rendezvous_point,)
        sets = [listener._open_intro_circuits(self.sim.now) for listener in listeners]
        self.sim.run(2)
        for number in count():
            listener, intro_circuits = listeners[number % ADDRESSES], sets[number % ADDRESSES]
            listener._secret = self.random.randbytes(32)
            listener._open_intro_circuits = lambda now, intro_circuits=intro_circuits: intro_circuits
            offer = listener.offer(
                TALK.uri, True, self.sim.now, admit=lambda *_: greeting, on_open=ignore, on_findable=ignore
            )
            offer._published.publish = ignore
            yield offer._seeder_keys.sign(self.random.random() < 0.5, True, intro_circuits.circuit_addresses)

    def announce(
        self,
        fakes: Iterator[SeederDescriptor],
        relays: list[Relay],
        slots: int = descriptor_store.MAX_DESCRIPTORS_PER_TOPIC,
        cores: float = CORES,
    ):
        """Fills every descriptor slot with a different fake, and spreads the proof of work over them."""
        salts = {relay.id: proof_of_work.NO_POW_SALT for relay in relays}
        places = [
            (
                relay,
                self.random.randbytes(16),
                self.topic.encrypt_descriptor(next(fakes).encode(), self.random),
            )
            for _ in range(slots)
            for relay in relays
        ]
        turns = count()
        # Each slot's bid is renewed once per salt period. Any slower, and a bid could expire before it was
        # replaced.
        gap = proof_of_work.POW_SALT_PERIOD_S / len(places)

        def place(target: int) -> None:
            relay, claim, sealed = places[next(turns) % len(places)]
            proof = proof_of_work.ProofOfWork(salts[relay.id], fake_proof_nonce(target, self.random))

            def hear(reply: bytes) -> None:
                salts[relay.id] = AnnouncementReceipt.read(Reader(reply)).price.salt

            announcement = Announcement(self.topic.position, claim, 3600, proof, sealed)
            self.ask(relay, ServiceRequest.ANNOUNCE, announcement.encode(), hear)

        for _ in places:
            place(16)
            self.sim.run(0.005)
        self.every(gap, partial(place, int(cores * TRIES_PER_SECOND * gap)))

    def reserve(self, fakes: Iterator[SeederDescriptor]) -> None:
        """Fills an empty topic with fakes that are never renewed, so that their slots stay reserved."""
        proof = proof_of_work.ProofOfWork(proof_of_work.NO_POW_SALT, fake_proof_nonce(16, self.random))
        for relay in self.replicas * descriptor_store.MAX_DESCRIPTORS_PER_TOPIC:
            sealed = self.topic.encrypt_descriptor(next(fakes).encode(), self.random)
            announcement = Announcement(self.topic.position, self.random.randbytes(16), 3600, proof, sealed)
            self.ask(relay, ServiceRequest.ANNOUNCE, announcement.encode())
            self.sim.run(0.005)
        self.sim.run(5)

    def churn(self, fakes: Iterator[SeederDescriptor], per_second: float) -> None:
        """Imitates an honest crowd, by announcing a stream of new fakes with only token proof of work."""

        def place() -> None:
            for relay in self.replicas:
                proof = proof_of_work.ProofOfWork(
                    proof_of_work.NO_POW_SALT, fake_proof_nonce(16, self.random)
                )
                sealed = self.topic.encrypt_descriptor(next(fakes).encode(), self.random)
                announcement = Announcement(self.topic.position, self.random.randbytes(16), 90, proof, sealed)
                self.ask(relay, ServiceRequest.ANNOUNCE, announcement.encode())

        self.every(1 / per_second, place)

    def introduce(self, descriptor: SeederDescriptor, per_second: float) -> None:
        """Floods a seeder's introduction points with valid introductions that nobody follows up.

        All of the attacker's proof of work is spent on bids for these introductions.
        """
        salts = dict.fromkeys(descriptor.intro_circuits, proof_of_work.NO_POW_SALT)
        target = int(CORES * TRIES_PER_SECOND / per_second / len(descriptor.intro_circuits))
        day = topic_day_number(TALK.uri, self.bots[0].host.unix_time(self.sim.now))

        def post(intro_circuit: IntroCircuitAddress) -> None:
            def hear(reply: bytes) -> None:
                if reply[0] != IntroduceStatus.NO_INTRO_CIRCUIT:
                    salts[intro_circuit] = proof_of_work.ProofOfWorkQuote.read(Reader(reply[1:])).salt

            hello = messages.DownloaderHello(
                self.random.randbytes(messages.DOWNLOAD_TOKEN_SIZE), 100, 1.0, True, True, False
            ).encode()
            rendezvous_point = self.random.choice(self.listed.relays)
            invitation = Invitation(day, rendezvous_point.id, self.random.randbytes(16), hello).encode()
            message = initiate_handshake(
                TALK.uri, descriptor.key, descriptor.connection_key, invitation, self.random
            ).message
            proof = proof_of_work.ProofOfWork(salts[intro_circuit], fake_proof_nonce(target, self.random))
            body = (
                intro_circuit.id
                + proof.encode()
                + length_prefixed(collection_label(TALK.uri, descriptor.key) + message)
            )
            self.ask(self.listed.get_reachable(intro_circuit.relay_id), ServiceRequest.INTRODUCE, body, hear)

        self.every(
            1 / per_second, lambda: [post(intro_circuit) for intro_circuit in descriptor.intro_circuits]
        )

    def look_up(self, per_second: float) -> None:
        """Floods a collection's ring relays with lookups, so that they treat it as very popular."""
        position = self.topic.position
        self.every(
            1 / per_second,
            lambda: [self.ask(relay, ServiceRequest.LOOK_UP, position) for relay in self.replicas],
        )

    def lie(self, fakes: Iterator[SeederDescriptor] | None) -> None:
        """Takes over one of the four ring relays, which then returns only fake descriptors, or none."""

        def look_up(circuit_end, request, now):
            def page(size):
                descriptors = [
                    self.topic.encrypt_descriptor(next(fakes).encode(), self.random)
                    for _ in range(size if fakes else 0)
                ]
                return DescriptorPage(0, 0, 10**6 if fakes else 0, False, tuple(descriptors)).encode()

            circuit_end.on_cell = lambda command, payload, now: circuit_end.send(
                command + 1, page(DESCRIPTORS_PER_CELL), now
            )
            return page(3)

        ring_of(self.world, 1, TALK.uri)[0].node.circuit_table._services[ServiceRequest.LOOK_UP] = look_up


def real_seeder(world: World) -> User:
    seeder = world.seeder(TALK)
    seeder.machine.job_seconds = proof_of_work.POW_HASHES_PER_JOB / TRIES_PER_SECOND
    return seeder


def descriptor_of(seeder: User) -> SeederDescriptor:
    return seeder.seedings[0]._offer.descriptor


def quiet(world: World) -> None:
    real_seeder(world)
    world.settle()


def late_announcements(world: World) -> None:
    quiet(world)
    attacker = Attacker(world)
    attacker.announce(attacker.silent_seeders(), attacker.replicas)
    world.sim.run(10)


def early_announcements(
    world: World, kind: str = "silent_seeders", liar: bool = False, hot: bool = False, reserves: bool = False
) -> None:
    """The attacker fills the slots before the real seeder starts.

    The download begins when the seeder reports that it is sharing.
    """
    attacker = Attacker(world)
    fakes = getattr(attacker, kind)()
    if liar:
        attacker.lie(fakes)
    if reserves:
        attacker.reserve(fakes)
    attacker.announce(fakes, attacker.replicas[liar:])
    world.sim.run(70)
    if hot:
        attacker.look_up(8)
    quiet(world)


def siege(world: World, **options: object) -> None:
    """Like `early_announcements`, but the download begins after the seeder's first bids have expired."""
    early_announcements(world, **options)
    world.sim.run(150 + world.sim.random.uniform(0, 60))


def false_crowd(world: World) -> None:
    """The attacker holds most slots with cheap bids, so the real seeder must share the rest with fakes."""
    attacker = Attacker(world)
    fakes = attacker.silent_seeders()
    attacker.announce(fakes, attacker.replicas, slots=40, cores=0.1)
    world.sim.run(70)
    attacker.churn(fakes, 20)
    world.sim.run(5)
    quiet(world)
    world.sim.run(150 + world.sim.random.uniform(0, 60))


def introductions(world: World, per_second: float) -> None:
    seeder = real_seeder(world)
    world.settle()
    Attacker(world).introduce(descriptor_of(seeder), per_second)
    world.sim.run(15)


def lookups(world: World) -> None:
    quiet(world)
    Attacker(world).look_up(50)
    world.sim.run(6)


def lying_replica(world: World, invents: bool) -> None:
    quiet(world)
    attacker = Attacker(world)
    attacker.lie(attacker.silent_seeders() if invents else None)


FULL_INTRO_CIRCUIT = 12 * introduction_point.MAX_INTRODUCTIONS_PER_CIRCUIT_PER_S
ATTACKS: dict[str, Callable[[World], None]] = {
    "none": quiet,
    "late announcements": late_announcements,
    "early announcements": early_announcements,
    "early announcements, fakes that answer": partial(early_announcements, kind="idle_seeders"),
    "early announcements, lying replica": partial(early_announcements, liar=True),
    "early announcements, lookups": partial(early_announcements, hot=True),
    "siege": siege,
    "siege, fakes that answer": partial(siege, kind="idle_seeders"),
    "siege, lying replica": partial(siege, liar=True),
    "siege, lookups": partial(siege, hot=True),
    "siege, reserved slots": partial(siege, reserves=True),
    "false crowd": false_crowd,
    "introductions, high bids": partial(introductions, per_second=FULL_INTRO_CIRCUIT),
    "introductions, many": partial(introductions, per_second=120),
    "lookups": lookups,
    "replica that names nobody": partial(lying_replica, invents=False),
    "replica that invents": partial(lying_replica, invents=True),
}


def newcomer_waits(attack: str, seed: int) -> float:
    """Returns the seconds that a new user needs to download a small collection during an attack."""
    with modelled_work():
        world = World(seed, ROUGH_WITHOUT_JITTER, relays=16)
        ATTACKS[attack](world)
        newcomer = world.downloader(TALK)
        newcomer.machine.job_seconds = proof_of_work.POW_HASHES_PER_JOB / TRIES_PER_SECOND
        try:
            return world.sim.run_until(lambda: newcomer.saved_at, 120, step=0.1)
        except TimeoutError:
            return float("inf")


if __name__ == "__main__":
    for name in sys.argv[2:] or ATTACKS:
        waits = [newcomer_waits(name, seed) for seed in range(1, 1 + int(sys.argv[1]))]
        shown = " ".join(f"{wait:.0f}" for wait in waits)
        print(
            f"{name:42} median {statistics.median(waits):5.1f} s, worst {max(waits):5.1f} s ({shown})",
            flush=True,
        )
