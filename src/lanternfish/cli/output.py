"""Prints events as JSON for scripts, or as sentences. Results go to stdout, and other messages to stderr."""

import contextlib
import json
import sys
import unicodedata
from collections.abc import Mapping
from datetime import UTC, datetime
from typing import Any

from lanternfish.host import Event
from lanternfish.runtime.units import format_duration, format_size


def print_json(value: Any) -> None:
    sys.stdout.write(json.dumps(value) + "\n")
    sys.stdout.flush()


def print_result(text: str) -> None:
    print(replace_control_characters(text), flush=True)


def print_notice(text: str) -> None:
    """Prints to stderr. A notice that cannot be written, as on a full disk, does not end the command."""
    with contextlib.suppress(OSError):
        print(replace_control_characters(text), file=sys.stderr, flush=True)


def replace_control_characters(text: str) -> str:
    """Replaces control characters, so that an untrusted file name cannot send commands to the terminal."""
    return "".join(
        c if c.isprintable() or _is_space_or_joiner(c) else "\N{REPLACEMENT CHARACTER}" for c in text
    )


def _is_space_or_joiner(character: str) -> bool:
    """Whether a character is a space or joiner that Python calls unprintable but that languages need.

    French uses no-break spaces, for example, and Persian uses zero-width non-joiners.
    """
    return unicodedata.category(character) == "Zs" or character in "\u200c\u200d"


def describe_time(unix_time: int) -> str:
    return datetime.fromtimestamp(unix_time, UTC).strftime("%Y-%m-%d %H:%M:%S UTC")


def describe_size(files: int, size: int) -> str:
    return f"{files:,} {'file' if files == 1 else 'files'}, {format_size(size)}"


def describe_partial_copy(part: Mapping[str, int]) -> str:
    files = f"{part['files']:,} of {part['total_files']:,} files"
    return f"{files}, {format_size(part['bytes'])} of {format_size(part['total_bytes'])}"


def describe_wait_reason(wait: dict[str, Any]) -> str:
    will_retry = (
        wait.get("retry_s") and wait["stage"] != "turn"
    )  # A turn's cause already says when it is due.
    retry = f"; trying again in {format_duration(max(1, wait['retry_s']))}" if will_retry else ""
    return f"Waiting ({wait['stage']}): {wait['cause']}{retry}."


class EventPrinter:
    """Prints a node's events as sentences, omitting internal events and repeated waiting messages."""

    def __init__(self) -> None:
        self._last_wait: tuple[str, str] | None = None

    def __call__(self, event: Event, now: float) -> None:
        match event:
            case {"event": "waiting", "stage": stage, "cause": cause}:
                if self._last_wait != (stage, cause):
                    self._last_wait = stage, cause
                    print_notice(describe_wait_reason(event))
            case {"event": "ready"}:
                print_notice("Ready. Press Ctrl-C to stop.")
            case {"event": "sharing", "name": name, "link": link}:
                print_notice(f"Sharing {name}. Anyone who has this link can download it:")
                print_result(link)
            case {"event": "saved", "path": path, "part": part}:
                print_result(f"Saved part of {path} ({describe_partial_copy(part)})")
            case {"event": "saved", "path": path}:
                print_result(f"Saved {path}")
            case {"event": "pong", "seq": seq, "rtt_ms": rtt_ms}:
                print_result(f"Echo {seq} took {rtt_ms:.0f} ms")
            # A failure is not printed here, because it ends the command and is printed as its error.
            case {"event": kind, "message": message} if kind != "failed":
                print_notice(message)


def print_event_json(event: Event, now: float) -> None:
    print_json(event)
