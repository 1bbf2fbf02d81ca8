"""The `monitor` command, which shows a live view of a running relay, or of a directory's network."""

import contextlib
import time
from collections import deque
from typing import TYPE_CHECKING, Any

import click

from lanternfish.cli.options import CommonOptions, common
from lanternfish.cli.output import print_json, print_result
from lanternfish.runtime import Refused, running_command_statuses
from lanternfish.runtime.units import format_duration, format_size

if TYPE_CHECKING:
    from rich.table import Table

REFRESH_INTERVAL_S = 1.0
# When the output is not a terminal, a status line is printed at this interval in seconds.
LOG_INTERVAL_S = 10.0
RATE_HISTORY_SAMPLES = 60
RELAY_STOPPED_MESSAGE = "The relay is away."
SPARKLINE_CHARACTERS = "▁▂▃▄▅▆▇█"


@click.command()
@common
def monitor(common: CommonOptions) -> None:
    """Watch this home's relay or directory, until Ctrl-C. In a pipe, it writes a line every ten seconds."""
    from rich.console import Console
    from rich.live import Live

    if (status := _watched_status(common)) is None:
        raise Refused(
            f"No relay is running in {common.home.path}, and no directory. Name its home with --home."
        )
    history: deque[float] = deque(maxlen=RATE_HISTORY_SAMPLES)
    with contextlib.suppress(KeyboardInterrupt), contextlib.ExitStack() as stack:
        drawn = not common.json and Console().is_interactive
        live = stack.enter_context(Live(auto_refresh=False)) if drawn else None
        while True:
            history.append(_sending(status) if status else 0)
            if live:
                live.update(
                    render_status_table(status, list(history)) if status else RELAY_STOPPED_MESSAGE,
                    refresh=True,
                )
            elif common.json:
                print_json(status or {})
            else:
                print_result(
                    f"{time.strftime('%Y-%m-%d %H:%M:%S')}"
                    f" {_line(status) if status else RELAY_STOPPED_MESSAGE}"
                )
            time.sleep(REFRESH_INTERVAL_S if live or common.json else LOG_INTERVAL_S)
            status = _watched_status(common)


def _watched_status(common: CommonOptions) -> dict[str, Any] | None:
    homes = common.home.of_own_relay, common.home
    by_role = {one.get("role"): one for home in homes for one in running_command_statuses(home)}
    directory = by_role.get("directory", {})
    return by_role.get("relay") or (directory if "census" in directory else None)


def _sending(status: dict[str, Any]) -> float:
    return float(status["links"]["uplink_rate"] * status["links"]["uplink_utilisation"])


def render_status_table(status: dict[str, Any], history: list[float]) -> "Table":
    from rich.table import Table

    table = Table.grid(padding=(0, 2))
    table.add_column(style="bold", no_wrap=True)
    for row in (_network_rows(status) if "census" in status else _relay_rows(status, history)).items():
        table.add_row(*row)
    return table


def _network_rows(status: dict[str, Any]) -> dict[str, str]:
    census, missed = status["census"], status["periods_without_list"]
    return {
        "List": f"not signed for {missed} periods" if missed else "signed" if census["relays"] else "empty",
        **({"Silent directories": ", ".join(silent)} if (silent := status.get("silent_directories")) else {}),
        "Relays": f"{census['relays']:,} ({census['stable_relays']:,} stable,"
        f" {census['outbound_only_relays']:,} outbound-only)",
        "Capacity": _mbit(census["capacity"]),
        **{
            f"{side.capitalize()} side": f"{count:,} relays, {_mbit(census['capacity_by_side'][side])}"
            for side, count in census["relays_by_side"].items()
        },
        "Releases": ", ".join(f"{name} on {count:,}" for name, count in census["relays_by_release"].items()),
    }


def _relay_rows(status: dict[str, Any], history: list[float]) -> dict[str, str]:
    links, month, upload = status["links"], status["month"], status["upload"]
    limit = f" of {format_size(month['limit_bytes'])}" if month["limit_bytes"] else ""
    shaped = f"; your line is busy, so {_mbit(links['uplink_rate'])} for now"
    return {
        "State": f"{_state(status)}; up for {format_duration(status['uptime_s'])}",
        "Directories": ", ".join(status["registration"]["directories"]),
        "Circuits": f"{status['circuits']}, over {links['links']} links",
        "Sending": f"{_mbit(_sending(status))} of {_mbit(upload)}"
        + (shaped if links["uplink_rate"] < 0.9 * upload else ""),
        "Last minute": "".join(
            SPARKLINE_CHARACTERS[
                min(int(len(SPARKLINE_CHARACTERS) * rate / upload), len(SPARKLINE_CHARACTERS) - 1)
            ]
            for rate in history
        ),
        "Processor": f"{status['load']:.0%} of one core",
        "This month": f"{format_size(month['used_bytes'])}{limit}, sent and received",
        "Turned away": _commonest(status["circuits_refused"]),
        "Dropped": _commonest(status["drops"]),
    }


def _line(status: dict[str, Any]) -> str:
    if "census" in status:
        return "; ".join(f"{name}: {text}" for name, text in _network_rows(status).items())
    sending, used = _mbit(_sending(status)), format_size(status["month"]["used_bytes"])
    return f"{_state(status)}; {status['circuits']} circuits; sending {sending}; {used} this month"


def _state(status: dict[str, Any]) -> str:
    registration = status["registration"]
    if status["month"]["spent"]:
        return "resting until the quota renews"
    if status.get("resting") == "hours":
        return "resting until its hours begin"
    if status["draining"]:
        return "leaving"
    if registration.get("outbound_only") and not registration["waiting"]:
        return f"listed as outbound-only, with links to {registration['anchors']} entry relays"
    return registration["waiting"] or f"listed on the {registration['side']} side"


def _mbit(rate: float) -> str:
    return f"{rate * 8e-6:.1f} Mbit/s"


def _commonest(counts: dict[str, int]) -> str:
    top = sorted(counts.items(), key=lambda item: -item[1])[:3]
    return ", ".join(f"{count} {reason}" for reason, count in top) or "none"


COMMANDS = (monitor,)
