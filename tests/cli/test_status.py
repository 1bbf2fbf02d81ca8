"""What `status` shows to people."""

from lanternfish.cli.status import format_status_fields


def test_rates_have_units_and_steps_have_plain_names():
    fields = {"capacity_by_side": {"seed": 2_500_000}, "longest_step": "SealedLink.ping.<locals>.<lambda>"}
    lines = ["capacity by side:", "  seed: 2.5 MB/s", "longest step: SealedLink.ping"]
    assert [*format_status_fields(fields, "")] == lines
