import hashlib
from random import Random

import pytest

from lanternfish.crypto import PrivateKey
from lanternfish.directory import Relay, Side
from lanternfish.onion import MAX_SERVICE_REQUEST_BYTES
from lanternfish.onion.handshake import HopHandshake, HopVerdict, OriginatorHandshake
from lanternfish.wire import Malformed, sizes

IDENTITIES = [PrivateKey(bytes([n]) * 32) for n in (1, 2, 3)]
PATH = [Relay(identity.public, ("192.0.2.1", 1), Side.SEED, 1) for identity in IDENTITIES]


class Counting(Random):
    """Gives the ephemeral keys of docs/protocol.md: 32 bytes of 0x10, then of 0x11, and so on."""

    drawn = 0

    def randbytes(self, n):
        self.drawn += 1
        return bytes([0x0F + self.drawn]) * n


def walk(request, verdicts=(HopVerdict.ACCEPTED,) * 3, reply=b"pong"):
    random = Counting()
    proposal = OriginatorHandshake(PATH, request, random)
    create, requests = proposal.create, []
    for identity in IDENTITIES:
        requests.append(HopHandshake(identity, create))
        create = requests[-1].inner
    keys, answers = [], [b"\0" + reply]
    for hop, verdict in reversed(list(zip(requests, verdicts, strict=True))):
        hop_keys, answer = hop.answer(verdict, 0.1 if hop.depth else 0, answers[-1][1:], random)
        keys.insert(0, hop_keys)
        answers.append(answer)
    return proposal, requests, keys, answers[-1]


def test_each_hop_learns_only_the_next_and_shares_keys_with_the_originator():
    proposal, requests, keys, answer = walk(b"ping")
    assert [hop.next_id for hop in requests] == [PATH[1].id, PATH[2].id, b""]
    assert requests[2].inner == b"ping"
    reports = proposal.read(answer[1:])
    assert [(r.keys.send, r.keys.receive) for r in reports] == [(k.receive, k.send) for k in keys]
    assert (reports[0].rtt, reports[2].inner) == (0.1, b"pong")


def test_the_vector_in_the_protocol_document():
    proposal, _, _, answer = walk(b"ping")
    assert hashlib.sha256(proposal.create).hexdigest()[:32] == "27a978f92d77ca9a368b904c767274c3"
    assert hashlib.sha256(answer).hexdigest()[:32] == "78b4695bef2a0e8268cf0d24110636bf"


@pytest.mark.parametrize("size", [0, MAX_SERVICE_REQUEST_BYTES])
def test_message_sizes_reveal_neither_the_request_nor_its_result(size):
    proposal, _, _, answer = walk(
        bytes(size), (HopVerdict.ACCEPTED, HopVerdict.NEXT_BUSY, HopVerdict.ACCEPTED)
    )
    assert len(proposal.create) == len(answer) == sizes.CELL_BODY_SIZE
    assert [r.verdict for r in proposal.read(answer[1:])] == [HopVerdict.ACCEPTED, HopVerdict.NEXT_BUSY]


def test_a_hop_cannot_be_moved_to_another_depth():
    _, requests, _, _ = walk(b"")
    for depth in 0, 2, 3:
        with pytest.raises(Malformed):
            HopHandshake(
                IDENTITIES[1], (bytes([depth]) + requests[0].inner[1:]).ljust(sizes.CELL_BODY_SIZE, b"\0")
            )


@pytest.mark.parametrize(("position", "verdict"), [(1, HopVerdict.REFUSED), (2, HopVerdict.NEXT_BUSY)])
def test_a_verdict_that_is_invalid_at_a_hops_position_is_rejected(position, verdict):
    verdicts = [verdict if n == position else HopVerdict.ACCEPTED for n in range(3)]
    proposal, _, _, answer = walk(b"", verdicts)
    assert len(proposal.read(answer[1:])) == position
