"""Turns datagrams into the bytes of a stream, and back. This module touches no socket.

    TLS record [ WebSocket binary message [ send time in ms (4) | 1 to 12 cells ] ]

TLS and WebSocket are there to pass firewalls and proxies. The link's own handshake authenticates the relay
and encrypts the cells, so no certificate is checked.
"""

import contextlib
import datetime
import logging
import math
import secrets
import ssl
from functools import cache
from http import HTTPStatus

from websockets.client import ClientProtocol
from websockets.frames import Frame, Opcode
from websockets.http11 import Request
from websockets.protocol import Protocol, State
from websockets.server import ServerProtocol
from websockets.uri import WebSocketURI

from lanternfish.host.bounds import TokenBucket
from lanternfish.host.streams import MIN_LAG_S
from lanternfish.link.encrypted.handshake import keyed_blake2s
from lanternfish.system.tcp import as_private_file
from lanternfish.wire import Address, Malformed
from lanternfish.wire.sizes import CELL_SIZE

STAMP_SIZE = 4
STAMP_TICKS_PER_S = 1000
MAX_MESSAGE_CELLS = 12  # So many fit in one TLS record.
MAX_MESSAGE_BYTES = STAMP_SIZE + MAX_MESSAGE_CELLS * CELL_SIZE

# A peer is cut off once it has sent this many bytes beyond what its cells account for. Each cell makes up for
# twice its size. A server's handshake may be longer, as a proxy that inspects TLS sends its certificates.
MAX_CLIENT_HANDSHAKE_BYTES, MAX_SPARE_BYTES = 8 * 1024, 40 * 1024
# Likewise for records and frames, which cost processor time however short they are.
MAX_SPARE_PIECES, PIECES_PER_CELL = 64, 8
# Likewise for pings, which a proxy may send now and then. Their answers do not wait for the uplink.
MAX_PING_BURST, MAX_PINGS_PER_S = 8, 0.5
PARSED_AT_ONCE_BYTES = 2048

# The quickest delivery seen is forgotten at this rate, which exceeds the drift between two clocks.
MAX_CLOCK_DRIFT = 200e-6
MAX_LAG_S = 4.0

_STAMP_MODULUS = 1 << 8 * STAMP_SIZE
_SILENT = logging.Logger("streams", logging.CRITICAL + 1)  # Strangers must not be able to write to our log.


def path_for(key: bytes) -> str:
    """Names a node in the request, because two may share an address, and only one can have its port 443."""
    return "/" + keyed_blake2s(key, b"stream", b"").hex()


def make_server_context() -> ssl.SSLContext:
    """Returns TLS settings with a new self-signed certificate, which says nothing about the node."""
    from cryptography import x509
    from cryptography.hazmat.primitives.asymmetric import ec
    from cryptography.hazmat.primitives.hashes import SHA256
    from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name.from_rfc4514_string("CN=localhost")
    dates = datetime.datetime(2020, 1, 1), datetime.datetime(2120, 1, 1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), x509.random_serial_number(), *dates)
    pem = builder.sign(key, SHA256()).public_bytes(Encoding.PEM)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 0
    with as_private_file(pem + key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())) as path:
        context.load_cert_chain(path)
    return context


@cache
def client_context() -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context


class LagMeter:
    """Measures how long TCP held up each message, mostly while it repaired the loss of an earlier one.

    Congestion control would take that wait for a queue, so the node subtracts it from times of arrival.
    """

    def __init__(self) -> None:
        self._stamp = 0
        self._arrived_at = self._on_time_at = math.inf

    def lag_s(self, stamp: int, now: float) -> float:
        sent_later_s = (stamp - self._stamp) % _STAMP_MODULUS / STAMP_TICKS_PER_S
        drift_s = MAX_CLOCK_DRIFT * max(0.0, now - self._arrived_at)
        self._on_time_at = max(now - MAX_LAG_S, min(now, self._on_time_at + sent_later_s + drift_s))
        self._stamp, self._arrived_at = stamp, now
        return max(MIN_LAG_S, now - self._on_time_at)


