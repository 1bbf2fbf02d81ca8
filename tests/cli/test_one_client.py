"""Commands that hand their work to the daemon's client, and the rules that hold for a whole home."""

import os

import pytest

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.cli.options import TEST_NETWORK_WARNING
from lanternfish.library.library import Library
from lanternfish.library.requests import SubscribeToCatalogue
from lanternfish.runtime import Home
from tests.cli.conftest import salted
from tests.store.rig import contents, put, rot

pytestmark = pytest.mark.slow


def test_a_daemon_keeps_a_catalogue_and_its_mirror_across_restarts(archivist, reader):
    tape = archivist.folder / "tape"
    tape.write_bytes(content := os.urandom(200_000))
    daemons = [archivist.daemon(), reader.daemon()]
    published = archivist.ask("catalogue", "publish", tape, "--title", "Harbour")
    assert reader.ask("catalogue", "subscribe", published["link"])["title"] == "Harbour"
    assert reader.ask("catalogue", "mirror", published["link"], "--to", "mirror")["event"] == "mirrored"
    for daemon in daemons:
        daemon.kill()
    next(reader.folder.glob("mirror/*/tape")).unlink()
    archivist.daemon()
    reader.daemon()
    archivist.transfer(kind="publish", state="seeding", link=published["link"])
    reader.transfer(kind="mirror", state="seeding")
    assert next(reader.folder.glob("mirror/*/tape")).read_bytes() == content
    assert reader.ask("catalogue", "update")["edition"] == published["edition"]


def test_an_update_that_outlives_its_daemon_does_not_undo_an_unsubscription(archivist, reader):
    (tape := archivist.folder / "tape").write_bytes(os.urandom(1000))
    publisher, daemon = archivist.daemon(), reader.daemon()
    link = archivist.ask("catalogue", "publish", tape, "--title", "Harbour")["link"]
    reader.ask("catalogue", "subscribe", link)
    archivist.ask("catalogue", "publish", tape, "--title", "Harbour again")
    publisher.kill()
    update = reader.start("catalogue", "update", "--patience", "1h")
    update.wait_for("waiting")
    daemon.kill()
    assert reader.run("catalogue", "unsubscribe", link).returncode == 0
    archivist.daemon()
    reader.daemon()
    reader.wait_for(lambda: update.process.poll() is not None)
    assert update.process.returncode == 1
    assert "Harbour" not in reader.run("catalogue", "list").stdout


def test_a_repair_and_a_listing_are_the_daemons_work(archivist, reader):
    link = archivist.offer("talks", {"tape": os.urandom(200_000)})
    daemon = reader.daemon()
    assert reader.ask("files", link)["path"] == "tape"
    reader.ask("get", link)
    rot(reader.folder / "talks/tape")
    assert reader.ask("verify", "talks")["event"] == "repaired"
    assert reader.has("talks") == archivist.has("talks")
    assert len(daemon.said("listed")) == 1 and any("repair-" in one["path"] for one in daemon.said("saved"))
    assert reader.transfer(kind="get")["saved"] == str(reader.folder / "talks")


def test_commands_in_one_home_do_not_mix_public_and_hidden_shares(archivist):
    link = archivist.offer("hidden", {"tape": os.urandom(100)})
    assert "--home" in archivist.refusal("share", "hidden/tape", "--public")
    # Even a deliberate change of the home's kind waits until the hidden command has ended.
    (archivist.home / "seeds-hidden").rename(archivist.home / "seeds-public")
    assert "--home" in archivist.refusal("share", "hidden/tape", "--public")
    archivist.close()
    archivist.start("share", archivist.folder / "hidden/tape", "--public").wait_for("sharing")
    assert "--home" in archivist.refusal("get", link, "--seed", "--to", "copy")


def test_even_a_command_that_needs_no_network_warns_of_a_testing_one(reader):
    assert reader.run("status", "--json").stderr == TEST_NETWORK_WARNING + "\n"


def test_an_unsubscription_is_refused_while_a_command_mirrors_the_catalogue(archivist, reader):
    (tape := archivist.folder / "tape").write_bytes(salted(b"tape"))
    link = archivist.start("catalogue", "publish", tape, "--title", "Harbour").wait_for("published")["link"]
    reader.start("catalogue", "mirror", link, "--to", reader.folder / "mirror").wait_for("mirrored")
    assert reader.run("catalogue", "unsubscribe", link).returncode == 1


@pytest.mark.parametrize("has_daemon", [False, True])
def test_a_mirror_prevents_an_unsubscription_only_while_it_runs(archivist, reader, has_daemon):
    (tape := archivist.folder / "tape").write_bytes(salted(b"tape"))
    link = archivist.start("catalogue", "publish", tape, "--title", "Harbour").wait_for("published")["link"]
    mirrors = [reader.start("catalogue", "mirror", link, "--to", reader.folder / name) for name in "ab"]
    for mirror in mirrors:
        mirror.wait_for("mirrored")
    if has_daemon:
        reader.daemon()
    for mirror in mirrors:
        assert "is mirroring" in reader.run("catalogue", "unsubscribe", link).stderr
        mirror.kill()
    assert reader.run("catalogue", "unsubscribe", link).returncode == 0
    assert not [*reader.home.glob("run/mirror-*.lock")]


def test_a_catalogue_that_was_never_found_is_listed_and_can_be_forgotten(reader):
    first, second = (CatalogueUri(bytes([n]) * 32) for n in (1, 2))
    for uri in first, second:
        Library(Home(reader.home)).change_subscription(SubscribeToCatalogue(str(uri)))
    for uri, name in (first, str(first)), (second, second.fingerprint):
        assert str(uri) in reader.run("catalogue", "list").stderr
        assert reader.run("catalogue", "unsubscribe", name).returncode == 0
        assert str(uri) not in reader.run("catalogue", "list").stderr


@pytest.mark.parametrize("edited", [None, "index", "tape"])
def test_a_repair_that_outlives_its_daemon_undoes_no_later_edit(archivist, reader, edited):
    maps = put(archivist.folder / "maps", files := {"tape": os.urandom(600_000), "index": b"first"})
    seeder, daemon = archivist.start("share", maps), reader.daemon()
    reader.ask("get", seeder.wait_for("sharing")["link"], "--to", "out")
    seeder.kill()
    rot((copy := reader.folder / "out" / "maps") / "tape")
    repair = reader.start("verify", copy, "--repair")
    repair.wait_for("checked")
    daemon.kill()
    if edited:
        (copy / edited).write_bytes(b"my later work")
    as_left = contents(copy)
    reader.daemon()
    archivist.start("share", maps)
    reader.wait_for(lambda: repair.process.poll() is not None)
    assert (copy / edited).read_bytes() == b"my later work" if edited else contents(copy) == files
    assert repair.process.returncode == bool(edited)
    assert contents(copy) == files | ({edited: as_left[edited]} if edited else {})
