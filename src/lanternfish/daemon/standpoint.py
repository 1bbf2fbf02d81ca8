"""Makes sure that a request means the same to the process that carries it out as to its caller.

The two may differ in their release, their route to the network, their account and the files behind their
paths. A request is refused if a difference matters to it. Its umask travels with it instead.
"""

import contextlib
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, Final

from lanternfish import __version__
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home
from lanternfish.system import surroundings

REASON: Final = "standpoint"  # That of each refusal here, and the name of the method that asks for one.
OTHER_RELEASE_MESSAGE = (
    "Another release of Lanternfish is still running in this home. End its daemon with"
    " `lanternfish stop`, and any other command with Ctrl-C, and try again."
)
OTHER_ROUTE_MESSAGE = (
    "The process that runs this home's node is in another network namespace, so its traffic would not take"
    " your route, such as a VPN. Stop that process, or use another home, with --home."
)
_ADVICE = "Stop that process, run this command as that one is run, or use another home, with --home."

# Any other request may make the node send.
_LOCAL_METHODS = {
    *("pause", "remove", "prioritise", "exclude", "unsubscribe", "serve_edition", "name_mirror", "redraw"),
    *("home", "confirm_home", "require_confirmed", "take_notices", "takedown", "mirrors", "export"),
    *("back_up_key", "prune", "preview_edition", "search_followed", "list_followed"),
}
_SAVING_METHODS = "get", "mirror", "inspect", "verify"
_NESTING_FIELDS = "request", "requests", "shares"
_PATH_FIELDS = "path", "paths", "subfolders", "to", "folder", "log", "also"

Json = dict[str, Any]
Sights = dict[str, Json]  # What a process finds at each path.


@dataclass(frozen=True, slots=True)
class Standpoint:
    """Whatever decides what a request does, apart from the request and the home."""

    release: str
    route: str
    account: list[int]
    files: str

    @staticmethod
    def here() -> "Standpoint":
        return Standpoint(
            __version__,
            surroundings.network_namespace(),
            surroundings.account(),
            surroundings.view_of_files(),
        )

    def require_route_of(self, other: "Standpoint") -> None:
        if self.route != other.route:
            raise Refused(OTHER_ROUTE_MESSAGE, REASON)


def answer(params: Json) -> Json:
    """Tells a caller where this process stands, and what it finds at the `paths`. This blocks."""
    if not (
        isinstance(paths := params.get("paths", []), list) and all(isinstance(one, str) for one in paths)
    ):
        raise Refused("`paths` must be a list of paths.")
    return {"standpoint": asdict(Standpoint.here()), "sights": look_at(paths)}


def ask(call: Callable[[str], Json]) -> Standpoint:
    """Returns the standpoint of the process that `call` reaches."""
    with contextlib.suppress(Refused):  # An earlier release has no such method.
        if (fields := call(REASON)["standpoint"])["release"] == __version__:
            return Standpoint(**fields)
    raise Refused(OTHER_RELEASE_MESSAGE, REASON)


def with_umask(request: Json) -> Json:
    """Gives a request that makes files the umask of this process."""
    for one in _parts_of(request):
        if one.get("method") in _SAVING_METHODS and one.get("umask") is None:
            one["umask"] = surroundings.umask()
    return request


def may_send(request: Json) -> bool:
    def is_local(one: Json) -> bool:
        if one["method"] in ("inspect", "verify"):
            return not one.get("repair", True) or one.get("accept") or one.get("every") == 0
        return one["method"] in (*_LOCAL_METHODS, "await_check")

    return not all(map(is_local, _parts_of(request)))


def paths_named_by(requests: Iterable[Json]) -> dict[str, bool]:
    """Returns the paths of some requests, each with whether files are saved there."""
    found: dict[str, bool] = {}
    for one in (one for request in requests for one in _parts_of(request)):
        for field in _PATH_FIELDS:
            for path in [value] if isinstance(value := one.get(field) or (), str) else value:
                if os.path.isabs(path) and "\0" not in path:
                    found[path] = found.get(path, False) or field in ("to", "folder", "log")
    return found


