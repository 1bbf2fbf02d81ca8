"""Reads and pads parts of a cell. Compiled, these functions make none of Python's temporary objects."""


def read_word(data: bytes, at: int) -> int:
    """Returns the big-endian number in the four bytes from position `at`."""
    word = data[at]
    return word << 24 | data[at + 1] << 16 | data[at + 2] << 8 | data[at + 3]


def copy_part(data: bytes, start: int, end: int) -> bytes:
    """Returns `data[start:end]`."""
    if 0 <= start <= end <= len(data) and end - start < len(data):
        unchecked = data  # Compiled, this is a pointer, so it relies on the check above.
        return unchecked[start:end]
    return data[start:end]


def pad(data: bytes, size: int) -> bytes:
    """Returns `data`, with zeros added if it is shorter than `size`."""
    return data if len(data) >= size else data + bytes(size - len(data))
