import contextlib

from lab.world import World
from lanternfish.client.client import Client, Limits
from lanternfish.client.transfers import ResumeData
from lanternfish.runtime.driver import Driver
from lanternfish.runtime.home import Home
from lanternfish.runtime.saved_state import SavedState
from lanternfish.runtime.udp import Udp


def test_a_transfer_whose_id_is_taken_gets_another(tmp_path):
    with contextlib.closing(Driver(Udp(None), SavedState(tmp_path / "user.db"))) as driver:
        client = Client(driver, Home(tmp_path / "home"), World(1, relays=3).network, Limits(), lasting=False)
        added = [client.add(ResumeData("share", str(tmp_path / name), id="c0ffee"), 0) for name in "ab"]
        assert client.transfers == {transfer.resume_data.id: transfer for transfer in added}
        assert len(client.transfers) == 2
