"""Measures the proof of work that a collection's honest seeders do, and how many a downloader finds.

    python -m lab.benchmarks.origins [--origins 8 40 130 400] [--minutes 8] [--alarm]

Sixty downloaders seed it too. Hashing is modelled, at one core a seeder. With `--alarm`, a downloader raises
the flood alarm for 30 s after the first minute.
"""

from lab.benchmarks.population.sharing import share_lists
from lab.options import new_parser
from lab.rigs.floods import TRIES_PER_SECOND
from lab.rigs.throng import SeederCrowd


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("--origins", type=int, nargs="+", default=[8, 40, 130, 400])
    parser.add_argument("--minutes", type=int, default=8)
    parser.add_argument("--alarm", action="store_true")
    options = parser.parse_args()
    share_lists()
    for count in options.origins:
        with SeederCrowd.of(count, options.seed) as throng:
            rates = [throng.tries_per_second(60)]
            if options.alarm:
                throng.raise_alarm(30)
            rates += [throng.tries_per_second(60) for _ in range(options.minutes - 1)]
            known = throng.known_to_a_reader((10, 50, 120))
        settled = rates[len(rates) // 2 :]
        hourly = 3600 * sum(settled) / len(settled)
        shares = " ".join(f"{100 * rate / TRIES_PER_SECOND:.2f}" for rate in rates)
        print(f"{count:4} origins: {hourly:,.0f} hashes an hour each; % of a core by minute: {shares}")
        print(f"              origins and guests known after 10, 60 and 180 s: {known}", flush=True)


if __name__ == "__main__":
    main()
