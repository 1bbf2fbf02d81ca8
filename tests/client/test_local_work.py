"""A download that is reading its own disk blames no seeder, and does not count as stalled."""

from random import Random

from lanternfish.host import no_op_callback
from lanternfish.swarm.download.download import READING_OWN_FILES
from tests.store.rig import put


def test_an_update_that_reads_the_earlier_edition_says_so_and_keeps_its_turn(owner, reader, monkeypatch):
    def run_slowly(queue, work, *rest):
        if getattr(work, "__name__", "") == "copy_next_batch" and not delayed:
            delayed.append(queue)
            for _ in range(round(30 / reader.machine.job_seconds)):
                run(queue, int, no_op_callback)
        run(queue, work, *rest)

    reel, shelf, delayed = Random(1).randbytes(900_000), str(reader.folder / "shelf"), []
    first, second = (
        owner.do("share", path=str(put(owner.folder / name / "film", {"reel": reel + name.encode()})))["link"]
        for name in ("first", "second")
    )
    reader.do("get", link=first, to=shelf)
    run = reader.client.host.run
    monkeypatch.setattr(reader.client.host, "run", run_slowly)
    task = reader.client.transfers[reader.call("get", link=second, to=shelf, update=True)["id"]]
    reader.sim.run_until(lambda: delayed)
    reader.events.clear()
    reader.sim.run(25)
    assert not task.is_stalled(reader.sim.now) and task.download.active_at > reader.sim.now - 2
    reader.follow(task.id)
    causes = [event["cause"] for event in reader.events if event["event"] == "waiting"]
    assert READING_OWN_FILES.cause in causes and not any("seeder" in cause for cause in causes)
