import pytest

from lanternfish.runtime.units import format_size, parse_rate, parse_size


@pytest.mark.parametrize(
    ("text", "rate"),
    [("20.0Mbit", 2.5e6), ("800kbit/s", 1e5), ("1Gbps", 1.25e8), ("2.5MB/s", 2.5e6), ("1 MiB", 2**20)],
)
def test_rates(text, rate):
    assert parse_rate(text) == rate


@pytest.mark.parametrize("text", ["", "20", "20M", "20Mb", "0Mbit", "-1Mbit", "infMbit", "1e9bit", "fast"])
def test_a_rate_that_might_be_misread_is_refused(text):
    with pytest.raises(ValueError, match="such as 20Mbit"):
        parse_rate(text)


def test_sizes():
    assert parse_size("1.5TB") == 1_500_000_000_000
    assert [format_size(size) for size in (0, 999, 999_999, 12_340_000)] == [
        "0 B",
        "999 B",
        "1.0 MB",
        "12.3 MB",
    ]
    with pytest.raises(ValueError, match="amount of data"):
        parse_size("20Mbit")
