"""A relay's part in circuits: admitting them, peeling or adding one layer, and forgetting them.

A relay never retransmits, acknowledges or reorders. Its queues belong to `link`.
"""

from lanternfish.relay.forwarder import DRAIN_SECONDS, Forwarder

__all__ = ["DRAIN_SECONDS", "Forwarder"]
