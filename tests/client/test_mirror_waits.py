"""A mirror with a disk limit says why it has not yet chosen its collections."""

from lanternfish.client.tasks import curator
from lanternfish.rendezvous.messages import TopicTally
from tests.store.rig import put


def test_a_mirror_says_that_the_ring_has_not_counted_the_seeders(owner, reader, monkeypatch):
    async def unanswered(user, side, uris):
        return {uri: [] for uri in uris}

    film = put(owner.folder / "film", {"reel": b"reel"})
    link = owner.do("publish", paths=[str(film)], title="Films")["link"]
    with monkeypatch.context() as patch:
        patch.setattr(curator, "query_tallies", unanswered)
        reader.call("mirror", link=link, to=str(reader.folder / "mirror"), disk=1_000_000)
        reader.sim.run(30)
    assert any(one["event"] == "waiting" and "count" in one["cause"] for one in reader.events)
    reader.sim.run_until(lambda: any(one["event"] == "mirrored" for one in reader.events), 60, step=1)


def test_mirrored_is_not_said_while_a_chosen_collection_has_not_begun_to_arrive(owner, reader, monkeypatch):
    async def in_demand(user, side, uris):
        await user.host.sleep(1)
        return {uri: [TopicTally(seeders=3, public=0, downloads=32)] for uri in uris}

    def said(kind):
        return [one for one in reader.events if one["event"] == kind]

    film = put(owner.folder / "film", {"reel": b"reel"})
    link = owner.do("publish", paths=[str(film)], title="Films")["link"]
    monkeypatch.setattr(curator, "query_tallies", in_demand)
    reader.call("mirror", link=link, to=str(reader.folder / "mirror"), disk=1_000_000)
    reader.sim.run_until(lambda: said("holdings"))
    owner.machine.pause()
    reader.sim.run_until(lambda: len(said("holdings")) == 4, 90, step=1)
    assert all(one["collections"] == 1 for one in said("holdings"))
    assert not (said("manifest") or said("mirrored"))
    owner.machine.resume()
    reader.sim.run_until(lambda: said("mirrored"), 120, step=1)
    assert [copy.read_bytes() for copy in reader.folder.glob("mirror/*/film/reel")] == [b"reel"]
