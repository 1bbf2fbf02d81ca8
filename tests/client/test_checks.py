"""What a check of one's own collection holds it to, and what it says."""

import json
from pathlib import Path

from tests.client.test_reconciling import owner, voices, world  # noqa: F401
from tests.client.test_saved_downloads import checked, folder, get, reader  # noqa: F401
from tests.store.rig import rot

# ruff: noqa: F811


def test_the_latest_result_is_shown_whichever_log_has_it(world, owner, voices):
    owner.do("share", path=voices)
    owner.call("verify", id="voices", every=30 * 86400, log=str(log := owner.folder / "own.log"))
    world.sim.run(5)
    log.write_text(json.dumps(json.loads(log.read_text()) | {"time": "2020-01-01T00:00:00+00:00"}) + "\n")
    owner.call("verify", id="voices", every=90 * 365 * 86400, log=str(log))
    rot(Path(voices, "tape"))
    assert checked(owner, voices)["damaged"]
    owner.start()
    world.sim.run(5)
    assert owner.call("summary", id="voices")["fixity"]["state"] == "damaged"
