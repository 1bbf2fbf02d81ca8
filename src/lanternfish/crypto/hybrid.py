"""Noise_NK1hfs_25519+MLKEM768_AESGCM_SHA256, the hybrid post-quantum handshake that opens a link.

    <- s
    ...
    -> e, e1
    <- e, ee, ekem1, es

NK1 is a deferred pattern of the Noise specification (revision 34, section 7.6). The tokens `e1` and `ekem1`
come from the Noise extension "KEM-based Hybrid Forward Secrecy". Recorded traffic stays secret unless both
X25519 and ML-KEM are broken. The responder is authenticated by X25519 alone.

Because `es` is deferred, the first message has no authentication tag and fits in a 1,280-byte packet. That
message consists of two public keys and carries no payload, since anybody can create or replay it.
"""

from random import Random

from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey, MLKEM768PublicKey

from lanternfish.crypto.keys import KEY_SIZE, PrivateKey, SessionKeys
from lanternfish.crypto.symmetric_state import SymmetricState
from lanternfish.wire import Malformed, Reader, sizes

# The sizes in bytes of ML-KEM-768's encapsulation key, ciphertext and seed (FIPS 203, table 3 and section
# 7.1).
_KEM_KEY = 1184
KEM_CIPHERTEXT_SIZE = 1088
_KEM_SEED = 64

HYBRID_INITIATION_SIZE = KEY_SIZE + _KEM_KEY
HYBRID_REPLY_OVERHEAD_BYTES = KEY_SIZE + KEM_CIPHERTEXT_SIZE + 2 * sizes.AEAD_TAG_SIZE

_NAME = b"Noise_NK1hfs_25519+MLKEM768_AESGCM_SHA256"


class Initiator:
    """The side that opens a link. It sends `message`, and passes the responder's reply to `finish`."""

    __slots__ = ("_e", "_rs", "_seed", "_state", "message")

    def __init__(self, responder_public: bytes, prologue: bytes, random: Random) -> None:
        self._rs = responder_public
        self._e = PrivateKey.generate(random)
        # Only the ML-KEM seed is stored, because the expanded private key takes 8 KB and a relay may have
        # thousands of link handshakes in progress.
        self._seed = random.randbytes(_KEM_SEED)
        e1 = MLKEM768PrivateKey.from_seed_bytes(self._seed).public_key().public_bytes_raw()
        self.message = self._e.public + e1
        self._state = _after_first_message(prologue, responder_public, self.message)

    def finish(self, reply: bytes) -> tuple[SessionKeys, bytes]:
        """Verifies the responder's reply, and returns the session keys and the reply's payload.

        An invalid reply raises `Malformed` and leaves the handshake intact, so another reply may be tried.
        """
        reader = Reader(reply)
        re, ekem1 = reader.take(KEY_SIZE), reader.take(KEM_CIPHERTEXT_SIZE + sizes.AEAD_TAG_SIZE)
        state, ciphertext = self._state.mix_ephemeral(re).decrypt(self._e.exchange(re), ekem1)
        state = state.mix_key(kem_decapsulate(self._seed, ciphertext))
        state, payload = state.decrypt(self._e.exchange(self._rs), reader.read_remaining())
        send, receive = state.split()
        return SessionKeys(send, receive), payload


def answer_hybrid_handshake(
    key: PrivateKey, prologue: bytes, message: bytes, payload: bytes, random: Random
) -> tuple[SessionKeys, bytes]:
    """Answers an initiator's first message, and returns the responder's session keys and the reply.

    Raises `Malformed` if either of the initiator's public keys is invalid.
    """
    re, re1 = message[:KEY_SIZE], message[KEY_SIZE:]
    secret, ciphertext = kem_encapsulate(re1)
    e = PrivateKey.generate(random)
    state = _after_first_message(prologue, key.public, message).mix_ephemeral(e.public)
    state, ekem1 = state.encrypt(e.exchange(re), ciphertext)
    state, sealed = state.mix_key(secret).encrypt(key.exchange(re), payload)
    receive, send = state.split()
    return SessionKeys(send, receive), e.public + ekem1 + sealed


def kem_encapsulate(public: bytes) -> tuple[bytes, bytes]:
    """Returns a new ML-KEM shared secret and its ciphertext.

    The library uses its own source of randomness, so the results differ even between runs with the same seed.
    """
    try:
        return MLKEM768PublicKey.from_public_bytes(public).encapsulate()
    except ValueError:  # The key has the wrong size or an out-of-range coefficient (FIPS 203, section 7.2).
        raise Malformed("the handshake's ML-KEM encapsulation key is invalid") from None


def kem_decapsulate(seed: bytes, ciphertext: bytes) -> bytes:
    return MLKEM768PrivateKey.from_seed_bytes(seed).decapsulate(ciphertext)


def _after_first_message(prologue: bytes, responder_public: bytes, message: bytes) -> SymmetricState:
    """Returns the handshake state after the first message.

    No cipher key exists at that point, so `e1` and the empty payload are hashed but not encrypted.
    """
    state = SymmetricState.start(_NAME, prologue, responder_public)
    return state.mix_ephemeral(message[:KEY_SIZE]).mix_hash(message[KEY_SIZE:]).mix_hash(b"")
