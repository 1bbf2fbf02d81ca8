"""The command-line options that all benchmarks share."""

import argparse
from collections.abc import Callable


def new_parser(doc: str | None, *, seeded: bool = True) -> argparse.ArgumentParser:
    """Returns an argument parser whose help text is the benchmark's docstring, unformatted."""
    parser = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    if seeded:
        parser.add_argument("--seed", type=int, default=1)
    return parser


def run_one_of(doc: str | None, *parts: Callable[[], None]) -> None:
    by_name = {part.__name__: part for part in parts}
    parser = new_parser(doc, seeded=False)
    parser.add_argument("part", choices=by_name)
    by_name[parser.parse_args().part]()
