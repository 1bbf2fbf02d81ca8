"""Shows a person at a terminal what a share or a publication needs consent for, and supplies the code."""

import os
import sys
from collections.abc import Sequence
from typing import TYPE_CHECKING

import click

from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import print_notice
from lanternfish.cli.work import EventHandler, is_attended, perform_transfers
from lanternfish.runtime import Refused
from lanternfish.system.keyboard import wait_for_typing

if TYPE_CHECKING:
    from lanternfish.client.limits import Limits
    from lanternfish.library.database import Database
    from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest

# A script may have a terminal too. After this long without an answer, the publication goes on, and reminds.
BACKUP_PATIENCE_S = 45.0


def ask_for_first_backup(database: "Database", paths: list[str]) -> None:
    """Copies a new catalogue's key before anything is published with it, unless the person declines."""
    from lanternfish.library.keys import back_up_master_key, describe_catalogue_key
    from lanternfish.library.requests import BackUpCatalogueKey

    if database.read_snapshot().own_catalogue or (
        (key := describe_catalogue_key(database)) and not key["needs_backup"]
    ):
        return
    print_notice("Without its secret key, you could never update this catalogue, or take anything down.")
    while True:
        print_notice("Type a folder for a copy of the key, best on a disk that you can lock away, or `no`:")
        answer = sys.stdin.readline() if wait_for_typing(BACKUP_PATIENCE_S) else ""
        if not answer or answer.strip().lower() in ("n", "no"):
            return
        try:
            folder = os.path.abspath(os.path.expanduser(answer.strip()))
            if answer.strip() and (
                key := back_up_master_key(database, BackUpCatalogueKey(folder, (*paths,)))
            ):
                print_notice(f"The key has been copied to {key['backup']}. Keep it secret.")
                return
        except Refused as refusal:
            print_notice(str(refusal))


def perform_with_consent(
    common: CommonOptions,
    command: str,
    requests: "Sequence[ShareRequest | PublishCatalogueRequest]",
    limits: "Limits",
    show: EventHandler,
) -> None:
    """Runs the requests. If they are refused with a list, a person may agree to that very list, once."""
    from msgspec.structs import replace

    from lanternfish.library.library import Library
    from lanternfish.library.validation import errors_as_refusals

    try:
        perform_transfers(common, command, requests, limits, show)
    except Refused as refusal:
        if not (is_attended(common) and refusal.code):
            raise
        with errors_as_refusals():
            review = Library(common.home, can_ask=True).review_files_to_share(*requests)
        # The answer to possible damage is usually a repair, so that question is never one key away.
        if not ((question := review.question) and question.lines):
            raise
        if refusal.reason == "withdrawn":
            print_notice("What you excluded is no longer served, but there is no new link yet.")
        for line in *question.lines, *question.hints:
            print_notice(line)
        if not click.confirm("Go ahead?", err=True):
            raise Refused("Nothing new was given out.") from None
        answered = [replace(request, confirm=question.code) for request in requests]
        perform_transfers(common, command, answered, limits, show)
