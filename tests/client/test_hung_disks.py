"""A disk that hangs does not stop a home from serving the collections on its other disks."""

from pathlib import Path

import pytest

from lab.rigs.daemon import SimulatedDaemon
from lanternfish.archive.fixity_log import FixityLog
from lanternfish.client.seeds import MAX_SEEDS_OPENING
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.host import no_op_callback
from lanternfish.library import links
from lanternfish.runtime import Refused
from lanternfish.store import LocalDisk, disk_name, mounts
from tests.archive.plans import confirmation, restore_files
from tests.store.rig import put, rot


class Hung(BaseException):
    """Stands for a call that never returns."""


@pytest.fixture
def hang(owner, monkeypatch):
    """Mounts a disk at `nas`, and returns a function after which any job that touches it blocks its queue."""
    nas, finish = owner.folder / "nas", owner.machine._finish_job
    monkeypatch.setattr(mounts, "_listed", lambda: {"/", str(nas)})

    def hanging(real):
        def call(disk, path, *rest, **named):
            if Path(path).is_relative_to(nas):
                raise Hung
            return real(disk, path, *rest, **named)

        return call

    def finish_unless_hung(queue):
        job = queue[0]
        try:
            finish(queue)
        except Hung:
            # Later jobs wait behind this one in a queue that is never served.
            owner.machine._queues[job.queue] = type(queue)([job, *queue])

    monkeypatch.setattr(owner.machine, "_finish_job", finish_unless_hung)

    def begin():
        for name in "read", "stat", "resolve":
            monkeypatch.setattr(LocalDisk, name, hanging(getattr(LocalDisk, name)))

    return begin


def share(owner, path):
    return owner.do("share", path=str(put(owner.folder / path, {"tape": path.encode() * 9000})))


def test_a_read_that_hangs_does_not_stop_another_collection(owner, reader, hang):
    films, maps = share(owner, "nas/films"), share(owner, "maps")
    hang()
    reader.call("get", link=films["link"], to=str(reader.folder / "films"))
    owner.sim.run(20)
    reader.do("get", link=maps["link"], to=str(reader.folder / "maps"))


@pytest.mark.parametrize("lists_mounts", [True, False])
def test_a_daemon_that_starts_while_a_disk_hangs_serves_its_other_disks(
    owner, reader, hang, monkeypatch, lists_mounts
):
    if not lists_mounts:
        monkeypatch.setattr(mounts, "_listed", set)
    for number in range(MAX_SEEDS_OPENING + 1):
        share(owner, f"nas/films{number}")
    maps = share(owner, "tapes")
    hang()
    owner.start()
    reader.do("get", link=maps["link"], to=str(reader.folder / "maps"))


def test_a_daemon_that_starts_while_a_collections_disk_hangs_serves_the_catalogue(owner, reader, hang):
    paths = [str(put(owner.folder / name, {"tape": name.encode()})) for name in ("nas/films", "maps")]
    published = owner.do("publish", paths=paths, title="Harbour")
    hang()
    owner.start()
    reader.call("subscribe", link=published["link"])
    reader.sim.run_until(lambda: reader.call("search")["collections"], 300, step=1)


def test_a_download_that_was_removed_from_a_hung_disk_can_be_made_to_another(owner, reader, hang):
    link = share(reader, "films")["link"]
    id = owner.do("get", link=link, to=str(owner.folder / "nas"), seed=True)["id"]
    hang()
    owner.start()
    owner.sim.run(5)
    owner.call("remove", id=id)
    owner.do("get", link=link, to=str(owner.folder / "healthy"))


def test_a_lost_file_is_noticed_while_another_disk_hangs(owner, hang):
    share(owner, "nas/films")
    maps = share(owner, "maps")
    hang()
    owner.sim.run(20)
    (owner.folder / "maps" / "tape").unlink()
    owner.sim.run(20)
    assert owner.client.seeds.get(str(owner.folder / "maps"), maps["link"]).file_warning


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_share_whose_disk_hangs_says_so(owner, hang, is_restarted):
    films, maps = share(owner, "nas/films"), share(owner, "maps")
    hang()
    if is_restarted:
        owner.start()
    owner.sim.run(150)
    assert "has not answered" in str(owner.call("summary", id=films["id"]))
    assert "has not answered" not in str(owner.call("summary", id=maps["id"]))


