from random import Random

import pytest

from lanternfish.manifest import ShareLink
from lanternfish.rendezvous import Peer, proof_of_work
from lanternfish.rendezvous.descriptors import RECORD_SIZE, Mailbox, Persona
from lanternfish.rendezvous.topic import SEALED_SIZE, Topic, day_of
from lanternfish.wire import Malformed

LINK, OTHER = ShareLink(b"\1" * 32, 1), ShareLink(b"\2" * 32, 1)
SECRET = b"s" * 32
MAILBOXES = [Mailbox(b"r" * 16, b"m" * 12), Mailbox(b"R" * 16, b"M" * 12)]


def test_the_vectors_of_the_protocol_document():
    assert (RECORD_SIZE, SEALED_SIZE) == (219, 247)
    assert day_of(LINK, 1_800_000_000) == 20833
    position = "b931ca8107f5e4d7a1283e60cb66b9d280fdfa6a96a942397d322c15b1dae260"
    assert Topic.of(LINK, 20833).position.hex() == position
    assert proof_of_work.score(b"subject", b"saltsalt", (0x74).to_bytes(8)) == 1698


def test_a_record_survives_passing_on_but_no_change():
    peer = Persona(SECRET, LINK).sign(True, False, MAILBOXES, 1000)
    assert Peer.decode(peer.encode() + bytes(9)) == peer
    for at in range(RECORD_SIZE):
        changed = bytearray(peer.encode())
        changed[at] ^= 1
        with pytest.raises(Malformed):
            Peer.decode(bytes(changed))


def test_versions_rise_within_a_second_and_across_restarts_without_showing_the_clock():
    persona = Persona(SECRET, LINK)
    first, second = (persona.sign(False, False, MAILBOXES, 1000) for _ in range(2))
    assert first.version < second.version < Persona(SECRET, LINK).sign(False, False, MAILBOXES, 1005).version
    elsewhere = Persona(SECRET, OTHER).sign(False, False, MAILBOXES, 1000)
    assert abs(elsewhere.version - first.version) > 10**6
    assert elsewhere.key != first.key and elsewhere.channel_key != first.channel_key


def test_an_announcement_opens_only_for_its_link_and_day():
    sealed = Topic.of(LINK, 5).seal(b"record", Random(1))
    assert Topic.of(LINK, 5).open(sealed) == b"record"
    for topic in Topic.of(LINK, 6), Topic.of(OTHER, 5):
        assert topic.position != Topic.of(LINK, 5).position
        with pytest.raises(Malformed):
            topic.open(sealed)
