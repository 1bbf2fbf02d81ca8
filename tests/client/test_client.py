import contextlib

from lab.world import World
from lanternfish.client.client import Library, Limits
from lanternfish.client.transfers import Intent
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.home import Home
from lanternfish.runtime.saved_state import Memory
from lanternfish.runtime.udp import Udp


def test_a_transfer_whose_id_is_taken_gets_another(tmp_path):
    with contextlib.closing(Driver(Udp(None), Memory(tmp_path / "user.db"))) as driver:
        library = Library(
            driver, Home(tmp_path / "home"), World(1, relays=3).network, Limits(), lasting=False
        )
        added = [library.add(Intent("share", str(tmp_path / name), id="c0ffee"), 0) for name in "ab"]
        assert library.transfers == {transfer.intent.id: transfer for transfer in added}
        assert len(library.transfers) == 2
