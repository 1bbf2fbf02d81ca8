"""Many shares get their links in a few commits, and one that is refused takes no other with it."""

from lanternfish.library import rows
from tests.store.rig import put

SHARES = 120


def share_all(owner, paths):
    owner.call("share_all", shares=[{"path": str(path)} for path in paths])
    tasks = owner.client.transfers.values()
    owner.sim.run_until(lambda: all(task.link or task.failure for task in tasks), step=0.05)
    return tasks


def boxes(owner):
    return [put(owner.folder / f"box{number}", {"note": b"%d" % number}) for number in range(SHARES)]


def test_many_shares_take_few_commits(owner, monkeypatch):
    commits, write = [], rows.write_changes
    monkeypatch.setattr(rows, "write_changes", lambda *changes: commits.append(write(*changes)))
    tasks = share_all(owner, boxes(owner))
    assert len({task.link for task in tasks if not task.failure}) == SHARES
    assert 0 < len(commits) < SHARES / 5


def test_a_duplicate_among_many_shares_is_refused_alone(owner):
    paths = boxes(owner)
    paths.insert(51, put(owner.folder / "copy" / "box50", {"note": b"50"}))
    tasks = share_all(owner, paths)
    [refused] = [task for task in tasks if not task.link]
    assert f"{paths[51]} is the same collection as in {paths[50]}" in refused.failure
