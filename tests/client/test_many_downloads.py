"""A daemon with more downloads than it reads at once answers for any of them, and reads them all."""

from lanternfish.client import ledgers
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.manifest import ShareUri


def test_a_download_that_is_shown_does_not_wait_for_the_others_ledgers(reader, monkeypatch):
    async def catch_up(task):
        await task.host.sleep(60 if task.id == ids[0] else 0)  # The first one's disk hangs.

    ids = []
    for number in range(6):
        link = str(ShareUri(bytes([number]) * 32, 100))
        ids.append(reader.call("get", link=link, to=str(reader.folder / "room"))["id"])
        reader.call("pause", id=ids[-1])
    monkeypatch.setattr(ledgers, "LEDGERS_PER_TURN", 1)
    monkeypatch.setattr(ledgers, "MAX_TURN_S", 20)
    monkeypatch.setattr(DownloadTask, "catch_up_with_destination", catch_up)
    reader.start()
    began, tasks = reader.sim.now, reader.client.transfers.values()
    assert [one["id"] for one in reader.call("list", limit=2)["transfers"]] == [ids[5], ids[4]]
    assert reader.sim.now - began < 1
    assert [task.id for task in tasks if task.has_read_ledger] == ids[4:]
    reader.sim.run(30)
    assert [task.id for task in tasks if task.has_read_ledger] == ids[1:]
