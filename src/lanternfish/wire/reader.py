"""Parses fields from untrusted bytes. All integers in the protocol are unsigned and big-endian."""


class Malformed(ValueError):
    """Raised when input from a peer violates the protocol.

    Callers drop such input and count the drop. Any other exception from a parser indicates a local bug.
    """


class Reader:
    """Reads consecutive fields from a byte string, and raises `Malformed` if the input is too short."""

    __slots__ = ("_at", "_data")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._at = 0

    @property
    def remaining(self) -> int:
        return len(self._data) - self._at

    def take(self, size: int) -> bytes:
        if size > self.remaining:
            raise Malformed("message ends before all of its fields have been read")
        self._at += size
        return self._data[self._at - size : self._at]

    def uint(self, size: int) -> int:
        return int.from_bytes(self.take(size))

    def read_length_prefixed(self) -> bytes:
        """Reads a field that is prefixed with its length in two bytes."""
        return self.take(self.uint(2))

    def read_remaining(self) -> bytes:
        return self.take(self.remaining)


def length_prefixed(field: bytes) -> bytes:
    """Prefixes a field with its length, so that a parser can tell the field from a cell's padding."""
    return len(field).to_bytes(2) + field
