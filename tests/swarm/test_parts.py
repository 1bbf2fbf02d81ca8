"""The swarm's small pure parts: sets as bits, messages, blame and the choice of pieces."""

from random import Random
from typing import Any

import pytest
from hypothesis import given
from hypothesis import strategies as st

from lanternfish.swarm import bits, messages
from lanternfish.swarm.download.partial_piece import PartialPiece
from lanternfish.swarm.download.picker import PiecePicker
from lanternfish.swarm.messages import DownloaderHello, DownloaderMessage
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.sizes import CHUNK_SIZE

numbers = st.sets(st.integers(0, 20_000), max_size=60)


@given(numbers, st.integers(0, 70))
def test_bits_behave_like_a_sorted_set(members, count):
    packed, ordered = bits.bitset_of(members), sorted(members)
    assert list(bits.set_bit_indexes(packed)) == ordered
    assert [bits.nth_set_bit(packed, rank) for rank in range(len(ordered))] == ordered
    assert bits.keep_lowest_bits(packed, count) == bits.bitset_of(ordered[:count])
    assert bits.keep_highest_bits(packed, count) == bits.bitset_of(ordered[::-1][:count])


@given(numbers, st.integers(1, 20))
def test_a_set_too_large_for_one_message_loses_nothing(members, words):
    encoded, left = messages.encode_bitset(bits.bitset_of(members), words)
    assert len(encoded) <= 1 + 10 * words
    assert messages.read_bitset(Reader(encoded)) + left == bits.bitset_of(members)


def test_the_vectors_of_the_protocol_document():
    (want,) = messages.encode_chunk_range_messages(
        DownloaderMessage.WANT, [(5, bits.bitset_of([0, 1, 2, 7]))]
    )
    assert want == bytes.fromhex("01 0000050002 0000050700")
    have = bytes.fromhex("02 0000 0000000000000001 0001 0000000000000002")
    assert messages.encode_bitset(bits.bitset_of([0, 65]), 110) == (have, 0)


def test_a_span_cannot_leave_its_parcel():
    with pytest.raises(Malformed):
        messages.read_chunk_ranges(Reader(bytes.fromhex("000000 ff 01")))


def test_hello_survives_the_wire():
    hello = DownloaderHello(b"8 bytes!", 300, 1.2, watch=True, wants_manifest=False, seeds=True)
    assert DownloaderHello.decode(hello.encode()) == hello


def filled(senders: list[Any]) -> PartialPiece:
    partial_piece = PartialPiece(0, len(senders) * CHUNK_SIZE)
    partial_piece.chunks = [b"right"] * len(senders)
    partial_piece.senders = list(senders)
    partial_piece.missing = partial_piece.free = 0
    return partial_piece


def test_a_wrong_block_from_one_sender_names_it_and_costs_only_that_block():
    partial_piece = filled(["honest", "liar", "liar", "honest"])
    assert partial_piece.discard_corrupt_ranges([range(CHUNK_SIZE + 1, 3 * CHUNK_SIZE)]) == ["liar"]
    assert list(bits.set_bit_indexes(partial_piece.missing)) == [1, 2]


def test_a_wrong_block_from_two_senders_is_settled_by_the_right_one():
    partial_piece = filled(["honest", "liar"])
    partial_piece.chunks[1] = b"wrong"
    assert partial_piece.discard_corrupt_ranges([range(2 * CHUNK_SIZE)]) == []
    partial_piece.chunks[1] = b"right"
    assert partial_piece.peers_with_corrupt_chunks() == ["liar"]


@pytest.mark.parametrize("seed", range(5))
def test_the_rarest_piece_comes_first_unless_one_is_preferred(seed):
    picker = PiecePicker(Random(seed), seeding=True)
    picker.unstarted = bits.lowest_n_bits(4)
    picker.count_availability(
        [messages.FULL_BITSET, bits.bitset_of([0, 1, 3]), bits.bitset_of([0, 3]), bits.bitset_of([3])]
    )
    picker.preferred = bits.bitset_of([3])
    for expected in 3, 2, 1, 0:
        assert picker.choose(messages.FULL_BITSET) == expected
        picker.unstarted ^= 1 << expected
    assert picker.choose(messages.FULL_BITSET) is None


def test_a_greetings_length_tells_the_rendezvous_point_relay_nothing():
    holdings = [messages.FULL_BITSET, 0, 1, bits.lowest_n_bits(3200)]
    greetings = list(map(messages.encode_seeder_greeting, holdings))
    assert list(map(messages.read_seeder_greeting, greetings)) == holdings
    assert len(set(map(len, greetings))) == 1
