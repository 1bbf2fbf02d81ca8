"""Parses and formats rates, sizes and durations. The parsers raise ValueError with a message for users."""

import re

# Larger sizes and durations are refused. These limits fit exactly in a float and in a database integer, so
# arithmetic cannot overflow.
MAX_PARSED_SIZE_BYTES = 1 << 53  # In bytes for a size, or bytes per second for a rate.
MAX_PARSED_DURATION_S = 100 * 365 * 86400
# A hidden seeder needs about half of this upload limit just to keep its links, circuits and announcements.
MIN_RATE_LIMIT_BYTES_PER_S = 10_000

_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}
_QUANTITY = re.compile(r"(\d{1,15}(?:\.\d*)?|\.\d+) ?(?:([kKMGTmgt])(i?))?(bit|bps|B)(/s)?")


def parse_rate(text: str) -> float:
    """Parses a rate into bytes per second. A unit is required, because bits and bytes are easily confused."""
    found = _QUANTITY.fullmatch(text.strip())
    if not found or not 0 < (rate := _bytes(found)) <= MAX_PARSED_SIZE_BYTES:
        raise ValueError(f"{text!r} is not a rate. Write one such as 20Mbit or 2.5MB/s.")
    return rate


def parse_size(text: str) -> int:
    found = _QUANTITY.fullmatch(text.strip())
    if (
        not found
        or found[4] != "B"
        or found[5]
        or not 0 < (size := int(_bytes(found))) <= MAX_PARSED_SIZE_BYTES
    ):
        raise ValueError(f"{text!r} is not an amount of data. Write one such as 500MB or 2TB.")
    return size


def parse_duration(text: str) -> float:
    found = re.fullmatch(r"([1-9]\d{0,5}) ?([smhd])", text.strip())
    if not found or (seconds := int(found[1]) * _SECONDS[found[2]]) > MAX_PARSED_DURATION_S:
        raise ValueError(f"{text!r} is not a length of time. Write one such as 90s, 10m, 12h or 30d.")
    return seconds


def _bytes(found: re.Match[str]) -> float:
    number, prefix, binary, unit, _ = found.groups()
    scale: int = (1024 if binary else 1000) ** ("kmgt".index(prefix.lower()) + 1) if prefix else 1
    return float(number) * scale / (1 if unit == "B" else 8)


def format_size(size: float) -> str:
    for unit in "B", "kB", "MB", "GB", "TB":
        if size < 999.5 or unit == "TB":
            break
        size /= 1000
    return f"{size:.{0 if unit == 'B' or size >= 99.95 else 1}f} {unit}"


def format_duration(seconds: float) -> str:
    for unit, length in ("days", 86400), ("h", 3600), ("min", 60):
        if seconds >= 2 * length:
            return f"{seconds / length:.0f} {unit}"
    return f"{seconds:.0f} s"
