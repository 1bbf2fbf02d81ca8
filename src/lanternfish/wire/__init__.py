"""What every layer agrees on: the sizes in a cell, addresses, and how bytes from strangers are read."""

from lanternfish.wire.extensions import NO_EXTENSIONS, Extensions
from lanternfish.wire.reader import Malformed, Reader

Address = tuple[str, int]

__all__ = ["NO_EXTENSIONS", "Address", "Extensions", "Malformed", "Reader"]
