"""The keys and indexes that one handshake produces. A link starts a new session each time it rekeys."""

from lanternfish.crypto import SessionKeys
from lanternfish.crypto.sealing import CellDecryptor, CellEncryptor


class Session:
    """The encryption state of a link between two rekeys, with the indexes that identify its cells."""

    __slots__ = ("index", "opener", "sealer", "their_index")

    def __init__(self, keys: SessionKeys, index: bytes, their_index: bytes) -> None:
        # The local session index, which is the first field of every cell that this node receives.
        self.index = index
        self.their_index = their_index
        self.sealer = CellEncryptor(keys.send)
        self.opener = CellDecryptor(keys.receive)

    def release_ciphers(self) -> None:
        self.sealer.release_cipher()
        self.opener.release_cipher()
