"""The project's cryptography: two Noise handshakes, authenticated encryption of cells, and signatures.

Links use the post-quantum handshake in `hybrid`. The handshakes of circuit hops and end-to-end connections
have no room for ML-KEM's large keys, and use the X25519 handshake in `noise`. All primitives come from
existing libraries.
"""

from lanternfish.crypto.keys import KEY_SIZE, PrivateKey, SessionKeys, derive_key
from lanternfish.crypto.noise import HANDSHAKE_OVERHEAD, Initiator, Responder
from lanternfish.crypto.sealing import REPLAY_WINDOW_CELLS, CellDecryptor, CellEncryptor
from lanternfish.crypto.signing import SIGNATURE_SIZE, SigningKey, verify_signature

__all__ = [
    "HANDSHAKE_OVERHEAD",
    "KEY_SIZE",
    "REPLAY_WINDOW_CELLS",
    "SIGNATURE_SIZE",
    "CellDecryptor",
    "CellEncryptor",
    "Initiator",
    "PrivateKey",
    "Responder",
    "SessionKeys",
    "SigningKey",
    "derive_key",
    "verify_signature",
]
