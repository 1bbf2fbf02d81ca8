"""Real commands come back with old or copied homes, which their owners confirm without a thought."""

import contextlib
import os
import time

import pytest

from tests.cli.conftest import TIMEOUT, running_network, wait_for
from tests.client.restoring import copy_of, put_back
from tests.defects.rig import User

pytestmark = pytest.mark.slow


@pytest.fixture
def restart_relays_and_user(tmp_path):
    """These scenes have a network of their own, since one restarts its relays."""
    with running_network(tmp_path / "network") as (path, restart), contextlib.ExitStack() as stack:
        yield restart, lambda name: stack.enter_context(User(tmp_path / name, path))


@pytest.fixture
def user(tmp_path, network_file):
    with contextlib.ExitStack() as stack:
        yield lambda name: stack.enter_context(User(tmp_path / name, network_file))


def back_up(owner, name):
    return copy_of(owner.home, owner.folder / name)


def restore(owner, backup):
    put_back(backup, owner.home)
    assert not owner.ask("home", "show")["confirmed"] and owner.ask("home", "confirm")["confirmed"]


def happens_within(seconds, condition):
    with contextlib.suppress(AssertionError):
        return wait_for(condition, seconds)


def outlive(publishing, seconds):
    """Editions are numbered by the second. Waits until a new one would outrank this one by so many."""
    edition = publishing.wait_for("published")["edition"]
    wait_for(lambda: time.time() >= edition + 1 + seconds)


def share(seeder, folder):
    return (running := seeder.start("share", folder, "--public")), running.wait_for("sharing")["link"]


def test_a_restored_home_does_not_sign_over_a_newer_edition(user):
    def publish(*flags):
        running = archive.start("catalogue", "publish", *flags, "--public")
        wait_for(lambda: running.said("published") or running.process.poll() is not None, 90)
        return running

    archive, mirror, reader = map(user, ["archive", "mirror", "reader"])
    (first := publish(archive.write("voices", {"tape.wav": 1000}), "--title", "Harbour")).kill()
    link, backup = first.wait_for("published")["link"], back_up(archive, "backup")
    archive.write("voices", {"informants.csv": 100, "tape2.wav": 1000})
    outlive(first, 2)
    (second := publish("--keep", "--exclude", "informants.csv", "--all-new-files")).wait_for("published")
    mirror.start("catalogue", "mirror", link, "--to", mirror.folder / "copies", "--public").wait_for(
        "mirrored"
    )
    time.sleep(5)  # A new edition will now outrank the second one, and the mirror has announced its pointer.
    second.kill()

    restore(archive, backup)
    publish("--keep")
    reader.ask("catalogue", "subscribe", link)
    reader.ask("get", reader.ask("catalogue", "browse")["link"], "--to", reader.folder / "room")
    assert sorted(reader.has("room/voices")) == ["tape.wav", "tape2.wav"]


def test_a_restored_mirror_does_not_offer_an_old_edition_as_the_newest(restart_relays_and_user):
    restart_relays, user = restart_relays_and_user
    publisher, keeper = user("publisher"), user("keeper")
    one, two = (publisher.write(name, {"tape.wav": 1000}) for name in ("one", "two"))
    publishing = publisher.start("catalogue", "publish", one, "--title", "Harbour Street")
    link = publishing.wait_for("published")["link"]
    mirror = "catalogue", "mirror", link, "--to", keeper.folder / "copies"
    (mirroring := keeper.start(*mirror)).wait_for("mirrored")
    mirroring.kill()
    old = back_up(keeper, "old")
    publishing.kill()
    newest = (publishing := publisher.start("catalogue", "publish", one, two)).wait_for("published")[
        "edition"
    ]
    (mirroring := keeper.start(*mirror)).wait_for("mirrored", lambda event: event["edition"] == newest)
    publishing.kill()
    mirroring.kill()
    for backup in back_up(keeper, "current"), old:
        restart_relays()
        restore(keeper, backup)
        mirroring = keeper.start(*mirror)
        mirroring.wait_for("edition")
        time.sleep(15)  # No event says that a wrong pointer will never be announced.
        reading = user(f"reader of {backup.name}").start("catalogue", "subscribe", link)
        happens_within(45, lambda reading=reading: reading.process.poll() is not None)
        assert reading.process.poll() != 0 or reading.said("catalogue")[-1]["edition"] == newest
        mirroring.kill()