def paths_used_by(requests: Iterable[Json], home: Home) -> dict[str, bool]:
    """Adds the collections that the home's catalogue lists, if a request may go on to read those."""
    found = paths_named_by(requests := [*requests])
    if any(one["method"] in ("publish", "preview_edition") for its in requests for one in _parts_of(its)):
        from lanternfish.library.database import Database

        edition = Database(home).read_snapshot().published_edition
        found = {one.root: False for one in (edition.listed() if edition else ())} | found
    return found


def _parts_of(request: Json) -> Iterator[Json]:
    yield request
    for field in _NESTING_FIELDS:
        for inner in [value] if isinstance(value := request.get(field) or (), dict) else value:
            yield from _parts_of(inner)


def look_at(paths: Iterable[str]) -> Sights:
    """Finds what each path leads to, or would be made in, and what is mounted inside that. This blocks."""
    from lanternfish.store import disks_of

    sights: Sights = {}
    for path in paths:
        real = Path(os.path.realpath(path))
        nearest = next((one for one in (real, *real.parents) if os.path.exists(one)), real)
        inner = disks_of(real)[1:] if nearest == real else []
        sights[path] = {
            "missing": len(real.parts) - len(nearest.parts),
            "files": [*map(_identity, (nearest, *nearest.parents))],
            "inner": sorted(map(_identity, inner)),
            "owner": _identity(nearest, "st_uid"),
            "read": os.access(nearest, os.R_OK),
            "write": os.access(nearest, os.W_OK),
        }
    return sights


def _identity(path: Path | str, *fields: str) -> list[int]:
    with contextlib.suppress(OSError):
        return [getattr(os.stat(path), field) for field in fields or ("st_dev", "st_ino")]
    return []


def require_same_files(
    caller: Standpoint, node: Standpoint, paths: Mapping[str, bool], callers: Sights, nodes: Sights
) -> None:
    for path, is_saved_to in paths.items():
        one, other = callers.get(path, {}), nodes[path]
        if not (one and _lead_to_same_files(one, other)):
            difference = f"finds other files at {path}, as in another container"
        elif not _has_same_rights(caller, node, one, other, is_saved_to):
            difference = f"has another account, or other rights to {path}"
        else:
            continue
        raise Refused(f"The process that runs this home's node {difference}. {_ADVICE}", REASON)


def _lead_to_same_files(one: Json, other: Json) -> bool:
    """A folder may have been made between the two looks, so they are compared where both found something."""
    if not (one["missing"] or other["missing"]) and one["inner"] != other["inner"]:
        return False
    depth = max(one["missing"], other["missing"])
    first, second = (sight["files"][depth - sight["missing"] :][:1] for sight in (one, other))
    return bool(first == second)


def describe_needs(requests: list[Json], home: Home) -> Json:
    """Says what the running requests need of whichever process carries them out. This blocks."""
    paths = paths_used_by(requests, home)
    return {"may_send": any(map(may_send, requests)), "paths": paths, "sights": look_at(paths)}


def require_fit_to_serve(own: Standpoint, node: Standpoint, needs: Json) -> None:
    if own.account != node.account:
        raise Refused("That node belongs to another account.")
    if needs["may_send"]:
        node.require_route_of(own)
    require_same_files(node, own, needs["paths"], needs["sights"], look_at(needs["paths"]))


def _has_same_rights(caller: Standpoint, node: Standpoint, one: Json, other: Json, is_saved_to: bool) -> bool:
    if caller.account == node.account:
        return one["missing"] != other["missing"] or all(one[to] == other[to] for to in ("read", "write"))
    # Root gives what it saves to the folder's owner, whose process would thus leave the same.
    is_as_root_would = not caller.account[0] and other["owner"] == node.account[:1] and other["write"]
    return bool(one["read"] == other["read"] and (is_as_root_would or not is_saved_to))
