"""Ring relays that have just restarted do not pass off a mirror's old edition as the newest."""

from tests.store.rig import put


def test_a_returning_mirror_waits_for_restarted_relays_to_refill(world, owner, reader):
    folder = put(owner.folder / "voices", {"informants": b"Names", "tape": b"Sound"})
    catalogue = owner.do("publish", paths=[str(folder)], title="Harbour", public=True)["link"]
    id = reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"), public=True)["id"]
    reader.kill()
    owner.do("publish", keep=True, exclude=["informants"], public=True)
    newest = owner.client.transfers[owner.client.choices.publications()[0]].success_event.edition
    world.sim.run(3)
    for relay in world.relays:
        relay.restart()
        world.sim.run(0.7)
    reader.start()
    mirror = reader.client.transfers[id]
    world.sim.run_until(lambda: mirror.success_event, 180)
    assert mirror.success_event.edition == newest
