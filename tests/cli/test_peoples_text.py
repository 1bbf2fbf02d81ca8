"""Tests text as people save and send it: files from Windows, and links that have been through a letter."""

import io
import json
import os
import sys
import textwrap
import zipfile

import pytest
from click.testing import CliRunner

from lanternfish.archive.pointer import CatalogueUri
from lanternfish.cli.catalogue import CATALOGUE_LINK_PARAM_TYPE, catalogue
from lanternfish.cli.options import SHARE_LINK_PARAM_TYPE, read_link_argument
from lanternfish.cli.preservation import verify
from lanternfish.library.joining import open_invitation
from lanternfish.library.validation import normalise_catalogue_link, normalise_share_link
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused
from lanternfish.runtime.network_file import load_network_file
from tests.archive.test_invitations import INVITATION
from tests.store.rig import put

LINK, CATALOGUE = ShareUri.for_manifest(b"maps"), CatalogueUri(bytes(range(32)))
MARKED = ["utf-8-sig", "utf-16-le", "utf-16-be"]
LETTERS = [
    lambda link: f"<{link}>",
    lambda link: f"Dear Zoë, open this in Lanternfish: “{link}”, and enjoy it.",
    lambda link: "Here it is:\r\n> " + "\r\n> ".join(textwrap.wrap(link, 30)) + "\r\n> Regards",
    lambda link: "-\n".join(textwrap.wrap(link.upper(), 8)),
    lambda link: f"[{link}]({link}).",
]


def from_windows(text, encoding):
    return (text if encoding == "utf-8-sig" else "\ufeff" + text).replace("\n", "\r\n").encode(encoding)


@pytest.mark.parametrize("letter", LETTERS)
def test_every_kind_of_link_is_found_in_a_letter(letter):
    assert normalise_share_link(letter(str(LINK))) == str(LINK)
    assert normalise_catalogue_link(letter(str(CATALOGUE))) == str(CATALOGUE)
    assert SHARE_LINK_PARAM_TYPE.convert(letter(str(LINK)), None, None).collection == LINK
    assert CATALOGUE_LINK_PARAM_TYPE.convert(letter(str(CATALOGUE)), None, None) == CATALOGUE
    assert open_invitation(letter(str(INVITATION))) == INVITATION


@pytest.mark.parametrize(
    ("text", "fault"),
    [
        (f"{str(LINK)[:-1]} and so on", "cut short"),
        (f"{LINK} or {ShareUri.for_manifest(b'other')}", "several different links"),
        (f"See {CATALOGUE}", "right kind"),
        (f"{LINK} " * 1000, "too long"),
    ],
    ids=["cut", "two", "kind", "long"],
)
def test_no_link_is_guessed(text, fault):
    with pytest.raises(Refused, match=fault):
        normalise_share_link(text)


def test_a_link_in_a_signed_document_must_still_be_bare():
    with pytest.raises(ValueError, match="right kind"):
        ShareUri.parse(f"<{LINK}>")


@pytest.mark.parametrize("encoding", MARKED)
def test_a_letter_is_read_from_stdin(monkeypatch, encoding):
    letter = io.BytesIO(from_windows(LETTERS[2](str(LINK)), encoding))
    monkeypatch.setattr(sys, "stdin", io.TextIOWrapper(letter))
    assert SHARE_LINK_PARAM_TYPE.convert("-", None, None).collection == LINK


@pytest.mark.parametrize("link", [LINK, CATALOGUE, INVITATION], ids=["share", "catalogue", "invitation"])
def test_a_bare_link_is_taken_from_a_pipe_that_stays_open(monkeypatch, link):
    reading, writing = os.pipe()
    with open(reading) as stdin, open(writing, "w") as program:
        print(link, file=program, flush=True)
        monkeypatch.setattr(sys, "stdin", stdin)
        assert read_link_argument("-") == str(link)


@pytest.mark.parametrize("encoding", MARKED)
def test_an_invitation_and_a_network_file_from_windows_are_read(tmp_path, encoding):
    texts = {"invitation": INVITATION.to_file_text(), "network": INVITATION.network.to_toml()}
    put(tmp_path, {name: from_windows(text, encoding) for name, text in texts.items()})
    assert open_invitation(tmp_path / "invitation") == INVITATION
    assert load_network_file(Home(tmp_path / "home"), tmp_path / "network") == INVITATION.network


def with_settings(tmp_path, content):
    put(tmp_path, {"home/settings.toml": content, "maps/a": b"a"})
    return CliRunner().invoke(verify, [str(tmp_path / "maps"), "--home", str(tmp_path / "home")])


@pytest.mark.parametrize("encoding", MARKED)
def test_settings_from_windows_are_read(tmp_path, encoding):
    assert "not a rate" in with_settings(tmp_path, from_windows('upload-limit = "x"\n', encoding)).output
    assert with_settings(tmp_path, from_windows('upload-limit = "2Mbit"\n', encoding)).exit_code == 0


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16-le"])
def test_settings_in_an_unmarked_encoding_are_refused_by_name(tmp_path, encoding):
    done = with_settings(tmp_path, "# Réglages\n".encode(encoding))
    assert "settings.toml is not text in UTF-8" in str(done.exception)


def previewed(tmp_path, table):
    put(tmp_path, {"maps/a": b"a"})
    words = ["publish", tmp_path / "maps", "--title", "T", "--csv", table, "--preview", "--json"]
    return CliRunner().invoke(catalogue, [*map(str, words), "--home", str(tmp_path / "home")])


@pytest.mark.parametrize("encoding", MARKED)
def test_a_spreadsheet_from_windows_is_read(tmp_path, encoding):
    (table := tmp_path / "table.csv").write_bytes(from_windows("folder;title\nmaps;Łódź\n", encoding))
    assert json.loads(previewed(tmp_path, table).stdout)["collections"][0]["about"] == {"title": "Łódź"}


def test_a_workbook_or_a_code_page_is_refused_by_name(tmp_path):
    with zipfile.ZipFile(tmp_path / "table.xlsx", "w", zipfile.ZIP_DEFLATED) as workbook:
        workbook.writestr("xl/workbook.xml", "<workbook/>")
    (tmp_path / "table.csv").write_bytes("folder;title\nmaps;Łódź\n".encode("cp1250"))
    for table in tmp_path / "table.xlsx", tmp_path / "table.csv":
        assert str(previewed(tmp_path, table).exception).startswith(f"{table} is not a CSV file in UTF-8.")
