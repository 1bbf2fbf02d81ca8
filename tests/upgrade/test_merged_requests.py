"""The requests that an earlier release merged into one download are taken apart, and none is lost."""

import json

import pytest

from lanternfish.library import conversions
from lanternfish.library.library import Library
from lanternfish.runtime import Home
from tests.upgrade.rig import unpack, upgraded_choices


def test_each_round_that_waited_becomes_a_request(tmp_path):
    transfers = upgraded_choices("3331745e", "reader", tmp_path).transfers.values()
    [letters] = [one for one in transfers if one.waiting]
    requests = [letters.request, *(one.request for one in letters.waiting)]
    assert [(one.only, one.files, one.seed) for one in requests] == [
        (["1901.txt"], [], False),
        (["1902*"], [], True),
        (["mistyped"], [], False),
    ]


def converted(transfer, progress=(), **terms):
    transfer = transfer | {"request": {"method": "get", "link": "link", "to": "/room", **terms}}
    tables = dict.fromkeys(["schedules", "paths", "editions", "withheld", "catalogues", "settings"], {})  # noqa: RUF024
    conversions.convert(tables | {"transfers": {"a": transfer}, "resume_data": {"a": dict(progress)}})
    return transfer


def test_a_whole_download_does_not_share_the_fate_of_a_pattern():
    merged = {"round": 2, "patterns_by_round": [[2, "typo"]], "terms_by_round": [[2, "replace"]]}
    transfer = converted(merged, only=["typo"], seed=True, replace="maps")
    requests = [transfer["request"], *(one["request"] for one in transfer["waiting"])]
    assert [(one["only"], one.get("files"), one["seed"], one.get("replace")) for one in requests] == [
        ([], None, True, None),
        (["typo"], [], True, "maps"),
    ]


@pytest.mark.parametrize(("transfer", "progress"), [({"refusal": "typo"}, {}), ({}, {"verified_bytes": 1})])
def test_a_download_that_has_begun_keeps_its_files_and_its_seeding(transfer, progress):
    kept = converted(transfer, progress, files=[1], seed=True)["kept"]
    assert (kept["files"], kept["seed"]) == ([1], True)


def test_a_request_that_was_refused_whole_passes_nothing_on():
    transfer = converted({"refusal": "typo"}, files=[], seed=True, replace="maps")
    assert not (transfer["request"]["seed"] or transfer["request"]["replace"] or "kept" in transfer)


def test_a_download_from_before_the_database_is_taken_apart_too(tmp_path):
    unpack("c5145e2", tmp_path)
    stored = json.loads((path := tmp_path / "reader/home/library.json").read_text())[0]
    del stored["crc"]
    path.write_text(json.dumps([stored | {"only": ["typo"]}]))
    [download] = Library(Home(path.parent), for_daemon=True).database.choices.transfers.values()
    assert (download.request.files, download.request.only) == ([1], [])
    assert [one.request.only for one in download.waiting] == [["typo"]]
