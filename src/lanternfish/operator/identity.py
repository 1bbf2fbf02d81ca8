"""Loads a relay's identity key, and notices if the key has rotted on disk.

Any 32 bytes are a valid key, so a flipped bit would silently make a new relay. The checksum is kept in a file
of its own, so that the key's file never changes, and a backup of it stays valid.
"""

import contextlib
import hashlib

from lanternfish.crypto import PrivateKey
from lanternfish.runtime.errors import Refused
from lanternfish.runtime.home import Home

KEY_FILE, CHECKSUM_FILE = "relay.key", "relay.key.sum"


def load_relay_identity(home: Home) -> PrivateKey:
    """Returns the relay's key, which is made on first use. The caller must hold the relay's lock."""
    if not (home.path / KEY_FILE).exists():
        home.delete_file(CHECKSUM_FILE)
    secret = home.load_or_create_secret("relay")
    checksum = hashlib.sha256(b"lanternfish relay key" + secret).hexdigest().encode()
    try:
        saved = (home.path / CHECKSUM_FILE).read_bytes().strip()
    except OSError:
        saved = b""
    # Another key changes all of the checksum. If half of it still agrees, only the checksum has rotted.
    half = len(checksum) // 2
    if len(saved) == len(checksum) and saved[:half] != checksum[:half] and saved[half:] != checksum[half:]:
        raise Refused(
            f"{home.path / KEY_FILE} is damaged, or is not the key that this relay last used. Restore it from"
            f" a backup, or delete it to become a new relay. If you replaced it, delete {CHECKSUM_FILE}."
        )
    if saved != checksum:
        with contextlib.suppress(OSError):  # A full disk must not stop the relay. The next start tries again.
            home.write_file_atomically(CHECKSUM_FILE, checksum.decode() + "\n")
    return PrivateKey(secret)
