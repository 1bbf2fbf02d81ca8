"""The daemon's tests use the same simulated network as the client's."""

from tests.client.conftest import owner as owner
from tests.client.conftest import reader as reader
from tests.client.conftest import world as world
