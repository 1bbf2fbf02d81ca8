"""The questions that an owner must answer before files go out, and the codes that answer them.

Each question has its own code, which is a hash of what it asks, so an answer to one never answers another. A
request's `confirm` has the code of each question that it answers, joined by dashes.
"""

import hashlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, NamedTuple

from lanternfish.archive.inventory import place_of
from lanternfish.library.contents import ContentId
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused

CODE_CHARACTERS = 6
CODE_SEPARATOR = "-"


class Difference(NamedTuple):
    """A file that is new, edited or missing, compared with its path's previous link."""

    root: Path
    name: str  # Inside its collection.
    size: int | None  # None if it is missing.
    modified: int
    former_size: int | None  # None if it is new.
    remark: str | None = None  # Why nothing but the code lets it out.

    @property
    def path(self) -> Path:
        return place_of(self.root, self.name)

    @property
    def is_new(self) -> bool:
        return self.former_size is None


@dataclass(frozen=True, slots=True)
class Question:
    """Something about a request's files that only their owner can know."""

    text: str
    code: str
    advice: str  # What to do at a terminal. It leads up to the code.
    lines: tuple[
        str, ...
    ] = ()  # The `text` as a list, if it may be long. Items under a heading are indented.
    hints: tuple[str, ...] = ()  # What to do instead of agreeing.

    def to_refusal_error(self) -> Refused:
        return Refused(
            f"{self.text} Nothing new was given out. {' '.join((*self.hints, self.advice))},"
            f" repeat the command with --confirm {self.code}",
            "question",
            self.code,
        )

    def to_json(self) -> dict[str, Any]:
        lines = [*self.lines] or [self.text]
        return {"text": self.text, "code": self.code, "lines": lines, "hints": [*self.hints]}


def consent_question(
    warning: str, collections: Mapping[str, Sequence[str]], files: Sequence[Difference], digest: str
) -> Question:
    """Asks about all that needs consent. `collections` has those concerned, under their headings.

    The code lapses when the `digest` changes.
    """

    def remark_on_edit(one: Difference) -> str:
        size = f"was {one.former_size:,} bytes, now {one.size:,}" if one.size != one.former_size else None
        return ", ".join(filter(None, (size, one.remark)))

    present = [one for one in files if one.size is not None]
    sections = {
        **collections,
        "These files are missing": _by_folder((one.path, None) for one in files if one.size is None),
        "These files have changed, and may be damaged, outdated or private": _by_folder(
            (one.path, remark_on_edit(one)) for one in present if not one.is_new
        ),
        "These files would go out, and may be private": _by_folder(
            (one.path, one.remark) for one in present if one.is_new
        ),
    }
    lines, sentences = [warning] * bool(warning), [warning] * bool(warning)
    for heading, items in (one for one in sections.items() if one[1]):
        lines += f"{heading}:", *(f"  {item}" for item in items)
        sentences.append(f"{heading}: {'; '.join(items)}.")
    return Question(" ".join(sentences), digest[:CODE_CHARACTERS], "To go ahead", tuple(lines))


def digest_of(purpose: object, files: Iterable[Difference]) -> str:
    subject = purpose, sorted((bytes(file.path), ascii(file[2:])) for file in files)
    return hashlib.sha256(ascii(subject).encode()).hexdigest()


def damage_question(in_doubt: Mapping[Path, ContentId]) -> Question:
    """Asks whether the present content of the files in doubt is meant."""
    subject = sorted((bytes(path), content) for path, content in in_doubt.items())
    return Question(
        "These files have changed although their size and date have not, so each may be damaged or a bad"
        f" copy: {'; '.join(_by_folder((path, None) for path in in_doubt))}.",
        hashlib.sha256(ascii(subject).encode()).hexdigest()[:CODE_CHARACTERS],
        "Repair any damage with `lanternfish verify`. If you made all these changes on purpose",
    )


def first_unanswered(questions: Iterable[Question | None], answers: Collection[str]) -> Question | None:
    """Returns the next question to ask, with a code that also repeats the answers to the others."""
    asked = [*filter(None, questions)]
    if not (first := next((one for one in asked if one.code not in answers), None)):
        return None
    codes = (one.code for one in asked if one is first or one.code in answers)
    return replace(first, code=CODE_SEPARATOR.join(codes))


def _by_folder(files: Iterable[tuple[Path, str | None]]) -> list[str]:
    """Names all the files, however many there are."""
    by_folder: dict[Path, dict[str, None]] = defaultdict(dict)
    for path, remark in files:
        by_folder[path.parent][shown(path.name) + (f" ({remark})" if remark else "")] = None
    return [f"in {shown(folder)}: {', '.join(names)}" for folder, names in sorted(by_folder.items())]
