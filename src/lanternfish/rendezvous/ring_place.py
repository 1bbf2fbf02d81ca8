"""A ring relay's word on where it stands for one topic, by its own relay lists.

Users hold different lists, and so ask different rings. They count only the relays that also belong to the
ring of the newest list, so their quorums meet. A relay that lies can only keep itself from being counted.
"""

from dataclasses import dataclass

from lanternfish.directory import RelayList
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS, RESERVE_DESCRIPTOR_REPLICAS
from lanternfish.wire import Reader

TOPIC_RING_SIZE = DESCRIPTOR_REPLICAS + RESERVE_DESCRIPTOR_REPLICAS
DAY_NUMBER_SIZE = 4


@dataclass(frozen=True, slots=True)
class RingPlace:
    """The end of a page or a receipt. The relay's recent lists are those that users may still be leaving."""

    ring_size: int  # The most replicas and reserves that a topic has under any of the recent lists.
    index: int  # The relay's place by its newest list, or `TOPIC_RING_SIZE` if it is beyond the reserves.
    is_new: bool  # Whether it is beyond the reserves under one of its earlier recent lists.
    counter: int  # That of its newest list.

    def encode(self) -> bytes:
        return bytes([self.ring_size, self.index, self.is_new]) + self.counter.to_bytes(8)

    @classmethod
    def read(cls, reader: Reader) -> "RingPlace | None":
        """Returns None at the end of a message, or at its padding."""
        if not (ring_size := reader.remaining and reader.uint(1)):
            return None
        return cls(ring_size, reader.uint(1), bool(reader.uint(1)), reader.uint(8))

    @property
    def is_in_every_ring(self) -> bool:
        return self.index < TOPIC_RING_SIZE and not self.is_new

    def has_outgrown(self, ring_size: int, held: RelayList) -> bool:
        """Whether a newer list than the user's has a longer ring, of which the user knows only a part."""
        return self.counter > held.counter and self.ring_size > ring_size

    def has_left(self, first: int, held: RelayList) -> bool:
        """Whether a newer list than the user's has put the relay beyond the topic's `first` relays."""
        return self.counter > held.counter and self.index >= first
