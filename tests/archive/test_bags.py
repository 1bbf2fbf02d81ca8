"""Tests that bags are held to RFC 8493 wherever they lie. The `bagit` library gives a second opinion."""

import errno
import hashlib
import os

import bagit
import pytest
from click.testing import CliRunner

from lanternfish.archive import bags
from lanternfish.archive.bag_export import export_as_bag
from lanternfish.cli.preservation import verify
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.library import Library
from lanternfish.library.requests import FixityCheckOptions
from lanternfish.runtime import Home
from lanternfish.store import FileSelectionRules, LocalCollection, SharedPath, StoreError
from tests.store.rig import contents, put, rot

DECLARATION = "BagIt-Version: {}\nTag-File-Character-Encoding: UTF-8\n"
PAYLOAD = {"tape": b"side A", "notes/index": b"one tape"}


def listing(files, algorithm="sha256"):
    lines = (f"{hashlib.new(algorithm, content).hexdigest()}  {name}\n" for name, content in files.items())
    return "".join(lines).encode()


def make_bag(path, payload=PAYLOAD, version="1.0"):
    files = {f"data/{name}": content for name, content in payload.items()}
    manifests = {f"manifest-{one}.txt": listing(files, one) for one in ("md5", "sha256")}
    return put(path, files | manifests | {"bagit.txt": DECLARATION.format(version).encode()})


@pytest.fixture
def cache(tmp_path):
    (cache := tmp_path / "cache").mkdir()
    return cache


@pytest.fixture
def shelf(tmp_path):
    make_bag(tmp_path / "shelf/1974/first")
    make_bag(tmp_path / "shelf/second", {"reel": b"film"})
    return tmp_path / "shelf"


def share(path, cache, **rules):
    return bags.open_shared_path_validating_bag(path, cache, FileSelectionRules(**rules)).manifest.uri


def export(folder):
    manifest = SharedPath.open(folder).manifest
    export_as_bag(LocalCollection(folder, manifest, range(len(manifest.files))), folder.with_name("bag"))
    return folder.with_name("bag")


@pytest.mark.parametrize("checked", ["", "1974/first"])
@pytest.mark.parametrize("accept", [False, True])
def test_a_corrupt_bag_never_enters_an_inventory(shelf, tmp_path, checked, accept):
    def check(**options):
        return FixityCheck(library, shelf / checked, FixityCheckOptions(**options)).verify_and_log()

    library = Library(Home(tmp_path / "home"))
    rot(tape := shelf / "1974/first/data/tape")
    for _ in range(2):
        with pytest.raises(StoreError, match=r"first is not a valid bag.*data/tape"):
            check(accept=accept)
    assert not library.database.read_snapshot().paths
    tape.write_bytes(PAYLOAD["tape"])
    assert check()["intact"] is None and check()["intact"]


@pytest.mark.parametrize("spoil", [rot, os.unlink, lambda tape: tape.with_name("stray").touch()])
def test_a_shelf_with_an_invalid_bag_is_shared_only_without_that_bag(shelf, cache, spoil):
    spoil(shelf / "1974/first/data/tape")
    with pytest.raises(StoreError, match="first is not a valid bag"):
        share(shelf, cache)
    assert share(shelf, cache, exclude=("first",))


@pytest.mark.parametrize("pattern", ["tape", "notes", "data", "manifest-md5.txt", "bagit.txt"])
def test_an_inner_bag_is_not_shared_in_part(shelf, cache, pattern):
    share(shelf, cache)
    with pytest.raises(StoreError, match=f"first is a bag, and would not be valid without .*{pattern}"):
        share(shelf, cache, exclude=(pattern,))


def test_an_inner_bag_is_shared_with_the_hidden_files_that_it_lists(shelf, cache):
    make_bag(shelf / "third", {".index": b"1", "map": b"2"})
    with pytest.raises(StoreError, match=r"without data/\.index"):
        share(shelf, cache)
    assert share(shelf, cache, hidden=True) == SharedPath.open(shelf).manifest.uri


def test_whole_bags_keep_their_link_despite_litter_that_is_left_out(shelf, cache):
    put(shelf, {"notes/bagit.txt": b"How to make a bag"})
    link = SharedPath.open(shelf).manifest.uri
    put(shelf, {"second/data/.DS_Store": b"icons"})
    assert share(shelf, cache) == link
    with pytest.raises(StoreError, match=r"data/\.DS_Store is in no manifest"):
        share(shelf, cache, hidden=True)


def test_a_bags_payload_is_opaque(tmp_path, cache):
    rot(make_bag(tmp_path / "outer/as received") / "data/tape")
    bagit.make_bag(str(tmp_path / "outer"))
    assert share(tmp_path / "outer", cache)


