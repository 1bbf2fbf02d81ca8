"""Chooses the name in each collection's lasting link. Nothing here performs I/O.

That is the name which its folder first had, unless another collection has ever had it. So a link that has
been cited leads to the same collection or to none, until its publisher says otherwise.
"""

import os
from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import count

from lanternfish.archive.catalogue import MAX_NAME_CHARACTERS
from lanternfish.library.succession import Succession
from lanternfish.manifest import shown
from lanternfish.manifest.names import composed, invalid_name_reason
from lanternfish.runtime.errors import Refused


def choose_lasting_names(
    succession: Succession, paths: Sequence[str], stated: Mapping[str, str]
) -> dict[str, str]:
    """Returns a different name for each path. Raises Refused if a `stated` one is invalid or in use."""
    chosen: dict[str, str] = {}
    holders: dict[str, str] = {}

    def claim(path: str, name: str) -> bool:
        if is_free := holders.setdefault(composed(name), path) == path:
            chosen[path] = name
        return is_free

    # Earlier releases listed namesakes, and nobody can tell which of them was cited.
    bearers = Counter(
        name for name, _ in {(composed(one.lasting_names[0]), one.link) for one in succession.listed}
    )
    listed, owners = {one.key for one in succession.listed}, dict[str, set[str]]()
    for one in (*succession.listed, *succession.retired):
        for name in one.lasting_names:
            owners.setdefault(composed(name), set()).add(one.key)

    def is_its_own(path: str, name: str) -> bool:
        before = succession.predecessors.get(path)
        return owners.get(composed(name), set()) <= {before and before.key}

    unstated = [path for path in paths if path not in stated]
    for path in unstated:
        if before := succession.predecessors.get(path):
            name = before.lasting_names[0]
            is_sole = bearers[composed(name)] == 1 if before.key in listed else is_its_own(path, name)
            if is_sole:
                claim(path, name)
    for path in filter(stated.__contains__, paths):
        if fault := invalid_name_reason(name := stated[path]):
            raise Refused(f"'{shown(name)}' cannot be the name in a lasting link, since it {fault}.")
        if not claim(path, name):
            holder = shown(holders[composed(name)])
            raise Refused(f"The lasting link of {holder} has the name '{name}'. Give that one another too.")
    for path in unstated:
        if path not in chosen and is_its_own(path, name := os.path.basename(path)):
            claim(path, name)
    numbers: dict[str, count[int]] = {}
    for path in unstated:
        while path not in chosen:
            # The number comes first, so that a link which has lost its end is no other collection's.
            name = f"{next(numbers.setdefault(own := os.path.basename(path), count(2)))}~{own}"
            if is_its_own(path, name := os.fsencode(name)[:MAX_NAME_CHARACTERS].decode(errors="ignore")):
                claim(path, name)
    return chosen


def describe_new_names(succession: Succession, chosen: Mapping[str, str]) -> list[str]:
    """Says which lasting links end although their collection stays, and which lack their folder's name."""
    remarks = []
    for path, name in chosen.items():
        before, own = succession.predecessors.get(path), os.path.basename(path)
        if before and composed(old := before.lasting_names[0]) != composed(name):
            remarks.append(
                f"The lasting link of {shown(path)} now ends in '{shown(name)}', and not in '{shown(old)}'."
            )
        elif not before and name != own:
            remarks.append(
                f"The lasting link of {shown(path)} ends in '{shown(name)}', since another collection"
                f" has been listed as '{shown(own)}'."
            )
    return remarks
