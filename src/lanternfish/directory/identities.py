"""Lets an outbound-only relay prove its identity on the links that it opens.

A link does not authenticate its initiator, and ordinary relays are recognised by their listed addresses. An
outbound-only relay has no listed address. It sends an IDENTITY message instead, with a token that only the
relay and that one neighbour can compute. The token travels inside the encrypted link, so an eavesdropper
cannot record it.
"""

import hmac

from lanternfish.crypto import KEY_SIZE, PrivateKey, derive_key
from lanternfish.directory.messages import MessageType, register_message_handler
from lanternfish.host import Host
from lanternfish.link import Link, Links
from lanternfish.wire import Malformed, Reader

IDENTITY_TOKEN_SIZE = 16
# Stored in place of a neighbour's key after the neighbour has failed to prove its identity.
FAILED_PROOF_MARKER = b"failed"


def encode_identity_message(identity: PrivateKey, neighbour_key: bytes, standing: bool) -> bytes:
    """Encodes an IDENTITY message.

    With `standing`, the sender promises to keep the link open, and the neighbour may create circuits on it.
    """
    return identity.public + _token(identity.exchange(neighbour_key), identity.public) + bytes([standing])


def install_identity_handler(host: Host, links: Links, identity: PrivateKey) -> None:
    """Installs the handler with which a relay or authority verifies IDENTITY and records standing links."""

    def on_identity(link: Link, reader: Reader, now: float) -> None:
        key, token, standing = reader.take(KEY_SIZE), reader.take(IDENTITY_TOKEN_SIZE), reader.uint(1)
        if not link.outgoing and not link.neighbour_key:
            # Each link gets only one attempt, so that it cannot cost more than one key exchange.
            link.neighbour_key = FAILED_PROOF_MARKER
            if hmac.compare_digest(token, _token(identity.exchange(key), key)):
                link.neighbour_key = key
        if link.neighbour_key != key:
            raise Malformed("IDENTITY message does not prove the key that it names")
        if standing:
            links.standing[key] = link
            link.send_message(MessageType.STANDING, b"", now)

    register_message_handler(host, links, MessageType.IDENTITY, on_identity)


def _token(shared_secret: bytes, sender_key: bytes) -> bytes:
    return derive_key(shared_secret, b"lanternfish identity" + sender_key, IDENTITY_TOKEN_SIZE)
