"""A daemon's first start, its invitations and its settings, in the simulator."""

import random
import sys
from functools import partial

import pytest

from lab import sample_archive
from lab.rigs.daemon import SimulatedDaemon
from lab.rigs.directory import NETWORK as ANOTHER_NETWORK
from lanternfish.archive.invitation import Invitation
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.daemon.folders import complete_folder_path
from lanternfish.library.library import Library
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.network_file import load_network_file
from lanternfish.system import desktop
from tests.runtime.test_network_file import network
from tests.store.rig import put

TAPE = random.Random(1).randbytes(3_000_000)


@pytest.fixture
def archive(world, tmp_path):
    archive = SimulatedDaemon(world, tmp_path / "archive")
    voices = put(archive.folder / "voices", {"tape": TAPE})
    archive.link = archive.do("publish", paths=[str(voices)], title="Harbour")["link"]
    archive.voices = archive.call("search")["collections"][0]["link"]
    return archive


@pytest.fixture
def invitation(world, archive):
    return str(Invitation.create("Driftwood", world.network, {CatalogueUri.parse(archive.link): "Harbour"}))


@pytest.fixture
def newcomer(world, tmp_path):
    return SimulatedDaemon(world, tmp_path / "newcomer", joined=False)


def titles(daemon):
    daemon.sim.run(60)
    return [one["title"] for one in daemon.call("catalogues")]


def test_nothing_is_sent_or_stored_until_the_invitation_is_accepted(newcomer, invitation, archive):
    sent = []
    newcomer.sim.taps.append(lambda sender, *_: sent.append(sender is newcomer.machine))
    shown = newcomer.call("invitation", text=invitation)
    assert (shown["name"], shown["network"], shown["testing"]) == ("Driftwood", "none", True)
    waiting = newcomer.call("get", link=archive.voices, to=str(newcomer.folder))
    assert waiting["waiting"]["stage"] == "network"
    assert titles(newcomer) == [] and newcomer.call("list")["network"] is None
    assert not any(sent) and not (newcomer.home / "network.toml").exists()

    assert newcomer.call("join", text=invitation)["network"] == "same"
    assert titles(newcomer) == ["Harbour"] and any(sent)
    assert (newcomer.folder / "voices/tape").read_bytes() == TAPE


def test_a_daemon_that_is_killed_as_soon_as_it_has_joined_goes_on(newcomer, invitation):
    newcomer.call("join", text=invitation)
    newcomer.start()
    assert titles(newcomer) == ["Harbour"]
    assert newcomer.call("list")["network"] == {"name": "Driftwood", "testing": True}


def test_an_invitation_neither_replaces_nor_renames_the_network(newcomer, invitation, world):
    newcomer.call("join", text=invitation)
    before = (newcomer.home / "network.toml").read_bytes()
    hostile = str(
        Invitation.create("Driftwood", ANOTHER_NETWORK, {CatalogueUri.from_secret_key(bytes(32)): "Gifts"})
    )
    assert newcomer.call("invitation", text=hostile)["network"] == "other"
    with pytest.raises(Refused, match="another network"):
        newcomer.call("join", text=hostile)
    newcomer.call("join", text=str(Invitation.create("Impostor", world.network, {})))
    assert titles(newcomer) == ["Harbour"] and (newcomer.home / "network.toml").read_bytes() == before
    assert newcomer.call("list")["network"]["name"] == "Driftwood"


def test_a_daemon_accepts_an_invitation_in_which_one_directory_differs(newcomer, invitation):
    newcomer.call("join", text=str(Invitation.create("Driftwood", network([1, 2, 3]), {})))
    later = str(Invitation.create("Driftwood", network([1, 2, 4]), Invitation.parse(invitation).catalogues))
    assert newcomer.call("invitation", text=later)["network"] == "same"
    assert newcomer.call("invitation", text=later)["keeps_other_directories"]
    assert newcomer.call("join", text=later)["catalogues"][0]["followed"]
    assert newcomer.client.network == load_network_file(newcomer.client.library.home) == network([1, 2, 3])


def test_an_invitation_that_cannot_be_recorded_leaves_no_network_behind(newcomer, invitation):
    newcomer.full = True
    with pytest.raises(Refused, match="nothing was changed"):
        newcomer.call("join", text=invitation)
    newcomer.full = False
    newcomer.start()
    assert newcomer.call("list")["network"] is None and titles(newcomer) == []


def test_a_limit_holds_at_once_and_after_a_restart_until_it_is_lifted(reader, archive):
    def rate():
        reader.sim.run(15)
        before = reader.call("summary", id=id)["verified_bytes"]
        reader.sim.run(30)
        return (reader.call("summary", id=id)["verified_bytes"] - before) / 30

    assert reader.call("configure", download_limit=20_000)["download_limit"] == 20_000
    id = reader.call("get", link=archive.voices, to=str(reader.folder))["id"]
    assert rate() < 40_000
    reader.start()
    assert rate() < 40_000
    assert reader.call("summary", id=id)["state"] == "downloading"
    reader.call("configure", download_limit=None)
    reader.follow(id, timeout=20)


def test_a_limit_on_uploads_holds_at_once_until_it_is_lifted(reader, archive):
    archive.call("configure", upload_limit=20_000)
    id = reader.call("get", link=archive.voices, to=str(reader.folder))["id"]
    reader.sim.run(60)
    assert 0 < reader.call("summary", id=id)["verified_bytes"] < 60 * 20_000
    archive.call("configure", upload_limit=None)
    reader.follow(id, timeout=40)


