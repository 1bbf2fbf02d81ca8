"""An export comes back from a spreadsheet program unchanged, and no row lands on another collection."""

import csv
import io
import shutil
import subprocess

import pytest

from lanternfish.library.cells import protected, unprotected
from lanternfish.runtime import Refused
from tests.client.test_moved_collections import entries, publish, renumber, terms, top  # noqa: F401
from tests.store.rig import put

# ruff: noqa: F811

AT_RISK = [
    "=== Box 1 ===",
    "+44 20",
    "-1",
    "@home",
    "3/4/1921",
    "000123",
    "1998.10",
    "1e5",
    "March 1921",
    "true",
]
AT_RISK += ["12:30", "5 pm", "50%", "$5", "(12)", "9780140449136", "1921-03-04T10:00", "1921年3月4日", "'007"]
SAFE = ["1974", "Box 1", "CC0", "c. 1920-1935", "'68 riots", "'Tis a pity", "One; two", 'A "quoted", text']


@pytest.mark.parametrize("text", AT_RISK + SAFE)
def test_only_text_that_a_spreadsheet_would_change_is_protected(text):
    assert protected(text) == "'" * (text in AT_RISK) + text
    assert unprotected(protected(text)) == text


@pytest.mark.parametrize("program", [None, pytest.param("soffice", marks=pytest.mark.slow)])
def test_an_export_is_imported_unchanged(owner, tmp_path, program):
    top = put(owner.folder / "holdings", {f"1998.{n}0/a": b"%d" % n for n in range(len(AT_RISK + SAFE))})
    typed = {str(top / f"1998.{n}0"): {"date": text} for n, text in enumerate(AT_RISK + SAFE)}
    put(top, {"1998.1/a": b"a", "letters /a": b"b", "letters/cover.jpg": b"no picture"})
    publish(owner, top, descriptions=typed)
    before, text = entries(owner), owner.call("export")
    assert not any(cell.startswith(("=", "+", "@")) for row in csv.reader(io.StringIO(text)) for cell in row)
    if program:
        if not shutil.which(program):
            pytest.skip("LibreOffice is not installed")
        (sheet := tmp_path / "sheet.csv").write_bytes(text.encode())
        as_csv = "--infilter=CSV:44/59,34,76", "--convert-to", "csv:Text - txt - csv (StarCalc):44,34,76"
        profile = f"-env:UserInstallation={(tmp_path / 'office').as_uri()}"
        subprocess.run(
            [program, profile, "--headless", *as_csv, "--outdir", tmp_path / "out", sheet], check=True
        )
        text = (tmp_path / "out" / sheet.name).read_text("utf-8")
    publish(owner, top, csv=text)
    assert entries(owner) == before


def test_an_unedited_cell_goes_on_following_the_collections_own_files(owner):
    def bag_info(title, rights):
        text = f"Title: {title}\nRights: {rights}\nCreator: {title}'s author\nDate: 3/4/1921\n"
        return put(owner.folder / "holdings", {"maps/bag-info.txt": text.encode(), "maps/a": b"a"})

    def published():
        [row] = csv.DictReader(io.StringIO(owner.call("export")))
        return row["title"], row["rights"], row["creator"], row["language"]

    top = bag_info("Maps", "CC0")
    publish(owner, top, descriptions={str(top / "maps"): {"language": "en"}})
    sheet = owner.call("export").replace("Maps's author", "Survey Office")
    publish(owner, top, csv=sheet)
    bag_info("Charts", "All rights reserved")
    for again in None, sheet, sheet:
        publish(owner, top, csv=again, add=[str(top / "maps/bag-info.txt")])
        assert published() == ("Charts", "All rights reserved", "Survey Office", "en")


def test_an_exported_row_does_not_land_on_the_collection_that_has_taken_its_folders_name(owner, top):
    heading, _, maps = owner.call("export").splitlines(keepends=True)
    owner.call("move", **renumber(top))
    for method in "preview_edition", "publish":
        with pytest.raises(Refused, match="Line 2: the folder is 'box-2', but the lasting_link"):
            owner.call(method, **terms(top), csv=heading + maps)
    corrected = heading + maps.replace("box-2", "box-3", 1)
    owner.agree("publish", **terms(top), csv=corrected)
    assert publish(owner, top) == {"box-1": "Restricted", "box-2": "Public domain"}
