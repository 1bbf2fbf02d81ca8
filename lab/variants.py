"""The command line of a benchmark that simulates one workload under several variants of the code."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import AbstractContextManager
from pathlib import Path

from lab.options import new_parser
from lab.rehearsal import Rehearsal
from lab.workload import Cast, Workload


def play_variants(
    doc: str | None, flag: str, variants: Mapping[str, Callable[[], AbstractContextManager[object]]]
) -> Iterator[tuple[int, str, Rehearsal]]:
    """Plays each variant that `flag` names with each seed, and yields the seed, the name and the result."""
    parser = new_parser(doc, seeded=False)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--scale", type=float, default=0.1, help="of link speeds and of sizes")
    parser.add_argument(flag, dest="names", nargs="+", choices=variants, default=list(variants))
    options = parser.parse_args()
    for seed in options.seeds:
        for name in options.names:
            with variants[name]():
                rehearsal = Rehearsal(Cast(Workload.load(options.workload), seed, options.scale))
                rehearsal.play()
            yield seed, name, rehearsal
