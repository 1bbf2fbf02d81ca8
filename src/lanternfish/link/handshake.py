"""The four datagrams that travel outside a session. Each is a cell long, and none has a constant byte.

    HELLO    our index | Noise message | mac | cookie
    REPLY    the HELLO's index | Noise reply
    COOKIE   the HELLO's index | cookie | mac
    RESET    an index that we do not know | its token | mac

A mac here is no secret. It tells the kinds apart, and spares a Diffie-Hellman on damage and junk.
"""

from hashlib import blake2s
from random import Random

from lanternfish.crypto import HANDSHAKE_OVERHEAD
from lanternfish.link.cell import INDEX
from lanternfish.wire import sizes

PROLOGUE = b"lanternfish link 1"
REKEY_PROLOGUE = b"lanternfish rekey 1"

MAC = TOKEN = COOKIE = 16
MESSAGE = HANDSHAKE_OVERHEAD + INDEX  # its payload is the initiator's index
REPLY = HANDSHAKE_OVERHEAD + INDEX + TOKEN  # the responder's index, and the token that resets it


def mac(key: bytes, label: bytes, data: bytes) -> bytes:
    return blake2s(data, digest_size=MAC, key=key, person=label).digest()


def pad(start: bytes, random: Random) -> bytes:
    return start + random.randbytes(sizes.CELL - len(start))


def hello(responder: bytes, index: bytes, message: bytes, cookie: bytes) -> bytes:
    return index + message + mac(responder, b"hello", index + message) + cookie


def read_hello(responder: bytes, datagram: bytes) -> tuple[bytes, bytes] | None:
    """The Noise message and the cookie, which is just padding if the sender had none."""
    end = INDEX + MESSAGE
    if datagram[end : end + MAC] != mac(responder, b"hello", datagram[:end]):
        return None
    return datagram[INDEX:end], datagram[end + MAC : end + MAC + COOKIE]


def cookie_reply(index: bytes, message: bytes, cookie: bytes) -> bytes:
    return index + cookie + mac(cookie, b"cookie", message)


def read_cookie(message: bytes, datagram: bytes) -> bytes | None:
    cookie = datagram[INDEX : INDEX + COOKIE]
    return cookie if datagram.startswith(cookie_reply(datagram[:INDEX], message, cookie)) else None


def reset(index: bytes, token: bytes) -> bytes:
    return index + token + mac(token, b"reset", index)


def read_reset(datagram: bytes) -> bytes | None:
    token = datagram[INDEX : INDEX + TOKEN]
    return token if datagram.startswith(reset(datagram[:INDEX], token)) else None
