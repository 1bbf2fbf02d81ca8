"""What the Python interface's listings, searches and checks return."""

from typing import Any, NamedTuple


class FileInfo(NamedTuple):
    """One file of a collection."""

    path: str
    size: int


class FileMatch(NamedTuple):
    """One file that a search has found."""

    path: str
    about: dict[str, Any]  # Its Dublin Core elements. There are none if only its name is known.
    lasting_link: str  # To the file, in whichever edition the catalogue lists.
    collection: str  # The link to its collection's exact bytes.


class CollectionInfo(NamedTuple):
    """One collection of a followed catalogue."""

    name: str
    title: str
    link: str  # To this edition's exact bytes.
    lasting_link: str  # To whichever edition the catalogue lists.
    files: int
    size: int
    about: dict[str, Any]  # Its Dublin Core elements, including the description.
    catalogue: str  # The catalogue's link.


class CatalogueInfo(NamedTuple):
    """One followed catalogue. Its text and its `edition` are None until an edition has arrived."""

    link: str
    signer: str  # The fingerprint of its key.
    title: str | None
    publisher: str | None
    edition: int | None  # The date of the edition that the home has, as a Unix time.
    newest_edition: int  # That of the newest one that it has heard of.


class CheckResult(NamedTuple):
    """The outcome of one path's check. It is true if the path has passed."""

    passed: bool  # Whether nothing is wrong, after any repair.
    intact: bool | None  # What the reading found. None if there was nothing to compare with, or it failed.
    damaged: list[str]
    missing: list[str]
    repaired: list[str]
    plan: dict[str, Any] | None  # The repairs that are left to a confirmation.
    message: str | None  # Why the check or the repair has failed.
    entries: list[dict[str, Any]]  # What was written to the log.

    def __bool__(self) -> bool:
        return self.passed

    @staticmethod
    def of(entries: list[dict[str, Any]]) -> "CheckResult":
        from lanternfish.client.check_logs import fixity_check_passed

        found = {name: value for entry in entries for name, value in entry.items()}
        plan = found.get("plan")
        return CheckResult(
            fixity_check_passed(entries[-1]),
            found.get("intact"),
            found.get("damaged", []),
            found.get("missing", []),
            found.get("files", []),
            plan if plan and plan["files"] else None,
            found.get("message"),
            entries,
        )
