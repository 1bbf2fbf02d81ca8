"""A relay's part in circuits: admitting them, peeling or adding one layer, and forgetting them.

A relay never retransmits, acknowledges or reorders. Its queues belong to `link`.
"""

from lanternfish.relay.forwarder import DRAIN_TIME, Forwarder

__all__ = ["DRAIN_TIME", "Forwarder"]
