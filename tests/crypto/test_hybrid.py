"""No independent library has `e1` and `ekem1`, so the other party follows the pattern token by token, on the
symmetric state of one that has the rest of Noise.
"""

from random import Random

import pytest
from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey, MLKEM768PublicKey
from noise.connection import NoiseConnection
from noise.state import SymmetricState

from lanternfish.crypto import PrivateKey, SessionKeys, hybrid
from lanternfish.wire import Malformed

KEY, EPHEMERAL = PrivateKey(bytes(range(32))), PrivateKey(b"e" * 32)


def independent_state() -> SymmetricState:
    protocol = NoiseConnection.from_name(b"Noise_NK_25519_AESGCM_SHA256").noise_protocol
    protocol.name = b"Noise_NK1hfs_25519+MLKEM768_AESGCM_SHA256"
    protocol.handshake_done = lambda: None
    state = protocol.symmetric_state = SymmetricState.initialize_symmetric(protocol)
    protocol.handshake_state = type("Role", (), {"initiator": True})
    state.mix_hash(b"prologue")
    state.mix_hash(KEY.public)
    return state


def split(state: SymmetricState) -> tuple[bytes, ...]:
    return tuple(cipher.k for cipher in state.split())


def test_we_answer_another_noise_implementation():
    state, e1 = independent_state(), MLKEM768PrivateKey.generate()
    state.mix_hash(EPHEMERAL.public)
    message = EPHEMERAL.public + state.encrypt_and_hash(e1.public_key().public_bytes_raw())
    message += state.encrypt_and_hash(b"")

    keys, reply = hybrid.answer_hybrid_handshake(KEY, b"prologue", message, b"welcome", Random(1))

    state.mix_hash(reply[:32])
    state.mix_key(EPHEMERAL.exchange(reply[:32]))
    state.mix_key(e1.decapsulate(state.decrypt_and_hash(reply[32:1136])))
    state.mix_key(EPHEMERAL.exchange(KEY.public))
    assert state.decrypt_and_hash(reply[1136:]) == b"welcome"
    assert split(state) == (keys.receive, keys.send)
    assert (len(message), len(reply)) == (
        hybrid.HYBRID_INITIATION_SIZE,
        hybrid.HYBRID_REPLY_OVERHEAD_BYTES + len(b"welcome"),
    )


def test_another_noise_implementation_answers_us():
    state, initiator = independent_state(), hybrid.Initiator(KEY.public, b"prologue", Random(1))
    state.mix_hash(re := initiator.message[:32])
    re1 = MLKEM768PublicKey.from_public_bytes(state.decrypt_and_hash(initiator.message[32:]))
    state.decrypt_and_hash(b"")

    secret, ciphertext = re1.encapsulate()
    state.mix_hash(EPHEMERAL.public)
    state.mix_key(EPHEMERAL.exchange(re))
    reply = EPHEMERAL.public + state.encrypt_and_hash(ciphertext)
    state.mix_key(secret)
    state.mix_key(KEY.exchange(re))
    reply += state.encrypt_and_hash(b"welcome")

    assert initiator.finish(reply) == (SessionKeys(*split(state)), b"welcome")


def test_every_x25519_secret_is_not_enough_to_find_the_keys():
    message = hybrid.Initiator(KEY.public, b"", Random(1)).message
    one, other = (hybrid.answer_hybrid_handshake(KEY, b"", message, b"", Random(2)) for _ in range(2))
    assert one[1][:32] == other[1][:32]
    assert one[0] != other[0]


def test_a_forged_reply_does_not_spoil_the_handshake():
    initiator = hybrid.Initiator(KEY.public, b"link", Random(1))
    theirs, reply = hybrid.answer_hybrid_handshake(KEY, b"link", initiator.message, b"", Random(2))
    impostor = PrivateKey.generate(Random(3))
    impostor.public = KEY.public
    forgeries = [
        b"",
        bytes(len(reply)),
        reply[:-1],
        *(reply[:at] + bytes([reply[at] ^ 1]) + reply[at + 1 :] for at in (0, 500, len(reply) - 1)),
        hybrid.answer_hybrid_handshake(impostor, b"link", initiator.message, b"", Random(2))[1],
        hybrid.answer_hybrid_handshake(KEY, b"rekey", initiator.message, b"", Random(2))[1],
    ]
    for forged in forgeries:
        with pytest.raises(Malformed):
            initiator.finish(forged)
    assert initiator.finish(reply)[0] == SessionKeys(theirs.receive, theirs.send)


def test_a_swapped_encapsulation_key_is_noticed():
    ours, other = (hybrid.Initiator(KEY.public, b"", Random(seed)) for seed in (1, 2))
    _, reply = hybrid.answer_hybrid_handshake(
        KEY, b"", ours.message[:32] + other.message[32:], b"", Random(3)
    )
    with pytest.raises(Malformed):
        ours.finish(reply)


def test_unusable_public_keys_are_refused():
    message = hybrid.Initiator(KEY.public, b"", Random(1)).message
    for bad in b"", message[:-1], bytes(32) + message[32:], message[:32] + b"\xff" * 1184:
        with pytest.raises(Malformed):
            hybrid.answer_hybrid_handshake(KEY, b"", bad, b"", Random(2))
