from pathlib import Path
from types import SimpleNamespace

from lanternfish.crypto import PrivateKey
from lanternfish.manifest import ShareUri
from lanternfish.rendezvous.introduction import initiate_handshake


def test_an_introduction_has_the_documented_psk():
    """tests/test_protocol_document.py gets the same bytes from another implementation of Noise."""
    random = SimpleNamespace(randbytes=lambda size: b"\x10" * size)
    key = PrivateKey(bytes(range(32))).public
    message = initiate_handshake(ShareUri(b"\1" * 32, 1), bytes(32), key, b"ping", random).message
    assert message[32:].hex() in (Path(__file__).parents[2] / "docs/protocol.md").read_text()
