"""A request on a real loop, while another is stuck on a disk that does not answer."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from lanternfish.api import Lanternfish
from lanternfish.library import review
from tests.cli.test_refusals import NETWORK
from tests.store.rig import put


@pytest.mark.timeout(60)
def test_a_share_whose_disk_hangs_holds_up_no_other(tmp_path, monkeypatch):
    def select(disk, root, rules):
        if root.name == "hung":
            stuck.set()
            answering.wait()
        return real_select(disk, root, rules)

    stuck, answering, real_select = threading.Event(), threading.Event(), review.select
    monkeypatch.setattr(review, "select", select)
    (tmp_path / "network.toml").write_text(NETWORK)
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(1))
        node = stack.enter_context(Lanternfish(tmp_path / "home", tmp_path / "network.toml", patience=0.1))
        stack.callback(answering.set)
        pool.submit(node.share, put(tmp_path / "hung", {"tape": b"a"}))
        stuck.wait()
        with pytest.raises(TimeoutError):  # it has got as far as waiting for the network
            node.share(put(tmp_path / "sound", {"tape": b"b"}))
