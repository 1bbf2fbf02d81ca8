"""What `make dist` built, each installed somewhere clean. `make dist-test` runs these; the rest skip them."""

import os
from pathlib import Path

import pytest

from tests.cli.conftest import archivist, network_file, reader  # noqa: F401


@pytest.fixture(scope="session")
def dist():
    if "DIST" not in os.environ:
        pytest.skip("run `make dist-test`")
    return Path(os.environ["DIST"]).absolute()
