"""Validates and commits a change of settings."""

import os
import sys
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from lanternfish.library.library import Library
from lanternfish.library.records import SINGLE_ROW_KEY
from lanternfish.library.requests import ChangeSettings, DownloadRequest
from lanternfish.library.roles import HIDDEN_BESIDE_RELAY_MESSAGE
from lanternfish.library.rounds import with_every_request
from lanternfish.library.validation import absolute_path, errors_as_refusals
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.system import desktop


def subcommand_argv(name: str, home: Home) -> list[str]:
    """Returns the command line with which the desktop runs a Lanternfish command.

    Python's -P flag prevents it from importing modules from the working directory.
    """
    return [sys.executable, "-P", "-m", "lanternfish", name, "--home", str(home.path)]


def apply_settings_change(library: Library, request: ChangeSettings) -> None:
    changes = {name: value for name, value in asdict(request).items() if value is not msgspec.UNSET}
    if "folder" in changes:
        changes["folder"] = _download_folder(library.home, changes["folder"])
    if request.public is True:
        release = library.roles.acquire("public", tentatively=True)  # It refuses in a home that hides.
        release()
    registered_before = None
    try:
        with errors_as_refusals(), library.database.transaction() as draft:
            old = draft.current_settings
            draft.settings[SINGLE_ROW_KEY] = new = replace(old, **changes)
            if request.seed is True and not new.public and library.home.runs_relay():
                raise Refused(HIDDEN_BESIDE_RELAY_MESSAGE)
            for id, transfer in draft.transfers.items() if False in (request.seed, request.public) else ():
                if isinstance(transfer.request, DownloadRequest):
                    draft.transfers[id] = with_every_request(partial(_as_allowed_by, request), transfer)
            if "at_login" in changes:
                _register_at_login(library.home, new.at_login)
                registered_before = old.at_login
    except Refused:
        if registered_before is not None:
            with errors_as_refusals():
                _register_at_login(library.home, registered_before)
        raise


def _as_allowed_by(change: ChangeSettings, get: DownloadRequest) -> DownloadRequest:
    must_stop = change.seed is False or (change.public is False and get.public)
    return replace(get, seed=False, public=False) if must_stop else get


def _download_folder(home: Home, text: str) -> str:
    folder = absolute_path(text)
    if not (os.path.isdir(folder) and os.access(folder, os.W_OK)):
        raise Refused(f"{folder} is not a folder that you can save in. Choose another.")
    if Path(folder).resolve().is_relative_to(home.path.resolve()):
        raise Refused(f"{folder} is where Lanternfish keeps its own records. Choose another.")
    return folder


def _register_at_login(home: Home, wanted: bool) -> None:
    desktop.start_at_login(home.path, [*subcommand_argv("open", home), "--no-browser"] if wanted else None)