def test_only_a_changed_bag_is_read_again(shelf, cache):
    share(shelf, cache)
    rot(shelf / "1974/first/data/tape")  # The link's own hashes hold this back.
    make_bag(shelf / "third")
    assert share(shelf, cache)
    (shelf / "second/data/reel").write_bytes(b"other film")
    with pytest.raises(StoreError, match="second is not a valid bag"):
        share(shelf, cache)


TAPE = {"data/tape": PAYLOAD["tape"]}
WHOLE = {f"data/{name}": content for name, content in PAYLOAD.items()}


@pytest.mark.parametrize(
    ("files", "fault", "is_fault_in_drafts"),
    [
        ({"manifest-sha256.txt": listing(TAPE)}, "does not list data/notes/index", False),
        ({"manifest-sha256.txt": listing(WHOLE) + listing(TAPE)}, "twice", False),
        ({"manifest-sha256.txt": listing(WHOLE | {"x": b""}), "x": b""}, "must not list x", False),
        ({"tagmanifest-sha256.txt": listing({"x": b""}), "x": b""}, "does not list manifest-", False),
        ({"bagit.txt": DECLARATION.replace(":", " :").encode()}, "exactly two lines", False),
        ({"bagit.txt": DECLARATION.encode("utf-8-sig")}, "exactly two lines", True),
        ({"bagit.txt": DECLARATION.encode() + b"Extra: line\n"}, "exactly two lines", True),
        ({"manifest-sha256.txt": listing(WHOLE) + b"nonsense\n"}, "line 3 of manifest-sha256", True),
        ({"bag-info.txt": b"Payload-Oxum: 14.3\n"}, "should be 14.2", True),
        ({"bag-info.txt": b"Title: M\xe9moires\n"}, "bag-info.txt is not in utf-8", True),
        ({"fetch.txt": b"https://example.org/a - ../a\n"}, "fetch.txt", True),
    ],
)
@pytest.mark.parametrize("version", ["1.0", "0.97"])
def test_each_version_has_its_own_rules(tmp_path, files, fault, is_fault_in_drafts, version):
    bag = make_bag(tmp_path / "bag", version=version)
    put(bag, {name: content.replace(b"{}", version.encode()) for name, content in files.items()})
    if version == "1.0" or is_fault_in_drafts:
        with pytest.raises(StoreError, match=fault):
            bags.validate_bag(bag)
    else:
        assert ("data", "tape") in bags.validate_bag(bag)


@pytest.mark.parametrize(
    ("name", "listed"),
    [("Minutes 1974 ", "Minutes 1974 "), ("saved%0Apage", "saved%250Apage")],
)
def test_an_unusual_name_is_written_and_read_as_the_rfc_says(tmp_path, cache, name, listed):
    bag = export(put(tmp_path / "papers", {name: b"1"}))
    assert (bag / "bagit.txt").read_text() == DECLARATION.format("1.0")
    assert (bag / "manifest-sha256.txt").read_bytes() == listing({f"data/{listed}": b"1"})
    assert share(bag, cache)


def test_a_bag_is_made_on_a_drive_without_permissions(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.EPERM, "Operation not permitted")

    folder = put(tmp_path / "papers", PAYLOAD)
    monkeypatch.setattr(os, "chmod", refuse)
    assert bagit.Bag(str(bag := export(folder))).is_valid()
    assert contents(bag / "data") == PAYLOAD


def described(files):
    return bags.read_bag_metadata(lambda name, most: files.get(name, b"")).specified_elements()


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_description_from_notepad_is_read(encoding):
    text = "Title: Mémoires du quai\r\nDC-Rights: CC0\r\n"
    assert described({"bag-info.txt": text.encode(encoding)}) == {
        "title": "Mémoires du quai",
        "rights": "CC0",
    }


def test_a_description_in_a_code_page_is_read_only_if_its_bag_declares_that():
    files = {"bag-info.txt": "Title: Łódź\n".encode("cp1250")}
    with pytest.raises(ValueError, match=r"bag-info\.txt is not text in UTF-8"):
        described(files)
    declaration = DECLARATION.format("1.0").replace("UTF-8", "windows-1250")
    assert described(files | {"bagit.txt": declaration.encode()}) == {"title": "Łódź"}


def test_a_corrupt_bag_that_an_earlier_release_recorded_is_not_called_intact(shelf, tmp_path, monkeypatch):
    def check():
        return CliRunner().invoke(verify, [str(shelf), "--home", str(tmp_path / "home")])

    rot(shelf / "second/data/reel")
    with monkeypatch.context() as earlier:
        earlier.setattr(bags, "_bags_among", lambda root, folders: [])
        assert check().exit_code == 0
    assert (done := check()).exit_code and "second is not a valid bag" in done.output
