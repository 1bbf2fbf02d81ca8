"""Works out a shared path's exclusion rules, and applies the changes that a request makes to them."""

from msgspec.structs import replace

from lanternfish.library.choices import LibrarySnapshot
from lanternfish.library.database import EXCLUSIONS_LOST_MARKER_FILE, Database
from lanternfish.library.exclusion_rules import EffectiveExclusionRules, combine_rules_strictly
from lanternfish.library.records import (
    PendingExclusionRules,
    Transfer,
    hashed_record_key,
)
from lanternfish.library.requests import (
    PublishCatalogueRequest,
    ShareRequest,
    exclusion_rules_by_path,
)
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused
from lanternfish.store import (
    KEEP_STORED_RULES,
    FileSelectionRules,
)

# The most overrides of outer folders' exclusions that are stored for one path. Each command that runs without
# the daemon leaves its own, and the oldest are dropped.
MAX_EXCLUSION_OVERRIDES = 64


def merged_rules_for_path(
    database: Database, choices: LibrarySnapshot, root: str, asked: FileSelectionRules = KEEP_STORED_RULES
) -> FileSelectionRules:
    """Returns a path's stored rules with a request's rules applied on top.

    Raises Refused if the stored rules may have been lost and the request states no exclusions.
    """
    path = choices.paths.get(hashed_record_key(root))
    known = path.with_root_path(root).rules if path else KEEP_STORED_RULES
    is_doubted = (not path or path.doubted or path.is_only_checked()) and database.were_exclusions_lost
    if (known is None or is_doubted) and not asked.exclude:
        way_out = (
            f". To end this caution, delete {database.home.path / EXCLUSIONS_LOST_MARKER_FILE}"
            if known
            else ""
        )
        raise Refused(
            f"The record of what is excluded from {shown(root)} may have been lost to damage, so nothing"
            f" in it is shared. Share it with every --exclude that it needs, or --lift-exclusions for"
            f" none{way_out}"
        )
    return asked.applied_on_top_of(known or KEEP_STORED_RULES)


def rules_including_pending(
    database: Database, choices: LibrarySnapshot, id: str, root: str
) -> EffectiveExclusionRules:
    """Returns the rules with which a transfer's path is scanned, including its pending rule changes."""
    own, path = merged_rules_for_path(database, choices, root), choices.paths.get(hashed_record_key(root))
    return choices.effective_rules(
        root, (path and path.with_pending_rules_of(id).rules) or own, id, as_proposed=True
    )


def add_exclusions(database: Database, draft: LibrarySnapshot, roots: dict[str, FileSelectionRules]) -> None:
    """Adds exclusions to these real paths, and lifts none. Call this inside a transaction."""
    for root in sorted(roots):
        _propose(database, draft, "", root, roots[root])
    draft.drop_pending_rules("")


def propose_rules_of(database: Database, draft: LibrarySnapshot, id: str, transfer: Transfer) -> None:
    assert isinstance(transfer.request, ShareRequest | PublishCatalogueRequest)
    draft.drop_pending_rules(id)
    stated = {
        transfer.roots[path]: asked for path, asked in exclusion_rules_by_path(transfer.request).items()
    }
    # Process outer folders first, so that an inner path can override their exclusions.
    for root in sorted(stated):
        _propose(database, draft, id, root, stated[root])


def _propose(
    database: Database, draft: LibrarySnapshot, id: str, root: str, asked: FileSelectionRules
) -> None:
    """Applies a request's rules to one path.

    New exclusions take effect immediately. Exclusions that the request removes stay in effect until its
    new link has been issued.
    """
    wanted = merged_rules_for_path(database, draft, root, asked)
    path = replace(
        draft.record_at(root).with_root_path(root),
        proposal=None,
        doubted=False,
    )
    earlier = (path.rules and path.rules.exclude) or ()
    draft.drop_exclusion_overrides(
        {(root, pattern) for pattern in wanted.exclude or () if pattern not in earlier}
    )
    bars = draft.effective_rules(root, wanted, id).barred_by if asked.clears_exclusions else ()
    waived = (*path.waived, *((id, bar) for bar in bars))[-MAX_EXCLUSION_OVERRIDES:]
    if (wanted, waived) != (path.rules, path.waived):
        rules = combine_rules_strictly(wanted, path.rules or KEEP_STORED_RULES)
        path = replace(path, rules=rules, proposal=PendingExclusionRules(id, wanted, waived))
    draft.paths[hashed_record_key(root)] = path
