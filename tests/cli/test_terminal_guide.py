"""Types the commands of docs/guides/terminal.md, in their order, on a network of real processes."""

import re
import shlex
from pathlib import Path

import pytest

from tests.store.rig import put

pytestmark = pytest.mark.slow

GUIDE = (Path(__file__).parents[2] / "docs/guides/terminal.md").read_text()
COMMANDS = re.findall(r"^    lanternfish (.*)", GUIDE, re.MULTILINE)


def test_each_command_works_where_it_stands(newcomer, archivist):
    files = {"notes.txt": b"side A", "tape.wav": b"RIFF"}
    link = archivist.offer("talks", files)
    letters = put(newcomer.folder / "Letters", {"1974.txt": b"Dear Sir"})
    invitation = archivist.ask("network", "invite", "--name", "Driftwood Federation")["link"]
    newcomer.environment |= {"BROWSER": "true", "HOME": str(newcomer.folder)}
    newcomer.callback(newcomer.run, "stop")
    for at, line in enumerate(COMMANDS):
        argv = shlex.split(line.replace("LINK", link).replace("INVITATION", f"{invitation} --yes"))
        if argv[0] == "daemon":
            newcomer.daemon(*argv[1:])
        # Without a daemon, `share` runs until it is interrupted.
        elif argv[0] == "share" and "open" not in COMMANDS[:at]:
            seeder = newcomer.start("share", letters)
            seeder.wait_for("sharing")
            seeder.terminate()
        else:
            done = newcomer.run(*argv, stdin=link)
            assert done.returncode == 0, (line, done.stderr)
    assert newcomer.has("Archive/talks") == files
    assert newcomer.has("Samples/talks") == {"notes.txt": b"side A"}
