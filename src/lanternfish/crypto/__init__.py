"""Two Noise handshakes, one way to seal a cell, and one way to sign.

Links use the `hybrid` handshake. Hops and connections have no room for its large keys, and use `noise`. No
primitive is our own.
"""

from lanternfish.crypto.keys import KEY_SIZE, Keys, PrivateKey, derive
from lanternfish.crypto.noise import HANDSHAKE_OVERHEAD, Initiator, Responder
from lanternfish.crypto.sealing import REPLAY_WINDOW, Opener, Sealer
from lanternfish.crypto.signing import SIGNATURE_SIZE, SigningKey, verify

__all__ = [
    "HANDSHAKE_OVERHEAD",
    "KEY_SIZE",
    "REPLAY_WINDOW",
    "SIGNATURE_SIZE",
    "Initiator",
    "Keys",
    "Opener",
    "PrivateKey",
    "Responder",
    "Sealer",
    "SigningKey",
    "derive",
    "verify",
]
