"""Noise_NK_25519_AESGCM_SHA256, with variables named as in the Noise specification (revision 34).

    <- s
    ...
    -> e, es
    <- e, ee

The initiator is anonymous, and knows the responder's public key in advance. The first message can be replayed
and has no forward secrecy, so a responder must ensure that a replay does no harm. Each use of the handshake
has its own prologue, for domain separation.

With a pre-shared key (`psk`), the protocol is Noise_NKpsk0_25519_AESGCM_SHA256, whose first message is `psk,
e, es`. Both payloads and the session keys then stay secret from anyone who lacks the pre-shared key, even if
X25519 is broken.
"""

from random import Random

from lanternfish.crypto.keys import KEY_SIZE, PrivateKey, SessionKeys
from lanternfish.crypto.symmetric_state import SymmetricState
from lanternfish.wire import Malformed, sizes

HANDSHAKE_OVERHEAD = KEY_SIZE + sizes.AEAD_TAG_SIZE

_NAME = b"Noise_NK_25519_AESGCM_SHA256"
_PSK_NAME = b"Noise_NKpsk0_25519_AESGCM_SHA256"


class Initiator:
    """The side that starts a handshake. It sends `message`, and passes the reply to `finish`.

    The constructor raises `Malformed` if the responder's public key is invalid.
    """

    __slots__ = ("_e", "_state", "message")

    def __init__(
        self, responder_public: bytes, prologue: bytes, payload: bytes, random: Random, psk: bytes = b""
    ) -> None:
        self._e = PrivateKey.generate(random)
        es = self._e.exchange(responder_public)
        start = _start(prologue, responder_public, psk)
        self._state, self.message = _write(start, self._e.public, es, payload)

    def finish(self, reply: bytes) -> tuple[SessionKeys, bytes]:
        """Verifies the responder's reply, and returns the session keys and the reply's payload.

        An invalid reply raises `Malformed` and leaves the handshake intact, so another reply may be tried.
        """
        state, payload = _read(self._state, self._e, reply)
        send, receive = state.split()
        return SessionKeys(send, receive), payload


class Responder:
    """The side that answers a handshake. It decrypts the initiator's `payload` and builds the reply.

    The constructor raises `Malformed` unless the first message was created for this key, prologue and
    pre-shared key.
    """

    __slots__ = ("_re", "_state", "payload")

    def __init__(self, key: PrivateKey, prologue: bytes, message: bytes, psk: bytes = b"") -> None:
        self._state, self.payload = _read(_start(prologue, key.public, psk), key, message)
        self._re = message[:KEY_SIZE]

    def reply(self, payload: bytes, random: Random) -> tuple[SessionKeys, bytes]:
        e = PrivateKey.generate(random)
        state, reply = _write(self._state, e.public, e.exchange(self._re), payload)
        receive, send = state.split()
        return SessionKeys(send, receive), reply


def _start(prologue: bytes, responder_public: bytes, psk: bytes) -> SymmetricState:
    state = SymmetricState.start(_PSK_NAME if psk else _NAME, prologue, responder_public)
    return state.mix_psk(psk) if psk else state


def _write(state: SymmetricState, e: bytes, shared: bytes, payload: bytes) -> tuple[SymmetricState, bytes]:
    """Builds either handshake message: an ephemeral public key, followed by the encrypted payload."""
    state, ciphertext = state.mix_ephemeral(e).encrypt(shared, payload)
    return state, e + ciphertext


def _read(state: SymmetricState, key: PrivateKey, message: bytes) -> tuple[SymmetricState, bytes]:
    if len(message) < HANDSHAKE_OVERHEAD:
        raise Malformed("handshake message is shorter than the protocol requires")
    e, ciphertext = message[:KEY_SIZE], message[KEY_SIZE:]
    return state.mix_ephemeral(e).decrypt(key.exchange(e), ciphertext)
