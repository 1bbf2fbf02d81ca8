"""The published tables are generated from the raw results, and hide no bad run."""

import json
import re
import shutil

import pytest

from lab.performance import documents
from lab.performance.runs import Results

OURS = {
    "name": "duel-busy",
    "seed": 1,
    "commit": "abc1234",
    "machine": "8 cores",
    "load": 5,
    "violations": [],
}
TOR = OURS | {"peer": "tor", "tcp": "bbr", "tuned": True, "streams": 16, "guards": 0}


@pytest.fixture
def publish(tmp_path):
    """Publishes runs in a copy of the documents, and returns the README and the performance page."""
    (tmp_path / "docs/images").mkdir(parents=True)
    (tmp_path / "lab/results/abc1234").mkdir(parents=True)
    for name in (
        "README.md",
        "docs/performance.md",
        "lab/results/targets.json",
        "lab/results/other-systems.json",
    ):
        shutil.copy(documents.ROOT / name, tmp_path / name)

    def publish(*runs):
        (tmp_path / "lab/results/abc1234/runs.jsonl").write_text("\n".join(map(json.dumps, runs)))
        documents.write("abc1234", tmp_path)
        return [(tmp_path / name).read_text("utf-8") for name in ("README.md", "docs/performance.md")]

    return publish


def test_the_documents_agree_with_the_raw_results():
    page = (documents.ROOT / "docs/performance.md").read_text("utf-8")
    commit = re.search(r"from commit \*\*(\w+)\*\*", page)[1]
    for path, text in documents.render(Results.load(documents.ROOT / "lab/results" / commit)).items():
        assert path.read_text("utf-8") == text, f"run: python -m lab results {commit}"


def test_misses_overload_and_unfinished_downloads_are_all_shown(publish):
    _, page = publish(
        OURS | {"ratio_p95": 1.8},
        OURS | {"seed": 2, "ratio_p95": 3.0, "load": 9},
        OURS | {"seed": 3, "ratio_p95": None, "violations": ["3 of 40 downloads were not saved"]},
    )
    assert "| 1.80, **3.00**†, **unfinished** | 1 of 3 |" in page
    assert "`duel-busy`, seed 3, Lanternfish: 3 of 40 downloads were not saved" in page


def test_a_run_from_which_the_host_withheld_processor_time_is_marked(publish):
    _, page = publish(OURS | {"ratio_p95": 1.7, "withheld": 0.01}, OURS | {"ratio_p95": 1.8, "withheld": 0.2})
    assert "| 1.70, 1.80† |" in page


def test_the_readme_shows_tor_at_its_best_even_where_it_wins(publish, tmp_path):
    readme, page = publish(
        OURS | {"ratio_p95": 2.5}, TOR | {"ratio_p95": 2.25}, TOR | {"ratio_p95": 4.0, "guards": 3}
    )
    assert "| 2.50 | **2.25** |" in readme
    assert "with guards | 1 |  | 4.00 |" in page
    assert (tmp_path / "docs/images" / "beside-tor.png").exists()


def test_another_commits_figures_stay_off_the_page(publish, tmp_path):
    readme, page = publish(OURS | {"ratio_p95": 2.5}, OURS | {"ratio_p95": 7.77, "commit": "0ld0ld0"})
    assert "7.77" not in readme + page
    assert "7.77" in (tmp_path / "lab/results/abc1234" / "earlier.md").read_text("utf-8")


def test_a_run_must_say_where_it_ran(publish):
    with pytest.raises(ValueError, match=r"runs\.jsonl:1 lacks machine, load"):
        publish({"name": "peak", "commit": "abc1234"})


def test_the_readme_reports_the_largest_runs_on_many_machines_with_their_violations(publish):
    large = OURS | {"name": "population", "machines": 160, "relays": 3000, "users_online": 40_000}
    large |= {"most_downloads_at_once": 2000, "ratio_p95": 2.4, "violation_count": 0}
    failed = large | {"seed": 2, "ratio_p95": 2.9, "violation_count": 3, "violations": ["a relay crashed"]}
    readme, page = publish(
        OURS | {"ratio_p95": 2.5}, large, failed, large | {"relays": 300, "ratio_p95": 1.1}
    )
    assert (
        "In 2 runs, the slowest downloads took 2.40-2.90 times the ideal, and the checks found 0-3" in readme
    )
    assert "| 2.40 | 1.10 | 2.90 |" in page and "a relay crashed" in page
