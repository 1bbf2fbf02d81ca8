"""A mirror with a disk limit says why it has not yet chosen its collections."""

from lanternfish.client.tasks import curator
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
