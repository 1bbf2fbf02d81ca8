"""Descriptive metadata for a collection in a catalogue: the fifteen elements of Dublin Core."""

import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Any, Self

import msgspec
from msgspec.structs import asdict, replace

# When publishing, text that exceeds these limits is refused. In a downloaded catalogue, it is truncated.
MAX_DESCRIPTION_CHARACTERS = 10_000  # The most characters in a description.
MAX_METADATA_ELEMENT_CHARACTERS = 500  # The most characters in any other element, and in each subject.
MAX_SUBJECT_KEYWORDS = 32

SEARCH_FILTERS = ("creator", "subject", "language", "rights", "decade")

_ALIASES = {
    "subjects": "subject",
    "licence": "rights",
    "license": "rights",
    # The last two aliases are the labels that BagIt uses in `bag-info.txt`.
    "external-description": "description",
    "source-organization": "publisher",
}
_YEAR = re.compile(r"(?<![0-9])([12][0-9]{2})[0-9](?![0-9])")
# A range such as 1939-45. An end of up to 12 would be a month, and one before another year a day.
_SHORT_RANGE = re.compile(
    r"(?<![0-9])([12][0-9])([0-9]{2}) ?[-/\u2013] ?(1[3-9]|[2-9][0-9])(?![-/0-9]|.*[0-9]{4})"
)


class DublinCore(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """A collection's Dublin Core metadata.

    An element that is None was not specified. An empty element was explicitly cleared.
    """

    title: str | None = None
    creator: str | None = None
    # Free text, because archives often know only an approximate date such as "c. 1920".
    date: str | None = None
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
        """Builds metadata from (label, value) pairs. Unknown labels are ignored, and repeats are joined."""
        values: dict[str, list[str]] = {}
        for label, value in labelled:
            if (element := dublin_core_element_for_label(label)) and value.strip():
                values.setdefault(element, []).append(value.strip())
        found: dict[str, Any] = {element: "; ".join(texts) for element, texts in values.items()}
        if "subject" in found:
            found["subject"] = tuple(filter(None, map(str.strip, re.split("[;|]", found["subject"]))))
        return cls(**found)

    def specified_elements(self) -> dict[str, Any]:
        """Returns the elements that were specified, by name."""
        return {name: value for name, value in asdict(self).items() if value is not None}

    @property
    def caption(self) -> str:
        """One line with the elements that tell one item from another."""
        return " ".join("; ".join(filter(None, (self.title, self.creator, self.date, self.rights))).split())

    def with_defaults_from(self, earlier: "DublinCore") -> Self:
        """Returns this metadata with its unspecified elements filled in from `earlier`."""
        return replace(self, **earlier.specified_elements() | self.specified_elements())

    def truncated_to_limits(self) -> "DublinCore":
        """Returns a copy without empty elements, and with each element truncated to its limit."""
        found = {
            name: value[: _limit(name)] for name in DUBLIN_CORE_ELEMENTS if (value := getattr(self, name))
        }
        if "subject" in found:
            found["subject"] = tuple(
                subject[:MAX_METADATA_ELEMENT_CHARACTERS] for subject in found["subject"]
            )
        return DublinCore(**found)

    def validation_error(self) -> str | None:
        """Returns the reason why this metadata cannot be published, or None if it is acceptable."""
        for name, value in self.specified_elements().items():
            if len(value) > _limit(name):
                unit = "entries" if name == "subject" else "characters"
                return f"the {name} has more than {_limit(name):,} {unit}"
            if re.search("[\ud800-\udfff]", "".join(value)):
                return f"the {name} is not valid text"
        if any(len(subject) > MAX_METADATA_ELEMENT_CHARACTERS for subject in self.subject or ()):
            return f"a subject has more than {MAX_METADATA_ELEMENT_CHARACTERS} characters"
        return None

    def search_facets(self) -> Iterator[tuple[str, str]]:
        """Yields the (filter, value) pairs under which a search lists this collection.

        A date range yields every decade that it spans.
        """
        creators = (self.creator or "").split(";")[:MAX_SUBJECT_KEYWORDS]
        languages = (self.language or "").split(";")[:MAX_SUBJECT_KEYWORDS]
        spanned = [*map(int, _YEAR.findall(self.date or ""))]
        ranges = _SHORT_RANGE.findall(self.date or "")
        spanned += [int(century + end[0]) for century, start, end in ranges if end > start]
        decades = (
            [f"{n}0s" for n in range(min(spanned), max(spanned) + 1)[:MAX_SUBJECT_KEYWORDS]]
            if spanned
            else []
        )
        every = creators, self.subject or (), languages, [self.rights or ""], decades
        for name, values in zip(SEARCH_FILTERS, every, strict=True):
            yield from ((name, value) for value in dict.fromkeys(map(str.strip, values)) if value)


DUBLIN_CORE_ELEMENTS = DublinCore.__struct_fields__


@lru_cache(maxsize=256)  # A spreadsheet repeats its labels in every row.
def dublin_core_element_for_label(label: str) -> str | None:
    """Maps a CSV column or BagIt tag, such as `Title`, `dc.title` or `DC-Title`, to a Dublin Core element."""
    name = re.sub("^(dc|dcterms)[-.:_]", "", label.strip().lower())
    return name if name in DUBLIN_CORE_ELEMENTS else _ALIASES.get(name)


def _limit(element: str) -> int:
    return {"description": MAX_DESCRIPTION_CHARACTERS, "subject": MAX_SUBJECT_KEYWORDS}.get(
        element, MAX_METADATA_ELEMENT_CHARACTERS
    )
