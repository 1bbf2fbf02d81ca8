"""Words what a mirror reports about an edition as a whole."""

from collections.abc import Iterable, Sequence

from lanternfish.archive.pointer import format_version_date, unix_time_of_version
from lanternfish.client.events import MirrorFollowsNewEdition, MirrorUpToDate
from lanternfish.library.wording import MAX_NAMES_SHOWN
from lanternfish.manifest import shown
from lanternfish.store.selection import join_truncated


def describe_withdrawals(version: int, names: Sequence[str], listed: Iterable[str]) -> str | None:
    """`listed` has the names of the present edition's collections, among which may be their corrections."""
    if not names:
        return None
    corrected = {*names}.intersection(listed)
    told = [f"the former edition of {shown(one)}" if one in corrected else shown(one) for one in names]
    return (
        f"No longer served, since the edition of {format_version_date(version)} has withdrawn or"
        f" replaced them: {join_truncated(told, MAX_NAMES_SHOWN)}."
    )


def for_edition(
    link: str, version: int, title: str, collections: int, withdrawals: str | None, mirror: str
) -> MirrorFollowsNewEdition:
    following = f"Following {title}, which lists {collections} in all."
    naming = f"Its publisher can rely on this mirror by the name {mirror}."
    message = " ".join(filter(None, [following, withdrawals, naming]))
    return MirrorFollowsNewEdition(link, unix_time_of_version(version), message, mirror)


def for_completion(
    link: str, version: int, is_limited: bool, has_skipped: bool, is_newest: bool
) -> MirrorUpToDate:
    what = "All that is chosen for now" if is_limited else "Everything in this edition"
    what += ", apart from what you excluded," if has_skipped else ""
    message = f"{what} is saved, and is being seeded."
    if not is_newest:
        message += " There is a newer edition, which could not be fetched. The mirror keeps trying."
    return MirrorUpToDate(link, unix_time_of_version(version), message)
