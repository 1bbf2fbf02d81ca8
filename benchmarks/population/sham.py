"""Key exchanges that keep nothing secret and take no time, for runs that make millions of them."""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from lab.fingerprint import repeatable_kem
from lanternfish.crypto import KEY_SIZE, hybrid, keys


class _Key:
    """Private and public at once."""

    def __init__(self, raw: bytes) -> None:
        self._raw = raw

    @classmethod
    def from_private_bytes(cls, raw: bytes) -> "_Key":
        return cls(raw)

    from_public_bytes = from_private_bytes

    @classmethod
    def from_seed_bytes(cls, seed: bytes) -> "_Key":
        return cls(seed.ljust(hybrid.MESSAGE_SIZE - KEY_SIZE))

    def public_key(self) -> "_Key":
        return self

    def public_bytes_raw(self) -> bytes:
        return self._raw

    def exchange(self, other: "_Key") -> bytes:
        return hashlib.sha256(b"".join(sorted((self._raw, other._raw)))).digest()


@contextmanager
def sham_key_exchange() -> Iterator[None]:
    with (
        patch.multiple(keys, X25519PrivateKey=_Key, X25519PublicKey=_Key),
        patch.object(hybrid, "MLKEM768PrivateKey", _Key),
        repeatable_kem(),
    ):
        yield
