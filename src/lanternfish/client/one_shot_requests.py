"""Chooses the coroutine that carries out a request which is not stored."""

from functools import partial
from pathlib import Path

from lanternfish.client.tasks.one_shots import (
    OneShotCoroutineFunction,
    fetch_copies,
    list_files,
    parse_share_link,
)
from lanternfish.library import requests
from lanternfish.library.validation import absolute_path, normalise_catalogue_link, parse_citation
from lanternfish.manifest import ShareUri
from lanternfish.runtime.errors import Refused


def coroutine_for_request(request: requests.OneShotRequest) -> OneShotCoroutineFunction:
    """Returns the coroutine function that carries out a request. Raises `Refused` if it is malformed."""
    match request:
        case requests.ListFiles():
            return partial(list_files, parse_share_link(request.link))
        case requests.LookUpCollection():
            from lanternfish.client.tasks.citations import look_up_collection

            if isinstance((cited := parse_citation(request.link)).collection, ShareUri):
                raise Refused("That link names no catalogue, so there is nothing to look up.")
            return partial(look_up_collection, cited, request.patience)
        case requests.FetchReplacementFiles():
            folder = Path(absolute_path(request.folder))
            return partial(
                fetch_copies, parse_share_link(request.link), folder, request.files, request.patience
            )
        case requests.UpdateCatalogues():
            from lanternfish.client.tasks.catalogue_update import (
                update_catalogues,  # Imported lazily, to keep listing files fast.
            )

            links = [*map(normalise_catalogue_link, request.links)]
            return partial(
                update_catalogues,
                links,
                request.patience,
                purpose="update" if request.only_followed else "subscribe",
            )
