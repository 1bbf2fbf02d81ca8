"""Reliability and congestion control between the two ends of one connection.

Downstream messages, from the seeder to the downloader, are paced, unordered and delivered at least once.
Upstream messages are small and ordered, and travel inside the acknowledgements. This package does not depend
on circuits, relays or pieces.
"""

from lanternfish.transport.congestion import Controller, Sample
from lanternfish.transport.downlink import Downlink
from lanternfish.transport.frames import MAX_UPSTREAM
from lanternfish.transport.receiver import Receiver
from lanternfish.transport.sender import Sender

__all__ = ["MAX_UPSTREAM", "Controller", "Downlink", "Receiver", "Sample", "Sender"]
