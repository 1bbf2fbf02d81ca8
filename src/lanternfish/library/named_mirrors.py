"""Records the mirrors on which a publisher relies. Only their copies make it safe to switch off."""

import re

from lanternfish.library.database import Database
from lanternfish.library.requests import NameMirror
from lanternfish.library.validation import errors_as_refusals
from lanternfish.runtime.errors import Refused

MAX_NAMED_MIRRORS = 100  # Each reports every minute. A further one is refused.
_NAME = re.compile(r"[a-z2-7]{4}(-[a-z2-7]{4}){5}")


def name_mirror(database: Database, request: NameMirror) -> None:
    if not _NAME.fullmatch(name := request.name.strip().rstrip(".").lower()):
        raise Refused(
            "That is not a mirror's name, which has six groups of four characters. The mirror's operator"
            " sees it in `lanternfish list`, or when `lanternfish catalogue mirror` starts."
        )
    with errors_as_refusals(), database.transaction() as draft:
        named = dict(draft.current_settings.named_mirrors)
        if not request.forget:
            named[name] = request.label or named.get(name, "")
        elif named.pop(name, None) is None:
            raise Refused("You have not named that mirror. See `lanternfish catalogue mirrors`.")
        if len(named) > MAX_NAMED_MIRRORS:
            raise Refused(f"You have already named {MAX_NAMED_MIRRORS} mirrors. Forget one of them first.")
        draft.change_settings(named_mirrors=named)
