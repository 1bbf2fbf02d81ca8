"""Ring relays that have just restarted, or were cut off, do not pass off an old edition as the newest."""

from lanternfish.rendezvous.client.lookup import _RingReader
from lanternfish.rendezvous.messages import DescriptorPage
from lanternfish.wire import Reader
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


def test_an_update_does_not_take_the_word_of_one_replica_that_was_cut_off(world, owner, reader, monkeypatch):
    def note(ring_reader, page, now):
        if DescriptorPage.read(Reader(page)).descriptors:
            old_pages.setdefault(ring_reader.relay_id, page)
        read(ring_reader, page, now)

    def read_as_in_a_rolling_outage(ring_reader, page, now):
        """The first replica to answer has missed the edition, and the others are away for a while."""
        if not stale and ring_reader.relay_id in old_pages:
            stale.append(ring_reader.relay_id)
        if now > back_at:
            read(ring_reader, page, now)
        elif ring_reader.relay_id in stale:
            read(ring_reader, old_pages[ring_reader.relay_id], now)

    folder, read, old_pages, stale = (
        put(owner.folder / "voices", {"tape": b"Sound"}),
        _RingReader._read,
        {},
        [],
    )
    catalogue = owner.do("publish", paths=[str(folder)], title="Harbour", public=True)["link"]
    monkeypatch.setattr(_RingReader, "_read", note)
    reader.stream("update_catalogues", links=[catalogue])
    put(folder, {"notes": b"Notes"})
    owner.do("publish", keep=True, public=True)
    back_at = world.sim.now + 15
    monkeypatch.setattr(_RingReader, "_read", read_as_in_a_rolling_outage)
    assert "have not answered" in str(reader.stream("update_catalogues", links=[catalogue]))
    assert (
        reader.client.choices.catalogues[catalogue].newest == owner.client.choices.published_edition.pointer
    )
