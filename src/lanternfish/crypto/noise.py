"""Noise_NK_25519_AESGCM_SHA256, in the names of the Noise specification (revision 34).

    <- s
    ...
    -> e, es
    <- e, ee

The initiator is anonymous, and knows the responder's key beforehand. The first message can be replayed and
has no forward secrecy, so a responder must treat repeats as harmless. Prologues keep the uses apart.

With a `psk` it is Noise_NKpsk0_25519_AESGCM_SHA256, whose first message is `psk, e, es`. Both messages and
the keys then stay secret from whoever lacks the psk, even if X25519 is broken.

Noise libraries give up a handshake at the first bad message, which over UDP lets anyone end it with one
forged datagram. Here the state is immutable, so a bad reply costs nothing but the attempt.
"""

import hashlib
import hmac
from dataclasses import dataclass
from random import Random

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from lanternfish.crypto.keys import KEY_SIZE, Keys, PrivateKey
from lanternfish.wire import Malformed, sizes

HANDSHAKE_OVERHEAD = KEY_SIZE + sizes.TAG

_NAME = b"Noise_NK_25519_AESGCM_SHA256".ljust(32, b"\0")
_PSK_NAME = b"Noise_NKpsk0_25519_AESGCM_SHA256"
_FIRST_NONCE = bytes(12)  # in NK, each handshake key encrypts one payload


@dataclass(frozen=True, slots=True, repr=False)
class _SymmetricState:
    ck: bytes
    h: bytes
    has_psk: bool = False

    @classmethod
    def start(cls, prologue: bytes, responder_public: bytes, psk: bytes = b"") -> "_SymmetricState":
        name = _PSK_NAME if psk else _NAME
        h = _hash(_hash(name, prologue), responder_public)
        if not psk:
            return cls(name, h)
        ck, temp_h = _hkdf(name, psk)  # MixKeyAndHash, whose third output no payload here is encrypted with
        return cls(ck, _hash(h, temp_h), has_psk=True)

    def write(self, e: bytes, shared: bytes, payload: bytes) -> tuple["_SymmetricState", bytes]:
        """Both messages have one shape: an ephemeral key, one Diffie-Hellman, and a payload."""
        ck, k, h = self._mix(e, shared)
        ciphertext = AESGCM(k).encrypt(_FIRST_NONCE, payload, h)
        return _SymmetricState(ck, _hash(h, ciphertext), self.has_psk), e + ciphertext

    def read(self, key: PrivateKey, message: bytes) -> tuple["_SymmetricState", bytes]:
        if len(message) < HANDSHAKE_OVERHEAD:
            raise Malformed("handshake cut short")
        e, ciphertext = message[:KEY_SIZE], message[KEY_SIZE:]
        ck, k, h = self._mix(e, key.exchange(e))
        try:
            payload = AESGCM(k).decrypt(_FIRST_NONCE, ciphertext, h)
        except InvalidTag:
            raise Malformed("handshake does not authenticate") from None
        return _SymmetricState(ck, _hash(h, ciphertext), self.has_psk), payload

    def split(self) -> tuple[bytes, bytes]:
        return _hkdf(self.ck, b"")

    def _mix(self, e: bytes, shared: bytes) -> tuple[bytes, bytes, bytes]:
        """The next `ck`, `k` and `h`. With a psk, an ephemeral key goes into the first two as well."""
        ck = _hkdf(self.ck, e)[0] if self.has_psk else self.ck
        return *_hkdf(ck, shared), _hash(self.h, e)


class Initiator:
    """Raises `Malformed` if the responder's key is unusable."""

    __slots__ = ("_e", "_state", "message")

    def __init__(
        self, responder_public: bytes, prologue: bytes, payload: bytes, random: Random, psk: bytes = b""
    ) -> None:
        self._e = PrivateKey.generate(random)
        es = self._e.exchange(responder_public)
        start = _SymmetricState.start(prologue, responder_public, psk)
        self._state, self.message = start.write(self._e.public, es, payload)

    def finish(self, reply: bytes) -> tuple[Keys, bytes]:
        """The keys and the reply's payload. After `Malformed`, another reply may be tried."""
        state, payload = self._state.read(self._e, reply)
        send, receive = state.split()
        return Keys(send, receive), payload


class Responder:
    """Raises `Malformed` unless the message was made for this key, prologue and psk."""

    __slots__ = ("_re", "_state", "payload")

    def __init__(self, key: PrivateKey, prologue: bytes, message: bytes, psk: bytes = b"") -> None:
        self._state, self.payload = _SymmetricState.start(prologue, key.public, psk).read(key, message)
        self._re = message[:KEY_SIZE]

    def reply(self, payload: bytes, random: Random) -> tuple[Keys, bytes]:
        e = PrivateKey.generate(random)
        state, reply = self._state.write(e.public, e.exchange(self._re), payload)
        receive, send = state.split()
        return Keys(send, receive), reply


def _hash(h: bytes, data: bytes) -> bytes:
    return hashlib.sha256(h + data).digest()


def _hkdf(ck: bytes, material: bytes) -> tuple[bytes, bytes]:
    key = hmac.digest(ck, material, "sha256")
    first = hmac.digest(key, b"\x01", "sha256")
    return first, hmac.digest(key, first + b"\x02", "sha256")
