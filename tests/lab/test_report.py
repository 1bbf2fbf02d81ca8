"""The lab's verdict is only worth having if it notices each broken promise."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lab import originals, records
from lab.layout import Layout
from lab.report import MachineFault, Report
from lab.workload import Cast, Workload

WORKLOAD = Workload.load(Path(__file__).parents[2] / "yardstick" / "workloads" / "single-hidden.json")
STARTED, SAVED = {"event": "started"}, {"event": "saved"}


def progress(verified):
    return {"event": "progress", "verified_bytes": verified, "total_bytes": 10}


def verdict(folder, story, *, spoil=None, away=(), machines=17, workload=WORKLOAD):
    """`story` is what the only downloader reports, a hundred seconds apart."""
    originals.write(folder / "originals" / "recording", [1000, 0])
    copy = folder / "downloader0" / "out" / "recording"
    shutil.copytree(folder / "originals" / "recording", copy)
    if spoil:
        spoil(copy / originals.file_path(0))
    record = records.Recorder(folder, 0)
    record.now = lambda: 0
    record.write(records.RACK, event="started", index=16, compiled=True)
    cast = {"event": "cast", "role": "downloader", "collections": ["recording"]}
    for t, event in enumerate([cast, *story], -1):
        record.now = lambda t=t: 100 * t
        record.write("downloader0", **event)
    records.digest(folder, folder).save(folder / "digest")
    layout = Layout(Cast(workload, 1), machines)  # one each: the seeder is on 15, the downloader on 16
    return Report(
        layout, [records.Digest.load(folder / "digest")], [*map(MachineFault.parse, away)]
    ).figures()


def test_a_clean_run_is_timed_against_the_ideal(tmp_path):
    figures = verdict(tmp_path, [STARTED, progress(5), STARTED, progress(5), SAVED])
    assert figures["violations"] == []
    assert figures["ratio_p95"] == pytest.approx(400 / 110.4, rel=0.01)
    assert (figures["downloads_checked"], figures["resumed"]) == (1, 1)
    assert figures["compiled"]
    assert list(figures["by_kind"]) == ["only hidden seeders", "smaller half"]
    assert figures["by_kind"]["only hidden seeders"]["seconds_p95"] == 400


@pytest.mark.parametrize(
    ("shares", "seconds"),
    [([0.2, 0.5, 0.91, 0.91, 0.91], 20), ([1, 0.5, 0.5, 1, 1, 1], 30), ([0.89] * 6, None)],
)
def test_recovery_is_lasting_goodput_in_proportion_to_the_live_relays(shares, seconds):
    layout = Layout(Cast(WORKLOAD, 1), 3)
    uplinks = [sum(each.up_mbit for each in members if each.role == "relay") for members in layout.machines]
    left = 1 - uplinks[2] / sum(uplinks)
    verified = {10 * n: 1e6 * share for n, share in enumerate([1] * 10 + [left * each for each in shares])}
    lives = {member.name: records.Life(member.role) for member in layout.machines[1]}
    digest = records.Digest(1, end_s=200, lives=lives, series={"verified": verified})
    figures = Report(layout, [digest], [MachineFault.parse("2@100")]).figures()
    assert figures["recovery_s"] == seconds
    assert figures["capacity_destroyed"] == pytest.approx(1 - left, abs=0.001)


@pytest.mark.parametrize(
    ("story", "spoil", "complaint"),
    [
        ([STARTED, progress(5), STARTED, progress(4), SAVED], None, "lost 1 verified bytes"),
        ([STARTED, SAVED], lambda path: path.write_bytes(bytes(1000)), "1 wrong files"),
        ([STARTED, SAVED], Path.unlink, "1 missing"),
        ([STARTED, progress(5)], Path.unlink, "1 of 1 downloads with a live source were not saved"),
        ([STARTED, SAVED, {"event": "crashed", "trace": "KeyError"}], None, "KeyError"),
    ],
)
def test_each_broken_promise_is_a_violation(tmp_path, story, spoil, complaint):
    [violation] = verdict(tmp_path, story, spoil=spoil)["violations"]
    assert complaint in violation


@pytest.mark.parametrize(("away", "judged"), [("16@5", 0), ("15@5", 0), ("15-16@5+60", 1), ("3,4@5", 1)])
def test_a_download_is_excused_only_if_it_or_its_sources_are_gone_for_good(tmp_path, away, judged):
    figures = verdict(tmp_path, [STARTED], spoil=Path.unlink, away=[away])
    assert figures["downloads_judged"] == figures["violation_count"] == judged


def test_a_download_that_was_saved_before_its_seeder_died_is_timed(tmp_path):
    workload = replace(WORKLOAD, downloaders=[replace(group, stay=True) for group in WORKLOAD.downloaders])
    figures = verdict(tmp_path, [STARTED, SAVED], away=["15@101"], workload=workload)
    assert (figures["downloads_judged"], figures["violations"]) == (1, [])
    assert 1 < figures["ratio_p95"] < 2


def test_a_destroyed_download_takes_its_share_of_the_ideal_while_it_lives(tmp_path):
    pair = replace(WORKLOAD, downloaders=[replace(group, count=2) for group in WORKLOAD.downloaders])
    figures = verdict(tmp_path, [STARTED, STARTED, SAVED], away=["17@70"], machines=18, workload=pair)
    assert figures["ratio_p95"] == pytest.approx(200 / 110.4, rel=0.01)
    # The two shared the seeder for a minute.
    assert figures["ratio_among_all_p95"] == pytest.approx(200 / (110.4 + 30), rel=0.01)


def test_content_that_a_user_uploads_is_counted_by_the_kind_of_seeder(tmp_path):
    record = records.Recorder(tmp_path, 0)
    record.now = lambda: 0
    counters = dict.fromkeys(records.COUNTERS, 0) | {"drops": {}, "peak_mib": 1}
    for name, public, totals in ("seeder0", True, (100, 300)), ("seeder1", False, (700,)):
        record.write(name, event="cast", role="seeder", public=public)
        for sent in totals:
            record.write(name, event="sample", status={"shares": [{"sent_bytes": sent}]}, **counters)
    series = records.digest(tmp_path, tmp_path).series
    assert (series["public content"], series["hidden content"]) == ({0: 300}, {0: 700})


def test_a_digest_from_another_run_is_refused(tmp_path):
    with pytest.raises(ValueError, match="another run"):
        verdict(tmp_path, [STARTED, SAVED], machines=16)
