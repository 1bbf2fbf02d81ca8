import contextlib
import socket
import threading
from collections import defaultdict
from urllib.request import ProxyHandler, build_opener

from lanternfish.operator import metrics

STRANGERS = 4


def test_idle_connections_get_no_thread_each_and_are_hung_up_on(monkeypatch):
    monkeypatch.setattr(metrics, "SCRAPE_TIMEOUT_S", 1)
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = free.getsockname()
    with contextlib.ExitStack() as stack:
        stack.callback(metrics.PrometheusExporter(address[1], lambda: defaultdict(dict, circuits=3)).close)
        before = threading.active_count()
        strangers = [stack.enter_context(socket.create_connection(address, 60)) for _ in range(STRANGERS)]
        assert strangers[0].recv(1) == b""
        assert threading.active_count() < before + STRANGERS - 1
        with build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{address[1]}/metrics") as response:
            assert b"lanternfish_circuits 3" in response.read()


def test_pauses_are_counted_by_cause():
    status = defaultdict(dict, pauses={"longest_s": 0.285, "by_cause": {"host": 2}})
    with contextlib.closing(metrics.PrometheusExporter(0, lambda: status)) as server:
        samples = [(s.name, s.labels, s.value) for family in server.collect() for s in family.samples]
    assert ("lanternfish_longest_pause_seconds", {}, 0.285) in samples
    assert ("lanternfish_pauses_total", {"reason": "host"}, 2) in samples
