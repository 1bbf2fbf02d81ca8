"""What every layer agrees on: the sizes in a cell, addresses, and how bytes from strangers are read."""

from lanternfish.wire.reader import Malformed, Reader

Address = tuple[str, int]

__all__ = ["Address", "Malformed", "Reader"]