def test_a_disk_that_hangs_while_it_is_hashed_does_not_hold_up_a_new_share(owner, hang, monkeypatch):
    def scan(*given):
        hang()
        monkeypatch.setattr(links, "scan_path", real)
        return real(*given)

    real = links.scan_path
    monkeypatch.setattr(links, "scan_path", scan)
    owner.call("share", path=str(put(owner.folder / "nas" / "films", {"tape": b"film"})))
    owner.sim.run(5)
    share(owner, "maps")


def test_disks_are_named_without_touching_them(monkeypatch):
    monkeypatch.setattr(mounts, "_listed", lambda: {"/", "/srv/nas"})
    paths = "/home/a", "/home/b", "/srv/nas", "/srv/nas/a", "/srv", "/Volumes/nas/a"
    names = [disk_name(Path(path)) for path in paths]
    assert names[0] == names[1] and names[2] == names[3] and len(set(names)) == 4


def test_seeding_downloads_on_a_hung_disk_do_not_take_every_place_for_rechecks(
    owner, reader, hang, monkeypatch
):
    monkeypatch.setattr("lanternfish.client.download_order.MAX_CONCURRENT_RECHECKS", 2)
    for folder in "nas/films0", "nas/films1", "nas/films2", "tapes":
        link = share(reader, folder)["link"]
        last = owner.do("get", link=link, to=str(owner.folder / folder), seed=True)
    hang()
    owner.start()
    owner.sim.run(60)
    assert owner.call("summary", id=last["id"])["state"] == "seeding"


def test_a_spare_copy_is_served_while_a_read_of_the_removed_one_hangs(owner, reader, hang):
    films = share(owner, "nas/films")
    spare = put(owner.folder / "spare" / "films", {"tape": b"nas/films" * 9000})
    hang()
    wanted = reader.call("get", link=films["link"], to=str(reader.folder / "films"))
    owner.sim.run(20)
    owner.call("remove", id=films["id"])
    assert owner.do("share", path=str(spare))["link"] == films["link"]
    reader.follow(wanted["id"])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_check_that_hangs_does_not_stop_the_checks_of_another_disk(owner, hang, is_restarted):
    def checks_of_maps():
        return sum(one["event"] == "fixity" and one["entry"]["path"] == paths[1] for one in owner.events)

    paths = [str(put(owner.folder / name, {"tape": b"tape"})) for name in ("nas/films", "maps")]
    owner.call("verify", paths=paths, every=10)
    owner.sim.run(25)
    assert checks_of_maps() >= 2
    hang()
    if is_restarted:
        owner.start()
    owner.sim.run(30)
    before = checks_of_maps()
    owner.sim.run_until(lambda: checks_of_maps() > before, 300, step=1)


def test_a_folder_is_not_checked_during_a_check_of_a_disk_inside_it(owner, monkeypatch):
    inner = put(owner.folder / "holdings/films", {"tape": b"tape", "notes": b"notes"})
    monkeypatch.setattr(mounts, "_listed", lambda: {"/", str(inner)})
    owner.call("verify", paths=[str(inner), str(inner.parent)])
    owner.sim.run(10)
    (inner / "tape").unlink()
    terms = {path: confirmation(owner, path) for path in (inner, inner.parent)}
    before = len(owner.events)
    for path in inner, inner.parent:  # The first repair waits for a seeder, and there is none.
        owner.call("verify", paths=[str(path)], patience=100, **terms[path])
        owner.sim.run(10)
    assert {one["entry"]["path"] for one in owner.events[before:] if one["event"] == "fixity"} == {str(inner)}


