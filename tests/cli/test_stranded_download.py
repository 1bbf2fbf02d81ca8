"""A reader at a terminal, without a daemon, whose download a publisher's correction has stranded."""

import json
import shlex
from random import Random

import pytest

from lanternfish.store import LOCAL_DISK
from lanternfish.store.unfinished import drafts_in_folder
from tests.store.rig import put

pytestmark = pytest.mark.slow

SIZE = 20_000_000


def test_the_waiting_command_says_how_to_go_on(reader, archivist):
    files = {"tape": Random(1).randbytes(SIZE), "notes": b"wrong"}
    archivist.daemon()
    published = archivist.ask(
        "catalogue", "publish", put(archivist.folder / "talks", files), "--title=Harbour"
    )
    reader.ask("catalogue", "subscribe", published["link"])
    link, room = reader.ask("catalogue", "browse")["link"], reader.folder / "reading room"
    old = reader.start("get", link, "--to", room, f"--download-limit={SIZE // 1_000_000}Mbit")
    old.wait_for("progress", lambda event: event["verified_bytes"] > SIZE / 4)
    old.kill()
    put(archivist.folder / "talks", {"notes": b"right"})
    archivist.agree("catalogue", "publish", "--keep")
    old = reader.start("get", link, "--to", room)
    reader.ask("catalogue", "update")
    advice = old.wait_for("newer_edition")["message"].partition("run: lanternfish ")[2]
    old.terminate()
    done = reader.run(*shlex.split(advice), "--json")
    events = [json.loads(line)["event"] for line in done.stdout.splitlines()]
    # The earlier notes are kept aside afterwards, if the first download had already fetched them.
    assert done.returncode == 0 and events[events.index("saved") + 1 :] in ([], ["set_aside"])
    assert reader.has("reading room/talks") == files | {"notes": b"right"}
    assert not drafts_in_folder(LOCAL_DISK, room)
