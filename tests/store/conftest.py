import pytest

from tests.store.rig import Fetch


@pytest.fixture
def fetch(tmp_path):
    fetch = Fetch(tmp_path)
    yield fetch
    if fetch.destination:
        fetch.destination.close()
