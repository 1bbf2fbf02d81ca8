"""A directory authority, which tests that relays are reachable, measures their bandwidth, and votes."""

from lanternfish.directory.authority.authority import Authority

__all__ = ["Authority"]
