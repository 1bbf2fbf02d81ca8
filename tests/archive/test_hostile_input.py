"""A stranger's catalogue or bag is limited once, when it is decoded."""

import bz2
import contextlib
import json
import sqlite3
import subprocess
import sys
import tracemalloc

import pytest

from lanternfish.archive import bags, catalogue
from lanternfish.archive.catalogue import Catalogue
from lanternfish.archive.dublin_core import MAX_DESCRIPTION_CHARACTERS
from lanternfish.archive.publisher import sign_edition
from lanternfish.library.keys import load_or_create_signer
from lanternfish.library.library import Library
from lanternfish.library.subscriptions import SubscriptionTable
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home
from lanternfish.store import StoreError
from lanternfish.wire import Malformed
from tests.store.rig import put

LINK = str(ShareUri(bytes(32), 100))
DECLARATION = "BagIt-Version: 1.0\nTag-File-Character-Encoding: {}\n"


def document(count=1, title="", **fields):
    entries = [{"name": "poems", "link": LINK, "files": 1, "bytes": 1} | fields] * count
    whole = {"title": title, "publisher": title, "collections": entries}
    return json.dumps(whole, ensure_ascii=False, separators=",:").encode()


def test_millions_of_tiny_strings_are_refused_before_they_take_memory():
    hostile = document(about={"subject": ["\u0100"] * 3_300_000})
    tracemalloc.start()
    try:
        with pytest.raises(Malformed):
            Catalogue.decode(hostile)
        assert tracemalloc.get_traced_memory()[1] < len(hostile)
    finally:
        tracemalloc.stop()


def test_no_text_outlasts_decoding_at_more_than_its_limit():
    long = "\u0635\u0627 a" * 100_000
    fields = {"name": long, "description": long, "names": [long] * 3, "link": LINK + " " * 100_000}
    decoded = Catalogue.decode(document(title=long, about={"creator": long, "subject": [long]}, **fields))
    [item] = decoded.collections
    texts = decoded.title, decoded.publisher, item.name, item.link, *item.names, item.about.creator
    assert max(map(len, [*texts, *item.about.subject])) <= catalogue.MAX_FILE_NAME_CHARACTERS
    assert item.description == long[:MAX_DESCRIPTION_CHARACTERS]
    assert Catalogue.decode(decoded.encode()) == decoded


def test_names_and_subjects_are_limited_over_the_whole_catalogue(monkeypatch):
    monkeypatch.setattr(catalogue, "MAX_FILE_NAMES_BYTES", 900)
    monkeypatch.setattr(catalogue, "MAX_SUBJECTS", 50)
    items = Catalogue.decode(document(20, names=["a"] * 30, about={"subject": ["s"] * 30})).collections
    assert sum(len(item.names) for item in items) == 100
    assert sum(len(item.about.subject or ()) for item in items) == 50


@pytest.mark.parametrize(
    "files",
    [
        {"bagit.txt": DECLARATION.format("bz2").encode(), "bag-info.txt": bz2.compress(bytes(10**6))},
        {"bagit.txt": DECLARATION.format("punycode").encode()},
        {"bagit.txt": DECLARATION.format("\n bz2").encode()},
        {"bagit.txt": (DECLARATION.format("UTF-8") + DECLARATION.format("zlib")).encode()},
        {"bag-info.txt": bytes(5 << 20)},
        {"bagit.txt": (DECLARATION.format("UTF-8") + "\u0100\n" * 100_000).encode()},
        {"manifest-md5.txt": b"\n" * 1_000_000},
        {"fetch.txt": b"\n" * 1_000_000},
        {"manifest-md5.txt": b"0 " + b"a/" * 100_000},
        {"manifest-md5.txt": b"".join(b"0 %d\n" % n for n in range(10_000))},
        {"tagmanifest-md5.txt": "0 a\u2028".encode() * 1500},
        {"tagmanifest-md5.txt": b"0 ../gift of mine/diary\n"},
    ],
)
def test_a_bag_that_would_be_costly_to_parse_is_refused_in_little_memory(tmp_path, files):
    gift = put(tmp_path / "gift", {"bagit.txt": DECLARATION.format("UTF-8").encode(), "data/a": b"a"} | files)
    peaks = []
    # Any new path may make Python copy its table of interned strings, which takes megabytes, but not twice.
    for _ in range(2):
        tracemalloc.start()
        try:
            with pytest.raises(StoreError, match="not a valid bag"):
                bags.validate_bag(gift)
            peaks.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
    assert min(peaks) < 500_000


