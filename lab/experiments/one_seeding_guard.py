"""What it costs if readers who seed use one seeding guard in place of three.

python -m lab.experiments.one_seeding_guard lab/budget/full.json --scale 1 --seeds 1 2 3
"""

from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from unittest.mock import patch

from lab.variants import play_variants
from lanternfish.node.user import UserNode


@contextmanager
def one_guard() -> Iterator[None]:
    start = UserNode.start_download

    def start_with_one_guard(node, uri, destination, now, **options):
        guards = node._seed_guards.paths.guards
        guards.in_use = lambda *arguments: type(guards).in_use(guards, *arguments)[:1]
        return start(node, uri, destination, now, **options)

    with patch.object(UserNode, "start_download", start_with_one_guard):
        yield


def main() -> None:
    for seed, name, rehearsal in play_variants(__doc__, "--guards", {"three": nullcontext, "one": one_guard}):
        figures = rehearsal.figures()
        shown = {key: figures[key] for key in ("ratio_p50", "ratio_p95", "relay_bytes_per_verified_byte")}
        print(f"seed {seed} {name:5} {shown}", flush=True)


if __name__ == "__main__":
    main()
