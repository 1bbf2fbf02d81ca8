"""Reads fields from bytes that a stranger sent. Integers are unsigned and big-endian everywhere."""


class Malformed(ValueError):
    """The other side broke the protocol. Callers drop and count it; our own bugs raise anything else."""


class Reader:
    __slots__ = ("_at", "_data")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._at = 0

    @property
    def remaining(self) -> int:
        return len(self._data) - self._at

    def take(self, size: int) -> bytes:
        if size > self.remaining:
            raise Malformed("cut short")
        self._at += size
        return self._data[self._at - size : self._at]

    def uint(self, size: int) -> int:
        return int.from_bytes(self.take(size))

    def sized(self) -> bytes:
        """Reads a field that `sized` wrote."""
        return self.take(self.uint(2))

    def rest(self) -> bytes:
        return self.take(self.remaining)


def sized(field: bytes) -> bytes:
    """Prefixes a field with its length, which the reader needs because cells are padded."""
    return len(field).to_bytes(2) + field
