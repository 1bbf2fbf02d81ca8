import pytest

from tests.swarm.hostile_seeders import hostile_seeders


@pytest.fixture
def hostile():
    with hostile_seeders() as seeders:
        yield seeders
