"""Carries out a request's restrictions by themselves, whatever becomes of its offer. Everything here blocks.

`first_withdrawal.py` has stopped what the home's records show to be concerned. This reads the folders too,
and so finds the files that are about to go out, and those that have gone out under another name.
"""

import contextlib
import os
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Protocol

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import Database
from lanternfish.library.first_withdrawal import note_restriction, take_back
from lanternfish.library.moves import note_places, settle_places
from lanternfish.library.path_rules import add_exclusions
from lanternfish.library.publication import paths_within_reach
from lanternfish.library.requests import (
    ExcludeFiles,
    PublishCatalogueRequest,
    RequestWithExclusionRules,
    ShareRequest,
    states_exclusions,
)
from lanternfish.library.review import SharingRequest, SharingReview
from lanternfish.library.stated_rules import bind_rules
from lanternfish.library.validation import (
    absolute_path,
    errors_as_refusals,
    refusal_after_withdrawal,
    require_readable_path,
)
from lanternfish.runtime.errors import Refused


class Reviewer(Protocol):
    """What this module uses of the `Library`, which documents each member."""

    database: Database

    def snapshot_with_daemon_transfers(self) -> LibrarySnapshot: ...

    def review_files_to_share(
        self, *requests: SharingRequest, only_excluding: bool = False
    ) -> SharingReview: ...


def exclude_files(library: Reviewer, request: ExcludeFiles) -> None:
    """Stores more exclusions for a path. It removes none, and gives out nothing."""
    with errors_as_refusals():
        settle_places(library.database, [ShareRequest(request.path)])
        path = require_readable_path(request.path)
        stated = RequestWithExclusionRules(exclude=tuple(filter(None, request.exclude)))
        rules = bind_rules(library.database, stated, [path])[path]
        _commit(library, [ShareRequest(path, exclude=rules.exclude)], only_if_withdrawn=False)


def keep_restrictions(
    library: Reviewer,
    requests: Sequence[SharingRequest],
    refusal: Refused,
    withdrawn: Sequence[str] = (),
    cwd: Path | None = None,
) -> Refused:
    """Commits each restriction of refused requests that is no mistake, and returns the refusal to raise.

    `withdrawn` names the files that were stopped before the folders were read.
    """
    prefix, reason = "", refusal.reason
    with contextlib.suppress(Refused), errors_as_refusals():
        for request in requests:
            take_back(library.database, request, follows_links=True)
        note_restriction(library.database)
        choices = library.snapshot_with_daemon_transfers()
        shares = _valid_exclusions(library.database, choices, requests, cwd)
        patterns = {os.path.realpath(one.path): {*one.exclude} for one in shares if one.exclude}
        is_new = any(its - choices.own_exclusion_patterns(root) for root, its in patterns.items())
        # A path that has never been offered may be the mistake, and its exclusions would reach all inside it.
        is_kept = is_new and any(_is_offered(choices, one, patterns) for one in requests)
        if patterns and _commit(library, shares, only_if_withdrawn=not is_kept):
            prefix = "What you excluded is no longer served, but there is no new link yet."
            reason = "withdrawn"
        elif is_kept:
            prefix = "Your exclusions have been recorded, and apply to all that has yet to go out."
    if withdrawn:
        return refusal_after_withdrawal(refusal, withdrawn)
    return Refused(f"{prefix} {refusal}", reason, refusal.code) if prefix else refusal


def _is_offered(choices: LibrarySnapshot, request: SharingRequest, roots: Collection[str]) -> bool:
    if isinstance(request, PublishCatalogueRequest) and (
        choices.published_edition or choices.unsigned_places()
    ):
        return True
    asked = {root for one in choices.transfers.values() for root in one.roots.values()}
    return any(root in asked or choices.record_at(root).past_links for root in roots)


def _valid_exclusions(
    database: Database, choices: LibrarySnapshot, requests: Sequence[SharingRequest], cwd: Path | None
) -> list[ShareRequest]:
    """Returns a request for each path that exists, even without patterns, since its copies are spared."""
    found: dict[str, dict[str, None]] = {}
    for typed, named, kept, as_is in _scopes(choices, requests):
        for path in filter(os.path.exists, (*named, *kept)):
            found.setdefault(path, {})
        for pattern in filter(None, typed or ()):  # Each is judged alone, so that a mistake costs no other.
            with contextlib.suppress(Refused):
                alone = RequestWithExclusionRules(exclude=(pattern,))
                bound = bind_rules(database, alone, named, kept=kept, cwd=cwd, as_is=as_is)
                for path in bound.keys() & found.keys():
                    found[path] |= dict.fromkeys(bound[path].exclude or ())
    return [ShareRequest(path, exclude=tuple(patterns) or None) for path, patterns in found.items()]


def _scopes(
    choices: LibrarySnapshot, requests: Sequence[SharingRequest]
) -> Iterator[tuple[tuple[str, ...] | None, list[str], list[str], bool]]:
    """Yields typed patterns, with the arguments that `bind_rules` needs for them."""
    shares = defaultdict[tuple[tuple[str, ...], bool], list[str]](
        list
    )  # One command's have the same patterns.
    for request in filter(states_exclusions, requests):
        with contextlib.suppress(Refused):
            if isinstance(request, ShareRequest):
                shares[tuple(request.exclude or ()), request.exclude_as_is].append(
                    absolute_path(request.path)
                )
                continue
            yield request.exclude, *paths_within_reach(choices, request), request.exclude_as_is
            for path, own in request.choices.items():
                yield own.exclude, [absolute_path(path)], [], request.exclude_as_is
    yield from ((typed, paths, [], as_is) for (typed, as_is), paths in shares.items())


def _commit(library: Reviewer, shares: Sequence[ShareRequest], *, only_if_withdrawn: bool) -> bool:
    """Returns whether the exclusions have withdrawn a file."""
    review = library.review_files_to_share(*shares, only_excluding=True)
    if review.withdrawn or not only_if_withdrawn:
        shares = [one for one in shares if one.exclude]
        roots = {share.path: os.path.realpath(share.path) for share in shares}
        with library.database.transaction() as draft:
            add_exclusions(library.database, draft, {roots[one.path]: one.selection_rules for one in shares})
            note_places(draft, roots)
            review.record_exclusions(library.database, draft)
    return bool(review.withdrawn)
