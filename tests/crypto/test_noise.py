from random import Random

import pytest
from noise.connection import Keypair, NoiseConnection

from lanternfish.crypto import (
    HANDSHAKE_OVERHEAD,
    CellDecryptor,
    CellEncryptor,
    Initiator,
    PrivateKey,
    Responder,
)
from lanternfish.wire import Malformed, sizes

KEY = PrivateKey(bytes(range(32)))


with_and_without_a_psk = pytest.mark.parametrize("psk", [b"", b"p" * 32])


def independent_noise(psk: bytes = b"") -> NoiseConnection:
    other = NoiseConnection.from_name(b"Noise_NK%b_25519_AESGCM_SHA256" % (b"psk0" if psk else b""))
    if psk:
        other.set_psks(psk)
    other.set_prologue(b"prologue")
    return other


@with_and_without_a_psk
def test_we_answer_another_noise_implementation(psk):
    other = independent_noise(psk)
    other.set_as_initiator()
    other.set_keypair_from_public_bytes(Keypair.REMOTE_STATIC, KEY.public)
    other.start_handshake()

    responder = Responder(KEY, b"prologue", bytes(other.write_message(b"hello")), psk)
    keys, reply = responder.reply(b"welcome", Random(1))

    assert responder.payload == b"hello"
    assert other.read_message(reply) == b"welcome"
    sealer = CellEncryptor(keys.send)
    for text in (b"first", b"second"):
        assert other.decrypt(sealer.seal(text)[sizes.NONCE_COUNTER_SIZE :]) == text


@with_and_without_a_psk
def test_another_noise_implementation_answers_us(psk):
    other = independent_noise(psk)
    other.set_as_responder()
    other.set_keypair_from_private_bytes(Keypair.STATIC, KEY.secret)
    other.start_handshake()

    initiator = Initiator(KEY.public, b"prologue", b"hello", Random(1), psk)
    assert other.read_message(initiator.message) == b"hello"
    keys, payload = initiator.finish(bytes(other.write_message(b"welcome")))

    assert payload == b"welcome"
    counter = CellEncryptor(keys.receive).seal(b"")[: sizes.NONCE_COUNTER_SIZE]
    assert CellDecryptor(keys.receive).open(counter + other.encrypt(b"first")) == b"first"


def test_a_forged_reply_does_not_spoil_the_handshake():
    initiator = Initiator(KEY.public, b"", b"", Random(1))
    theirs, reply = Responder(KEY, b"", initiator.message).reply(b"", Random(2))
    for forged in (b"", bytes(HANDSHAKE_OVERHEAD), reply[:-1], Random(3).randbytes(len(reply))):
        with pytest.raises(Malformed):
            initiator.finish(forged)
    ours, _ = initiator.finish(reply)
    assert (ours.send, ours.receive) == (theirs.receive, theirs.send)


def test_a_message_is_bound_to_its_key_and_prologue():
    message = Initiator(KEY.public, b"link", b"", Random(1)).message
    with pytest.raises(Malformed):
        Responder(KEY, b"hop", message)
    with pytest.raises(Malformed):
        Responder(PrivateKey.generate(Random(2)), b"link", message)


def test_the_responders_secret_key_does_not_open_a_message_without_the_psk():
    message = Initiator(KEY.public, b"", b"", Random(1), b"p" * 32).message
    for guess in b"", b"q" * 32:
        with pytest.raises(Malformed):
            Responder(KEY, b"", message, guess)
