"""Decides which of the descriptors that ring relays send are news to a lookup."""

from collections.abc import Callable
from typing import Generic, TypeVar

from lanternfish.host import TokenBucket, evict_oldest_entries
from lanternfish.rendezvous.descriptors import Descriptor
from lanternfish.rendezvous.topic import (
    HOT_TOPIC_REPLICAS,
    Topic,
)

# Descriptors are remembered so that each is reported only once. Beyond this many, the oldest is forgotten.
MAX_REMEMBERED_PEERS = 2048
# A token bucket limits the new descriptors accepted from each ring relay, so that one relay cannot bury the
# real seeders under fake ones.
DESCRIPTOR_BURST_PER_RELAY = 80.0
# This rate is doubled while no announced seeder works, because the real seeder's descriptor may then be the
# last one on the relay.
DESCRIPTORS_PER_RELAY_PER_S = 1.0

DescriptorT = TypeVar("DescriptorT", bound=Descriptor)


class SeenDescriptors(Generic[DescriptorT]):
    """Reports each descriptor that `decode` accepts, unless a later one from its signer has been seen."""

    def __init__(
        self, decode: Callable[[bytes], DescriptorT], on_descriptor: Callable[[DescriptorT, float], object]
    ) -> None:
        self.is_alarmed = False  # Whether none of the announced seeders works.
        self._decode = decode
        self._on_descriptor = on_descriptor
        self._versions: dict[bytes, int] = {}
        # Each descriptor that has been seen, with its signer's key.
        self._descriptors: dict[bytes, bytes] = {}
        # The signers that have been seen only under the day of a local clock that has been put back.
        self._found_by_local_clock: dict[bytes, None] = {}
        # The rate limit for each ring relay, with the most recently used last.
        self._buckets: dict[bytes, TokenBucket] = {}

    @property
    def has_signers(self) -> bool:
        return bool(self._versions)

    def was_found_by_local_clock(self, key: bytes) -> bool:
        return key in self._found_by_local_clock

    def forget_signer(self, key: bytes) -> None:
        """Forgets a signer's descriptors, so that they are reported again if the ring still has them."""
        if self._versions.pop(key, None) is not None:
            self._descriptors = {
                descriptor: signer for descriptor, signer in self._descriptors.items() if signer != key
            }

    def accept(
        self, topic: Topic, by_local_clock: bool, relay_id: bytes, sealed: bytes, now: float
    ) -> bytes | None:
        """Decrypts and verifies one descriptor, and reports it if it is new.

        Returns the signer's key, or None if the relay has exceeded its rate limit. Raises `Malformed` if the
        descriptor is invalid.
        """
        descriptor = topic.decrypt_descriptor(sealed)
        if descriptor in self._descriptors:
            if not by_local_clock:
                self._found_by_local_clock.pop(self._descriptors[descriptor], None)
            return self._descriptors[descriptor]
        bucket = self._buckets.pop(relay_id, None) or TokenBucket(DESCRIPTOR_BURST_PER_RELAY)
        self._buckets[relay_id] = bucket
        evict_oldest_entries(self._buckets, 2 * HOT_TOPIC_REPLICAS)
        if not bucket.try_take(DESCRIPTORS_PER_RELAY_PER_S * (1 + self.is_alarmed), now):
            return None
        signed = self._decode(descriptor)
        self._descriptors[descriptor] = signed.key
        evict_oldest_entries(self._descriptors, MAX_REMEMBERED_PEERS)
        if not by_local_clock:
            self._found_by_local_clock.pop(signed.key, None)
        elif signed.key not in self._versions:
            self._found_by_local_clock[signed.key] = None
            evict_oldest_entries(self._found_by_local_clock, MAX_REMEMBERED_PEERS)
        if signed.version > self._versions.get(signed.key, -1):
            self._versions.pop(signed.key, None)
            self._versions[signed.key] = signed.version
            evict_oldest_entries(self._versions, MAX_REMEMBERED_PEERS)
            self._on_descriptor(signed, now)
        return signed.key
