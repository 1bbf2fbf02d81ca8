"""A small simulated network, with daemons for an owner of files and for a reader."""

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lab.world import World


@pytest.fixture
def world():
    world = World(1, relays=10)
    world.settle()
    return world


@pytest.fixture
def owner(world, tmp_path):
    return SimulatedDaemon(world, tmp_path / "owner")


@pytest.fixture
def reader(world, tmp_path):
    return SimulatedDaemon(world, tmp_path / "reader")
