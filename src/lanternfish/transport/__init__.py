"""Reliability and congestion control between the two ends of one connection.

Downstream, from seeder to downloader, messages are paced, unordered and delivered at least once. Upstream,
small ordered messages ride in the acknowledgements. Nothing here knows of circuits, relays or pieces.
"""

from lanternfish.transport.congestion import Controller, Sample
from lanternfish.transport.downlink import Downlink
from lanternfish.transport.frames import MAX_UPSTREAM
from lanternfish.transport.receiver import Receiver
from lanternfish.transport.sender import Sender

__all__ = ["MAX_UPSTREAM", "Controller", "Downlink", "Receiver", "Sample", "Sender"]
