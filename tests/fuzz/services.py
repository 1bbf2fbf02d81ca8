"""A relay's ring, introduction circuits and rendezvous points against hostile users, with limits low enough
to be reached.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from random import Random

from lanternfish.host import Host
from lanternfish.onion import MAX_SERVICE_REPLY_BYTES, MAX_SERVICE_REQUEST_BYTES
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.descriptors import intro_circuit_id
from lanternfish.rendezvous.introduction import MIN_INTRODUCTION_BYTES
from lanternfish.rendezvous.messages import Announcement, ServiceCommand, ServiceRequest
from lanternfish.rendezvous.relay import create_last_hop_services, descriptor_store, introduction_point
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE
from lanternfish.wire import sizes
from lanternfish.wire.reader import length_prefixed
from tests.fuzz.script import PAUSES, Loop, Script


@contextmanager
def changed(module: object, **values: object) -> Iterator[None]:
    before = {name: getattr(module, name) for name in values}
    vars(module).update(values)
    try:
        yield
    finally:
        vars(module).update(before)


def cheap_work():
    """A proof's nonce says its score."""
    return changed(
        proof_of_work,
        proof_of_work_score=lambda subject, salt, nonce: min(
            int.from_bytes(nonce), proof_of_work.MAX_POW_SCORE
        ),
    )


def request(script: Script, salts: tuple[bytes, ...] = (proof_of_work.NO_POW_SALT,)) -> bytes:
    def name(size: int) -> bytes:
        return bytes([script.byte() % 6]) * size

    def proof() -> proof_of_work.ProofOfWork:
        return proof_of_work.ProofOfWork(script.pick(salts), script.number(8, 20).to_bytes(8))

    match kind := script.pick([ServiceRequest.ANNOUNCE, ServiceRequest.INTRODUCE, *ServiceRequest]):
        case ServiceRequest.ANNOUNCE:
            body = Announcement(
                name(32), name(16), script.number(2, 9), proof(), name(ENCRYPTED_DESCRIPTOR_SIZE)
            ).encode()
        case ServiceRequest.INTRODUCE:
            introduction = bytes(MIN_INTRODUCTION_BYTES + 2 * script.byte())
            body = intro_circuit_id(name(16)) + proof().encode() + length_prefixed(introduction)
        case ServiceRequest.JOIN:
            body = name(16) + length_prefixed(bytes(script.byte() * 5))
        case ServiceRequest.TALLY:
            body = length_prefixed(name(32) * (script.byte() % 34))
        case _:
            body = name(32)
    return script.spoil(bytes([kind]) + body)


class End:
    def __init__(self) -> None:
        self.on_cell = self.on_close = lambda *_: None

    def send(self, command: int, payload: bytes, now: float) -> None:
        assert len(payload) <= sizes.CIRCUIT_PAYLOAD_SIZE

    def splice(self, other: "End") -> None: ...


def ring(script: Script) -> None:
    host = Host(Random(1))
    loop, served, ends = Loop(host), create_last_hop_services(host), []
    salts = [proof_of_work.NO_POW_SALT]

    def ask() -> None:
        asked, end = request(script, tuple(salts[-3:]))[:MAX_SERVICE_REQUEST_BYTES], End()
        if asked and asked[0] in served and (reply := served[asked[0]](end, asked[1:], loop.now)) is not None:
            assert len(reply) <= MAX_SERVICE_REPLY_BYTES
            ends.append(end)
            if len(reply) in (13, 14) and reply[-12:-4] not in salts:
                salts.append(reply[-12:-4])

    def poll() -> None:
        if ends:
            script.pick(ends).on_cell(
                script.number(1, ServiceCommand.POLL), script.number(4).to_bytes(4), loop.now
            )

    def close() -> None:
        if ends:
            ends.pop(script.byte() % len(ends)).on_close(loop.now)

    with (
        cheap_work(),
        changed(
            descriptor_store,
            MAX_STORED_DESCRIPTORS=7,
            MAX_DESCRIPTORS_PER_TOPIC=3,
            PROTECTED_OLDEST_SLOTS=1,
            HOT_TOPIC_READERS=3,
            DESCRIPTOR_PAGE_BURST=1,
        ),
        changed(
            introduction_point,
            MAX_QUEUED_INTRODUCTIONS=4,
            MAX_QUEUED_PER_INTRO_CIRCUIT=3,
            MAX_REMEMBERED_PROOFS=2,
        ),
    ):
        script.play(ask, ask, ask, ask, poll, close, lambda: loop.run(script.pick((*PAUSES, 70))))
        loop.run(11)
