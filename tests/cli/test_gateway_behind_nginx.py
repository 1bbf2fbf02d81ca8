"""The block of the gateway's guide, in a real nginx with the two logs that Debian's configuration has."""

import json
import re
import signal
import socket
import subprocess
import time
from http.client import HTTPConnection, IncompleteRead
from pathlib import Path
from random import Random

import pytest

from tests.cli.conftest import free_addresses
from tests.cli.test_gateway import serve

NGINX = Path("/usr/sbin/nginx")
GUIDE = Path(__file__).parents[2] / "docs/guides/gateway.md"
NGINX_DEFAULT_PATIENCE_S = 60

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not NGINX.exists(), reason="needs nginx")]


@pytest.fixture
def proxy(tmp_path):
    """Starts nginx before a gateway's URL, and returns a function that sends it a request."""

    def start(url):
        block = re.search(r"(?ms)^( +)location / \{.*?^\1\}", GUIDE.read_text())[0]
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        (tmp_path / "nginx.conf").write_text(
            "daemon off; master_process off; pid pid; error_log error.log; events {}"
            f" http {{ access_log access.log; {''.join(f'{kind}_temp_path temp;' for kind in kinds)}"
            f" server {{ listen {address}; {block.replace('http://127.0.0.1:7480/', url)} }} }}"
        )
        started.append(subprocess.Popen([NGINX, "-p", tmp_path, "-e", "error.log", "-c", "nginx.conf"]))
        while started[0].poll() is None:
            with socket.socket() as probe:
                if not probe.connect_ex((host, int(port))):
                    return request
            time.sleep(0.1)
        pytest.fail("nginx did not start")

    def request(method, path, body=None, **headers):
        connection = HTTPConnection(address, timeout=200)
        headers |= {"Content-Type": "application/json", "Connection": "close"}
        connection.request(method, path, body, headers)
        return connection.getresponse()

    [address], started = free_addresses(1), []
    host, port = address.split(":")
    yield start
    for process in started:
        process.kill()
        process.wait()


def test_nginx_outlasts_a_seeders_pause_and_logs_no_visit_when_the_gateway_dies(
    reader, archivist, proxy, tmp_path
):
    files = {"a.bin": Random(1).randbytes(2_000_000), "b.bin": Random(2).randbytes(20_000_000)}
    gateway, url = serve(reader, archivist, {"voices": files}, "--visitor-limit=8Mbit")
    request = proxy(url)
    link = json.load(request("POST", "/api/search", "{}"))["result"]["collections"][0]["link"]
    assert json.load(request("POST", "/api/files", json.dumps({"id": link})))["result"]
    # A response begins only once its first piece is here.
    assert request("GET", f"/content/{link}/0", Range="bytes=0-0").read() == files["a.bin"][:1]

    archivist.seeder.process.send_signal(signal.SIGSTOP)
    try:
        waiting = request("GET", f"/content/{link}/0")
        time.sleep(NGINX_DEFAULT_PATIENCE_S + 5)
    finally:
        archivist.seeder.process.send_signal(signal.SIGCONT)
    assert waiting.read() == files["a.bin"]

    cut = request("GET", f"/content/{link}/1")
    gateway.process.kill()
    gateway.process.wait()
    with pytest.raises(IncompleteRead):
        cut.read()
    with request("GET", f"/content/{link}/1") as refused:
        assert refused.status == 502
    assert [(tmp_path / name).read_text() for name in ("access.log", "error.log")] == ["", ""]