def test_a_link_to_a_disk_that_hangs_does_not_stop_the_checks_beside_it(owner, hang):
    def checks_of_maps():
        return sum(one["event"] == "fixity" and one["entry"]["path"] == str(maps) for one in owner.events)

    films, maps = (put(owner.folder / name, {"tape": b"tape"}) for name in ("nas/films", "maps"))
    (link := owner.folder / "films").symlink_to(films)
    owner.call("verify", paths=[str(link), str(maps)], every=10)
    owner.sim.run(25)
    hang()
    owner.sim.run(30)
    before = checks_of_maps()
    owner.sim.run_until(lambda: checks_of_maps() > before, 300, step=1)


@pytest.mark.parametrize("limit", [{}, {"disk": 10**9}])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_mirror_on_a_hung_disk_does_not_stop_another_mirror(
    world, tmp_path, owner, hang, limit, is_restarted
):
    def publish(name):
        publisher = SimulatedDaemon(world, tmp_path / name)
        path = put(publisher.folder / name, {"tape": name.encode()})
        return publisher.do("publish", paths=[str(path)], title=name)["link"]

    owner.do("mirror", link=publish("films"), to=str(owner.folder / "nas" / "mirror"), **limit)
    hang()
    if is_restarted:
        owner.start()
    owner.sim.run(60)
    owner.do("mirror", link=publish("maps"), to=str(owner.folder / "mirror"), **limit)


@pytest.mark.parametrize("hangs", ["a check", "a repair"])
def test_rot_is_repaired_while_another_disk_hangs(owner, reader, hang, monkeypatch, hangs):
    def hang_and_prepare(*given):
        hang()
        return prepare(*given)

    prepare = FixityCheck.prepare_repair
    films, maps = (put(owner.folder / name, {"tape": name.encode() * 9000}) for name in ("nas/films", "maps"))
    for path in films, maps:
        owner.do("share", path=str(path))
        owner.stream("inspect", path=str(path))
    share(reader, "maps")
    terms = {}
    if hangs == "a check":
        hang()
    else:
        rot(films / "tape")
        terms = confirmation(owner, films)
        monkeypatch.setattr(FixityCheck, "prepare_repair", hang_and_prepare)
    owner.call("verify", paths=[str(films)], **terms)
    owner.sim.run(30)
    rot(maps / "tape")
    restore_files(owner, maps)
    assert (maps / "tape").read_bytes() == b"maps" * 9000


def test_a_log_is_not_written_under_a_lock_that_other_disks_need(owner, monkeypatch):
    """If the disk of a `--log` hung during the write, every other check would wait for that lock."""
    append, held = FixityLog.append_entry, []

    def noting(log, entry):
        if log.path.parent.name == "nas":
            held.append(owner.client.library.fixity_log_lock.locked())
        append(log, entry)

    monkeypatch.setattr(FixityLog, "append_entry", noting)
    films = put(owner.folder / "nas/films", {"tape": b"tape"})
    owner.stream("inspect", path=str(films), log=str(films.with_name("log")))
    assert not held[-1]


def test_a_mirror_whose_disk_hangs_says_so(owner, reader, hang):
    films = put(reader.folder / "films", {"tape": b"tape"})
    link = reader.do("publish", paths=[str(films)], title="Films")["link"]
    id = owner.do("mirror", link=link, to=str(owner.folder / "nas/mirror"))["id"]
    hang()
    owner.start()
    owner.sim.run(150)
    assert "has not answered" in str(owner.call("summary", id=id))


def test_a_log_whose_disk_hangs_stops_only_the_checks_that_write_to_it(owner, hang):
    def checks_of_maps():
        return sum(one["event"] == "fixity" and one["entry"]["path"] == str(maps) for one in owner.events)

    films, maps = (put(owner.folder / name, {"tape": b"tape"}) for name in ("films", "maps"))
    (owner.folder / "nas").mkdir()
    owner.call("verify", paths=[str(films)], every=10, log=str(owner.folder / "nas" / "log"))
    owner.call("verify", paths=[str(maps)], every=10)
    owner.sim.run(25)
    hang()
    owner.start()
    before = checks_of_maps()
    owner.sim.run_until(lambda: checks_of_maps() > before + 2, 100, step=1)


