"""Parses, formats and packs IPv4 and IPv6 addresses, and groups them by their probable operator."""

from functools import lru_cache
from ipaddress import IPv4Address, IPv6Address, ip_address

from lanternfish.wire import Address, Malformed, Reader


def parse_address(text: str) -> Address:
    """Parses `192.0.2.1:7400` or `[2001:db8::1]:7400`.

    Host names are refused, because a DNS lookup would reveal which node we are contacting.
    """
    host, _, port = text.rpartition(":")
    try:
        ip = IPv6Address(host[1:-1]) if host.startswith("[") and host.endswith("]") else IPv4Address(host)
    except ValueError:
        ip = None
    if ip is None or "%" in host or not (port.isascii() and port.isdigit() and 0 < int(port) < 65536):
        raise ValueError(f"{text!r} is not an address: write 192.0.2.1:7400 or [2001:db8::1]:7400")
    return str(getattr(ip, "ipv4_mapped", None) or ip), int(port)


def format_address(address: Address) -> str:
    host, port = address
    return f"[{host}]:{port}" if is_ipv6(address) else f"{host}:{port}"


def is_ipv6(address: Address) -> bool:
    return ":" in address[0]


def is_public_address(address: Address) -> bool:
    ip = ip_address(address[0])
    return ip.is_global and not ip.is_multicast


# Cached because path selection compares subnets, and parsing addresses would be most of its cost.
@lru_cache(maxsize=16384)
def pack_address(address: Address) -> bytes:
    return ip_address(address[0]).packed + address[1].to_bytes(2)


def read_address(reader: Reader, ipv6: bool) -> Address:
    ip = IPv6Address(reader.take(16)) if ipv6 else IPv4Address(reader.take(4))
    port = reader.uint(2)
    # An IPv4 address written in IPv6 form is refused, because it would escape the limits on relays per
    # machine and per subnet.
    if not port or ip.is_unspecified or (isinstance(ip, IPv6Address) and ip.ipv4_mapped):
        raise Malformed("address is unspecified, IPv4-mapped, or has port zero")
    return str(ip), port


def subscriber_ip_prefix(address: Address, testing: bool) -> bytes:
    """Returns the address prefix that one subscriber controls: an IPv4 address or an IPv6 /48.

    On a testing network, each port counts as a separate machine.
    """
    packed = pack_address(address)
    return packed if testing else packed[: 6 if is_ipv6(address) else 4]


def provider_subnet(address: Address, testing: bool) -> bytes:
    """Returns the address prefix that one internet provider controls: an IPv4 /16 or an IPv6 /32."""
    packed = pack_address(address)
    return packed if testing else packed[: 4 if is_ipv6(address) else 2]
