"""Governs a network from Python, through a directory that is running on this machine."""

import os
from pathlib import Path
from typing import Any

from lanternfish.runtime import Home, Refused
from lanternfish.runtime.control_socket import call_api_method


class Directory:
    """The directory that runs in a home. docs/api.md describes the dictionaries that the methods return."""

    def __init__(self, home: str | os.PathLike[str] | None = None) -> None:
        home = home or os.environ.get("LANTERNFISH_HOME")
        self._home = Home(Path(home) if home else None)

    def relays(self) -> list[dict[str, Any]]:
        """Returns the listed relays."""
        return self._call("relays")

    def bans(self) -> list[dict[str, Any]]:
        """Returns the bans of every directory, whether or not a majority agree."""
        return self._call("bans")

    def ban(self, *targets: str, reason: str = "") -> list[dict[str, Any]]:
        """Votes to keep out relays, by id, address or subnet. Returns the bans once a majority have them."""
        return self._call("ban", targets=targets, reason=reason)

    def unban(self, *targets: str) -> list[dict[str, Any]]:
        """Withdraws such votes. Returns those of the bans that other directories still have."""
        return self._call("unban", targets=targets)

    def _call(self, method: str, **params: object) -> list[dict[str, Any]]:
        try:
            return list(call_api_method(self._home.path / "run" / "directory.sock", method, params))
        except (FileNotFoundError, ConnectionError):
            raise Refused(
                f"No directory is running in {self._home.path}. Start it, or name its home with --home."
            ) from None
        except TimeoutError:
            raise Refused(f"The directory in {self._home.path} does not answer. Try again.") from None
