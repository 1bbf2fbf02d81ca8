"""What a command reports when the daemon is slow, stops, or has a full disk."""

import contextlib
import errno
import threading

import pytest

from lanternfish.cli import work
from lanternfish.daemon import remote, standpoint
from lanternfish.library.requests import CheckFixityNow, DownloadRequest, ShareRequest
from lanternfish.library.validation import errors_as_refusals
from lanternfish.runtime import ControlServer, Home, Refused
from lanternfish.runtime.control_socket import REQUEST_TIMEOUT_S


@pytest.fixture
def daemon_that(tmp_path, monkeypatch):
    """Makes a client whose daemon answers `network` at once, and any other method with `answer(timeout)`."""

    def make(answer):
        def call(path, method, params=None, timeout=REQUEST_TIMEOUT_S):
            if method == "standpoint":
                return standpoint.answer({})
            return "" if method == "network" else answer(timeout)

        monkeypatch.setattr(remote, "call_api_method", call)
        (home := Home(tmp_path)).upgrade_format_for_library()
        return remote.DaemonClient(home)

    return make


def test_a_change_that_takes_hours_is_waited_for(daemon_that):
    def answer(timeout):
        if timeout < 10 * 3600:
            raise TimeoutError
        return {"id": "a"}

    assert daemon_that(answer).send_request(ShareRequest("/scans")) == {"id": "a"}


def test_a_search_that_waits_for_the_index_is_not_taken_for_a_dead_daemon(daemon_that):
    def answer(timeout):
        if timeout < 10 * 3600:
            raise TimeoutError
        return {"matches": 1}

    assert daemon_that(answer).call("search") == {"matches": 1}


@pytest.mark.parametrize("is_suspended", [False, True])
def test_a_slow_call_is_waited_for_only_while_the_daemon_answers_others(tmp_path, monkeypatch, is_suspended):
    def call(path, method, params=None, timeout=REQUEST_TIMEOUT_S):
        if method == "search":
            assert indexed.wait(60)
            return {"matches": 1}
        if method == "list":  # On a busy machine, the tenth check comes before the answer.
            return {}
        checks.append(timeout)
        if len(checks) == 3 and is_suspended:
            raise TimeoutError
        if len(checks) == 5:
            indexed.set()
        return ""

    checks, indexed, daemon = [], threading.Event(), remote.DaemonClient(Home(tmp_path))
    monkeypatch.setattr(remote, "call_api_method", call)
    monkeypatch.setattr(remote, "LIVENESS_CHECK_INTERVAL_S", 0.001)
    if is_suspended:
        with pytest.raises(Refused, match="does not answer"):
            daemon.call("search")
        indexed.set()
    else:
        assert daemon.call("search") == {"matches": 1}
    assert set(checks) == {REQUEST_TIMEOUT_S}


@pytest.mark.parametrize("ending", [KeyboardInterrupt, ConnectionResetError])
def test_a_change_that_was_not_answered_is_not_called_a_failure(daemon_that, ending):
    def answer(timeout):
        raise ending

    with pytest.raises(Refused, match="may take effect all the same"):
        daemon_that(answer).send_request(ShareRequest("/scans"))


def test_a_download_waits_for_room_on_the_homes_disk(daemon_that, monkeypatch):
    def answer(timeout):
        if not shown:
            raise Refused("There is no room.", "full_disk")
        return {"id": "a"}

    shown = []
    monkeypatch.setattr(work.full_disk, "RETRY_S", 0)
    added = work._send(
        daemon_that(answer), DownloadRequest("link", "/to"), lambda event, _: shown.append(event)
    )
    assert added == {"id": "a"} and [event["stage"] for event in shown] == ["disk"]


