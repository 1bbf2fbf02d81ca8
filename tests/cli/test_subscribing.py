"""The catalogues that a real daemon follows."""

import pytest

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.database import Database
from lanternfish.library.keys import signer_for_publishing
from lanternfish.runtime import Home

pytestmark = pytest.mark.slow


def test_a_subscription_outlasts_a_crash_before_any_answer(archivist, reader):
    home, api = Home(archivist.home), DaemonClient(Home(reader.home))
    link, regretted = (
        str(signer_for_publishing(Database(home)).uri),
        str(CatalogueUri.from_secret_key(bytes(32))),
    )
    daemon = reader.daemon()
    api.call("subscribe", link=link)
    api.call("subscribe", link=regretted)
    api.call("unsubscribe", link=regretted)
    daemon.kill()

    daemon = reader.daemon()
    assert [(one["link"], one["updating"]) for one in api.call("catalogues")] == [(link, True)]
    (archivist.folder / "maps").write_bytes(b"1890")
    archivist.start("catalogue", "publish", archivist.folder / "maps", "--title", "Harbour")
    reader.wait_for(lambda: api.call("search", words="maps")["matches"])
    assert "listing 1 collection\n" in reader.run("catalogue", "list").stdout
    api.call("subscribe", link=link)
    daemon.kill()

    # The catalogue has an edition now, so the restarted daemon looks for a newer one only on request.
    reader.daemon()
    assert [(one["title"], one["updating"]) for one in api.call("catalogues")] == [("Harbour", False)]