def test_a_copy_of_a_home_that_downloads_and_seeds_hides_no_seeder(user):
    archive, twin = user("archive"), user("twin")
    folder = archive.write("maps", {"atlas.tif": 6_000_000})
    link = (first := archive.start("share", folder)).wait_for("sharing")["link"]
    first.terminate()
    copy_of(archive.home, twin.home)
    twin.ask("home", "confirm")
    archive.start("share", folder).wait_for("sharing")
    assert user("control").can_fetch(link, 120)

    get = "get", link, "--to", twin.folder / "room", "--seed"
    slow = twin.start(*get, "--download-limit", "2Mbit")
    slow.wait_for("progress", lambda event: event["verified_bytes"] > 1_000_000)
    slow.kill()
    downloads = [twin.start(*get)]
    time.sleep(5)  # This is a head start: the readers must arrive whether or not the twin has finished.
    for reader in map(user, ["reader0", "reader1", "reader2"]):
        downloads.append(reader.start("get", link, "--to", reader.folder / "room"))
    wait_for(lambda: all(one.said("saved") for one in downloads), 150)


def test_an_old_home_reports_no_less_progress_than_was_reported(user):
    def figures():
        return [one["verified_bytes"] for one in reader.api("list")["transfers"] if one["total_bytes"]]

    seeder, reader, backups = user("seeder"), user("reader"), []
    _, link = share(seeder, seeder.write("maps", {"sheet.tif": 60_000_000}))
    for name, enough in ("old", 2_000_000), ("current", 12_000_000):
        daemon = reader.daemon("--download-limit", "16Mbit")
        reader.api("get", link=link, to=str(reader.folder / "room"))
        wait_for(lambda enough=enough: figures() > [enough], 90)
        [reported] = figures()
        daemon.kill()
        backups.insert(0, back_up(reader, name))
    for backup in backups:
        restore(reader, backup)
        daemon, seen = reader.start("daemon", "--download-limit", "16Mbit"), []
        end = time.monotonic() + TIMEOUT
        while time.monotonic() < end and len(seen) < 200:
            with contextlib.suppress(OSError, ValueError):
                seen += figures()
            time.sleep(0.002)
        daemon.kill()
        assert min(seen) >= reported


def test_an_old_home_does_not_undo_a_later_update(user):
    def shown():
        return sorted(name for name in os.listdir(room / "atlas") if name.startswith("edition-"))

    seeders, reader = [user(f"seeder{n}") for n in (1, 2, 3)], user("reader")
    folders = [
        one.write("atlas", {"plate.tif": 300_000, f"edition-{n}": 10}) for n, one in enumerate(seeders, 1)
    ]
    (_, first), (seeding, second), (_, third) = map(share, seeders, folders)
    seeding.kill()
    daemon, room = reader.daemon(), reader.folder / "room"
    reader.ask("get", first, "--to", room)
    reader.api("get", link=second, to=str(room), replace="atlas")
    reader.transfer(link=second, waiting=bool)
    daemon.kill()
    old, daemon = back_up(reader, "old"), reader.daemon()
    share(seeders[1], folders[1])
    wait_for(lambda: shown() == ["edition-2"], 90)
    reader.ask("get", third, "--to", room, "--update")
    daemon.kill()
    for backup in back_up(reader, "current"), old:
        restore(reader, backup)
        daemon = reader.daemon()
        assert not happens_within(20, lambda: shown() != ["edition-3"])
        daemon.kill()
