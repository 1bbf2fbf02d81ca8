from random import Random

import pytest

from lanternfish.manifest import ShareUri
from lanternfish.rendezvous import SeederDescriptor, proof_of_work
from lanternfish.rendezvous.descriptors import DESCRIPTOR_SIZE, IntroCircuitAddress, SeederKeys
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE, Topic, topic_day_number
from lanternfish.wire import Malformed

URI, OTHER = ShareUri(b"\1" * 32, 1), ShareUri(b"\2" * 32, 1)
SECRET = b"s" * 32
INTRO_CIRCUITS = [IntroCircuitAddress(b"r" * 16, b"m" * 12), IntroCircuitAddress(b"R" * 16, b"M" * 12)]


def test_the_vectors_of_the_protocol_document():
    assert (DESCRIPTOR_SIZE, ENCRYPTED_DESCRIPTOR_SIZE) == (225, 253)
    assert topic_day_number(URI, 1_800_000_000) == 20833
    position = "b931ca8107f5e4d7a1283e60cb66b9d280fdfa6a96a942397d322c15b1dae260"
    assert Topic.for_day(URI, 20833).position.hex() == position
    assert proof_of_work.proof_of_work_score(b"subject", b"saltsalt", (0x74).to_bytes(8)) == 1698


def test_a_descriptor_verifies_when_forwarded_but_not_when_altered():
    descriptor = SeederKeys(SECRET, URI).sign(True, False, INTRO_CIRCUITS)
    assert SeederDescriptor.decode(descriptor.encode() + bytes(9)) == descriptor
    for at in range(DESCRIPTOR_SIZE):
        changed = bytearray(descriptor.encode())
        changed[at] ^= 1
        with pytest.raises(Malformed):
            SeederDescriptor.decode(bytes(changed))


def test_versions_rise_from_a_number_that_links_no_two_collections():
    seeder_keys = SeederKeys(SECRET, URI)
    first, second = (seeder_keys.sign(False, False, INTRO_CIRCUITS) for _ in range(2))
    assert first.version < second.version
    elsewhere = SeederKeys(SECRET, OTHER).sign(False, False, INTRO_CIRCUITS)
    assert abs(elsewhere.version - first.version) > 10**6
    assert elsewhere.key != first.key and elsewhere.connection_key != first.connection_key


def test_an_owner_tag_links_only_one_homes_complete_descriptors_of_one_collection():
    def tag(nonce, secret=SECRET, uri=URI, complete=True):
        return SeederKeys(secret, uri, nonce).sign(False, complete, INTRO_CIRCUITS).owner_tag

    assert tag(b"1") == tag(b"2") == tag(b"", complete=False)  # Earlier releases have no nonce and no tag.
    others = tag(b"1", secret=b"another"), tag(b"1", uri=OTHER), tag(b"1", complete=False)
    assert tag(b"1") not in others


def test_an_announcement_decrypts_only_with_its_own_link_and_day():
    sealed = Topic.for_day(URI, 5).encrypt_descriptor(b"record", Random(1))
    assert Topic.for_day(URI, 5).decrypt_descriptor(sealed) == b"record"
    for topic in Topic.for_day(URI, 6), Topic.for_day(OTHER, 5):
        assert topic.position != Topic.for_day(URI, 5).position
        with pytest.raises(Malformed):
            topic.decrypt_descriptor(sealed)
