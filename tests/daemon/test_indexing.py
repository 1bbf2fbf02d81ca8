import os
import threading
from queue import SimpleQueue
from types import SimpleNamespace

from lanternfish.archive.catalogue import Catalogue, Item
from lanternfish.archive.pointer import Pointer
from lanternfish.archive.search import Index
from lanternfish.daemon import catalogues
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home
from lanternfish.session.storage import HomeStorage

URI = ShareUri(bytes(32), 100)


def test_the_index_is_built_at_the_start_and_for_each_edition_without_waiting_for_a_search(
    tmp_path, monkeypatch
):
    def arrive(title):
        storage.subscriptions().see(pointer := Pointer.sign(os.urandom(32), 5, URI))
        storage.subscriptions().hold(pointer, Catalogue(title, "", (Item(title, str(URI), 1, 1),)))

    def index(editions):
        if editions:
            built.put(({one.title for one in editions}, threading.current_thread()))
        return Index(editions)

    storage, built = HomeStorage(Home(tmp_path)), SimpleQueue()
    monkeypatch.setattr(catalogues, "Index", index)
    session = SimpleNamespace(driver=None, storage=storage, client=SimpleNamespace(storage=storage))
    arrive("maps")
    followed = catalogues.Catalogues(SimpleNamespace(session=session, watchers=[]))
    titles, thread = built.get(timeout=60)
    assert titles == {"maps"} and thread is not threading.current_thread()
    arrive("talks")
    assert built.get(timeout=60)[0] == {"maps", "talks"}
    storage.subscriptions().see(Pointer.sign(os.urandom(32), 5, URI))  # news, but no edition
    assert followed.search("talks", None, False, 0, 20)["matches"] == 1
    assert built.empty()
