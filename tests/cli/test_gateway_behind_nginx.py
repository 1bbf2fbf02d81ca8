"""The block of the gateway's guide, in a real nginx with the two logs that Debian's configuration has."""

import contextlib
import json
import re
import signal
import socket
import ssl
import subprocess
import time
from http.client import HTTPConnection, HTTPSConnection, IncompleteRead
from pathlib import Path
from random import Random

import pytest

from lanternfish.daemon.page.visitors import MAX_REQUESTS_AT_ONCE
from tests.cli.conftest import free_addresses
from tests.cli.test_gateway import serve

NGINX = Path("/usr/sbin/nginx")
GUIDE = Path(__file__).parents[2] / "docs/guides/gateway.md"
NGINX_DEFAULT_PATIENCE_S = 60

pytestmark = [pytest.mark.slow, pytest.mark.skipif(not NGINX.exists(), reason="needs nginx")]


@pytest.fixture
def proxy(tmp_path):
    """Starts nginx before a gateway's URL, and returns a function that sends it a request."""

    def start(url, *, tls=False):
        if tls:
            make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=gateway -addext"
            subprocess.run([*make.split(), f"subjectAltName=IP:{host}"], cwd=tmp_path, check=True)
            contexts.append(ssl.create_default_context(cafile=tmp_path / "cert"))
        listen = address + " ssl; ssl_certificate cert; ssl_certificate_key key" * tls
        block = re.search(r"(?ms)^( +)location / \{.*?^\1\}", GUIDE.read_text())[0]
        kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
        (tmp_path / "nginx.conf").write_text(
            "daemon off; master_process off; pid pid; error_log error.log; events {}"
            f" http {{ access_log access.log; {''.join(f'{kind}_temp_path temp;' for kind in kinds)}"
            f" server {{ listen {listen}; {block.replace('http://127.0.0.1:7480/', url)} }} }}"
        )
        started.append(subprocess.Popen([NGINX, "-p", tmp_path, "-e", "error.log", "-c", "nginx.conf"]))
        while started[0].poll() is None:
            with socket.socket() as probe:
                if not probe.connect_ex((host, int(port))):
                    return request
            time.sleep(0.1)
        pytest.fail("nginx did not start")

    def request(method, path, body=None, **headers):
        connection = (
            HTTPSConnection(address, timeout=200, context=contexts[0])
            if contexts
            else HTTPConnection(address, timeout=200)
        )
        headers |= {"Content-Type": "application/json", "Connection": "close"}
        connection.request(method, path, body, headers)
        return connection.getresponse()

    [address], started, contexts = free_addresses(1), [], []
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


def test_over_https_a_visitor_reads_by_the_public_name_and_cannot_claim_other_addresses(
    reader, archivist, proxy
):
    film = Random(1).randbytes(12_000_000)
    options = "--name=read.example.org", "--visitor-limit=1Mbit"
    request = proxy(serve(reader, archivist, {"films": {"a.bin": film}}, *options)[1], tls=True)
    with contextlib.ExitStack() as answers:

        def ask(*what, name="read.example.org", **headers):
            return answers.enter_context(request(*what, Host=name, **headers))

        path = f"/content/{json.load(ask('POST', '/api/search', '{}'))['result']['collections'][0]['link']}/0"
        assert ask("GET", path, Range="bytes=300000-599999").read() == film[300_000:600_000]
        assert ask("GET", path, name="other.example.org").status == 403
        claims = ({"X-Forwarded-For": f"192.0.2.{n}"} for n in range(MAX_REQUESTS_AT_ONCE + 1))
        assert [ask("GET", path, **claim).status for claim in claims] == [200] * MAX_REQUESTS_AT_ONCE + [429]
