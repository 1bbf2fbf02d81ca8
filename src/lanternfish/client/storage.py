"""What a client needs of its home. Every call blocks, so tasks make them only inside jobs."""

from pathlib import Path
from typing import TYPE_CHECKING, Literal, Protocol

if TYPE_CHECKING:
    from lanternfish.archive.signer import Signer
    from lanternfish.archive.subscriptions import Subscriptions

Role = Literal["public", "hidden", "catalogue"]

MIXED_SHARES = (
    "This home already has {} shares. It cannot have both kinds, because a public share would give away the"
    " address of a hidden one. Remove those first, or keep the two apart with --home, best on another machine"
)


class Storage(Protocol):
    def folder(self, name: str = "") -> Path: ...

    def claim(self, task: str, role: Role) -> None:
        """Raises Refused if any command in the home has a role that rules this one out."""

    def release(self, task: str) -> None:
        """Gives up all that the task has claimed."""

    def missing_disk(self, folder: Path) -> str | None:
        """What to say if the folder lies where a disk used to be mounted."""

    def remember_disk(self, folder: Path) -> None: ...

    def subscriptions(self) -> "Subscriptions": ...

    def signer(self) -> "Signer": ...
