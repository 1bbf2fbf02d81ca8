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
from lanternfish.link.cell import SESSION_INDEX_SIZE
from lanternfish.wire import sizes

LINK_NOISE_PROLOGUE = b"lanternfish link 1"
REKEY_PROLOGUE = b"lanternfish rekey 1"

MAC_SIZE = COOKIE_SIZE = 8
RESET_TOKEN_SIZE = 16
NOISE_MESSAGE_SIZE = hybrid.HYBRID_INITIATION_SIZE
# A handshake reply carries the responder's session index and its stateless-reset token.
NOISE_REPLY_SIZE = hybrid.HYBRID_REPLY_OVERHEAD_BYTES + SESSION_INDEX_SIZE + RESET_TOKEN_SIZE


class LinkHello(NamedTuple):
    """A parsed HELLO, the first datagram of a link handshake."""

    message: bytes
    # The responder stores this short mac instead of the whole message, to recognise retransmitted HELLOs.
    mac: bytes
    cookie: bytes  # The cookie that proves the sender's address, or random padding if the sender has none.


def keyed_blake2s(key: bytes, label: bytes, data: bytes, size: int = MAC_SIZE) -> bytes:
    return blake2s(data, digest_size=size, key=key, person=label).digest()


def pad_to_cell_size(start: bytes, random: Random) -> bytes:
    return start + random.randbytes(sizes.CELL_SIZE - len(start))


def encode_link_hello(responder: bytes, message: bytes, cookie: bytes) -> bytes:
    return message + keyed_blake2s(responder, b"hello", message) + cookie


def read_link_hello(responder: bytes, datagram: bytes) -> LinkHello | None:
    end = NOISE_MESSAGE_SIZE + MAC_SIZE
    hello = LinkHello(
        datagram[:NOISE_MESSAGE_SIZE], datagram[NOISE_MESSAGE_SIZE:end], datagram[end : end + COOKIE_SIZE]
    )
    return hello if hello.mac == keyed_blake2s(responder, b"hello", hello.message) else None


def encode_cookie_reply(message: bytes, cookie: bytes) -> bytes:
    return message[:SESSION_INDEX_SIZE] + cookie + keyed_blake2s(cookie, b"cookie", message[:KEY_SIZE])


def read_cookie_reply(message: bytes, datagram: bytes) -> bytes | None:
    cookie = datagram[SESSION_INDEX_SIZE : SESSION_INDEX_SIZE + COOKIE_SIZE]
    return cookie if datagram.startswith(encode_cookie_reply(message, cookie)) else None


def encode_link_reset(index: bytes, token: bytes) -> bytes:
    return index + token + keyed_blake2s(token, b"reset", index)


def read_link_reset(datagram: bytes) -> bytes | None:
    token = datagram[SESSION_INDEX_SIZE : SESSION_INDEX_SIZE + RESET_TOKEN_SIZE]
    return token if datagram.startswith(encode_link_reset(datagram[:SESSION_INDEX_SIZE], token)) else None


def split_rekey_message(message: bytes) -> tuple[bytes, bytes]:
    """Splits a Noise message, which is too long for one cell, into two REKEY cells with one key each."""
    return b"\0" + message[:KEY_SIZE], b"\1" + message[:SESSION_INDEX_SIZE] + message[KEY_SIZE:]


class RekeyMessageReassembler:
    """Reassembles a Noise message from its two REKEY cells.

    If the cells arrive out of order, their retransmissions complete the message.
    """

    __slots__ = ("_first",)

    def __init__(self) -> None:
        self._first = b""

    def read(self, body: bytes) -> bytes | None:
        if body[0] == 0:
            self._first = body[1 : 1 + KEY_SIZE]
        elif self._first.startswith(body[1 : 1 + SESSION_INDEX_SIZE]):
            return (self._first + body[1 + SESSION_INDEX_SIZE :])[:NOISE_MESSAGE_SIZE]
        return None
