"""Numbered fields that later versions may add to a signed structure, like QUIC's transport parameters.

A parser keeps extensions that it does not understand, so that it can still verify a signature over them and
forward them. The encoding is canonical, so parsing and re-encoding a set of extensions gives the same bytes.
"""

from collections.abc import Iterator, Mapping

from lanternfish.wire.reader import Malformed, Reader

EXTENSION_HEADER_SIZE = (
    2  # Each extension adds this many bytes to its value: one for its type and one for its length.
)


class Extensions(Mapping[int, bytes]):
    """An immutable mapping from extension types (1 to 255) to values of up to 255 bytes.

    The `|` operator returns a new mapping with further extensions.
    """

    __slots__ = ("_encoded",)

    def __init__(self, values: Mapping[int, bytes] | None = None) -> None:
        fields = sorted((values or {}).items())
        self._encoded = b"".join(bytes([kind, len(value)]) + value for kind, value in fields)

    @classmethod
    def read(cls, reader: Reader, max_size: int) -> "Extensions":
        values, last, size = {}, 0, 0
        while kind := reader.uint(1):
            values[kind] = reader.take(reader.uint(1))
            size += EXTENSION_HEADER_SIZE + len(values[kind])
            if kind <= last or size > max_size:
                raise Malformed("extension fields are out of order or exceed their size limit")
            last = kind
        return cls(values) if values else NO_EXTENSIONS

    def encode(self) -> bytes:
        """Returns the encoded extensions and a terminating zero, so zero padding parses as no extensions."""
        return self._encoded + b"\0"

    @property
    def size(self) -> int:
        return len(self._encoded)

    def __or__(self, more: Mapping[int, bytes]) -> "Extensions":
        return Extensions({**self, **more})

    def __getitem__(self, kind: int) -> bytes:
        return self._values()[kind]

    def __iter__(self) -> Iterator[int]:
        return iter(self._values())

    def __len__(self) -> int:
        return len(self._values())

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Extensions) and self._encoded == other._encoded

    def __hash__(self) -> int:
        return hash(self._encoded)

    def _values(self) -> dict[int, bytes]:
        """Parses the encoded extensions again on every use.

        The result is not cached because a relay list holds thousands of these objects, and bytes take less
        memory than dictionaries.
        """
        values, reader = {}, Reader(self._encoded)
        while reader.remaining:
            kind = reader.uint(1)
            values[kind] = reader.take(reader.uint(1))
        return values


NO_EXTENSIONS = Extensions()
