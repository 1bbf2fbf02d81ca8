"""Fetching the consensus, which everybody does, and a user's choice of guards and paths from it."""

from lanternfish.directory.client.client import Follower
from lanternfish.directory.client.path_selection import Paths

__all__ = ["Follower", "Paths"]
