"""Fetches the consensus for any kind of node, and chooses a user's guards and paths from it."""

from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.path_selection import PathSelector

__all__ = ["DirectoryClient", "PathSelector"]
