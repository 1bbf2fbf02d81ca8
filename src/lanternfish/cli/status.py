"""The `status` command, which describes the processes that are running in a home."""

from collections.abc import Iterator
from typing import Any

import click

from lanternfish.cli.full_disk import find_waiting_daemon
from lanternfish.cli.options import CommonOptions, common
from lanternfish.cli.output import print_json, print_result
from lanternfish.runtime import running_command_statuses
from lanternfish.runtime.units import format_size

# When several commands are running in a home, the top-level fields of the JSON output come from the first of
# these that is running.
STATUS_QUERY_ORDER = ("relay", "directory", "daemon")
# These fields, and those within them, are in bytes a second.
RATE_FIELDS = "rate", "uplink_rate", "upload", "capacity", "capacity_by_side", "rated_capacity"


@click.command()
@common
def status(common: CommonOptions) -> None:
    """Describe what is running in this home."""
    pid = find_waiting_daemon(common.home)
    waiting = [{"command": "daemon", "pid": pid, "answering": False, "waiting_for": "disk"}] if pid else []
    running = sorted(
        running_command_statuses(common.home) + waiting,
        key=lambda one: (*STATUS_QUERY_ORDER, one["command"]).index(one["command"]),
    )
    if common.json:
        print_json((running[0] if running else {}) | {"running": running})
        return
    if not running:
        print_result(f"Nothing is running in {common.home.path}.")
    for one in running:
        print_result(one.pop("command"))
        for line in format_status_fields(one, "  "):
            print_result(line)


def format_status_fields(fields: dict[str, Any], indent: str, are_rates: bool = False) -> Iterator[str]:
    for name, value in fields.items():
        label = f"{indent}{name.replace('_', ' ')}:"
        if isinstance(value, list) and value and isinstance(value[0], dict):
            value = {str(number): item for number, item in enumerate(value, 1)}
        if value in (None, {}, []):
            continue
        if isinstance(value, dict):
            yield label
            yield from format_status_fields(value, indent + "  ", name in RATE_FIELDS)
        elif (are_rates or name in RATE_FIELDS) and isinstance(value, int | float):
            yield f"{label} {format_size(value)}/s"
        elif name == "longest_step":
            yield f"{label} {value.partition('.<locals>')[0]}"
        else:
            yield f"{label} {round(value, 3) if isinstance(value, float) else value}"


COMMANDS = (status,)
