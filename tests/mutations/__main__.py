"""Mutation testing: puts each bug of `mutations.toml` into a copy of the source, and expects a test to fail.

The exit status is 1 if any mutation survives, or no longer applies to the source. Any failing test counts
as catching a mutation, so the tests must pass first.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE = ROOT / "src"


class Stale(Exception):
    """Raised when the source has changed so that a mutation no longer applies."""


@dataclass(frozen=True)
class Mutation:
    """One deliberate bug, as the replacement of one piece of code in a package."""

    package: str
    name: str
    bug: str
    old: str
    new: str
    tests: str = ""

    def __str__(self) -> str:
        return f"{self.package}.{self.name}"

    def mutated_module(self) -> tuple[Path, str]:
        """Returns the path of the affected module within `src`, and its text with the bug in it."""
        pattern = re.compile(r"(?:\s|#.*)+".join(map(re.escape, self.old.split())))
        places = [
            (path, match)
            for path in (SOURCE / "lanternfish" / self.package).rglob("*.py")
            for match in pattern.finditer(path.read_text())
            if "#" not in match.string[: match.start()].rpartition("\n")[2]
        ]
        if len(places) != 1:
            raise Stale(f"`{self.old}` occurs {len(places)} times")
        [(path, match)] = places
        text = match.string[: match.start()] + self.new + match.string[match.end() :]
        try:
            compile(text, path, "exec")
        except SyntaxError as error:
            raise Stale(f"the result does not compile: {error}") from None
        return path.relative_to(SOURCE), text


def load() -> list[Mutation]:
    packages = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())
    return [
        Mutation(package, name, **fields)
        for package, mutations in packages.items()
        for name, fields in mutations.items()
    ]


def first_failure(module: Path, text: str, tests: list[str]) -> str | None:
    """Runs tests with one module replaced. Returns the first failure's summary, or None if all pass."""
    with tempfile.TemporaryDirectory() as folder:
        source = shutil.copytree(SOURCE, Path(folder, "src"))
        (source / module).write_text(text)
        chosen = "" if "::" in tests[0] else "not slow"  # A slow test runs only if it is named.
        options = ["-qx", "--tb=no", "-m", chosen, "-p", "no:cacheprovider", f"--basetemp={folder}/tmp"]
        run = subprocess.run(
            [sys.executable, "-m", "pytest", *options, "-o", f"pythonpath={source} .", *tests],
            cwd=ROOT,
            env=os.environ | {"PYTHONPATH": str(source), "COLUMNS": "240"},
            capture_output=True,
            text=True,
        )
    if run.returncode == 0:
        return None
    if failure := re.search(r"^(?:FAILED|ERROR) (\S+::.*)", run.stdout, re.MULTILINE):
        return failure[1]
    raise Stale(f"pytest could not run {' '.join(tests)}:\n{run.stdout}{run.stderr}")


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.mutations", description=__doc__)
    parser.add_argument("names", nargs="*", help="only the mutations whose names contain one of these")
    parser.add_argument("--check", action="store_true", help="only check that each mutation still applies")
    parser.add_argument("--tests", help="run these tests instead of each mutation's own")
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()

    def attempt(mutation: Mutation) -> bool:
        tests = arguments.tests or mutation.tests or f"tests/{mutation.package}"
        try:
            module, text = mutation.mutated_module()
            if arguments.check:
                return True
            failure = first_failure(module, text, tests.split())
        except Stale as error:
            print(f"STALE     {mutation}: {error}", flush=True)
            return False
        if failure:
            print(f"caught    {mutation}: {failure}", flush=True)
        else:
            print(f"SURVIVED  {mutation}: {mutation.bug}", flush=True)
        return failure is not None

    chosen = [each for each in load() if any(name in str(each) for name in arguments.names or [""])]
    with ThreadPoolExecutor(arguments.processes) as pool:
        passed = sum(pool.map(attempt, chosen))
    print(f"{passed} of {len(chosen)} {'apply' if arguments.check else 'were caught'}")
    return int(passed < len(chosen))


if __name__ == "__main__":
    sys.exit(main())
