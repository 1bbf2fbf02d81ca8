"""What a catalogue says about a collection: the fifteen elements of Dublin Core."""

import re
from collections.abc import Iterable, Iterator
from typing import Any, Self

import msgspec
from msgspec.structs import replace

# A publisher's own text that exceeds these limits is refused, and a stranger's is cut.
MAX_DESCRIPTION = 10_000  # characters
MAX_VALUE = 500  # characters of any other element, and of each subject
MAX_SUBJECTS = 32

FILTERS = ("creator", "subject", "language", "rights", "decade")

_ALIASES = {
    "subjects": "subject",
    "licence": "rights",
    "license": "rights",
    "external-description": "description",  # this and the next are BagIt's own labels
    "source-organization": "publisher",
}
_YEAR = re.compile(r"(?<![0-9])([12][0-9]{2})[0-9](?![0-9])")


class About(msgspec.Struct, frozen=True, omit_defaults=True):
    """An element that is None has not been stated. One that is empty has been stated to be absent."""

    title: str | None = None
    creator: str | None = None
    date: str | None = None  # any text, since archives often know only "c. 1920"
    rights: str | None = None
    language: str | None = None
    subject: tuple[str, ...] | None = None
    description: str | None = None
    publisher: str | None = None
    contributor: str | None = None
    coverage: str | None = None
    type: str | None = None
    format: str | None = None
    identifier: str | None = None
    source: str | None = None
    relation: str | None = None

    @classmethod
    def from_labels(cls, labelled: Iterable[tuple[str, str]]) -> Self:
        """Takes the values whose labels name an element, and joins those of a repeated label."""
        values: dict[str, list[str]] = {}
        for label, value in labelled:
            if (element := element_of(label)) and value.strip():
                values.setdefault(element, []).append(value.strip())
        found: dict[str, Any] = {element: "; ".join(texts) for element, texts in values.items()}
        if "subject" in found:
            found["subject"] = tuple(filter(None, map(str.strip, re.split("[;|]", found["subject"]))))
        return cls(**found)

    def stated(self) -> dict[str, Any]:
        return {name: value for name in self.__struct_fields__ if (value := getattr(self, name)) is not None}

    def over(self, earlier: "About") -> Self:
        return replace(self, **earlier.stated() | self.stated())

    def bounded(self) -> "About":
        """The elements that are not empty, cut to the limits."""
        found = {name: value[: _limit(name)] for name in ELEMENTS if (value := getattr(self, name))}
        if "subject" in found:
            found["subject"] = tuple(subject[:MAX_VALUE] for subject in found["subject"])
        return About(**found)

    def objection(self) -> str | None:
        """Why a publisher may not state this, if there is a reason."""
        for name, value in self.stated().items():
            if len(value) > _limit(name):
                unit = "entries" if name == "subject" else "characters"
                return f"the {name} has more than {_limit(name):,} {unit}"
            if re.search("[\ud800-\udfff]", "".join(value)):
                return f"the {name} is not valid text"
        if any(len(subject) > MAX_VALUE for subject in self.subject or ()):
            return f"a subject has more than {MAX_VALUE} characters"
        return None

    def facets(self) -> Iterator[tuple[str, str]]:
        """Each filter with each value that it matches. A date gives every decade that it spans."""
        creators = (self.creator or "").split(";")[:MAX_SUBJECTS]
        languages = (self.language or "").split(";")[:MAX_SUBJECTS]
        spanned = [*map(int, _YEAR.findall(self.date or ""))]
        decades = [f"{n}0s" for n in range(min(spanned), max(spanned) + 1)[:MAX_SUBJECTS]] if spanned else []
        every = creators, self.subject or (), languages, [self.rights or ""], decades
        for name, values in zip(FILTERS, every, strict=True):
            yield from ((name, value) for value in dict.fromkeys(map(str.strip, values)) if value)


ELEMENTS = About.__struct_fields__


def element_of(label: str) -> str | None:
    """The element that a column or a bag's tag stands for, such as `Title`, `dc.title` or `DC-Title`."""
    name = re.sub("^(dc|dcterms)[-.:_]", "", label.strip().lower())
    return name if name in ELEMENTS else _ALIASES.get(name)


def _limit(element: str) -> int:
    return {"description": MAX_DESCRIPTION, "subject": MAX_SUBJECTS}.get(element, MAX_VALUE)
