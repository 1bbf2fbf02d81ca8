"""The merge, against every kind of vote that one hostile authority of three can cast."""

from collections import Counter
from dataclasses import replace

from hypothesis import given, settings
from hypothesis import strategies as st

from lab.rigs.directory import consensus_of, fake_relay, network_of, records_of, secret
from lanternfish.directory import Side
from lanternfish.directory.authority.gossip import GOSSIP_FRAGMENT_SIZE, MAX_FRAGMENTS_PER_MESSAGE
from lanternfish.directory.authority.votes import (
    MAX_CHANGES_PER_VOTE,
    Vote,
    hash_commitment,
    limit_vote_changes,
    merge_votes,
)
from lanternfish.directory.consensus import SignedHeader
from lanternfish.directory.records import MAX_EXTENSIONS_SIZE, decode_relay
from lanternfish.directory.relays import ONION_KEY_EXTENSION_TYPE
from lanternfish.wire import Extensions

REVEALS = [secret(f"reveal {seat}")[:16] for seat in range(3)]


def base_of(relays):
    consensus = consensus_of(relays, 1)
    return replace(
        consensus,
        signed=SignedHeader(replace(consensus.header, commitments=tuple(map(hash_commitment, REVEALS))), {}),
    )


def merged(listed, *opinions, reveals=REVEALS):
    """An opinion of None is an authority that does not vote."""
    votes = {
        seat: Vote(records_of(opinion), reveals[seat], bytes(16))
        for seat, opinion in enumerate(opinions)
        if opinion is not None
    }
    return {relay.key: relay for relay in map(decode_relay, merge_votes(base_of(listed), votes, 2)[1])}


def opinions(**liberties):
    relay = st.builds(
        fake_relay, st.integers(0, 5), capacity=st.integers(1, 9), stable=st.booleans(), **liberties
    )
    return st.lists(relay, unique_by=lambda relay: relay.key)


hostile = opinions(
    side=st.sampled_from(Side),
    address=st.sampled_from([fake_relay(number).address for number in range(7)]),
    family=st.sampled_from([b"", b"12345678"]),
    address6=st.sampled_from([None, ("2600::1", 7)]),
)


@settings(max_examples=300, deadline=None, derandomize=True)
@given(opinions(), opinions(), opinions(), st.none() | hostile)
def test_the_outcome_lies_between_the_honest_opinions(listed, one, other, lie):
    outcome = merged(listed, one, other, lie)
    one, other = ({relay.key: relay for relay in relays} for relays in (one, other))
    assert one.keys() & other.keys() <= outcome.keys() <= one.keys() | other.keys()
    for key, relay in outcome.items():
        honest = [opinion[key] for opinion in (one, other) if key in opinion]
        capacities = [each.capacity for each in honest]
        assert (min(capacities) if len(honest) == 2 else 1) <= relay.capacity <= max(capacities)
        assert relay.stable in [each.stable for each in honest] + [False] * (2 - len(honest))
        assert (relay.addresses, relay.side, relay.family) == (honest[0].addresses, honest[0].side, b"")


def test_with_an_honest_authority_away_a_cheat_can_only_keep_things_as_they_are():
    listed = [fake_relay(0), fake_relay(1)]
    outcome = merged(listed, listed, None, [replace(listed[0], capacity=1), fake_relay(2)])
    assert outcome == {relay.key: relay for relay in listed}


def test_not_even_a_majority_moves_a_relay_to_the_other_side():
    turncoat = [fake_relay(0, Side.SEED)]
    assert not merged([fake_relay(0, Side.DOWNLOAD)], turncoat, turncoat, turncoat)


def test_a_cheat_cannot_join_two_half_vouched_relays_to_put_one_subnet_on_both_sides():
    one, other = (fake_relay(n, address=(f"40.0.{n}.1", 7000)) for n in range(2))
    assert len(merged([], [one], [other], [one, other])) == 1


def test_a_cheat_cannot_have_a_newcomer_listed_without_its_onion_key():
    """Users would make their CREATEs under its lasting key, which is never erased."""
    newcomer, stripped = (
        fake_relay(0, extensions=Extensions({ONION_KEY_EXTENSION_TYPE: secret(1)})),
        fake_relay(0),
    )
    assert not merged([], [newcomer], None, [stripped])
    assert not merged([], [newcomer], [], [stripped])
    assert merged([], [newcomer], [newcomer], [stripped]) == {newcomer.key: newcomer}


def drawn(reveals):
    votes = {seat: Vote((), reveal, bytes(16)) for seat, reveal in enumerate(reveals)}
    return merge_votes(base_of([]), votes, 2)[0].shared_random.value_for_day(2)


def test_one_honest_reveal_makes_the_shared_random_value_unforeseeable(monkeypatch):
    quarters = Counter()
    for attempt in range(200):
        monkeypatch.setitem(globals(), "REVEALS", [secret(attempt)[:16], *REVEALS[1:]])
        quarters[drawn(REVEALS)[0] // 64] += 1
    assert len(quarters) == 4 and min(quarters.values()) > 30


def test_a_cheat_that_votes_last_has_a_choice_of_only_two_values():
    tries = [REVEALS[2], *(secret(attempt)[:16] for attempt in range(100))]
    assert len({drawn([*REVEALS[:2], reveal]) for reveal in tries}) == 2


def test_no_value_is_drawn_when_only_a_cheat_would_know_it():
    assert not drawn([bytes(16), bytes(16), REVEALS[2]])


def test_the_largest_vote_fits_its_messages():
    base = base_of([])
    largest = {"family": bytes(8), "address6": ("2600::1", 7)}
    extensions = Extensions({1: bytes(MAX_EXTENSIONS_SIZE - 2)})
    relays = [fake_relay(n, extensions=extensions, **largest) for n in range(MAX_CHANGES_PER_VOTE + 100)]
    records = limit_vote_changes(base.records, records_of(relays))
    assert len(records) == MAX_CHANGES_PER_VOTE
    vote = Vote(
        records,
        bytes(16),
        bytes(16),
        network_of("abcdefghi"),
        extensions=Extensions(dict.fromkeys((1, 2, 3, 4), bytes(254))),
    )
    assert Vote.decode(vote.encode(base), base) == vote
    assert len(vote.encode(base)) <= MAX_FRAGMENTS_PER_MESSAGE * GOSSIP_FRAGMENT_SIZE


def test_changes_that_are_outvoted_keep_neither_newcomers_nor_other_changes_waiting():
    numbers = range(2 * MAX_CHANGES_PER_VOTE)
    base, newcomers = records_of(map(fake_relay, numbers)), records_of(fake_relay(-n) for n in range(1, 20))
    rerated = records_of(fake_relay(n, capacity=1000) for n in numbers)
    votes = [limit_vote_changes(base, tuple(sorted(rerated + newcomers)), serial) for serial in range(30)]
    assert all(set(vote) >= set(newcomers) for vote in votes)
    assert set().union(*votes) >= set(rerated)
