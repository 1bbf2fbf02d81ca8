"""The four datagrams that are sent outside a session. Each is as long as a cell, and has no fixed bytes.

    HELLO    Noise message | mac | cookie
    REPLY    the HELLO's index | Noise reply
    COOKIE   the HELLO's index | cookie | mac
    RESET    an index that we do not know | its token | mac

Anybody can compute these macs. They only distinguish the kinds of datagram, and spare the receiver a key
exchange for a corrupt or random one. The Noise message nearly fills a HELLO, so its first bytes, which are
random, serve as the initiator's index.
"""

from hashlib import blake2s
from random import Random
from typing import NamedTuple

from lanternfish.crypto import KEY_SIZE, hybrid
from lanternfish.link.cell import INDEX_SIZE
from lanternfish.wire import sizes

PROLOGUE = b"lanternfish link 1"
REKEY_PROLOGUE = b"lanternfish rekey 1"

MAC_SIZE = COOKIE_SIZE = 8
RESET_TOKEN_SIZE = 16
NOISE_MESSAGE_SIZE = hybrid.MESSAGE_SIZE
# A handshake reply carries the responder's session index and its stateless-reset token.
NOISE_REPLY_SIZE = hybrid.REPLY_OVERHEAD + INDEX_SIZE + RESET_TOKEN_SIZE


class Hello(NamedTuple):
    """A parsed HELLO, the first datagram of a link handshake."""

    message: bytes
    # The responder stores this short mac instead of the whole message, to recognise retransmitted HELLOs.
    mac: bytes
    cookie: bytes  # The cookie that proves the sender's address, or random padding if the sender has none.


def mac(key: bytes, label: bytes, data: bytes, size: int = MAC_SIZE) -> bytes:
    return blake2s(data, digest_size=size, key=key, person=label).digest()


def pad(start: bytes, random: Random) -> bytes:
    return start + random.randbytes(sizes.CELL - len(start))


def hello(responder: bytes, message: bytes, cookie: bytes) -> bytes:
    return message + mac(responder, b"hello", message) + cookie


def read_hello(responder: bytes, datagram: bytes) -> Hello | None:
    end = NOISE_MESSAGE_SIZE + MAC_SIZE
    hello = Hello(
        datagram[:NOISE_MESSAGE_SIZE], datagram[NOISE_MESSAGE_SIZE:end], datagram[end : end + COOKIE_SIZE]
    )
    return hello if hello.mac == mac(responder, b"hello", hello.message) else None


def cookie_reply(message: bytes, cookie: bytes) -> bytes:
    return message[:INDEX_SIZE] + cookie + mac(cookie, b"cookie", message[:KEY_SIZE])


def read_cookie(message: bytes, datagram: bytes) -> bytes | None:
    cookie = datagram[INDEX_SIZE : INDEX_SIZE + COOKIE_SIZE]
    return cookie if datagram.startswith(cookie_reply(message, cookie)) else None


def reset(index: bytes, token: bytes) -> bytes:
    return index + token + mac(token, b"reset", index)


def read_reset(datagram: bytes) -> bytes | None:
    token = datagram[INDEX_SIZE : INDEX_SIZE + RESET_TOKEN_SIZE]
    return token if datagram.startswith(reset(datagram[:INDEX_SIZE], token)) else None


def rekey_bodies(message: bytes) -> tuple[bytes, bytes]:
    """Splits a Noise message, which is too long for one cell, into two REKEY cells with one key each."""
    return b"\0" + message[:KEY_SIZE], b"\1" + message[:INDEX_SIZE] + message[KEY_SIZE:]


class RekeyReader:
    """Reassembles a Noise message from its two REKEY cells.

    If the cells arrive out of order, their retransmissions complete the message.
    """

    __slots__ = ("_first",)

    def __init__(self) -> None:
        self._first = b""

    def read(self, body: bytes) -> bytes | None:
        if body[0] == 0:
            self._first = body[1 : 1 + KEY_SIZE]
        elif self._first.startswith(body[1 : 1 + INDEX_SIZE]):
            return (self._first + body[1 + INDEX_SIZE :])[:NOISE_MESSAGE_SIZE]
        return None
