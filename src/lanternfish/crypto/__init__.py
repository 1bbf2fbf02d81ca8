"""One handshake and one way to seal a cell, shared by links, hops and channels. No primitive is our own."""

from lanternfish.crypto.keys import KEY_SIZE, Keys, PrivateKey, derive
from lanternfish.crypto.noise import HANDSHAKE_OVERHEAD, Initiator, Responder
from lanternfish.crypto.sealing import REPLAY_WINDOW, Opener, Sealer

__all__ = [
    "HANDSHAKE_OVERHEAD",
    "KEY_SIZE",
    "REPLAY_WINDOW",
    "Initiator",
    "Keys",
    "Opener",
    "PrivateKey",
    "Responder",
    "Sealer",
    "derive",
]
