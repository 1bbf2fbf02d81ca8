"""Open bugs that simulated daemons show. Once one is fixed, its test joins those of its module."""

from lanternfish.runtime import Refused
from tests.daemon.test_player import read
from tests.daemon.test_reading_room import FILES, publish
from tests.open_bugs import open_bug
from tests.store.rig import put


@open_bug("gateway_never_serves_what_was_once_shared", Refused)
def test_a_collection_that_was_once_passed_on_can_be_read(owner, reader):
    """The copy did not come from the network, so the home cannot tell that it is not the hidden publisher."""
    _, link = publish(owner)
    reader.call("pause", id=reader.do("share", path=str(put(reader.folder / "papers", FILES)))["id"])
    reader.start()
    assert read(reader, link, 0) == FILES["members.txt"]
