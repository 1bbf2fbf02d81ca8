"""An institution may seed its downloads publicly, and nobody does so without asking for it."""

import pytest

from lanternfish.runtime import Refused
from tests.client.test_reconciling import voices  # noqa: F401
from tests.client.test_saved_downloads import get  # noqa: F401

# ruff: noqa: F811


def seeds_publicly(person):
    """Returns, for each listener through which the person's node offers something, whether it is public."""
    person.sim.run(5)
    listeners = person.client.user_node._listeners
    return [public for (public, _), listener in listeners.items() if listener.has_offers]


def test_a_public_download_stays_public_through_a_restart_and_a_later_request(reader, get):
    assert reader.do("get", seed=True, public=True, circuits=2, **get)["public"]
    reader.start()
    reader.do("get", **get)
    assert seeds_publicly(reader) == [True]


def test_turning_the_setting_off_stops_public_seeding_and_no_other(owner, reader, get):
    assert reader.call("configure", seed=True, public=True)["public"]
    reader.do("get", seed=True, public=True, **get)
    for person in reader, owner:
        person.call("configure", public=False)
    assert (seeds_publicly(reader), seeds_publicly(owner)) == ([], [False])


def test_a_home_that_has_seeded_hidden_refuses(reader, get):
    reader.do("get", seed=True, **get)
    with pytest.raises(Refused, match="is for hidden shares"):
        reader.call("get", seed=True, public=True, **get)
    with pytest.raises(Refused, match="is for hidden shares"):
        reader.call("configure", public=True)
    reader.call("configure", public=False)
    assert seeds_publicly(reader) == [False]


def test_public_without_seeding_is_refused(reader, get):
    with pytest.raises(Refused, match="needs `seed`"):
        reader.call("get", public=True, **get)