@pytest.mark.parametrize("encoding", ["UTF-8", "UTF-16", "ISO-8859-1", "windows-1252", "macintosh", "latin1"])
def test_a_bag_in_any_usual_character_set_is_valid(tmp_path, encoding):
    listing = "0cc175b9c0f1b6a831c399e269772661  data/caf\xe9\n"
    files = {"bagit.txt": DECLARATION.format(encoding).encode(), "manifest-md5.txt": listing.encode(encoding)}
    bags.validate_bag(put(tmp_path / "gift", files | {"data/caf\xe9": b"a"}))


@pytest.mark.parametrize("ending", ["\n\n", "\r\r\n"])
def test_a_large_bag_may_have_blank_lines_and_long_urls(tmp_path, ending):
    names = [f"data/{n}" for n in range(20)]
    lists = {
        "bagit.txt": DECLARATION.format("UTF-8"),
        "manifest-md5.txt": "".join(f"0cc175b9c0f1b6a831c399e269772661  {name}{ending}" for name in names),
        "fetch.txt": "".join(f"https://example.org/?signature={'s' * 900} 1 {name}\n" for name in names),
    }
    files = {name: text.encode() for name, text in lists.items()} | dict.fromkeys(names, b"a")
    bags.validate_bag(put(tmp_path / "gift", files))


def test_a_description_with_a_million_blank_lines_is_read():
    # A regular expression holds the interpreter's lock, so only another process can be stopped in time. This
    # takes a fraction of a second, and would take hours if the time grew with the square of the length.
    program = (
        "from lanternfish.archive import bags\n"
        "text = b'Title: Sea' + b'\\n' * 1_000_000 + b' songs\\r\\n\\r\\nDate: 1920'\n"
        "about = bags.read_bag_metadata(lambda name, limit: text if name == bags.BAG_INFO_FILE else b'')\n"
        "assert (about.title, about.date) == ('Sea songs', '1920')"
    )
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


def test_the_users_of_a_stored_edition_share_one_copy(tmp_path):
    library = Library(Home(tmp_path))
    signer, table = load_or_create_signer(library.home), SubscriptionTable(library.database)
    decoded = Catalogue.decode(content := document())
    table.store_if_newer(sign_edition(signer, content, None, 1e9), decoded)
    assert table.get(signer.uri).catalogue is decoded


def test_a_refused_catalogue_in_an_old_home_costs_no_subscription(tmp_path):
    documents = document(about={"subject": ["a"] * (catalogue.MAX_CATALOGUE_VALUES + 1)}), document()
    signers = [load_or_create_signer(Home(tmp_path / name)) for name in ("stranger", "archive")]
    (home := tmp_path / "reader").mkdir()
    with contextlib.closing(sqlite3.connect(home / "catalogues.db")) as old, old:
        old.execute("CREATE TABLE catalogues (key, pointer, held, document)")
        for signer, content in zip(signers, documents, strict=True):
            pointer = sign_edition(signer, content, None, 1e9)
            row = pointer.key, pointer.encode(), pointer.version, content
            old.execute("INSERT INTO catalogues VALUES (?, ?, ?, ?)", row)
    table = SubscriptionTable(Library(Home(home)).database)
    followed = [table.get(signer.uri) for signer in signers]
    assert [one and one.has_newest_edition for one in followed] == [False, True]


def test_an_edition_that_could_not_be_read_back_is_refused_rather_than_stored(monkeypatch):
    stored = Catalogue.decode(content := document(names=["a"] * 10)).encode()
    monkeypatch.setattr(catalogue, "MAX_CATALOGUE_VALUES", stored.count(b","))
    assert Catalogue.decode(content) == Catalogue.decode(stored)
    monkeypatch.setattr(catalogue, "MAX_CATALOGUE_VALUES", content.count(b","))
    with pytest.raises(Malformed, match="too many values"):
        Catalogue.decode(content)


def test_an_old_homes_edition_keeps_its_signed_bytes_although_decoding_cuts_it(tmp_path):
    content = Catalogue("A long title " * 30, "", ()).encode()
    pointer = sign_edition(signer := load_or_create_signer(Home(tmp_path / "keys")), content, None, 1e9)
    (home := tmp_path / "archive").mkdir()
    with contextlib.closing(sqlite3.connect(home / "catalogues.db")) as old, old:
        old.execute("CREATE TABLE catalogues (key, pointer, held, document)")
        row = pointer.key, pointer.encode(), pointer.version, content
        old.execute("INSERT INTO catalogues VALUES (?, ?, ?, ?)", row)
    database = Library(Home(home)).database
    assert database.load_document(database.read_snapshot().catalogues[str(signer.uri)].document) == content
