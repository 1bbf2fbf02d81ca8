"""The real UPnP library, against a make-believe router on loopback."""

import errno
import re
import subprocess
import sys
import threading
import time
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest import mock

import miniupnpc
import pytest

from lab.rigs.directory import NETWORK
from lanternfish.operator.identity import load_relay_identity
from lanternfish.operator.upnp import PortMapping
from lanternfish.runtime import Home, Refused
from tests.cli.conftest import free_addresses

SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
DESCRIPTION = f"""<root><device><serviceList><service><serviceType>{SERVICE}</serviceType>
<controlURL>/control</controlURL></service></serviceList></device></root>"""


class Router(BaseHTTPRequestHandler):
    def do_GET(self):
        self._reply(200, DESCRIPTION.replace("/control<", f"{self._control}<") if self._control else "")

    @property
    def _control(self):
        return getattr(self.server, "control", "/control")

    def do_POST(self):
        action = self.headers["SOAPAction"].strip('"').partition("#")[2]
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        fields, router = dict(re.findall(r"<New(\w+)>([^<]*)<", body)), self.server
        if self.path != self._control:
            self._reply(404, "")
            return
        held = router.mappings.get((fields.get("Protocol"), fields.get("ExternalPort")), fields)
        if action == "AddPortMapping" and (
            router.taken or held["InternalClient"] != fields["InternalClient"]
        ):
            self._reply(500, "<errorCode>718</errorCode>")
            return
        if (
            action == "AddPortMapping"
            and not getattr(router, "has_timed_leases", True)
            and int(fields["LeaseDuration"])
        ):
            self._reply(500, "<errorCode>725</errorCode>")
            return
        if action == "AddPortMapping":
            router.mappings[fields["Protocol"], fields["ExternalPort"]] = fields
        elif action == "DeletePortMapping":
            del router.mappings[fields["Protocol"], fields["ExternalPort"]]
        self._reply(200, f"<NewExternalIPAddress>{router.outside}</NewExternalIPAddress>")

    def _reply(self, status, text):
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


@pytest.fixture
def router():
    with ThreadingHTTPServer(("127.0.0.1", 0), Router) as server:
        server.mappings, server.outside, server.taken = {}, "203.0.113.9", False
        server.has_timed_leases = True
        server.url = f"http://127.0.0.1:{server.server_port}/description.xml"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def test_the_port_is_leased_follows_a_new_address_and_is_given_back(router):
    mapping = PortMapping(("0.0.0.0", 7400), allow_private=True, router=router.url)
    assert mapping.address == ("203.0.113.9", 7400)
    leased = router.mappings["UDP", "7400"]
    assert (leased["InternalClient"], leased["InternalPort"]) == ("127.0.0.1", "7400")
    assert int(leased["LeaseDuration"]) > 0
    router.outside = "203.0.113.10"
    assert mapping.renew() == ("203.0.113.10", 7400)
    mapping.close()
    assert router.mappings == {}


@pytest.mark.parametrize("listen", ["0.0.0.0", "127.0.0.7"])
def test_the_port_follows_the_machine_to_its_new_address_on_the_home_network(router, listen):
    class Client:
        """Like the library's client, it learns the machine's address only when it selects the router."""

        def __init__(self):
            self._real, self.lanaddr = library_client(), own

        def __getattr__(self, name):
            return getattr(self._real, name)

    own, library_client = "127.0.0.7", miniupnpc.UPnP
    with mock.patch.object(miniupnpc, "UPnP", Client):
        mapping = PortMapping((listen, 7400), allow_private=True, tcp=True, router=router.url)
        own = "127.0.0.8"
        with mock.patch("socket.socket.bind", side_effect=OSError(errno.EADDRNOTAVAIL, "gone")):
            mapping.renew()
    assert [one["InternalClient"] for one in router.mappings.values()] == [own, own]


