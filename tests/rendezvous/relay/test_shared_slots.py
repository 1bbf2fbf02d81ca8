"""Any number of mirrors announce one pointer in one slot, which nobody can spoil, and make no bids."""

from lab.rigs.mirrors import Mirror, Publisher
from lab.world import Original, World
from lanternfish.rendezvous import proof_of_work
from lanternfish.rendezvous.messages import (
    MIN_ANNOUNCEMENT_POW_SCORE,
    Announcement,
    AnnouncementReceipt,
    ServiceRequest,
    shared_claim,
)
from lanternfish.rendezvous.relay import descriptor_store
from lanternfish.rendezvous.service import placement
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE
from lanternfish.wire import Reader
from tests.rendezvous.services_rig import HERE, ServicesRig

RECORD, JUNK = (bytes([n]) * ENCRYPTED_DESCRIPTOR_SIZE for n in (1, 2))


def test_a_shared_slot_can_be_renewed_but_not_squatted_overwritten_or_cut_short(monkeypatch):
    def announce(sealed, lifetime):
        proof = proof_of_work.ProofOfWork(proof_of_work.NO_POW_SALT, bytes(8))
        request = Announcement(HERE, shared_claim(HERE, RECORD), lifetime, proof, sealed).encode()
        return AnnouncementReceipt.read(Reader(relay.ask(ServiceRequest.ANNOUNCE, request)))

    monkeypatch.setattr(proof_of_work, "proof_of_work_score", lambda *_: MIN_ANNOUNCEMENT_POW_SCORE)
    relay = ServicesRig()
    assert announce(JUNK, 30).stored and announce(RECORD, 90).stored
    assert not announce(JUNK, 90).stored
    assert announce(RECORD, 1).stored and announce(RECORD, 1).left_s == 90


def test_more_mirrors_than_slots_make_no_bids_and_all_obey_a_takedown(monkeypatch, tmp_path):
    def note_bid(host, subject, salt, target, on_found):
        bidders.extend([host] * (target > MIN_ANNOUNCEMENT_POW_SCORE))
        return proof_of_work.ProofOfWorkSearch(host, subject, salt, target, on_found)

    monkeypatch.setattr(descriptor_store, "MAX_DESCRIPTORS_PER_TOPIC", 7)
    monkeypatch.setattr(descriptor_store, "HOT_TOPIC_READERS", 3)
    monkeypatch.setattr(placement, "ProofOfWorkSearch", note_bid)
    world, bidders = World(1, relays=10), []
    kept, withdrawn = Original.make("letters", [500]), Original.make("diary", [500])
    publisher = Publisher(world, tmp_path / "publisher")
    publisher.publish(kept, withdrawn)
    mirrors = [Mirror(world, publisher.link, tmp_path / str(n), public=True) for n in range(10)]
    world.sim.run_until(lambda: all(one.serves(withdrawn) for one in mirrors), 120, step=1)
    world.sim.run(60)
    assert {*bidders} <= {publisher.client.host}
    publisher.call("publish", keep=True, without=[str(publisher.folder / withdrawn.name)])
    world.sim.run_until(lambda: not any(one.serves(withdrawn) for one in mirrors), 60, step=1)
