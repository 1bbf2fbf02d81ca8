"""How an outbound-only relay proves who it is, on the links that it opens.

A link does not name its initiator, and other relays are recognised by their listed addresses. An
outbound-only relay has no such address. It sends IDENTITY instead, with a token that only it and that one
neighbour can compute. The token travels inside the link, so nobody else can record it.
"""

import hmac

from lanternfish.crypto import KEY_SIZE, PrivateKey, derive
from lanternfish.directory.messages import MessageType, listen
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Malformed, Reader

TOKEN_SIZE = 16
FAILED_PROOF_MARKER = b"failed"  # stands for the key of a link's neighbour after a false proof


def identity_message(identity: PrivateKey, neighbour_key: bytes, standing: bool) -> bytes:
    """With `standing`, the sender will keep the link open, and the neighbour may use it as its own."""
    return identity.public + _token(identity.exchange(neighbour_key), identity.public) + bytes([standing])


def accept_identities(host: Host, links: Links, identity: PrivateKey) -> None:
    """Makes a relay or an authority check IDENTITY messages, and keep track of standing links."""

    def on_identity(link: Link, reader: Reader, now: float) -> None:
        key, token, standing = reader.take(KEY_SIZE), reader.take(TOKEN_SIZE), reader.uint(1)
        if not link.outgoing and not link.neighbour_key:
            link.neighbour_key = FAILED_PROOF_MARKER  # so one link costs us at most one key exchange
            if hmac.compare_digest(token, _token(identity.exchange(key), key)):
                link.neighbour_key = key
        if link.neighbour_key != key:
            raise Malformed("not that relay")
        if standing:
            links.standing[key] = link
            link.send_message(MessageType.STANDING, b"", now)

    listen(host, links, MessageType.IDENTITY, on_identity)


def _token(shared_secret: bytes, sender_key: bytes) -> bytes:
    return derive(shared_secret, b"lanternfish identity" + sender_key, TOKEN_SIZE)
