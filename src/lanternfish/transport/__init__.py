"""Reliability and congestion control between the two ends of one connection.

Downstream messages, from the seeder to the downloader, are paced, unordered and delivered at least once.
Upstream messages are small and ordered, and travel inside the acknowledgements. This package does not depend
on circuits, relays or pieces.
"""

from lanternfish.transport.congestion import CongestionController, DeliverySample
from lanternfish.transport.downlink import DownlinkAllocator
from lanternfish.transport.frames import MAX_UPSTREAM_MESSAGE_BYTES
from lanternfish.transport.receiver import Receiver
from lanternfish.transport.sender import Sender

__all__ = [
    "MAX_UPSTREAM_MESSAGE_BYTES",
    "CongestionController",
    "DeliverySample",
    "DownlinkAllocator",
    "Receiver",
    "Sender",
]
