"""Uses UPnP to ask a home router to forward a relay's port. Every method blocks."""

import contextlib
import errno
import ipaddress
import logging
import socket
from typing import Any

from lanternfish.runtime.errors import Refused
from lanternfish.wire import Address

log = logging.getLogger(__name__)

UPNP_DISCOVERY_TIMEOUT_MS = 2000
# The port mapping expires after this long, so that a killed relay's port does not stay open.
PORT_MAPPING_LEASE_S = 3600
PERMANENT_LEASE = 0  # Some routers grant no other kind.
# The port mapping is renewed this often, which also restores it after the router restarts.
LEASE_RENEWAL_INTERVAL_S = 600
MAPPING_RETRY_INTERVAL_S = 60  # The router is asked this often while the port is not mapped.

_ONLY_PERMANENT_LEASES_ERROR = "OnlyPermanentLeasesSupported"  # As miniupnpc words UPnP's error 725.
_NAME = "Lanternfish relay"
_MANUAL_FORWARDING_ADVICE = (
    "Forward the UDP port in the router's settings, and give its public address with --announce."
)
_NO_ADDRESS_MESSAGE = f"No router here answers UPnP with a public address. {_MANUAL_FORWARDING_ADVICE}"


def _is_own(host: str) -> bool:
    """A relay that loses the address on which it listens goes on with the machine's others."""
    try:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
            sock.bind((host, 0))
    except OSError as error:
        return error.errno != errno.EADDRNOTAVAIL
    return True


class PortMapping:
    """A UPnP mapping of a relay's UDP port on the local router, and with `tcp` of its TCP port too."""

    def __init__(
        self,
        listen: Address,
        *,
        allow_private: bool,
        may_wait: bool = False,
        tcp: bool = False,
        router: str | None = None,
    ) -> None:
        """`router` is the URL of the router's UPnP description. By default the router is discovered.

        With `may_wait`, a failure is only logged, and `address` is None.
        """
        try:
            import miniupnpc  # type: ignore[import-not-found]
        except ImportError:
            raise Refused("--upnp needs one more package. Run: pip install miniupnpc") from None
        self._port = listen[1]
        self._allow_private = allow_private
        self._listening = None if ipaddress.ip_address(listen[0]).is_unspecified else listen[0]
        self._inside = ""  # The address to which the port was last forwarded.
        self._router = router
        self._new_client = miniupnpc.UPnP
        self._upnp: Any = None  # The client of the router that last answered.
        self._tcp, self._is_tcp_mapped = tcp, False
        self._is_mapped = False  # Otherwise the port may be another machine's.
        self.address: Address | None = None
        try:
            self.address = self.renew()
        except Refused as refusal:
            if not may_wait:
                raise
            log.warning("%s The relay starts anyway, and will ask the router again.", refusal)

    def renew(self) -> Address:
        """Renews the port mapping, and returns the relay's public address. Raises only Refused."""
        # Only a new client learns this machine's present address, and a restarted router's present port.
        self._upnp = self._find_router()
        inside = self._listening if self._listening and _is_own(self._listening) else self._upnp.lanaddr
        if inside != self._inside:
            self.close()  # Some routers refuse a port that is still leased to the former address.
            self._inside = inside
        return self._map_port()

    def _find_router(self) -> Any:
        upnp = self._new_client()
        upnp.discoverdelay = UPNP_DISCOVERY_TIMEOUT_MS
        try:
            if self._router:
                upnp.selectigd(self._router)
            else:
                upnp.discover()
                upnp.selectigd()
        except Exception:  # The miniupnpc library raises only the generic Exception.
            raise Refused(_NO_ADDRESS_MESSAGE) from None
        return upnp

    def _map_port(self) -> Address:
        outside = self._ask_for_public_address()
        self._is_mapped = self._is_tcp_mapped = False
        try:
            self._add_mapping(PORT_MAPPING_LEASE_S)
        except Exception as error:
            raise Refused(
                f"The router will not forward UDP port {self._port} ({error}). {_MANUAL_FORWARDING_ADVICE}"
            ) from None
        self._is_mapped = True
        return outside, self._port

    def _add_mapping(self, lease_s: int) -> None:
        inside = self._inside
        try:
            self._upnp.addportmapping(self._port, "UDP", inside, self._port, _NAME, "", lease_s)
        except Exception as error:
            if lease_s == PERMANENT_LEASE or str(error) != _ONLY_PERMANENT_LEASES_ERROR:
                raise
            self._add_mapping(PERMANENT_LEASE)
        else:
            with contextlib.suppress(Exception):  # Without TCP, the relay still serves nearly everybody.
                if self._tcp:
                    self._upnp.addportmapping(self._port, "TCP", inside, self._port, _NAME, "", lease_s)
                    self._is_tcp_mapped = True

    def close(self) -> None:
        # A failure to delete the mapping is ignored, because nothing listens on the port any more.
        with contextlib.suppress(Exception):
            if self._is_mapped:
                self._upnp.deleteportmapping(self._port, "UDP")
            if self._is_tcp_mapped:
                self._upnp.deleteportmapping(self._port, "TCP")
        self._is_mapped = self._is_tcp_mapped = False

    def _ask_for_public_address(self) -> str:
        """A router whose line is down may answer with nothing, with zeros, or with a private address."""
        try:
            outside = ipaddress.IPv4Address(self._upnp.externalipaddress())
        except Exception:
            raise Refused(_NO_ADDRESS_MESSAGE) from None
        if outside.is_unspecified:
            raise Refused(_NO_ADDRESS_MESSAGE)
        if not (outside.is_global or self._allow_private):
            raise Refused(
                f"The router's own address, {outside}, is not public: another router or the provider's NAT "
                "is in the way. A relay needs a public address, which the provider may be able to give."
            )
        return str(outside)
