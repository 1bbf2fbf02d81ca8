"""The cryptographic vectors of docs/protocol.md, worked out from its text alone, with none of our code."""

import base64
import hashlib
import hmac
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from noise.connection import Keypair, NoiseConnection

DOCUMENT = "".join((Path(__file__).parent.parent / "docs/protocol.md").read_text().split())
KEY = bytes(range(32))

pytestmark = pytest.mark.filterwarnings("ignore:One of ephemeral keypairs is already set")


def derive(secret: bytes, label: bytes, size: int) -> bytes:
    key = hmac.digest(bytes(32), secret, "sha256")
    first = hmac.digest(key, label + b"\1", "sha256")
    return (first + hmac.digest(key, first + label + b"\2", "sha256"))[:size]


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def x25519(secret: bytes) -> bytes:
    return X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw()


def ed25519(seed: bytes) -> bytes:
    return Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()


def relay_id(key: bytes) -> bytes:
    return sha256(b"lanternfish relay id" + key)[:16]


def test_sealing_and_links():
    sealed = derive(KEY, b"lanternfish counter", 4) + AESGCM(KEY).encrypt(bytes(12), b"lanternfish", None)
    assert sealed.hex() in DOCUMENT
    assert hashlib.blake2s(bytes(1216), digest_size=8, key=KEY, person=b"hello").hexdigest() in DOCUMENT


def test_authorities():
    def k(label: bytes) -> bytes:
        return hmac.digest(bytes(32), b"lanternfish directory " + label, "sha256")

    assert base64.b32encode(ed25519(k(b"signing")) + x25519(k(b"link"))).decode().lower()[:24] in DOCUMENT
    assert relay_id(KEY).hex() in DOCUMENT


def test_a_circuits_handshakes():
    def party(depth: int, ephemeral: int) -> NoiseConnection:
        noise = NoiseConnection.from_name(b"Noise_NK_25519_AESGCM_SHA256")
        noise.set_prologue(b"lanternfish hop 1" + bytes([depth]))
        noise.set_keypair_from_private_bytes(Keypair.EPHEMERAL, bytes([ephemeral]) * 32)
        return noise

    out, back = b"\0\4ping".ljust(1023, b"\0"), b"\0\4pong".ljust(1046, b"\0")
    for depth, round_trip in enumerate((0, 100, 100)):
        secret = bytes([3 - depth]) * 32
        originator, hop = party(depth, 0x10 + depth), party(depth, 0x13 + depth)
        originator.set_as_initiator()
        originator.set_keypair_from_public_bytes(Keypair.REMOTE_STATIC, x25519(secret))
        hop.set_as_responder()
        hop.set_keypair_from_private_bytes(Keypair.STATIC, secret)
        originator.start_handshake()
        hop.start_handshake()
        hop.read_message(first := bytes(originator.write_message(out)))
        out = relay_id(x25519(secret)) + first
        back = bytes(hop.write_message(b"\0" + round_trip.to_bytes(2) + back))
    assert sha256(b"\2" + first).hex()[:32] in DOCUMENT
    assert sha256(b"\0" + back).hex()[:32] in DOCUMENT


def test_topics_and_work():
    info_hash = b"\1" * 32
    day = (1_800_000_000 + int.from_bytes(derive(info_hash, b"lanternfish midnight", 4)) % 86400) // 86400
    position = derive(info_hash, b"lanternfish topic" + day.to_bytes(4), 64)[:32]
    assert f"day{day},position`{position.hex()}`" in DOCUMENT
    digest = hashlib.scrypt(b"subject" + (0x74).to_bytes(8), salt=b"saltsalt", n=32, r=8, p=1, dklen=8)
    assert f"0x74is{2**64 // (1 + int.from_bytes(digest))}." in DOCUMENT


def test_catalogues():
    assert derive(ed25519(KEY), b"lanternfish catalogue", 32).hex() in DOCUMENT
    body = (1_800_000_000).to_bytes(8) + bytes(32) + (100).to_bytes(4)
    signature = Ed25519PrivateKey.from_private_bytes(KEY).sign(b"lanternfish catalogue" + body)
    assert (body + signature).hex() in DOCUMENT
    statement = b"lanternfish deed" + (30_000_000).to_bytes(8) + ed25519(bytes(32))
    assert (ed25519(bytes(32)) + Ed25519PrivateKey.from_private_bytes(KEY).sign(statement)).hex() in DOCUMENT


def test_a_connections_handshake():
    noise = NoiseConnection.from_name(b"Noise_NKpsk0_25519_AESGCM_SHA256")
    noise.set_prologue(b"lanternfish connection 1" + bytes(32))
    noise.set_psks(derive(b"\1" * 32, b"lanternfish connection psk", 32))
    noise.set_keypair_from_private_bytes(Keypair.EPHEMERAL, b"\x10" * 32)
    noise.set_keypair_from_public_bytes(Keypair.REMOTE_STATIC, x25519(KEY))
    noise.set_as_initiator()
    noise.start_handshake()
    assert noise.write_message(b"ping")[32:].hex() in DOCUMENT
