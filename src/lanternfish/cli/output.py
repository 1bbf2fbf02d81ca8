"""Prints events as JSON for scripts, or as sentences. Results go to stdout, and other messages to stderr."""

import json
import sys
import unicodedata
from collections.abc import Mapping
from typing import Any

from lanternfish.host import Event
from lanternfish.runtime.units import show_duration, show_size


def emit(value: Any) -> None:
    sys.stdout.write(json.dumps(value) + "\n")
    sys.stdout.flush()


def result(text: str) -> None:
    print(printable(text), flush=True)


def remark(text: str) -> None:
    print(printable(text), file=sys.stderr, flush=True)


def printable(text: str) -> str:
    """Replaces control characters, so that an untrusted file name cannot send commands to the terminal."""
    return "".join(c if c.isprintable() or _spells(c) else "\N{REPLACEMENT CHARACTER}" for c in text)


def _spells(character: str) -> bool:
    """Whether a character is a space or joiner that Python calls unprintable but that languages need.

    French uses no-break spaces, for example, and Persian uses zero-width non-joiners.
    """
    return unicodedata.category(character) == "Zs" or character in "\u200c\u200d"


def describe_size(files: int, size: int) -> str:
    return f"{files:,} {'file' if files == 1 else 'files'}, {show_size(size)}"


def describe_part(part: Mapping[str, int]) -> str:
    files = f"{part['files']:,} of {part['total_files']:,} files"
    return f"{files}, {show_size(part['bytes'])} of {show_size(part['total_bytes'])}"


def describe_wait(wait: dict[str, Any]) -> str:
    retry = f"; trying again in {show_duration(max(1, wait['retry_s']))}" if wait.get("retry_s") else ""
    return f"Waiting ({wait['stage']}): {wait['cause']}{retry}."


class Narrator:
    """Prints a node's events as sentences, omitting internal events and repeated waiting messages."""

    def __init__(self) -> None:
        self._last_wait: tuple[str, str] | None = None

    def __call__(self, event: Event, now: float) -> None:
        match event:
            case {"event": "waiting", "stage": stage, "cause": cause}:
                if self._last_wait != (stage, cause):
                    self._last_wait = stage, cause
                    remark(describe_wait(event))
            case {"event": "ready"}:
                remark("Ready. Press Ctrl-C to stop.")
            case {"event": "sharing", "name": name, "link": link}:
                remark(f"Sharing {name}. Anyone who has this link can download it:")
                result(link)
            case {"event": "saved", "path": path, "part": part}:
                result(f"Saved part of {path} ({describe_part(part)})")
            case {"event": "saved", "path": path}:
                result(f"Saved {path}")
            case {"event": "pong", "seq": seq, "rtt_ms": rtt_ms}:
                result(f"Echo {seq} took {rtt_ms:.0f} ms")
            # A failure is not printed here, because it ends the command and is printed as its error.
            case {"event": kind, "message": message} if kind != "failed":
                remark(message)


def emit_event(event: Event, now: float) -> None:
    emit(event)
