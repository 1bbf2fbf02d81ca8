"""With the production periods, a hostile minority cannot stop the lists by how it sends its votes."""

import hashlib

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import Federation, directory_client, production_federation, run_to_second
from lanternfish.directory.authority import gossip
from lanternfish.directory.authority.gossip import SignedMessage
from lanternfish.directory.authority.votes import Vote
from lanternfish.directory.consensus import SignatureSubject, statement_to_sign
from lanternfish.directory.periods import HOUR
from tests.directory.test_attackers import lists_signed, only_to


def signed_vote(cheat, serial, body):
    secret, network = cheat.node.authority.voting._secret, directory_client(cheat).network
    digest = hashlib.sha256(body).digest()
    signature = secret.sign(statement_to_sign(SignatureSubject.VOTE, network, serial, digest))
    seat = network.authority_index(secret.public)
    return SignedMessage(SignatureSubject.VOTE, serial, seat, digest, signature, body)


@pytest.mark.parametrize("fragment_size", [1000, 1001])
def test_a_vote_that_is_too_large_to_forward_does_not_count(fragment_size, monkeypatch):
    federation = production_federation(relays=4)
    cheat = federation.c
    seat = federation.network.authority_index(cheat.node.authority.voting._secret.public)

    def pad(message, now):
        if (message.author, message.subject) == (seat, SignatureSubject.VOTE):
            vote = signed_vote(cheat, message.serial, message.body.ljust(96_000 + fragment_size, b"\0"))
            with monkeypatch.context() as patch:
                patch.setattr(gossip, "GOSSIP_FRAGMENT_SIZE", fragment_size)
                only_to(cheat, federation.a, vote, now)

    run_to_second(federation.sim, 300)
    cheat.node.authority.gossip.broadcast = pad
    cheat.node.authority.voting._count_signatures = lambda *_: None
    directory_client(cheat).on_consensus.clear()
    assert lists_signed(federation, 6) == 6


@pytest.mark.parametrize("second", [0.01, 10, 599.5])
def test_a_vote_that_comes_early_counts_for_everybody_or_nobody(second):
    federation = production_federation(relays=4)
    sim, a, slow, cheat = federation.sim, federation.a, federation.b, federation.c
    cheat.node.authority.gossip.broadcast = cheat.node.authority.voting._vote = lambda *_: None
    slow.clock_error = -1
    slow.host.unix_offset -= 1
    for period in range(HOUR // 600):
        run_to_second(sim, second)
        base, serial = directory_client(a).consensus, int(a.host.unix_time(sim.now) // 600 + 1) * 600
        vote = Vote(base.records, bytes(16), b"x" * 16).encode(base)
        only_to(cheat, a, signed_vote(cheat, serial, vote), sim.now)
        if period == 0:
            # An early vote builds on a list that is about to be replaced, unless one period has none.
            sim.run(0.4 if second > 30 else 30)
            slow.restart()
    assert directory_client(a).status(sim.now)["age_s"] < 700


def test_two_hostile_authorities_of_five_cannot_stop_the_lists():
    federation = Federation(1, Weather(rtt=0.1), relays=0, testing=False)
    federation.machines["e"] = federation.sim.machine("e", up=100 * MBIT, down=100 * MBIT)
    federation.network = federation.network_of("abcde", testing=False)
    for name in "abcde":
        federation.machines[name].wipe()
        federation.start(name, federation.network)
    federation.relay()
    federation.settled(HOUR)
    author, accomplice = federation.c, federation.d
    seat = federation.network.authority_index(author.node.authority.voting._secret.public)

    def pass_on_at_the_last_moment(message, now):
        if (message.author, message.subject) == (seat, SignatureSubject.VOTE):
            accomplice.host.timer(lambda now: only_to(accomplice, federation.a, message, now), now + 59.92)

    run_to_second(federation.sim, 300)
    author.node.authority.gossip.broadcast = pass_on_at_the_last_moment
    accomplice.node.authority.gossip.broadcast = lambda *_: None
    for cheat in author, accomplice:
        cheat.node.authority.voting._count_signatures = lambda *_: None
    # Every other period has a leader, and three leaders in five are honest.
    assert lists_signed(federation, 20) >= 4
