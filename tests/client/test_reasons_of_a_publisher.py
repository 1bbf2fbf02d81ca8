"""A publisher that the network does not answer says so, for as long as that lasts."""

from tests.daemon.test_reading_room import FILES, publish
from tests.store.rig import put


def test_a_publisher_that_gets_no_answer_says_why_it_waits(owner):
    publish(owner)
    owner.machine.cut()
    owner.start()
    owner.sim.run(75)
    assert owner.call("summary", id=owner.client.choices.publications()[0])["waiting"]
    assert any("blocks UDP" in event.get("cause", "") for event in owner.events)
    owner.machine.heal()
    assert owner.follow(id := owner.client.choices.publications()[0])[-1]["event"] == "published"
    assert not owner.call("summary", id=id)["waiting"]


def test_so_does_a_first_publication(owner):
    owner.sim.run(5)
    owner.machine.cut()
    id = owner.call("publish", paths=[str(put(owner.folder / "papers", FILES))], title="Harbour")["id"]
    owner.sim.run(40)
    assert "blocks UDP" in owner.call("summary", id=id)["waiting"]["cause"]
    assert "blocks UDP" in owner.client.transfers[id].latest_events()[-1].cause
