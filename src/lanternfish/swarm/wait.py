"""Why nothing is arriving, in words for people."""

from dataclasses import dataclass, field


@dataclass(frozen=True, slots=True)
class Wait:
    """The reason for a wait. Two are equal if they give the same reason, which is then reported once."""

    stage: str
    cause: str
    retry_s: float | None = field(default=None, compare=False)  # about how long until the next attempt
