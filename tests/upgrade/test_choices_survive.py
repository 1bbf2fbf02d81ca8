"""Every choice that people made with an earlier release survives the upgrade.

Each archive holds the homes and files that `make_homes.py` made with the commit after which it is named.
"""

import contextlib
import json
import shutil

import pytest

from lanternfish import system
from tests.cli.conftest import network_file as network_file
from tests.cli.conftest import wait_for
from tests.defects.rig import User
from tests.upgrade.make_homes import ROOT
from tests.upgrade.rig import unpack

pytestmark = pytest.mark.slow


@pytest.fixture
def unpacked():
    """The archive works only in one folder, so two runs on one machine must take turns."""

    def take_turn():
        with contextlib.suppress(BlockingIOError):
            return system.lock_file(ROOT.with_suffix(".lock"))

    unlock = wait_for(take_turn, patience=400)
    shutil.rmtree(ROOT, ignore_errors=True)
    ROOT.mkdir(0o700)
    yield
    shutil.rmtree(ROOT)
    unlock()


@pytest.fixture(params=["c5145e2", "e2e0ed49", "3331745e", "a58953ad", "fc2e646a", "55dfe400"])
def people(request, unpacked, network_file):
    with contextlib.ExitStack() as stack:
        names = "archivist", "reader", "keeper", "stranger"
        users = [stack.enter_context(User(ROOT / name, network_file)) for name in names]
        unpack(request.param, ROOT)
        # The network on which the homes were made is gone, and only `join` moves a home to another.
        for saved in ROOT.glob("*/home/network.toml"):
            shutil.copyfile(network_file, saved)
        if request.param in ("c5145e2", "e2e0ed49"):  # They seed, and cannot show that they are no backups.
            for user in users[0], users[2]:
                assert user.ask("home", "confirm", "--up-to-date")["confirmed"]
        yield users


def test_earlier_homes_keep_their_links_exclusions_selections_and_catalogues(people, request):
    archivist, reader, keeper, stranger = people
    links = json.loads((ROOT / "links.json").read_text())
    stranger.daemon()

    # The mirror serves the catalogue and its collections while their publisher is still away.
    mirroring = keeper.daemon()
    assert keeper.settled(links["catalogue"])["state"] == "seeding"
    assert stranger.ask("catalogue", "subscribe", links["catalogue"])["title"] == "Harbour"
    assert stranger.can_fetch(links["maps"])
    assert "disk allowed" in wait_for(lambda: keeper.api("summary", id=links["catalogue"])["notice"])
    keeper.stop_daemon(mirroring)

    # The reader's subscription, selection and pause are as they were.
    reader.daemon()
    [followed] = reader.api("catalogues")
    assert (followed["link"], followed["title"], followed["collections"]) == (
        links["catalogue"],
        "Harbour",
        2,
    )
    assert reader.api("summary", id="photos")["state"] == "paused"
    assert reader.api("summary", id="voices")["saved"] == str(reader.folder / "room" / "voices")
    assert reader.ask("verify", reader.folder / "room" / "voices", "--no-repair")
    assert list(reader.has("room/voices")) == ["tape2.wav"]

    # Every link is served again, although the files have been added to since.
    for name in "voices", "maps", "letters":
        archivist.write(name, {"new.txt": 10})
    archivist.daemon()
    assert archivist.settled("voices")["link"] == links["voices"]
    assert archivist.settled("Harbour")["link"] == links["catalogue"]
    assert archivist.api("summary", id="voices")["fixity"]["every_s"] == 30 * 86400
    for name in "voices", "voices, earlier", "photos":
        assert stranger.can_fetch(links[name]), name
    assert list(reader.has("room/voices")) == ["tape2.wav"]

    # Exclusions hold without being repeated, even for a folder that was shared without the daemon.
    voices = archivist.ask("share", archivist.folder / "voices", "--add", "voices/new.txt")["link"]
    assert stranger.files_behind(voices) == ["new.txt", "tape1.wav", "tape2.wav"]
    letters = archivist.ask("share", archivist.folder / "letters", "--add", "letters/new.txt")["link"]
    assert stranger.files_behind(letters) == ["1901.txt", "1902.txt", "new.txt"]
    assert stranger.can_fetch(links["letters, earlier"])

    # The next edition has the same link, title and descriptions, and the reader accepts it.
    publish = "catalogue", "publish", archivist.folder / "maps", archivist.folder / "photos"
    question = archivist.refusal(*publish)
    may_be_a_backup = request.node.callspec.id in ("c5145e2", "e2e0ed49")  # It then lists every file.
    assert "new.txt" in question and ("harbour.tif" in question) == may_be_a_backup
    published = archivist.ask(*publish, "--confirm", question.split()[-1].rstrip("."))
    assert published["link"] == links["catalogue"]
    assert reader.ask("catalogue", "update")["publisher"] == "The Harbour Trust"
    maps, _ = [event for event in reader.events("catalogue", "browse") if event["event"] == "collection"]
    assert maps["description"] == "Street maps"
    assert stranger.files_behind(maps["link"]) == ["harbour.tif", "new.txt"]
    assert not list(ROOT.rglob("*.damaged-*"))
