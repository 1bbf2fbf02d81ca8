"""Definitions that every layer shares: cell sizes, addresses, and the parsing of untrusted bytes."""

from lanternfish.wire.extensions import NO_EXTENSIONS, Extensions
from lanternfish.wire.reader import Malformed, Reader

Address = tuple[str, int]

__all__ = ["NO_EXTENSIONS", "Address", "Extensions", "Malformed", "Reader"]