def test_a_download_that_was_just_removed_can_be_repeated_through_a_symbolic_link(owner, reader):
    link, shelf = share(reader, "films")["link"], owner.folder / "shelf"
    reader.kill()
    id = owner.call("get", link=link, to=str(shelf))["id"]
    (alias := owner.folder / "alias").symlink_to(shelf)
    owner.sim.run(5)
    for _ in range(500):  # Its disk is slow to release the folder.
        owner.client.host.run(owner.client.transfers[id].download.job_queue, int, no_op_callback)
    owner.call("remove", id=id)
    assert owner.call("get", link=link, to=str(alias))["id"]


def test_a_download_says_that_its_disk_hangs_and_its_files_are_not_awaited_for_ever(owner, reader, hang):
    link = share(reader, "films")["link"]
    id = owner.do("get", link=link, to=str(owner.folder / "nas"), seed=True)["id"]
    other = owner.do("get", link=share(reader, "maps")["link"], to=str(owner.folder / "healthy"))["id"]
    hang()
    with pytest.raises(Refused, match="nas: The disk has not answered"):
        owner.call("files", id=id)
    assert owner.call("files", id=other)["files"][0]["saved"]
    owner.sim.run(20)
    assert "nas has not answered" in owner.call("summary", id=id)["waiting"]["cause"]
    assert any("nas has not answered" in event.get("cause", "") for event in owner.events)
    assert not owner.client.transfers[id].is_working_locally


def test_a_log_that_hangs_during_a_check_does_not_stop_the_next_check(owner, hang, monkeypatch):
    def hang_and_verify(check):
        hang()
        return verify(check)

    films, maps = (put(owner.folder / name, {"tape": b"tape"}) for name in ("films", "maps"))
    (owner.folder / "nas").mkdir()
    verify = FixityCheck.verify
    monkeypatch.setattr(FixityCheck, "verify", hang_and_verify)
    owner.call("verify", paths=[str(films)], log=str(owner.folder / "nas" / "log"))
    owner.sim.run(5)
    assert owner.stream("inspect", path=str(maps))


def test_a_publication_that_hangs_does_not_hold_up_one_from_another_disk(owner, hang):
    films, maps = (str(put(owner.folder / name, {"tape": name.encode()})) for name in ("nas/films", "maps"))
    hang()
    with pytest.raises(TimeoutError):
        owner.call("publish", paths=[films], title="Harbour")
    owner.do("publish", paths=[maps], title="Harbour")


def test_a_publication_that_was_overtaken_is_refused_when_its_disk_answers(owner, hang, monkeypatch):
    films, maps = (str(put(owner.folder / name, {"tape": name.encode()})) for name in ("nas/films", "maps"))
    disk = {name: getattr(LocalDisk, name) for name in ("read", "stat", "resolve")}
    hang()
    with pytest.raises(TimeoutError):
        owner.call("publish", paths=[films], title="Earlier")
    owner.do("publish", paths=[maps], title="Later")
    for name, call in disk.items():
        monkeypatch.setattr(LocalDisk, name, call)
    (hung,) = owner.client.host.watchdog.silent
    owner.machine._finish_job(owner.machine._queues[hung])
    owner.sim.run(60)
    assert not owner.client.host.watchdog.silent
    assert [one["name"] for one in owner.call("list")["transfers"]] == ["Later"]


def test_a_symbolic_link_can_be_pointed_away_from_a_disk_that_hangs(owner, hang):
    old, new = (put(owner.folder / name, {"tape": b"tape"}) for name in ("nas/films", "spare/films"))
    (films := owner.folder / "films").symlink_to(old)
    owner.do("share", path=str(films))
    hang()
    films.unlink()
    films.symlink_to(new)
    owner.do("share", path=str(films))
