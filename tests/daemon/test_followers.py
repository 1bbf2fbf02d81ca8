from lab.rigs.daemon import SimulatedDaemon
from lab.world import Original, World


def test_a_stream_ends_with_the_outcome_though_a_seeding_has_spoken_since(tmp_path):
    world, talk = World(1, relays=10), Original.make("talk", [1000])
    world.seeder(talk)
    daemon = SimulatedDaemon(world, tmp_path)
    id = daemon.do("get", link=str(talk.uri), to=str(tmp_path), seed=True)["id"]
    world.sim.run_until(lambda: daemon.events[-1]["event"] == "sharing")
    assert [event["event"] for event in daemon.follow(id)][-2:] == ["sharing", "saved"]
