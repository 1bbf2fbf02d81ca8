"""The `lanternfish` command with one of `bugs.py` planted in it.

python -m tests.promises.planted BUG ARGUMENT...
"""

import shlex
import sys
from pathlib import Path

from lanternfish import cli
from tests.promises import bugs

REPOSITORY = Path(__file__).parents[2]


def command(folder: Path, bug: str) -> Path:
    """Writes a program in `folder` that a storm can run in place of `lanternfish`."""
    words = ["env", f"PYTHONPATH={REPOSITORY}", sys.executable, "-m", __name__, bug]
    path = folder / bug
    path.write_text(f'#!/bin/sh\nexec {shlex.join(words)} "$@"\n')
    path.chmod(0o755)
    return path


if __name__ == "__main__":
    with getattr(bugs, sys.argv.pop(1))():
        cli.main()