class Framing:
    """One end of one stream. After any call, `take_output` may have bytes for the socket."""

    def __init__(self, context: ssl.SSLContext, websocket: Protocol, path: str) -> None:
        is_server = isinstance(websocket, ServerProtocol)
        self.is_open = False
        self._websocket, self._path = websocket, path
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._input, self._output, is_server)
        self._is_encrypted = False
        self._spare_bytes = MAX_CLIENT_HANDSHAKE_BYTES if is_server else MAX_SPARE_BYTES
        self._spare_pieces = MAX_SPARE_PIECES
        self._pings = TokenBucket(MAX_PING_BURST)
        self._message = b""
        self._zero = secrets.randbelow(_STAMP_MODULUS)
        self._lag = LagMeter()

    @classmethod
    def accept(cls, context: ssl.SSLContext, own_key: bytes) -> "Framing":
        return cls(context, ServerProtocol(max_size=MAX_MESSAGE_BYTES, logger=_SILENT), path_for(own_key))

    @classmethod
    def dial(cls, address: Address, key: bytes) -> "Framing":
        uri = WebSocketURI(True, *address, path_for(key), "")
        websocket = ClientProtocol(uri, max_size=MAX_MESSAGE_BYTES, logger=_SILENT)
        websocket.send_request(websocket.connect())
        framing = cls(client_context(), websocket, uri.path)
        framing.receive(b"", 0)
        return framing

    def send(self, cells: list[bytes], now: float) -> bytes:
        """Returns the output, with these cells at its end."""
        stamp = ((int(now * STAMP_TICKS_PER_S) + self._zero) % _STAMP_MODULUS).to_bytes(STAMP_SIZE)
        output = []
        for first in range(0, len(cells), MAX_MESSAGE_CELLS):
            self._websocket.send_binary(b"".join([stamp, *cells[first : first + MAX_MESSAGE_CELLS]]))
            self._encrypt()
            output.append(self.take_output())
        return b"".join(output)

    def take_output(self) -> bytes:
        return self._output.read()

    def receive(self, data: bytes, now: float) -> list[tuple[bytes, float]]:
        """Returns the cells that `data` completes, with their lags. `Malformed` ends the stream."""
        cells: list[tuple[bytes, float]] = []
        self._input.write(data)
        try:
            if not self._is_encrypted:
                self._tls.do_handshake()
                self._is_encrypted = True
                self._encrypt()
            while plaintext := self._tls.read(PARSED_AT_ONCE_BYTES):
                self._parse(plaintext, cells, now)
            raise Malformed("the connection was closed")
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError:
            raise Malformed("TLS failed") from None
        self._spare_bytes = min(MAX_SPARE_BYTES, self._spare_bytes + 2 * CELL_SIZE * len(cells) - len(data))
        if self._spare_bytes < 0:
            raise Malformed("too many bytes came without cells")
        return cells

    def close(self) -> None:
        """Breaks the parser's reference cycles, because a relay runs no full garbage collections."""
        errors: list[BaseException | None] = [self._websocket.handshake_exc, self._websocket.parser_exc]
        for error in filter(None, errors):  # A traceback leads back to its error, and to all our callers.
            error.__traceback__ = None
            errors += [error.__cause__, error.__context__]
        self._websocket.parser.close()
        vars(self._websocket).clear()

    def _parse(self, plaintext: bytes, cells: list[tuple[bytes, float]], now: float) -> None:
        websocket, count = self._websocket, len(cells)
        websocket.receive_data(plaintext)
        events = websocket.events_received()
        if websocket.handshake_exc or websocket.parser_exc or websocket.close_rcvd:
            raise Malformed("the WebSocket was closed" if self.is_open else "the WebSocket was refused")
        for event in events:
            if isinstance(event, Request):
                self._answer(event)
            elif isinstance(event, Frame):
                self._read_frame(event, cells, now)
        if not self.is_open and websocket.state is State.OPEN:
            self.is_open, self._spare_bytes = True, MAX_SPARE_BYTES
        earned = PIECES_PER_CELL * (len(cells) - count)
        self._spare_pieces = min(MAX_SPARE_PIECES, self._spare_pieces + earned - 1 - len(events))
        if self._spare_pieces < 0:
            raise Malformed("too many frames came without cells")
        self._encrypt()

    def _answer(self, request: Request) -> None:
        assert isinstance(self._websocket, ServerProtocol)
        response = self._websocket.accept(request)
        if request.path != self._path or response.status_code != HTTPStatus.SWITCHING_PROTOCOLS:
            raise Malformed("the request is not for this node's WebSocket")
        with contextlib.suppress(KeyError):
            del response.headers["Date"]
        self._websocket.send_response(response)

    def _read_frame(self, frame: Frame, cells: list[tuple[bytes, float]], now: float) -> None:
        if frame.opcode is Opcode.PING and not self._pings.try_take(MAX_PINGS_PER_S, now):
            raise Malformed("too many pings came")
        if frame.opcode in (Opcode.PING, Opcode.PONG):
            return
        if frame.opcode is Opcode.TEXT:
            raise Malformed("a message is text")
        self._message += frame.data
        if frame.fin:
            message, self._message = self._message, b""
            if len(message) < CELL_SIZE or len(message) % CELL_SIZE != STAMP_SIZE:
                raise Malformed("a message does not hold whole cells")
            lag_s = self._lag.lag_s(int.from_bytes(message[:STAMP_SIZE]), now)
            cells += [
                (message[at : at + CELL_SIZE], lag_s) for at in range(STAMP_SIZE, len(message), CELL_SIZE)
            ]

    def _encrypt(self) -> None:
        for data in filter(None, self._websocket.data_to_send()):
            self._tls.write(data)
