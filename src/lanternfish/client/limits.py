"""The limits on a user's traffic."""

from collections.abc import Sequence
from dataclasses import astuple, dataclass


@dataclass(frozen=True, slots=True)
class Limits:
    """Limits on a node's network traffic. A field that is None sets no limit."""

    upload: float | None = None  # Bytes a second, as is `download`.
    download: float | None = None
    monthly: int | None = None  # Bytes a month, counting uploads and downloads together.

    @staticmethod
    def strictest(several: "Sequence[Limits]") -> "Limits":
        if len(several) == 1:
            return several[0]
        return Limits(
            *(min(filter(None, each), default=None) for each in zip(*map(astuple, several), strict=True))
        )