def test_the_tcp_port_is_leased_and_given_back_too(router):
    mapping = PortMapping(("0.0.0.0", 7400), allow_private=True, tcp=True, router=router.url)
    assert set(router.mappings) == {("UDP", "7400"), ("TCP", "7400")}
    mapping.close()
    assert router.mappings == {}


def test_a_router_that_grants_only_permanent_leases_maps_the_port_until_it_is_given_back(router):
    router.has_timed_leases = False
    mapping = PortMapping(("0.0.0.0", 7400), allow_private=True, router=router.url)
    assert mapping.address == mapping.renew() == ("203.0.113.9", 7400)
    assert router.mappings["UDP", "7400"]["LeaseDuration"] == "0"
    mapping.close()
    assert router.mappings == {}


def test_a_providers_nat_is_explained_and_nothing_is_mapped(router):
    router.outside = "100.64.1.2"
    with pytest.raises(Refused, match="not public"):
        PortMapping(("0.0.0.0", 7400), allow_private=False, router=router.url)
    assert router.mappings == {}


def test_a_refusal_says_what_to_do_instead(router):
    router.taken = True
    with pytest.raises(Refused, match=r"will not forward UDP port 7400.*--announce"):
        PortMapping(("0.0.0.0", 7400), allow_private=True, router=router.url)


def test_a_relay_that_was_refused_the_port_leaves_its_owners_mapping_alone(router):
    PortMapping(("0.0.0.0", 7400), allow_private=True, router=router.url)
    router.taken = True
    PortMapping(("0.0.0.0", 7400), allow_private=True, may_wait=True, router=router.url).close()
    assert router.mappings


@pytest.mark.parametrize("answer", ["", "0.0.0.0", "unknown", "192.168.1.1", "2600::1"])
def test_a_renewal_never_returns_an_address_that_is_not_public(router, answer):
    router.outside = "30.0.0.9"
    mapping = PortMapping(("0.0.0.0", 7400), allow_private=False, router=router.url)
    router.outside = answer
    with pytest.raises(Refused, match="public"):
        mapping.renew()
    router.outside = "30.0.0.10"
    assert mapping.renew() == ("30.0.0.10", 7400)


def test_a_relay_may_start_before_its_router_and_finds_the_router_again_after_a_restart(router):
    router.control = None
    with pytest.raises(Refused, match="No router"):
        PortMapping(("0.0.0.0", 7400), allow_private=True, router=router.url)
    mapping = PortMapping(("0.0.0.0", 7400), allow_private=True, may_wait=True, router=router.url)
    assert mapping.address is None
    for router.control in "/control", "/elsewhere":
        router.mappings.clear()
        assert mapping.renew() == ("203.0.113.9", 7400) and router.mappings


RELAY_COMMAND = """
import functools, sys
from lanternfish.operator import upnp
upnp.MAPPING_RETRY_INTERVAL_S = 0.1
upnp.PortMapping.__init__ = functools.partialmethod(upnp.PortMapping.__init__, router=sys.argv.pop(1))
from lanternfish.cli import main
main()
"""


@pytest.mark.slow
def test_only_the_first_start_of_the_command_needs_the_router(router, tmp_path):
    [listen] = free_addresses(1)
    network = replace(
        NETWORK, testing=True, authorities=(replace(NETWORK.authorities[0], address=("127.0.0.1", 9)),)
    )
    (tmp_path / "network.toml").write_text(network.to_toml())
    options = "--home", tmp_path, "--listen", listen, "--upload", "5Mbit", "--upnp"
    command = [sys.executable, "-c", RELAY_COMMAND, router.url, "relay", *options]
    router.control = None
    assert subprocess.run(command, capture_output=True, check=False).returncode == 1

    load_relay_identity(Home(tmp_path))
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as relay:
        try:
            assert any("Asking the directories" in line for line in relay.stderr)
            router.control = "/control"
            while not router.mappings:
                assert relay.poll() is None
                time.sleep(0.05)
        finally:
            relay.kill()
