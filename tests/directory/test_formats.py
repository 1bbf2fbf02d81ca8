"""Network files, records, differences, and which documents are believed."""

from contextlib import suppress
from dataclasses import replace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lab.rigs.directory import NETWORK, consensus_of, fake_relay, network_of, records_of, secret
from lanternfish.directory import Network, Relay, Side, parse_address, public_key_text, relay_id
from lanternfish.directory.consensus import Consensus, SignedHeader, decode_relay_records
from lanternfish.directory.enrolment import encode_relay_description, read_relay_description
from lanternfish.directory.records import apply_records_diff, decode_relay, encode_records_diff, encode_relay
from lanternfish.wire import Malformed, Reader

RELAYS = [fake_relay(number) for number in range(5)]
BLANK = Consensus.empty(NETWORK)
WORD = public_key_text(secret("a"))


def test_the_vectors_of_the_protocol_document():
    assert public_key_text(bytes(32))[:24] == "poumlasywp2jrx54d47hh2s6"
    assert relay_id(bytes(range(32))).hex() == "237fa1d94f90c2a86ccf235a0b16666d"
    relay = Relay(bytes(range(32)), ("192.0.2.1", 7400), Side.SEED, 2_500_000)
    assert encode_relay(relay).hex() == bytes(range(32)).hex() + "03002625a00505c00002011ce800"


def test_a_network_survives_its_file_and_the_wire_in_any_order():
    members = [f"{WORD}@20.0.0.1:7,[2600::1]:8", f"{public_key_text(secret('b'))}@20.0.0.2:7"]
    network = Network.create(members)
    assert network == Network.create(members[::-1]) == Network.parse(network.to_toml())
    assert network == Network.read(Reader(network.encode()))


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("{", "not a network file"),
        ("directories = 3", "lists no directories"),
        ("directories = []", "1 to 9"),
        (f'directories = ["{WORD}"]', "KEY@HOST:PORT"),
        (
            f'directories = ["{"b" + WORD[1:] if WORD[0] == "a" else "a" + WORD[1:]}@20.0.0.1:7"]',
            "not a directory key",
        ),
        (f'directories = ["{WORD}@example.org:7"]', "not an address"),
        (f'directories = ["{WORD}@10.0.0.1:7"]', "only --testing"),
        (f'directories = ["{WORD}@20.0.0.1:7", "{WORD}@20.0.0.2:7"]', "key appears twice"),
        (f'directories = ["{WORD}@20.0.0.1:7,20.0.0.2:7"]', "two addresses"),
    ],
    ids=range(9),
)
def test_a_bad_network_file_is_explained(text, complaint):
    with pytest.raises(ValueError, match=complaint):
        Network.parse(text)


def test_an_ipv4_address_cannot_pass_for_ipv6():
    assert parse_address("[::ffff:20.0.0.1]:7") == ("20.0.0.1", 7)
    with pytest.raises(Malformed):
        decode_relay(encode_relay(fake_relay(1, address=("::ffff:20.0.0.1", 7))))


relays = st.builds(
    fake_relay,
    st.integers(0, 12),
    capacity=st.integers(1, 3),
    stable=st.booleans(),
    family=st.sampled_from([b"", b"12345678"]),
    address6=st.sampled_from([None, ("2600::1", 7)]),
)
lists = st.lists(relays, unique_by=lambda relay: relay.key)


@settings(max_examples=60, deadline=None, derandomize=True)
@given(lists, lists)
def test_a_difference_turns_one_list_into_the_other(old, new):
    records = apply_records_diff(
        records_of(old), Reader(encode_records_diff(records_of(old), records_of(new)))
    )
    assert list(map(decode_relay, records)) == sorted(new, key=lambda relay: relay.key)


def test_a_difference_costs_only_what_changed():
    old = [fake_relay(number) for number in range(500)]
    new = [replace(old[0], capacity=1), *old[2:], fake_relay(500)]
    assert len(encode_records_diff(records_of(old), records_of(new))) == 6 + 7 + 2 + 46


def test_a_list_needs_a_majority_of_our_own_authorities():
    assert BLANK.parse_and_verify_next(consensus_of(RELAYS, by="ac").encode_document()).records == records_of(
        RELAYS
    )
    lone = consensus_of(RELAYS, by="a")
    [signature] = lone.signed.signatures.values()
    forgeries = [
        lone,
        replace(lone, signed=SignedHeader(lone.header, dict.fromkeys(range(3), signature))),
        replace(consensus_of(RELAYS), records=records_of(RELAYS[1:])),
        consensus_of(RELAYS, by="axy", network=network_of("axy")),
        consensus_of(RELAYS, network=network_of("abc", testing=True)),
    ]
    for forgery in forgeries:
        with pytest.raises(Malformed):
            BLANK.parse_and_verify_next(forgery.encode_document())


def test_no_damaged_document_yields_other_relays():
    genuine = consensus_of(RELAYS[:2], by="ab")
    document = genuine.encode_document()
    for at in range(len(document)):
        for damaged in document[:at], document[:at] + bytes([document[at] ^ 1]) + document[at + 1 :]:
            with suppress(Malformed):
                consensus = BLANK.parse_and_verify_next(damaged)
                decode_relay_records(consensus.records, {})
                assert consensus == genuine


def test_trust_follows_a_chain_of_handovers():
    second, third = network_of("abd"), network_of("aed")
    consensus = consensus_of(RELAYS, 10, by="ab", successor=second)
    consensus = consensus_of(RELAYS, 20, by="ad", network=second, successor=third, after=consensus)
    consensus = consensus_of(RELAYS, 30, by="ed", network=third, after=consensus)
    for file in NETWORK, second, third:
        assert Consensus.empty(file).parse_and_verify_next(consensus.encode_document()).next_signers == third
    with pytest.raises(Malformed):
        consensus.parse_and_verify_next(consensus_of(RELAYS, 40, by="bc").encode_document())


@pytest.mark.parametrize("serial", [5, 10])
def test_successors_cannot_sign_a_consensus_from_before_they_took_over(serial):
    successors = network_of("abd")
    handover = consensus_of(RELAYS, 10, by="ab", successor=successors)
    genuine, backdated = (consensus_of(RELAYS, each, by="ad", network=successors) for each in (11, serial))

    def with_handover(consensus: Consensus) -> bytes:
        return b"\1" + handover.signed.encode() + consensus.encode_document()[1:]

    assert BLANK.parse_and_verify_next(with_handover(genuine)).serial == 11
    with pytest.raises(Malformed):
        BLANK.parse_and_verify_next(with_handover(backdated))


def test_one_authority_cannot_appoint_successors():
    usurpers = network_of("axy")
    handover = consensus_of(RELAYS, 10, by="a", successor=usurpers)
    with pytest.raises(Malformed):
        BLANK.parse_and_verify_next(
            consensus_of(RELAYS, 20, by="axy", network=usurpers, after=handover).encode_document()
        )


def test_nobody_joins_a_family_without_its_phrase():
    description = encode_relay_description(RELAYS[0], "our secret")
    family = read_relay_description(Reader(description)).family
    assert family == read_relay_description(Reader(encode_relay_description(RELAYS[1], "our secret"))).family
    record = encode_relay(replace(RELAYS[2], family=family))
    with pytest.raises(Malformed):
        read_relay_description(Reader(description[:2] + record + description[2 + len(record) :]))
