"""The keys and indices that one handshake leaves. A link goes through many sessions."""

from lanternfish.crypto import Keys, Opener, Sealer


class Session:
    __slots__ = ("index", "opener", "sealer", "their_index")

    def __init__(self, keys: Keys, index: bytes, their_index: bytes) -> None:
        self.index = index  # starts the cells that we receive
        self.their_index = their_index
        self.sealer = Sealer(keys.send)
        self.opener = Opener(keys.receive)

    def rest(self) -> None:
        self.sealer.rest()
        self.opener.rest()
