"""What a later version may add to the signed formats is read, kept, covered by signatures, and voted on."""

from dataclasses import replace

import pytest

from lab.rigs.directory import NETWORK, consensus_of, fake_relay, records_of, secret
from lanternfish.crypto import SIGNATURE_SIZE, SigningKey, derive_key
from lanternfish.directory import AuthoritySecret
from lanternfish.directory.authority.votes import Vote, merge_votes
from lanternfish.directory.consensus import Consensus, SignedHeader
from lanternfish.directory.enrolment import encode_relay_description, read_relay_description
from lanternfish.directory.records import (
    FIRST_AUTHORITY_EXTENSION_TYPE,
    MAX_CLAIMS_SIZE,
    MAX_EXTENSIONS_SIZE,
    decode_relay,
)
from lanternfish.directory.versions import (
    NO_UPGRADE_ADVICE,
    ProtocolVersionRange,
    ReleaseVersion,
    UpgradeAdvice,
)
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.descriptors import OWNER_TAG_SIZE, SeederDescriptor, SeederKeys
from lanternfish.wire import Extensions, Malformed, Reader

CLAIM, VERDICT = FIRST_AUTHORITY_EXTENSION_TYPE - 1, 255
PLAIN = fake_relay(0)
LATER = replace(
    PLAIN,
    protocols=ProtocolVersionRange(1, 3),
    unknown_flags=128,
    extensions=Extensions({CLAIM: b"a", VERDICT: b"b"}),
)
BLANK = Consensus.empty(NETWORK)


def with_header(consensus, **changes):
    header, signers = replace(consensus.header, **changes), [AuthoritySecret(secret(name)) for name in "abc"]
    signatures = {
        NETWORK.authority_index(signer.public): signer.sign(header.bytes_to_sign) for signer in signers
    }
    return replace(consensus, signed=SignedHeader(header, signatures))


def merged(base, *opinions):
    """An opinion is a relay and the rest of a vote, or None for an authority that is away."""
    votes = {
        seat: Vote.decode(Vote(records_of(said[:1]), bytes(16), bytes(16), **said[1]).encode(base), base)
        for seat, said in enumerate(opinions)
        if said
    }
    header, [record] = merge_votes(base, votes, base.serial + 1)
    return header, decode_relay(record)


def test_extensions_have_one_encoding():
    assert Extensions({7: b"hi", 2: b""}).encode().hex() == "02000702686900"
    for encoded in "0700020000", "0200020000", "0209" + "00" * 10, "0201":
        with pytest.raises(Malformed):
            Extensions.read(Reader(bytes.fromhex(encoded)), 10)


def test_unknown_fields_arrive_whole_or_in_a_difference_and_are_passed_on():
    old = consensus_of([PLAIN, fake_relay(1)], 1)
    new = with_header(consensus_of([LATER, fake_relay(1)], 2), extensions=Extensions({99: b"news"}))
    for heard in (
        BLANK.parse_and_verify_next(new.encode_document()),
        old.parse_and_verify_next(new.encode_document(1, old.records)),
    ):
        assert LATER in map(decode_relay, heard.records)
        assert BLANK.parse_and_verify_next(heard.encode_document()) == new


def test_unknown_fields_cannot_be_changed_or_stripped():
    genuine = with_header(consensus_of([LATER]), extensions=Extensions({99: b"news"}))
    headers = [replace(genuine.header, extensions=Extensions()), replace(genuine.header, advice=advice(9))]
    relays = [replace(LATER, unknown_flags=0), replace(LATER, extensions=Extensions({CLAIM: b"a"}))]
    for forgery in [
        *(replace(genuine, signed=replace(genuine.signed, header=header)) for header in headers),
        *(replace(genuine, records=records_of([relay])) for relay in relays),
    ]:
        with pytest.raises(Malformed):
            BLANK.parse_and_verify_next(forgery.encode_document())


def test_a_relay_can_make_claims_but_award_itself_no_verdict():
    heard = read_relay_description(Reader(encode_relay_description(LATER, "a family") + b"more to come"))
    assert (heard.protocols, heard.unknown_flags, dict(heard.extensions)) == ((1, 3), 0, {CLAIM: b"a"})
    greedy = replace(PLAIN, extensions=Extensions({CLAIM: bytes(MAX_CLAIMS_SIZE - 1)}))
    with pytest.raises(Malformed):
        read_relay_description(Reader(encode_relay_description(greedy, None)))


def advice(major):
    return UpgradeAdvice(ReleaseVersion(major + 1), ReleaseVersion(major))


def test_a_majority_adds_or_removes_what_it_likes_and_a_minority_nothing():
    news = {"advice": advice(5), "extensions": Extensions({99: b"news"})}
    old, new = (PLAIN, {}), (LATER, news)
    before, after = consensus_of([PLAIN]), with_header(consensus_of([LATER]), **news)
    for base, opinions, expected in [
        (before, (old, old, new), old),
        (before, (None, old, new), old),
        (before, (old, new, new), new),
        (after, (None, old, new), new),
        (after, (old, old, new), old),
    ]:
        header, relay = merged(base, *opinions)
        assert relay == expected[0]
        assert header.advice == expected[1].get("advice", NO_UPGRADE_ADVICE)
        assert header.extensions == expected[1].get("extensions", Extensions())


def test_an_extension_stays_while_no_majority_agrees_on_its_next_value():
    old, *others = (replace(PLAIN, extensions=Extensions({CLAIM: value})) for value in (b"a", b"b", b"c"))
    assert merged(consensus_of([old]), None, *((relay, {}) for relay in others))[1] == old


def test_different_majorities_cannot_overfill_a_record():
    half = bytes(MAX_EXTENSIONS_SIZE // 2 - 2)
    pairs = (1, 2), (2, 3), (1, 3)
    opinions = [(replace(PLAIN, extensions=Extensions(dict.fromkeys(pair, half))), {}) for pair in pairs]
    assert list(merged(consensus_of([PLAIN]), *opinions)[1].extensions) == [1, 2]


def test_the_list_stays_small_when_every_relay_claims_all_the_room_that_it_may():
    claims = Extensions({CLAIM: bytes(MAX_CLAIMS_SIZE - 2)})
    relays = [fake_relay(number, extensions=claims) for number in range(3000)]
    assert len(consensus_of(relays).encode_document()) < 400_000


def test_a_descriptor_may_use_its_reserved_bytes_and_flags():
    keys = SeederKeys(bytes(32), ShareUri(bytes(32), 1))
    body = bytearray(keys.sign(True, False, []).encode()[:-SIGNATURE_SIZE])
    body[70] |= 128
    body[-OWNER_TAG_SIZE:] = b"\xff" * OWNER_TAG_SIZE
    encoded = bytes(body) + SigningKey(derive_key(keys.secret, b"signing")).sign(b"lanternfish peer" + body)
    descriptor = SeederDescriptor.decode(encoded)
    assert (descriptor.public, descriptor.complete, descriptor.encode()) == (True, False, encoded)
