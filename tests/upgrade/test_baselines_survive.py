"""In every sample home, `verify` says what the release before this one said, which `verdicts.json` has."""

import json
from pathlib import Path

import pytest

from tests.upgrade.test_choices_survive import unpacked  # noqa: F401
from tests.upgrade.verdicts import RELEASES, verdicts


@pytest.mark.slow
@pytest.mark.usefixtures("unpacked")
@pytest.mark.parametrize("release", RELEASES)
def test_every_collection_gets_the_verdict_that_the_last_release_gave(release):
    expected = json.loads(Path(__file__).with_name("verdicts.json").read_text())
    assert verdicts(release) == expected[release]
