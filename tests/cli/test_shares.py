"""What happens to a link when its folder changes, on real processes."""

import pytest

from tests.store.rig import put, rot

FILES = {"one": b"a first letter", "two": b"a second"}


@pytest.mark.parametrize("with_daemon", [False, True])
def test_a_link_survives_an_added_file_and_a_restart(reader, archivist, with_daemon):
    folder = put(archivist.folder / "letters", files := FILES | {"three": bytes([with_daemon])})
    if with_daemon:
        running, link = archivist.daemon(), archivist.ask("share", folder)["link"]
    else:
        link = (running := archivist.start("share", folder)).wait_for("sharing")["link"]
    running.kill()
    (folder / ".DS_Store").write_bytes(b"icons")
    again = archivist.daemon() if with_daemon else archivist.start("share", folder)
    reader.ask("get", link)
    assert reader.has("letters") == files
    again.wait_for("sharing")
    assert len(again.said("sharing")) == 1


def test_an_edit_is_reported_and_undoing_it_lets_readers_finish(reader, archivist):
    folder = put(archivist.folder / "drafts", FILES)
    archivist.daemon()
    link = archivist.ask("share", folder)["link"]
    (folder / "two").write_bytes(b"second thoughts")
    getting = reader.start("get", link, "--to", reader.folder)
    archivist.transfer(link=link, notice=bool, verified_bytes=len(FILES["one"]))
    listing = archivist.run("list").stdout
    assert "two has changed" in listing
    assert f"lanternfish share {folder}" in listing
    assert "damaged two" in archivist.run("verify", folder, "--no-repair").stdout
    put(folder, FILES)
    getting.wait_for("saved")
    archivist.transfer(link=link, notice=None)


def test_a_first_check_claims_nothing_and_accepting_changes_nothing(newcomer):
    folder = put(newcomer.folder / "letters", FILES)
    assert newcomer.ask("verify", folder)["intact"] is None
    assert newcomer.ask("verify", folder)["intact"] is True
    rot(folder / "one")
    before, done = newcomer.has("letters"), newcomer.run("verify", folder, "--accept")
    assert done.returncode
    assert "usually means corruption" in done.stdout
    assert newcomer.has("letters") == before


def test_an_earlier_link_can_also_be_shared_in_its_own_right(reader, archivist):
    folder, copy = (put(archivist.folder / place / "notes", FILES) for place in ("here", "there"))
    archivist.daemon()
    link = archivist.ask("share", folder)["link"]
    (folder / "three").write_bytes(b"a third")
    assert archivist.ask("share", folder)["link"] != link
    assert archivist.ask("share", copy)["link"] == link
    archivist.ask("remove", link)
    reader.ask("get", link)
    assert reader.has("notes") == FILES


def test_verify_does_not_undo_an_edit_that_has_been_published(archivist):
    folder = put(archivist.folder / "minutes", FILES)
    archivist.ask("verify", folder)
    archivist.offer("minutes", {"two": b"corrected"})
    assert "leave   two (edited" in archivist.run("verify", folder, "--patience", "1s", "--repair").stdout
    assert (folder / "two").read_bytes() == b"corrected"
    assert archivist.ask("verify", folder, "--accept")["intact"]


def test_beside_a_daemon_a_refused_share_of_two_paths_shares_neither(archivist):
    good, empty = put(archivist.folder / "good", FILES), archivist.folder / "empty"
    empty.mkdir()
    archivist.daemon()
    assert "holds no files" in archivist.refusal("share", good, empty)
    assert archivist.ask("list")["transfers"] == []


def test_a_share_that_is_stopped_before_it_has_a_link_fails(archivist):
    with open(archivist.folder / "scan", "wb") as file:
        file.truncate(2 << 30)
    sharing = archivist.start("share", archivist.folder / "scan")
    sharing.wait_for("reading")
    assert sharing.terminate() == 1


def test_a_wildcard_after_without_publishes_nothing(archivist):
    matches = [put(archivist.folder / "holdings" / name, FILES) for name in ("donors-1", "donors-2")]
    done = archivist.run("catalogue", "publish", "--subfolders", matches[0].parent, "--without", *matches)
    assert done.returncode and "donors-2 would be shared" in done.stderr


def test_an_empty_variable_does_not_publish_the_working_folder(archivist):
    done = archivist.run("catalogue", "publish", "--subfolders", "", "--title", "Harbour", "--preview")
    assert done.returncode and "does not exist" in done.stderr


@pytest.mark.parametrize("command", [["share"], ["catalogue", "publish", "--title", "Letters"]])
def test_a_commands_first_exclusion_asks_nothing_of_a_daemon(archivist, command):
    folder = put(archivist.folder / "letters", FILES | {"names": command[0].encode()})
    archivist.daemon()
    archivist.ask(*command, folder)
    archivist.ask(*command, put(folder, {"new": b"new"}), "--exclude", "names")
    assert "may be private" in archivist.refusal(*command, put(folder, {"newer": b"newer"}))
