"""The node answers for the whole home, and what goes wrong in one session stays there."""

import math
import os
import threading

import pytest

from lanternfish.client.client import Client
from lanternfish.client.events import DownloadSaved, WaitingEvent
from lanternfish.client.limits import Limits
from lanternfish.client.tasks.download import DownloadTask
from lanternfish.daemon import commands
from lanternfish.daemon.api import DescribeHome
from lanternfish.daemon.session import Session
from lanternfish.library.requests import CheckFixityNow
from lanternfish.runtime import Refused
from tests.daemon.sessions import LINK, download
from tests.daemon.sessions import directory as directory
from tests.daemon.sessions import join as join
from tests.store.rig import put


def is_reply(message):
    return isinstance(message, dict) and "id" in message


def test_a_saved_part_is_taken_to_the_next_node(tmp_path, join, monkeypatch):
    saved = DownloadSaved(LINK, str(tmp_path), {"files": 1, "total_files": 2, "bytes": 1, "total_bytes": 2})
    owner, guest = join(), join()
    with guest.opened(download(tmp_path)) as events:
        monkeypatch.setattr(DownloadTask, "success_event", saved)
        owner.close()
        assert saved in events


def test_a_takeover_gives_no_false_reason_to_wait(tmp_path, join):
    owner, guest = join(), join()
    with guest.opened(download(tmp_path)) as events:
        owner.close()
        guest.send_request(DescribeHome())
        assert next(one for one in events if isinstance(one, WaitingEvent)).stage != "queue"


@pytest.mark.parametrize(
    ("owner", "method"),
    [(commands._CommandStream, "_note_end"), (Client, "_periodic_reconcile"), (Session, "_tell")],
)
def test_a_bug_in_one_sessions_work_fails_only_that_session(tmp_path, join, monkeypatch, owner, method):
    def fail(self, *arguments):
        if getattr(self, "client", getattr(self, "_client", self)) is not victim or is_reply(*arguments):
            return real(self, *arguments)
        raise ZeroDivisionError

    async def fail_later(self):
        raise ZeroDivisionError

    first, guest, real = join(), join(), getattr(owner, method)
    victim = [*first.runner.sessions][1].client
    monkeypatch.setattr(owner, method, fail_later if method == "_note_end" else fail)
    with pytest.raises(Refused, match="ZeroDivisionError"), guest.opened(download(tmp_path)) as events:
        list(events)
    assert first.runner and first.send_request(DescribeHome())["confirmed"]


def test_a_failed_session_keeps_its_cause_whatever_its_node_says_afterwards(join):
    join()
    guest = join()
    with guest._lock:  # Its thread must not answer for the node meanwhile.
        id, replies = guest._post({"op": "finish", "stream": ""})
        guest._hear({"error": "the cause"})
        guest._hear({"id": id, "error": "closed"})
    with pytest.raises(Refused, match="the cause"):
        guest._await((id, replies), print, math.inf)


def test_work_waits_while_the_system_has_no_thread_for_it(tmp_path, join, monkeypatch):
    def start(thread):
        if next(refusals, None):
            raise RuntimeError("can't start new thread")
        real(thread)

    node, real, refusals = join(), threading.Thread.start, iter([True, True])
    monkeypatch.setattr(threading.Thread, "start", start)
    assert [*node.run_one_shot(CheckFixityNow(str(put(tmp_path / "maps", {"sheet": b"sheet"}))))]
    assert not next(refusals, None)


@pytest.mark.parametrize("limit", [-1, math.nan, -math.inf, 1e-9, "5", [5]])
def test_a_limit_that_no_node_could_keep_is_refused(limit):
    for name in "upload", "download", "monthly":
        with pytest.raises(Refused, match=f"{name} limit"):
            Limits(**{name: limit})


def test_a_guests_limits_are_taken_as_its_own_node_would_take_them(tmp_path, join):
    owner = join()
    join(Limits(0, math.inf, 5e9)).open(download(tmp_path))
    assert owner.runner.node.limits == Limits(monthly=5_000_000_000)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_is_told_that_the_session_is_its_parents(join):
    node = join()
    if not (child := os.fork()):
        try:
            node.send_request(DescribeHome())
        except Refused:
            node.close()
            os._exit(0)
        os._exit(1)
    assert os.waitpid(child, 0)[1] == 0 and node.send_request(DescribeHome())
