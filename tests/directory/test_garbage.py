"""Every message of the protocol, damaged by its own sender inside a valid link and under valid signatures."""

import hashlib
from random import Random

import pytest

from lab.rigs.directory import Federation, directory_client, listing
from lanternfish.directory.consensus import SignatureSubject
from lanternfish.link import MAX_MESSAGE_BYTES, Link
from lanternfish.link.encrypted.incoming import IncomingLink
from lanternfish.link.encrypted.outgoing import OutgoingLink


def damage(data: bytes, random: Random) -> bytes:
    at = random.randrange(len(data) + 1)
    patch = random.choice([b"", b"\0", b"\1", b"\xff\xff", random.randbytes(1), random.randbytes(40)])
    return (data[:at] + patch + data[at + random.choice([len(patch), 0, 9999]) :])[:MAX_MESSAGE_BYTES]


@pytest.mark.parametrize(
    "seed", [1, 2, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(3, 20))]
)
def test_a_raving_authority_relay_and_user_harm_nobody_else(seed, monkeypatch):
    federation, random = Federation(seed), Random(seed)
    *honest, relay = federation.settled().relays
    raving = [machine.host for machine in (federation.c, relay, federation.user())]
    send, voting = Link.send_message, federation.c.node.authority.voting
    testify = voting._sign_and_broadcast

    def send_damaged(link, heading, body, now):
        for _ in range(6 if link._host in raving else 0):
            send(link, heading, damage(body, random), now)
        send(link, heading, body, now)

    def testify_damaged(voting_round, subject, digest, body, now):
        if subject is SignatureSubject.VOTE:
            body = body[:40] + damage(body[40:], random)
            digest = hashlib.sha256(body).digest()
        testify(voting_round, subject, digest, body, now)

    for end in IncomingLink, OutgoingLink:
        monkeypatch.setattr(end, "send_message", send_damaged)
    voting._sign_and_broadcast = testify_damaged
    user, newcomer = federation.user(), federation.relay()
    federation.periods(12)
    assert all(listing(machine, user) for machine in [*honest, newcomer])
    assert directory_client(federation.a).status(federation.sim.now)["age_s"] < 9
    assert federation.a.host.drops["malformed gossip"]
