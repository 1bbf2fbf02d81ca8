"""A relay's part in circuits: admitting them, forwarding their cells, and ending them.

A relay never retransmits, acknowledges or reorders. Its queues belong to `link`.
"""

from lanternfish.relay.circuit_table import DRAIN_TIME_S, CircuitTable

__all__ = ["DRAIN_TIME_S", "CircuitTable"]
