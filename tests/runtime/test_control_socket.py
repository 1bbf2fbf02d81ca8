import contextlib
import threading

import pytest

from lanternfish.runtime import ControlServer, Home, Refused, call_api_method
from lanternfish.runtime.control_socket import (
    MAX_CONTROL_CONNECTIONS,
    MAX_EVENT_STREAMS,
    call_streaming_api_method,
    daemon_socket_path,
)


def test_streams_leave_room_for_questions_and_end_with_their_readers(tmp_path):
    home, ended, never = Home(tmp_path), threading.Semaphore(0), threading.Event()

    def stream(method):
        try:
            yield from ({"n": n} for n in range(2))
            while method == "endless":
                yield None
                never.wait(0.05)
            raise Refused("no more")
        finally:
            ended.release()

    with contextlib.closing(ControlServer(home, "daemon", lambda m, _: "yes" if m == "ask" else stream(m))):
        path = daemon_socket_path(home)
        readers = [call_streaming_api_method(path, "endless", {}) for _ in range(MAX_EVENT_STREAMS)]
        assert all([next(one), next(one)] == [{"n": 0}, {"n": 1}] for one in readers)
        for _ in range(MAX_CONTROL_CONNECTIONS + 1):
            assert list(call_streaming_api_method(path, "endless", {})) == [{"n": 0}, {"n": 1}]
        assert call_api_method(path, "ask") == "yes"
        with pytest.raises(Refused, match="no more"):
            list(call_streaming_api_method(path, "short", {}))
        for reader in readers:
            reader.close()
        assert all(ended.acquire(timeout=60) for _ in range(MAX_EVENT_STREAMS + MAX_CONTROL_CONNECTIONS + 2))
