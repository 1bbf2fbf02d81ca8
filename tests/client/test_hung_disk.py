"""Requests on a real event loop keep working while another request is blocked on an unresponsive disk."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from lanternfish.api import Lanternfish
from lanternfish.library import review
from tests.cli.test_refusals import NETWORK
from tests.store.rig import put


@pytest.mark.timeout(60)
def test_a_share_on_a_hung_disk_does_not_block_other_shares(tmp_path, monkeypatch):
    def select(disk, root, rules):
        if root.name == "hung":
            stuck.set()
            answering.wait()
        return real_select(disk, root, rules)

    stuck, answering, real_select = threading.Event(), threading.Event(), review.select_files_to_share
    monkeypatch.setattr(review, "select_files_to_share", select)
    (tmp_path / "network.toml").write_text(NETWORK)
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(1))
        node = stack.enter_context(Lanternfish(tmp_path / "home", tmp_path / "network.toml", patience=0.1))
        stack.callback(answering.set)
        pool.submit(node.share, put(tmp_path / "hung", {"tape": b"a"}))
        stuck.wait()
        # The share timed out only while waiting for the network, so it got past the disk.
        with pytest.raises(TimeoutError):
            node.share(put(tmp_path / "sound", {"tape": b"b"}))
