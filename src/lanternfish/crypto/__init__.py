"""One handshake and one way to seal a cell, for links, hops and connections alike, and one way to sign.

No primitive is our own.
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
