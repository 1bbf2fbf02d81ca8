"""Open bugs that the real commands show. Once one is fixed, its test joins those of its command."""

import pytest

from tests.cli.test_without_udp import firewall, link, proxy  # noqa: F401

pytestmark = pytest.mark.slow
