"""Keeps a spreadsheet program from taking an exported text for a formula, a number or a date.

Such a text gets an apostrophe before it, which the programs leave alone, and which an import removes.
"""

import re
from collections.abc import Iterable

_PLAIN_INTEGER = re.compile(r"0|[1-9][0-9]{0,10}")  # A longer one is saved with an exponent.
_FORMULA_OR_TRUTH = re.compile(
    r"\s*([=+@#-]|(true|false|wahr|falsch|vrai|faux|verdadero|verdadeiro|vero|falso|waar|onwaar)\s*$)",
    re.IGNORECASE,
)
# The words that may be part of a number, a time or a date. Months go by their first letters.
_NUMERIC_WORD = re.compile(
    "([etzr]|[ap]m?)$|jan|ene|gen|fe[bv]|ma[ragyij]|mr[zt]|mei|a[pvb]r|ju[nli]|giu|lug|aug|ago|se[pt]|o[ckut]t|nov"
    "|de[czs]|dic|.*[^a-z]",
    re.IGNORECASE,
)


def protected(text: str) -> str:
    return f"'{text}" if _is_at_risk(text) else text


def unprotected(cell: str) -> str:
    return cell.removeprefix("'") if _is_at_risk(cell) else cell


def joined_subjects(subjects: Iterable[str]) -> str:
    """Puts a backslash before each separator that is part of a subject."""
    return "; ".join(re.sub("[;|]", r"\\\g<0>", one) + " " * one.endswith("\\") for one in subjects)


def split_subjects(cell: str) -> list[str]:
    subjects = (re.sub(r"\\([;|])", r"\1", one).strip() for one in re.split(r"(?<!\\)[;|]", cell))
    return [*filter(None, subjects)]


def _is_at_risk(text: str) -> bool:
    if _FORMULA_OR_TRUTH.match(text := text.lstrip("'")):
        return True
    if _PLAIN_INTEGER.fullmatch(text) or not re.search(r"\d", text):
        return False
    return all(map(_NUMERIC_WORD.match, re.findall(r"[^\W\d_]+", text)))
