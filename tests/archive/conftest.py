"""The default simulated network, which tests that need another one override."""

from tests.client.conftest import reader as reader
from tests.client.conftest import world as world
