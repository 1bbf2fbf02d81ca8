"""The `status` command, which describes the processes that are running in a home."""

from collections.abc import Iterator
from typing import Any

import click

from lanternfish.cli.full_disk import find_waiting_daemon
from lanternfish.cli.options import CommonOptions, common
from lanternfish.cli.output import print_json, print_result
from lanternfish.runtime import running_command_statuses

# When several commands are running in a home, the top-level fields of the JSON output come from the first of
# these that is running.
STATUS_QUERY_ORDER = ("relay", "directory", "daemon")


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


def format_status_fields(fields: dict[str, Any], indent: str) -> Iterator[str]:
    for name, value in fields.items():
        label = f"{indent}{name.replace('_', ' ')}:"
        if isinstance(value, list) and value and isinstance(value[0], dict):
            value = {str(number): item for number, item in enumerate(value, 1)}
        if value in (None, {}, []):
            continue
        if isinstance(value, dict):
            yield label
            yield from format_status_fields(value, indent + "  ")
        else:
            yield f"{label} {round(value, 3) if isinstance(value, float) else value}"


COMMANDS = (status,)