@pytest.mark.parametrize("ending", ["turned away", "closed", "killed"])
def test_a_check_that_is_sent_again_after_a_restart_accepts_no_edit(tmp_path, monkeypatch, ending):
    def stream(path, method, params):
        sent.append(params.get("seen"))
        if sent[1:]:
            yield {"over": True}
        elif ending == "closed":
            yield {"event": "waiting", "stage": "seeder", "cause": "none is online", "retry_s": 1}
        elif ending == "killed":
            raise ConnectionResetError

    sent = []
    monkeypatch.setattr(remote, "call_streaming_api_method", stream)
    monkeypatch.setattr(remote, "call_api_method", lambda *_: standpoint.answer({}))
    monkeypatch.setattr(remote, "RECONNECT_DELAY_S", 0)
    list(remote.DaemonClient(Home(tmp_path)).run_one_shot(CheckFixityNow("/scans", accept=True)))
    assert sent == [None, None if ending == "turned away" else []]


@pytest.mark.parametrize("ending", ["finished", "turned away", "closed", "killed"])
def test_a_restart_during_one_check_withdraws_the_permission_over_edits_from_the_next(
    tmp_path, monkeypatch, ending
):
    def stream(path, method, params):
        sent.append(params.get("seen"))
        if ending != "turned away":
            yield {"event": "waiting", "stage": "seeder", "cause": "none is online", "retry_s": 1}
        if sent[1:] or ending == "finished":
            yield {"over": True}
        elif ending == "killed":
            raise ConnectionResetError

    sent, daemon = [], remote.DaemonClient(Home(tmp_path))
    monkeypatch.setattr(remote, "call_streaming_api_method", stream)
    monkeypatch.setattr(remote, "call_api_method", lambda *_: standpoint.answer({}))
    monkeypatch.setattr(remote, "RECONNECT_DELAY_S", 0)
    for path in "/maps", "/diary", "/letters":
        list(daemon.run_one_shot(CheckFixityNow(path, accept=True)))
    assert sent[-2:] == [[] if ending in ("closed", "killed") else None] * 2


def test_a_command_learns_that_a_disk_is_full_without_reading_the_message(tmp_path):
    def refuse(method, params):
        with errors_as_refusals():
            raise OSError(errno.ENOSPC, "Kein Platz")

    with contextlib.closing(ControlServer(home := Home(tmp_path), "daemon", refuse)):
        with pytest.raises(Refused) as refusal:
            remote.DaemonClient(home).send_request(DownloadRequest("link", "/to"))
        assert refusal.value.reason == "full_disk"


def test_a_change_that_waits_for_a_hung_disk_says_so_once(daemon_that, monkeypatch, capsys):
    def answer(timeout):
        if timeout > REQUEST_TIMEOUT_S:
            assert is_back.wait(10)
            return {"id": "a"}
        questions.append(timeout)
        if len(questions) == 3:
            is_back.set()
        return {"hung_disks": ["the disk that holds /scans has not answered"]}

    questions, is_back = [], threading.Event()
    monkeypatch.setattr(remote, "LIVENESS_CHECK_INTERVAL_S", 0.001)
    assert daemon_that(answer).send_request(ShareRequest("/scans")) == {"id": "a"}
    assert capsys.readouterr().err.count("/scans has not answered") == 1


def test_a_waiting_command_tells_a_restarted_daemon_of_its_proxy(tmp_path, monkeypatch):
    def stream(path, method, params):
        steps.append("follow")
        yield {"event": "waiting", "stage": "seeder", "cause": "none is online", "retry_s": 1}
        if len(steps) == 1:
            raise ConnectionResetError
        yield {"over": True}

    steps = []
    monkeypatch.setattr(remote, "call_streaming_api_method", stream)
    monkeypatch.setattr(remote, "call_api_method", lambda *_: standpoint.answer({}))
    monkeypatch.setattr(remote, "RECONNECT_DELAY_S", 0)
    monkeypatch.setattr(remote.DaemonClient, "pass_on_proxy", lambda _: steps.append("proxy"))
    list(remote.DaemonClient(Home(tmp_path)).stream_transfer_events("a"))
    assert steps == ["follow", "follow", "proxy"]
