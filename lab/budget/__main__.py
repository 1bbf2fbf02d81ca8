"""Checks the cost budget, or records it anew after a gain: `python -m lab.budget [--record]`."""

import json
import sys

import click

from lab import budget


@click.command()
@click.option("--record", is_flag=True, help="Play every seed, and make the results the budget.")
def main(record: bool) -> None:
    """Print each workload's figures by seed, and fail if any is over the budget."""
    seeds = budget.RECORDED_SEEDS if record else budget.CHECKED_SEEDS
    results, is_over = budget.measure(seeds), False
    for name, runs in results.items():
        excesses = [] if record else budget.excesses(runs, budget.recorded(name))
        click.echo("\n".join([f"{name}: {json.dumps(runs)}", *excesses]))
        is_over |= bool(excesses)
    if record:
        budget.RECORD.write_text(json.dumps(results, indent=1) + "\n")
    sys.exit(is_over)


if __name__ == "__main__":
    main()
