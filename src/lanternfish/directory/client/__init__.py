"""Fetching the consensus, which everybody does, and a user's choice of guards and paths from it."""

from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.client.path_selection import PathSelector

__all__ = ["DirectoryClient", "PathSelector"]
