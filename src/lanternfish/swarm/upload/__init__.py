"""Seeding: admits downloaders, reads pieces from disk, and serves them on each connection."""

from lanternfish.swarm.upload.seeding import Seeder, Seeding

__all__ = ["Seeder", "Seeding"]
