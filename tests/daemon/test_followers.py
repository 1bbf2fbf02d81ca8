import shutil

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lab.world import Original, World
from lanternfish.runtime import Refused
from tests.store.rig import put, rot


def test_a_stream_ends_with_the_outcome_though_a_seeding_has_spoken_since(tmp_path):
    world, talk = World(1, relays=10), Original.make("talk", [1000])
    world.seeder(talk)
    daemon = SimulatedDaemon(world, tmp_path)
    id = daemon.do("get", link=str(talk.uri), to=str(tmp_path), seed=True)["id"]
    world.sim.run_until(lambda: daemon.events[-1]["event"] == "sharing")
    assert [event["event"] for event in daemon.follow(id)][-2:] == ["sharing", "saved"]


def test_the_end_of_a_stream_does_not_wait_for_the_next_batch(tmp_path):
    async def check():
        stream = await daemon.api.open_stream("inspect", {"path": str(put(tmp_path / "maps", {"a": b"a"}))})
        return await stream.wait_for_events(pause_s=60)

    daemon = SimulatedDaemon(World(1, relays=10), tmp_path)
    assert daemon.run(check(), timeout=5)[-1] == {"over": True}


@pytest.mark.parametrize("was_shared", [False, True])
def test_a_question_that_arises_only_after_reading_has_its_code_even_after_a_restart(tmp_path, was_shared):
    daemon = SimulatedDaemon(World(1, relays=10), tmp_path)
    daemon.do("share", path=str(own := put(tmp_path / "own", {"tape": b"tape" * 1000})))
    copy = put(tmp_path / "copy", {"index": b"index"})
    if was_shared:
        daemon.do("share", path=str(copy))
    rot(own / "tape")
    shutil.copy2(own / "tape", copy)
    id = daemon.call("share", path=str(copy))["id"]
    with pytest.raises(Refused) as refusal:
        daemon.follow(id)
    assert refusal.value.reason == "question"
    daemon.start()
    daemon.sim.run(5)
    assert daemon.call("summary", id=id)["question"]["code"] == refusal.value.code
    assert daemon.do("share", path=str(copy), confirm=refusal.value.code)["question"] is None
