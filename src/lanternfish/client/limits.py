"""The limits on a user's traffic."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Limits:
    """Limits on a node's network traffic. A field that is None sets no limit."""

    upload: float | None = None  # Bytes a second, as is `download`.
    download: float | None = None
    monthly: int | None = None  # Bytes a month, counting uploads and downloads together.
