"""The limits on a user's traffic."""

from collections.abc import Sequence
from dataclasses import astuple, dataclass, fields
from numbers import Real

from lanternfish.runtime.errors import Refused
from lanternfish.runtime.units import MAX_PARSED_SIZE_BYTES


@dataclass(frozen=True, slots=True)
class Limits:
    """Limits on a node's network traffic. A field that is None sets no limit."""

    upload: float | None = None  # Bytes a second, as is `download`.
    download: float | None = None
    monthly: int | None = None  # Bytes a month, counting uploads and downloads together.

    def __post_init__(self) -> None:
        """A limit applies to the home's whole node, which must never be given one that it cannot keep."""
        for name in (field.name for field in fields(self)):
            if (limit := getattr(self, name)) is None:
                continue
            if not isinstance(limit, Real) or not (limit == 0 or float(limit) >= 1):
                raise Refused(f"The {name} limit cannot be {limit!r}. Give a number of bytes, or None.")
            kind, is_limit = int if name == "monthly" else float, 0 < float(limit) <= MAX_PARSED_SIZE_BYTES
            object.__setattr__(self, name, kind(float(limit)) if is_limit else None)

    def or_else(self, other: "Limits") -> "Limits":
        return Limits(
            self.upload or other.upload, self.download or other.download, self.monthly or other.monthly
        )

    @staticmethod
    def strictest(several: "Sequence[Limits]") -> "Limits":
        if len(several) == 1:
            return several[0]
        return Limits(
            *(min(filter(None, each), default=None) for each in zip(*map(astuple, several), strict=True))
        )
