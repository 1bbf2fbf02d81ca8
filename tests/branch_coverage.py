"""Prints the coverage of lines and branches by package, from the JSON report that `make coverage` writes."""

import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

COUNTS = "covered_lines", "num_statements", "covered_branches", "num_branches"


def main(report: Path) -> None:
    packages: dict[str, Counter[str]] = defaultdict(Counter)
    for path, file in json.loads(report.read_text())["files"].items():
        package = Path(path).relative_to("src/lanternfish").parts[0]
        packages[package].update({count: file["summary"][count] for count in COUNTS})
    print("| package | lines | branches | branches taken |\n|---|---|---|---|")
    for package, counts in [*sorted(packages.items()), ("all", sum(packages.values(), Counter()))]:
        lines_run, lines, taken, branches = (counts[count] for count in COUNTS)
        if branches:
            print(f"| {package} | {lines_run / lines:.1%} | {taken / branches:.1%} | {taken} of {branches} |")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
