from random import Random

from lanternfish.host import Host


def test_what_is_remembered_is_recalled_at_once_but_saved_only_by_the_driver():
    disk = {"old": b"1"}
    host = Host(Random(0), memory=disk)
    host.save_value("new", b"2")
    assert [host.load_saved_value(key) for key in ("old", "new", "other")] == [b"1", b"2", None]
    assert host.unsaved == {"new": b"2"}
    assert disk == {"old": b"1"}


def test_jobs_and_events_wait_for_the_driver():
    host, calls = Host(Random(0)), []
    host.run("disk", calls.clear, lambda result, now: calls.append(result))
    host.report("saved", path="talk")
    assert [job.queue for job in host.jobs] == ["disk"]
    assert calls == []
    assert host.events == [{"event": "saved", "path": "talk"}]
