"""The questions that an owner must answer before files go out, and the codes that answer them.

Each question has its own code, which is a hash of what it asks, so an answer to one never answers another. A
request's `confirm` has the code of each question that it answers, joined by dashes.
"""

import hashlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from lanternfish.library.contents import ContentId
from lanternfish.manifest import shown
from lanternfish.runtime.errors import Refused

CODE_CHARACTERS = 6
CODE_SEPARATOR = "-"


@dataclass(frozen=True, slots=True)
class Question:
    """Something about a request's files that only their owner can know."""

    text: str
    code: str
    advice: str  # What to do at a terminal. It leads up to the code.

    def to_refusal_error(self) -> Refused:
        return Refused(
            f"{self.text} Nothing new was given out. {self.advice},"
            f" repeat the command with --confirm {self.code}"
        )

    def to_json(self) -> dict[str, str]:
        return {"text": self.text, "code": self.code}


def privacy_question(warning: str, files: Iterable[tuple[Path, str | None]], digest: str) -> Question:
    """Asks about new files, each with any remark. The code lapses when their `digest` changes."""
    return Question(
        f"{warning}These files would go out, and may be private: {_by_folder(files)}.",
        digest[:CODE_CHARACTERS],
        "Add an --exclude or --without for any that is private. To give them all out",
    )


def damage_question(in_doubt: Mapping[Path, ContentId]) -> Question:
    """Asks whether the present content of the files in doubt is meant."""
    subject = sorted((bytes(path), content) for path, content in in_doubt.items())
    return Question(
        "These files have changed although their size and date have not, so each may be damaged or a bad"
        f" copy: {_by_folder((path, None) for path in in_doubt)}.",
        hashlib.sha256(ascii(subject).encode()).hexdigest()[:CODE_CHARACTERS],
        "Repair any damage with `lanternfish verify`. If you made all these changes on purpose",
    )


def match_question(doubts: Sequence[str]) -> Question:
    """Asks whether some folders have been matched with the right earlier collections."""
    text = f"A collection keeps its description, licence and lasting link when it moves. {' '.join(doubts)}"
    return Question(
        text,
        hashlib.sha256(ascii(text).encode()).hexdigest()[:CODE_CHARACTERS],
        "If that is wrong, publish one change at a time, and add new collections last. If it is right",
    )


def first_unanswered(questions: Iterable[Question | None], answers: Collection[str]) -> Question | None:
    """Returns the next question to ask, with a code that also repeats the answers to the others."""
    asked = [*filter(None, questions)]
    if not (first := next((one for one in asked if one.code not in answers), None)):
        return None
    codes = (one.code for one in asked if one is first or one.code in answers)
    return replace(first, code=CODE_SEPARATOR.join(codes))


def _by_folder(files: Iterable[tuple[Path, str | None]]) -> str:
    """Names all the files, however many there are."""
    by_folder: dict[Path, dict[str, None]] = defaultdict(dict)
    for path, remark in files:
        by_folder[path.parent][shown(path.name) + (f" ({remark})" if remark else "")] = None
    return "; ".join(f"in {shown(folder)}: {', '.join(names)}" for folder, names in sorted(by_folder.items()))