def test_a_bad_setting_changes_none_of_the_others(reader):
    before = reader.call("settings")
    for bad in {"folder": str(reader.folder / "gone")}, {"folder": str(reader.home)}, {"upload_limit": 1}:
        with pytest.raises(Refused):
            reader.call("configure", seed=True, **bad)
    assert reader.call("settings") == before
    (folder := reader.folder / "reading").mkdir()
    assert reader.call("configure", folder=str(folder)) == before | {"folder": str(folder)}
    assert reader.call("list")["folder"] == str(folder)


@pytest.mark.parametrize("saved", [True, False])
def test_turning_seeding_off_ends_the_seeding_of_downloads(reader, archive, saved):
    def seeding():
        return [one for one in reader.client.user_node._seedings.values() if not one.closed]

    reader.call("configure", seed=True, download_limit=None if saved else 20_000)
    id = reader.call("get", link=archive.voices, to=str(reader.folder), seed=True)["id"]
    reader.sim.run(60)
    assert seeding()
    reader.call("configure", seed=False, download_limit=None)
    assert not seeding()
    reader.follow(id)
    assert reader.call("summary", id=id)["state"] == "saved" and not seeding()


def test_starting_at_login_is_registered_only_if_it_is_recorded(reader, monkeypatch):
    registered = []
    monkeypatch.setattr(desktop, "start_at_login", lambda home, command: registered.append(command))
    monkeypatch.setattr(desktop, "starts_at_login", lambda home: bool(registered and registered[-1]))
    reader.full = True
    with pytest.raises(Refused):
        reader.call("configure", at_login=True)
    assert registered[-1] is None
    reader.full = False
    assert reader.call("configure", at_login=True)["at_login"]
    assert registered[-1][-3:] == ["--home", str(reader.home), "--no-browser"]
    assert Library(Home(reader.home)).database.read_snapshot().current_settings.at_login


@pytest.mark.skipif(sys.platform != "linux", reason="it would change this user's real desktop")
def test_each_home_starts_at_login_by_itself_and_says_only_what_is_true(owner, reader, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))

    def started():
        entries = "".join(path.read_text() for path in tmp_path.glob("autostart/*"))
        counts = [entries.count(f"{one.home} ") for one in (owner, reader)]
        assert [one.call("settings")["at_login"] for one in (owner, reader)] == [*map(bool, counts)]
        return counts

    for one in owner, reader:
        one.call("configure", at_login=True)
    assert started() == [1, 1]
    owner.call("configure", at_login=False)
    assert started() == [0, 1]
    [entry] = tmp_path.glob("autostart/*")
    entry.rename(entry.with_name("lanternfish.desktop"))  # An earlier release gave every home this name.
    owner.call("configure", at_login=True)
    assert started() == [1, 1]
    reader.call("configure", at_login=True)
    assert started() == [1, 1]
    reader.call("configure", at_login=False)
    assert started() == [1, 0]


def test_a_symbolic_link_that_loops_hides_nothing_from_the_folder_picker(owner):
    folder = put(owner.folder / "me", {"holdings/a.txt": b"a"})
    (folder / "hoop").symlink_to("hoop")
    listed = owner.call("browse", path=str(folder))["entries"]
    assert [(one["name"], one["folder"]) for one in listed] == [("holdings", True), ("hoop", False)]
    assert complete_folder_path(f"{folder}/ho") == [f"{folder}/holdings/"]


def test_newcomers_who_join_at_once_all_get_the_descriptions_while_they_and_relays_are_killed(
    world, tmp_path
):
    """Each daemon is killed at a different moment of its `join`, and repeats it only if unconfirmed."""

    def note(answers, result, error):
        assert error is None
        answers.append(result)

    archive = SimulatedDaemon(world, tmp_path / "archive")
    sample_archive.write(archive.folder)
    listing = {"subfolders": [str(archive.folder / "holdings")], "title": "Harbour"}
    link = archive.do("publish", csv=(archive.folder / "descriptions.csv").read_text(), **listing)["link"]
    text = str(Invitation.create("Driftwood", world.network, {CatalogueUri.parse(link): "Harbour"}))
    newcomers, confirmed = [SimulatedDaemon(world, tmp_path / f"{n}", joined=False) for n in range(12)], []
    for number, newcomer in enumerate(newcomers):
        newcomer.machine.job_seconds = 0.05
        answers = []
        newcomer.client.host.spawn(
            newcomer.api.handle_request("join", {"text": text}), partial(note, answers)
        )
        world.sim.run(0.01 * 1.8**number)
        newcomer.start()
        confirmed.append(bool(answers))
        followed = newcomer.client.choices.catalogues
        assert (newcomer.client.network, [*followed]) in [(world.network, [link])] + [(None, [])] * (
            not answers
        )
        if not answers:
            newcomer.call("join", text=text)
        if number % 6 == 3:
            world.relays[number].kill()
    assert any(confirmed) and not all(confirmed)
    world.sim.run(120)
    assert all(newcomer.call("search") == archive.call("search") for newcomer in newcomers)
    assert archive.call("search")["matches"] == len(sample_archive.DESCRIPTIONS)
