"""Manifests written by hand, as an attacker would, and not by our own encoder."""

import tracemalloc

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from lanternfish.manifest import PIECE_SIZE, BadManifest, Manifest, ManifestFile, ShareUri, encoding, shown


def bencode(value) -> bytes:
    if isinstance(value, int):
        return b"i%de" % value
    if isinstance(value, list):
        return b"l" + b"".join(map(bencode, value)) + b"e"
    if isinstance(value, dict):
        return b"d" + b"".join(bencode(key) + bencode(item) for key, item in value.items()) + b"e"
    text = value.encode() if isinstance(value, str) else value
    return b"%d:%s" % (len(text), text)


def file(length=1, **more):
    return {"": dict(sorted({"length": length, "pieces root": bytes(32), **more}.items()))}


def info(tree, name="maps", **more) -> bytes:
    fields = {"file tree": tree, "meta version": 2, "name": name, "piece length": PIECE_SIZE, **more}
    return bencode(dict(sorted(fields.items())))


def nested(depth, name="d"):
    return {name: nested(depth - 1, name) if depth > 1 else file()}


def parse(encoded: bytes) -> Manifest:
    return Manifest.parse(encoded, ShareUri.for_manifest(encoded))


BAD_NAMES = [
    *[
        "",
        ".",
        "..",
        "...",
        ".. ",
        " ",
        ".\u200c.",
        "../up",
        "/etc/passwd",
        "a/b",
        "..\\up",
        "C:",
        "c:boot.ini",
    ],
    *["CON", "nul.txt", "Com1.tar.gz", "lpt9 .x", "aux:", "CONOUT$"],
    *["a\0b", "two\nlines", "\x1b]0;title\x07", "\x9b2J", "\u202egpj.exe", b"\xff", b"\xc0\xaf", "é" * 128],
]

HOSTILE = {
    "symbolic link": info({"a": {"": {"attr": "l", "length": 0, "symlink path": ["..", "x"]}}}),
    "attributes": info({"a": file(attr="x")}),
    "both a file and a folder": info({"a": file() | {"b": file()}}),
    "no files": info({}),
    "empty folder": info({"a": {}}),
    "a file as the tree": info(file()),
    "out of order": info({"b": file(), "a": file()}),
    "twice": info({"a": file(), "b": file()}).replace(b"1:b", b"1:a"),
    "case": info({"README": file(), "readme": file()}),
    "case of a folder": info({"A": {"x": file()}, "a": {"y": file()}}),
    "composed and decomposed": info({"e\u0301": file(), "é": file()}),
    "dotless i": info({"I": file(), "\u0131": file()}),
    "trailing dot": info({"a": file(), "a.": file()}),
    "too deep": info(nested(encoding.MAX_PATH_DEPTH + 1)),
    "deeper than the stack": b"d9:file tree" + b"d1:a" * 100_000,
    "path too long": info(nested(9, "n" * 255)),
    "negative size": info({"a": file(-1)}),
    "absurd size": info({"a": file(2**62)}),
    "absurd sum": info({"a": file(2**37), "b": file(2**37 + 1)}),
    "endless digits": info({"a": file(7)}).replace(b"i7e", b"i" + b"9" * 100_000 + b"e"),
    "leading zero": info({"a": file(7)}).replace(b"i7e", b"i07e"),
    "root of an empty file": info({"a": file(0)}),
    "short root": info({"a": file(**{"pieces root": bytes(31)})}),
    "other piece length": info({"a": file()}, **{"piece length": 2**30}),
    "unknown key": info({"a": file()}, private=1),
    "needless mark": info({"a": file()}, folder=1),
    "trailing bytes": info({"a": file()}) + b"x",
    "hidden name": info({"authorized_keys": file()}, name=".ssh"),
}


def test_the_harmless_neighbours_of_these_are_accepted():
    tree = {".hidden": file(), "Notes: who? etc.": file(2**37), "console": file()} | nested(32)
    assert len(parse(info(tree)).files) == 4


@pytest.mark.parametrize("name", BAD_NAMES, ids=ascii)
def test_a_bad_name_is_refused_wherever_it_is_and_never_printed_raw(name):
    for encoded in info({name: file()}), info({name: {"a": file()}}), info({"a": file()}, name=name):
        with pytest.raises(BadManifest) as refusal:
            parse(encoded)
        assert str(refusal.value) == shown(refusal.value)


@pytest.mark.parametrize("case", HOSTILE)
def test_refused(case):
    with pytest.raises(BadManifest):
        parse(HOSTILE[case])


def test_folders_count_towards_the_limit_on_entries(monkeypatch):
    monkeypatch.setattr(encoding, "MAX_MANIFEST_ENTRIES", 4)
    parse(info(nested(4)))
    with pytest.raises(BadManifest):
        parse(info(nested(5)))


def test_another_collections_manifest_is_refused():
    with pytest.raises(BadManifest):
        Manifest.parse(info({"a": file()}), ShareUri.for_manifest(info({"b": file()})))


def test_a_folder_that_holds_only_its_namesake_stays_a_folder():
    files = [ManifestFile(("a",), 1, bytes(32))]
    assert Manifest.build("a", files, is_folder=True).is_folder
    assert not Manifest.build("a", files, is_folder=False).is_folder


@settings(max_examples=500, deadline=None, database=None)
@given(st.integers(0, 200), st.integers(0, 4), st.binary(max_size=4))
def test_whatever_is_accepted_has_only_that_encoding(at, cut, insert):
    good = info({"a": {"b": file(PIECE_SIZE + 1), "c": {"": {"length": 0}}}, "d": file()})
    try:
        manifest = parse(good[:at] + insert + good[at + cut :])
    except BadManifest:
        return
    assert encoding.encode_manifest(manifest.name, manifest.files, manifest.is_folder) == manifest.encoded


def crowd(count: int, folders: tuple[str, ...], name: str) -> bytes:
    files = (ManifestFile((*folders, f"{n:06}{name}"), 1000, n.to_bytes(32)) for n in range(count))
    return encoding.encode_manifest("maps", files, True)


def test_many_files_cannot_share_a_very_long_path():
    with pytest.raises(BadManifest, match="paths is too large"):
        parse(crowd(13_000, ("n" * 250,) * 8, ""))


@pytest.mark.slow
def test_a_hundred_thousand_files_with_long_names_in_deep_folders_are_accepted():
    assert len(parse(crowd(100_000, ("a folder's name",) * 6, "n" * 70)).files) == 100_000


@pytest.mark.slow
@pytest.mark.parametrize(
    ("count", "depth", "letters"), [(149_900, 14, 25), (84_000, 32, 0), (51_000, 1, 245)]
)
def test_the_heaviest_manifests_weigh_little(count, depth, letters):
    """One character beyond the basic plane makes Python keep four bytes for every letter of a name."""
    encoded = crowd(count, ("d",) * (depth - 1), "\N{FISH}" + "n" * letters)
    tracemalloc.start()
    manifest = parse(encoded)
    kept, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    print(f"{len(manifest.encoded) >> 20} MiB encoded, {kept >> 20} parsed, {peak >> 20} meanwhile")
    assert kept < 85 << 20 and peak < 110 << 20
