"""Shows a person at a terminal what a share or a publication needs consent for, and supplies the code."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

import click

from lanternfish.cli.options import CommonOptions
from lanternfish.cli.output import print_notice
from lanternfish.cli.work import EventHandler, is_attended, perform_transfers
from lanternfish.runtime import Refused

if TYPE_CHECKING:
    from lanternfish.client.limits import Limits
    from lanternfish.library.requests import PublishCatalogueRequest, ShareRequest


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
