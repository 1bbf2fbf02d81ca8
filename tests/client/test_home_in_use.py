"""A daemon whose home is also used by a command or a program."""

from types import SimpleNamespace

import pytest

from lanternfish.client.client import Client
from lanternfish.client.limits import Limits
from lanternfish.library.library import Library
from lanternfish.library.requests import ShareRequest
from lanternfish.runtime import Home
from tests.client.test_reconciling import served
from tests.open_bugs import open_bug
from tests.store.rig import put


def test_a_daemon_that_starts_during_a_rekey_serves_its_catalogue_soon_afterwards(owner):
    id = owner.do("publish", paths=[str(put(owner.folder / "maps", {"sheet": b"sheet"}))], title="T")["id"]
    owner.kill()
    with Home(owner.home).lock_role("catalogue"):
        owner.start()
        owner.sim.run(10)
    owner.sim.run(30)
    assert owner.client.transfers[id].goal_reached


@open_bug("removed_share_ends_a_programs_link")
def test_removing_a_share_from_the_daemon_leaves_a_programs_own(world, owner):
    path = str(put(owner.folder / "maps", {"sheet": b"sheet"}))
    id, machine = owner.do("share", path=path)["id"], world.sim.machine("program", up=1e6, down=1e6)
    machine.start(lambda host, now: Client(host, world.network, Library(Home(owner.home)), Limits(), now))
    machine.node.host.spawn(machine.node.add_transfer(ShareRequest(path)))
    world.sim.run(30)
    program = SimpleNamespace(client=machine.node)
    if not served(program):
        pytest.fail("The program has not begun to share.")
    owner.call("remove", id=id)
    world.sim.run(10)
    assert served(program) == {"sheet"}
