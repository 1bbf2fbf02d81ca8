"""Runs a relay's rendezvous services without a network, using fake circuits."""

from random import Random

from lanternfish.host import Host
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.descriptors import intro_circuit_id
from lanternfish.rendezvous.introduction import MIN_INTRODUCTION_BYTES
from lanternfish.rendezvous.messages import (
    Announcement,
    AnnouncementReceipt,
    DescriptorPage,
    ServiceCommand,
    ServiceRequest,
)
from lanternfish.rendezvous.relay import create_last_hop_services
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE
from lanternfish.wire import Reader
from lanternfish.wire.reader import length_prefixed

HERE, THERE = b"h" * 32, b"t" * 32
CLAIM = b"c" * 16


class FakeCircuitEnd:
    """A fake `CircuitEnd` that records the cells that a service sends."""

    def __init__(self):
        self.sent = []
        self.partner = None
        self.on_cell = self.on_close = lambda *_: None

    def send(self, command, payload, now):
        self.sent.append((command, payload))

    def splice(self, other):
        self.partner, other.partner = other, self


class ServicesRig:
    """One relay's services, with methods that send each kind of request.

    Tests replace the proof-of-work hash, so that a proof's nonce is its score.
    """

    def __init__(self):
        self.host = Host(Random(1))
        self.services = create_last_hop_services(self.host)
        self.now = 0.0

    def ask(self, request, body, end=None):
        return self.services[request](end or FakeCircuitEnd(), body, self.now)

    def wait(self, seconds):
        until = self.now + seconds
        while self.host.timers.next_deadline() <= until:
            self.now = max(self.now, self.host.timers.next_deadline())
            self.host.timers.fire_due_timers(self.now)
        self.now = until

    def announce(
        self,
        who,
        score=16,
        salt=proof_of_work.NO_POW_SALT,
        position=HERE,
        lifetime=180,
        text=None,
        public=False,
    ):
        sealed = (who if text is None else text).to_bytes(ENCRYPTED_DESCRIPTOR_SIZE)
        proof = proof_of_work.ProofOfWork(salt, score.to_bytes(8))
        reply = self.ask(
            ServiceRequest.ANNOUNCE,
            Announcement(position, who.to_bytes(16), lifetime, proof, sealed, public).encode(),
        )
        return reply and AnnouncementReceipt.read(Reader(reply))

    def read_all(self, position=HERE):
        end = FakeCircuitEnd()
        page = DescriptorPage.read(Reader(self.ask(ServiceRequest.LOOK_UP, position, end)))
        found = list(page.descriptors)
        while page.through < page.latest:
            end.on_cell(ServiceCommand.POLL, page.through.to_bytes(4), self.now)
            self.wait(0.1)
            for _, payload in end.sent:
                page = DescriptorPage.read(Reader(payload))
                found += page.descriptors
            end.sent.clear()
        end.on_close(self.now)
        return [int.from_bytes(descriptor) for descriptor in found]

    def introduce(self, number, score=0, salt=proof_of_work.NO_POW_SALT):
        proof = proof_of_work.ProofOfWork(salt, score.to_bytes(8))
        body = (
            intro_circuit_id(CLAIM)
            + proof.encode()
            + length_prefixed(number.to_bytes(MIN_INTRODUCTION_BYTES))
        )
        return self.ask(ServiceRequest.INTRODUCE, body)
