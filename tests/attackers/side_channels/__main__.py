"""Runs an attack on a user's guards for many seeds, and compares its successes with chance.

python -m tests.attackers.side_channels round_trips --seeds 30 --relays 3000 [--without-fix]
"""

import importlib
import statistics
from concurrent.futures import ProcessPoolExecutor

import click

from lab.weather import ROUGH
from lanternfish.directory import Side
from tests.attackers.side_channels.rig import BEST, Cities, Setting

ATTACKS = ["warm_links", "round_trips", "load_reports", "ring_round_trips", "grants", "timed_bursts"]
ATTACKS += ["rations", "spare_handshakes", "slow_handshakes", "lost_handshakes", "long_links"]  # on seeders
ATTACKS += ["loss_rates", "stray_cells", "choke", "stray_answers", "anchor_round_trips"]


@click.command(context_settings={"show_default": True})
@click.argument("name", type=click.Choice(ATTACKS))
@click.option("--seeds", default=30)
@click.option("--relays", default=300)
@click.option("--seconds", default=3600.0, help="That the attacker is given.")
@click.option("--downloader", is_flag=True, help="The victim is one, and not a hidden seeder.")
@click.option("--without-fix", is_flag=True)
@click.option("--cities", is_flag=True, help="Round trips follow geography.")
@click.option("--outbound", default=0, help="Further relays, behind NAT.")
@click.option("--jobs", default=1)
def main(name, seeds, relays, seconds, downloader, without_fix, cities, outbound, jobs) -> None:
    side, weather = Side.DOWNLOAD if downloader else Side.SEED, Cities() if cities else ROUGH
    settings = [
        Setting(seed, relays, seconds, side, not without_fix, weather, outbound)
        for seed in range(1, seeds + 1)
    ]
    hits, wins, chance, places = 0, 0, 0.0, []
    with ProcessPoolExecutor(jobs, max_tasks_per_child=1) as pool:
        attack = importlib.import_module(f"{__package__}.{name}").attack
        for seed, result in enumerate(pool.map(attack, settings), 1):
            click.echo(f"seed {seed}: the true guards rank {result.ranks} of {result.candidates}")
            hits, chance = hits + result.hits, chance + result.chance
            wins += result.hits > 0
            places += [(rank - 0.5) / result.candidates for rank in result.ranks]
    click.echo(f"runs with a true guard among the best {BEST}: {wins} of {seeds}")
    click.echo(f"their mean place is {statistics.mean(places):.2f}, where 0 is first and chance gives 0.5")
    click.echo(
        f"true guards among the best {BEST}: {hits}, {hits / chance:.1f} times the {chance:.1f} of chance"
    )


if __name__ == "__main__":
    main()
