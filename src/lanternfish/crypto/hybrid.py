"""Noise_NK1hfs_25519+MLKEM768_AESGCM_SHA256, the handshake of links.

    <- s
    ...
    -> e, e1
    <- e, ee, ekem1, es

NK1 is a deferred pattern of the Noise specification (revision 34, section 7.6). `e1` and `ekem1` are from
Noise's extension "KEM-based Hybrid Forward Secrecy". Recorded traffic stays secret unless both X25519 and
ML-KEM are broken. The responder proves itself by X25519 alone.

Deferring `es` leaves the first message without a tag, which is what lets it fit a 1,280-byte packet. That
message is two public keys, which anybody can make or replay, so it carries no payload.
"""

from random import Random

from cryptography.hazmat.primitives.asymmetric.mlkem import MLKEM768PrivateKey, MLKEM768PublicKey

from lanternfish.crypto.keys import KEY_SIZE, Keys, PrivateKey
from lanternfish.crypto.symmetric_state import SymmetricState
from lanternfish.wire import Malformed, Reader, sizes

# FIPS 203, table 3 and section 7.1.
_KEM_KEY = 1184
KEM_CIPHERTEXT = 1088
_KEM_SEED = 64

MESSAGE_SIZE = KEY_SIZE + _KEM_KEY
REPLY_OVERHEAD = KEY_SIZE + KEM_CIPHERTEXT + 2 * sizes.TAG

_NAME = b"Noise_NK1hfs_25519+MLKEM768_AESGCM_SHA256"


class Initiator:
    __slots__ = ("_e", "_rs", "_seed", "_state", "message")

    def __init__(self, responder_public: bytes, prologue: bytes, random: Random) -> None:
        self._rs = responder_public
        self._e = PrivateKey.generate(random)
        # Only the seed is kept: the expanded key takes 8 KB, and a relay may have thousands of links opening.
        self._seed = random.randbytes(_KEM_SEED)
        e1 = MLKEM768PrivateKey.from_seed_bytes(self._seed).public_key().public_bytes_raw()
        self.message = self._e.public + e1
        self._state = _after_first_message(prologue, responder_public, self.message)

    def finish(self, reply: bytes) -> tuple[Keys, bytes]:
        """The keys and the reply's payload. After `Malformed`, another reply may be tried."""
        reader = Reader(reply)
        re, ekem1 = reader.take(KEY_SIZE), reader.take(KEM_CIPHERTEXT + sizes.TAG)
        state, ciphertext = self._state.mix_ephemeral(re).decrypt(self._e.exchange(re), ekem1)
        state = state.mix_key(decapsulate(self._seed, ciphertext))
        state, payload = state.decrypt(self._e.exchange(self._rs), reader.rest())
        send, receive = state.split()
        return Keys(send, receive), payload


def respond(
    key: PrivateKey, prologue: bytes, message: bytes, payload: bytes, random: Random
) -> tuple[Keys, bytes]:
    """The responder's keys and its reply. Raises `Malformed` if either public key is unusable."""
    re, re1 = message[:KEY_SIZE], message[KEY_SIZE:]
    secret, ciphertext = encapsulate(re1)
    e = PrivateKey.generate(random)
    state = _after_first_message(prologue, key.public, message).mix_ephemeral(e.public)
    state, ekem1 = state.encrypt(e.exchange(re), ciphertext)
    state, sealed = state.mix_key(secret).encrypt(key.exchange(re), payload)
    receive, send = state.split()
    return Keys(send, receive), e.public + ekem1 + sealed


def encapsulate(public: bytes) -> tuple[bytes, bytes]:
    """Returns a secret and its ciphertext. The library draws them, so a seeded run does not repeat them."""
    try:
        return MLKEM768PublicKey.from_public_bytes(public).encapsulate()
    except ValueError:  # the wrong size, or a coefficient out of range (FIPS 203, section 7.2)
        raise Malformed("unusable encapsulation key") from None


def decapsulate(seed: bytes, ciphertext: bytes) -> bytes:
    return MLKEM768PrivateKey.from_seed_bytes(seed).decapsulate(ciphertext)


def _after_first_message(prologue: bytes, responder_public: bytes, message: bytes) -> SymmetricState:
    """There is no key yet, so `e1` and the empty payload are only hashed."""
    state = SymmetricState.start(_NAME, prologue, responder_public)
    return state.mix_ephemeral(message[:KEY_SIZE]).mix_hash(message[KEY_SIZE:]).mix_hash(b"")
