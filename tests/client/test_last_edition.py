"""A command reads the last edition while the daemon signs the next one."""

from lanternfish.library.database import Database
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.runtime import Home
from tests.store.rig import put


def test_an_edition_that_is_replaced_while_it_is_read_is_not_taken_for_none(owner, monkeypatch):
    owner.do("publish", paths=[str(put(owner.folder / "voices", {"tape": b"tape"}))], title="First")
    database = Database(Home(owner.home))
    load = database.load_document

    def load_too_late(digest):
        monkeypatch.setattr(database, "load_document", load)
        owner.do("publish", keep=True, title="Second")
        return load(digest)

    monkeypatch.setattr(database, "load_document", load_too_late)
    assert last_published_catalogue(database).title == "Second"
