"""Every number in a request has a limit, so that no request can stop the daemon."""

import math

import pytest

from lanternfish.archive.pointer import CatalogueUri

pytestmark = pytest.mark.slow

LINK = str(CatalogueUri.from_secret_key(bytes(32)))


def test_an_absurd_number_is_refused_and_changes_nothing(keeper):
    keeper.daemon()
    folder = str(keeper.write("letters", {"a": 10}))
    requests = [
        ("mirror", "disk", {"link": LINK, "to": str(keeper.folder / "mirror")}),
        ("verify", "every", {"paths": [folder]}),
        ("verify", "patience", {"paths": [folder]}),
        ("list", "limit", {}),
        ("search", "offset", {}),
    ]
    for method, name, others in requests:
        for number in 10**400, 10**18, 1e300, math.inf, math.nan, -1:
            assert name in keeper.call(method, **others, **{name: number}).get("error", ""), (method, number)
    assert "--disk" in keeper.refusal("catalogue", "mirror", LINK, "--disk", "999999999999999TB")
    assert keeper.api("list")["transfers"] == []
