"""A relay's part in circuits: admitting them, forwarding their cells, and ending them.

A relay never retransmits, acknowledges or reorders. Its queues belong to `link`.
"""

from lanternfish.relay.forwarder import DRAIN_TIME, Forwarder

__all__ = ["DRAIN_TIME", "Forwarder"]
