"""The real UPnP library, against a make-believe router on loopback."""

import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lanternfish.operator.upnp import PortMapping
from lanternfish.runtime import Refused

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
        if action == "AddPortMapping" and router.taken:
            self._reply(500, "<errorCode>718</errorCode>")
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


def test_a_providers_nat_is_explained_and_nothing_is_mapped(router):
    router.outside = "100.64.1.2"
    with pytest.raises(Refused, match="not public"):
        PortMapping(("0.0.0.0", 7400), allow_private=False, router=router.url)
    assert router.mappings == {}


def test_a_refusal_says_what_to_do_instead(router):
    router.taken = True
    with pytest.raises(Refused, match=r"will not forward UDP port 7400.*--announce"):
        PortMapping(("0.0.0.0", 7400), allow_private=True, router=router.url)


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
