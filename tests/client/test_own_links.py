"""A hidden publisher's home answers for its own links, and keeps away from the downloading side."""

import pytest
from msgspec.structs import replace

from lanternfish.directory import Side
from lanternfish.runtime import Refused
from tests.daemon.test_reading_room import FILES, publish
from tests.store.rig import put


@pytest.mark.parametrize("is_serving", [True, False])
@pytest.mark.parametrize(
    "question",
    ["files", "update", "the page's update", "lasting link", "count", "withdrawn link", "subscribe"],
)
def test_asking_about_ones_own_publication_contacts_no_download_relay(world, owner, question, is_serving):
    catalogue, link = publish(owner)
    if question == "withdrawn link":
        owner.do("publish", keep=True, exclude=["members.txt"])
    if not is_serving:
        owner.call("pause", id="Harbour")
    listed, reached = owner.client.user_node.directory_client.current.relays, set()
    world.sim.taps.append(lambda sender, to, *_: (sender is owner.machine and reached.add(to)) or True)
    if question == "files":
        assert dict(owner.stream("list_files", link=link)[-1]["files"]).keys() == FILES.keys()
    elif question == "update":
        [said] = owner.stream("update_catalogues", links=[catalogue], only_followed=True)
        assert "own catalogue is not looked up" in said["message"]
    elif question == "lasting link":
        cited = owner.call("cite", link=link, catalogue=catalogue, name="papers")
        assert owner.call("resolve", link=cited)["link"] == link
    elif question == "count":
        owner.call("count_seeders", catalogue=catalogue)
    elif question == "withdrawn link":
        assert owner.call("look", link=link, patience=5)["yours"]
        with pytest.raises(Refused, match="no longer serves it"):
            owner.stream("list_files", link=link)
    else:
        owner.call("subscribe", link=catalogue, only_followed=question != "subscribe")
    world.sim.run(30)
    assert reached.isdisjoint(relay.address for relay in listed if relay.side is Side.DOWNLOAD)


def test_an_update_does_not_wait_for_the_homes_own_public_catalogue(world, owner):
    catalogue, _ = publish(owner, public=True)
    owner.call("pause", id="Harbour")
    world.sim.run(200)
    [said] = owner.stream("update_catalogues", links=[catalogue], only_followed=True)
    assert "own catalogue is not looked up" in said["message"]


def test_a_publisher_that_has_unsubscribed_does_not_look_its_own_lasting_link_up(owner):
    catalogue, link = publish(owner)
    cited = owner.call("cite", link=link, catalogue=catalogue, name="papers")
    owner.call("remove", id="Harbour")
    owner.call("unsubscribe", link=catalogue)
    with pytest.raises(Refused, match="own catalogue is not looked up"):
        owner.call("resolve", link=cited)


def test_a_hidden_link_of_an_earlier_release_is_not_looked_up_after_its_removal(owner):
    shared = owner.do("share", path=str(put(owner.folder / "papers", FILES)))
    with owner.client.library.database.transaction() as draft:
        for key, path in [*draft.paths.items()]:
            draft.paths[key] = replace(path, has_been_anonymous=False)
    owner.call("remove", id=shared["id"])
    with pytest.raises(Refused, match="no longer serves it"):
        owner.stream("list_files", link=shared["link"])
