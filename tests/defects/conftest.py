"""Regression tests for defects that lost, leaked or misreported a person's files.

These tests drive only public surfaces: the commands, the daemon's API and the Python API. They therefore stay
valid however the code behind those surfaces is arranged. They start real processes, so mark them `slow`.
"""

import pytest

from tests.cli.conftest import network_file as network_file
from tests.defects.rig import User


@pytest.fixture
def archivist(tmp_path, network_file):
    with User(tmp_path / "archivist", network_file) as user:
        yield user


@pytest.fixture
def reader(tmp_path, network_file):
    with User(tmp_path / "reader", network_file) as user:
        yield user


@pytest.fixture
def keeper(tmp_path, network_file):
    """A third person, such as the keeper of a mirror."""
    with User(tmp_path / "keeper", network_file) as user:
        yield user
