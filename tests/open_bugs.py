"""The mark for a test that shows a bug which is still open."""

from pathlib import Path

import pytest


def open_bug(name, raises=AssertionError):
    """`name` is that of the bug's file in the journal."""
    entry = f"journal/bugs/{name}.md"
    assert (Path(__file__).parents[1] / entry).exists()
    return pytest.mark.xfail(strict=True, raises=raises, reason=entry)
