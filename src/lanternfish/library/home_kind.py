"""Reads from a home's files how it seeds. `roles.py` has the rule."""

from lanternfish import system
from lanternfish.library.requests import SeederVisibility
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home


def is_any_role_held(home: Home) -> bool:
    """Whether a process of an earlier release, which has these locks, seeds from this home."""
    try:
        for kind in "hidden", "public":
            for path in (home.path / "run").glob(f"{kind}-*.lock"):
                with home.lock_role(path.stem):
                    pass
    except Refused:
        return True
    return False


def kind_of_home(home: Home) -> SeederVisibility | None:
    kinds: tuple[SeederVisibility, ...] = "hidden", "public"
    return next((kind for kind in kinds if (home.path / f"seeds-{kind}").exists()), None)


def record_kind_of_home(home: Home, kind: SeederVisibility) -> None:
    system.ensure_owner_only_file(home.path / f"seeds-{kind}")
    system.fsync_path(home.path.resolve())
