"""Stores the terms on which the home's daemon runs a relay. `roles.py` keeps that apart from hidden seeding.

The terms are a file and not a row, so that the mere name tells any command that the home volunteers.
"""

from typing import Annotated

import msgspec
from msgspec.structs import replace

from lanternfish.library.library import Library
from lanternfish.library.requests import BytesPerMonth, Request
from lanternfish.library.validation import errors_as_refusals
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import VOLUNTEER_FILE_NAME, Home
from lanternfish.runtime.hours import Hours
from lanternfish.runtime.units import MAX_PARSED_SIZE_BYTES

MIN_UPLOAD_BYTES_PER_S = 125_000  # A slower relay would hold up every circuit that drew it.


class Volunteer(Request, tag="volunteer", frozen=True):
    """Runs a relay whenever the daemon runs. These terms replace any earlier ones."""

    upload: Annotated[float, msgspec.Meta(ge=MIN_UPLOAD_BYTES_PER_S, le=MAX_PARSED_SIZE_BYTES)]
    monthly_quota: BytesPerMonth | None = None
    hours: str | None = None
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)] = 7400


def load_terms(home: Home) -> Volunteer | None:
    try:
        return msgspec.json.decode((home.path / VOLUNTEER_FILE_NAME).read_bytes(), type=Volunteer)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, UnicodeError):
        raise Refused("The record of the relay's limits is damaged. Set them again.") from None


def store_terms(library: Library, terms: Volunteer) -> None:
    try:
        terms = replace(terms, hours=None if terms.hours is None else str(Hours.parse(terms.hours)))
    except ValueError as error:
        raise Refused(str(error)) from None
    with errors_as_refusals():
        release = library.roles.acquire("relay")
        try:
            library.home.write_file_atomically(VOLUNTEER_FILE_NAME, msgspec.json.encode(terms).decode())
        finally:
            release()
