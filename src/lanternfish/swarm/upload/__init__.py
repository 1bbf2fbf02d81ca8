"""Seeding: whom to admit, reading pieces from disk, and serving them on each connection."""

from lanternfish.swarm.upload.seeding import Seeder, Seeding

__all__ = ["Seeder", "Seeding"]
