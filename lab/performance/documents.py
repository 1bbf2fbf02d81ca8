"""Puts the generated tables into the documents, between comments that mark their places."""

import json
import re
from pathlib import Path
from statistics import median

from lab.performance import tables
from lab.performance.runs import Results, Run, values

ROOT = Path(__file__).parents[2]
BLOCK = re.compile(r"(<!-- generated: ([\w-]+) -->\n).*?(<!-- end -->)", re.DOTALL)


def plotted_rows(results: Results) -> dict[str, dict[str, list[Run]]]:
    """For each plot's file name, its rows. A run of peer_tor.py has no ratio, and is left out."""
    ours = {name: runs for name, runs in tables.downloads(results).items() if values(runs, "ratio_p95")}
    beside_tor = {
        f"{name}: {system}": runs
        for name, systems in tables.compared_with_tor(results).items()
        if all(values(runs, "ratio_p95") for runs in systems.values())
        for system, runs in systems.items()
    }
    by_ratio = dict(sorted(ours.items(), key=lambda item: median(values(item[1], "ratio_p95"))))
    return {"download-times.png": by_ratio, "beside-tor.png": beside_tor}


def render(results: Results, root: Path = ROOT) -> dict[Path, str]:
    """The new text of each document that depends on the results."""
    folder = root / "lab/results"
    targets = json.loads((folder / "targets.json").read_text("utf-8"))
    other_systems = json.loads((folder / "other-systems.json").read_text("utf-8"))
    pictures = {
        name: f"![Download time divided by ideal time, for each run](images/{name})\n\n" if rows else ""
        for name, rows in plotted_rows(results).items()
    }
    blocks = {
        "summary": tables.summary(results),
        "times": pictures["download-times.png"] + tables.times(results),
        "targets": tables.against_targets(results, targets),
        "costs": tables.costs(results),
        "tor": pictures["beside-tor.png"] + tables.beside_tor(results),
        "crowd": tables.crowd(results),
        "many-machines": tables.many_machines(results),
        "scale": tables.readme_scale(results),
        "comparison": tables.readme_comparison(results, other_systems),
    }
    texts = {
        path: BLOCK.sub(lambda m: f"{m[1]}\n{blocks[m[2]]}\n\n{m[3]}", path.read_text("utf-8"))
        for path in (root / "README.md", root / "docs/performance.md")
    }
    if results.earlier:
        texts[folder / results.commit / "earlier.md"] = (
            f"# Commit {results.commit} beside an earlier one\n\n"
            "`python -m lab results` generated this file. Runs with the same seed shared one machine.\n"
            "A dagger marks a run on an overloaded machine.\n\n"
            f"{tables.against_earlier(results)}\n"
        )
    return texts


def write(commit: str, root: Path = ROOT) -> list[Path]:
    """Regenerates the documents and the plots for one commit, and returns the files that were written."""
    from lab.performance.plots import draw_ratios  # matplotlib is slow to import

    results = Results.load(root / "lab/results" / commit[:7])
    texts = render(results, root)
    for path, text in texts.items():
        path.write_text(text, "utf-8")
    written = list(texts)
    for name, rows in plotted_rows(results).items():
        path = root / "docs/images" / name
        path.unlink(missing_ok=True)
        if rows:
            draw_ratios(rows, "Each dot is one run", path)
            written.append(path)
    return written
