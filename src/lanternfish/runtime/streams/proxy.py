"""Finds the reader's HTTP proxy, and opens a tunnel through it with CONNECT."""

import base64
import contextlib
import os
import re
import socket
import urllib.parse
import urllib.request
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from ipaddress import ip_address, ip_network

from lanternfish.directory.addresses import format_address, is_public_address
from lanternfish.host.streams import NO_PROXY_VARIABLES, PROXY_VARIABLE, PROXY_VARIABLES
from lanternfish.runtime.streams.connection import Codec
from lanternfish.wire import Address, Malformed

MAX_PROXY_ANSWER_BYTES = 16 * 1024  # A proxy whose headers are longer is given up on.

_PASSWORD_FORM = f"{PROXY_VARIABLE}=http://USER:PASSWORD@HOST:PORT"
PASSWORD_WANTED = f"the proxy wants a user name and a password: run the command with {_PASSWORD_FORM}"
PASSWORD_REFUSED = f"the proxy does not accept the user name and password: correct them in {_PASSWORD_FORM}"

_STATUS_LINE = re.compile(rb"HTTP/1\.[01] (\d{3})\b")


@dataclass(frozen=True)
class Proxy:
    """An HTTP proxy's address, and the header that carries the user's password for it, if any."""

    address: Address = field(repr=False)
    authorization: str = field(repr=False)


def find_proxy(destination: Address, variables: Mapping[str, str] = os.environ) -> Proxy | None:
    """Returns the proxy to use for an address. Blocks, and raises `Malformed` if the setting is unusable.

    The system's proxy is for the internet, so it is not asked for the private addresses of a testing network.
    """
    url = variables.get(PROXY_VARIABLE)
    if not url and is_public_address(destination) and not _is_bypassed(destination, variables):
        url = _first_set(variables, PROXY_VARIABLES) or urllib.request.getproxies().get("https")
    if not url or url == "none":
        return None
    try:
        parts = urllib.parse.urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme != "http" or not parts.hostname:
            raise ValueError
        found = socket.getaddrinfo(parts.hostname, parts.port or 80, type=socket.SOCK_STREAM)
    except ValueError:
        raise Malformed("the proxy must be given as http://[USER:PASSWORD@]HOST:PORT") from None
    except OSError:
        raise Malformed(
            f"the proxy's name cannot be found: check it, or name another in {PROXY_VARIABLE}"
        ) from None
    authorization = ""
    if parts.username is not None:
        secret = urllib.parse.unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
        authorization = f"Proxy-Authorization: Basic {base64.b64encode(secret).decode()}\r\n"
    host, port = min(found, key=lambda entry: entry[0] != socket.AF_INET)[4][:2]
    return Proxy((str(host), int(port)), authorization)


def _first_set(variables: Mapping[str, str], names: Iterable[str]) -> str:
    return next(filter(None, map(variables.get, names)), "")


def _is_bypassed(destination: Address, variables: Mapping[str, str]) -> bool:
    # Only `no_proxy` is read. The system's own list could be matched only by looking the guard up in the DNS.
    host, exceptions = destination[0], _first_set(variables, NO_PROXY_VARIABLES)
    for entry in exceptions.split(","):
        with contextlib.suppress(ValueError):  # The library knows no ranges, such as 10.0.0.0/8.
            if ip_address(host) in ip_network(entry.strip(), strict=False):
                return True
    return bool(urllib.request.proxy_bypass_environment(host, {"no": exceptions}))  # type: ignore[attr-defined]


class Tunnel:
    """A `Codec` that first asks a proxy for a connection, and then hands over to another."""

    def __init__(self, proxy: Proxy, destination: Address, inner: Codec) -> None:
        self.send, self.close = inner.send, inner.close
        self._inner = inner
        self._password_message = PASSWORD_REFUSED if proxy.authorization else PASSWORD_WANTED
        target = format_address(destination)
        self._request = f"CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{proxy.authorization}\r\n".encode()
        self._answer: bytes | None = b""  # It is None once the proxy has agreed.

    @property
    def is_open(self) -> bool:
        return self._inner.is_open

    def take_output(self) -> bytes:
        request, self._request = self._request, b""
        return request + self._inner.take_output() if self._answer is None else request

    def receive(self, data: bytes, now: float) -> list[tuple[bytes, float]]:
        while self._answer is not None:
            self._answer, is_whole, data = (self._answer + data).partition(b"\r\n\r\n")
            if not is_whole and len(self._answer) <= MAX_PROXY_ANSWER_BYTES:
                return []
            if not (is_whole and (status := _STATUS_LINE.match(self._answer))):
                raise Malformed("the proxy does not answer in HTTP")
            if status[1] == b"407":
                raise Malformed(self._password_message)
            if not status[1].startswith((b"1", b"2")):
                raise Malformed(f"the proxy refuses, with status {status[1].decode()}")
            self._answer = b"" if status[1].startswith(b"1") else None  # Another follows an interim answer.
        return self._inner.receive(data, now)
