"""A relay's part in circuits: admitting them, forwarding their cells, and closing them.

A relay never retransmits, acknowledges or reorders cells. Its queues are in the `link` package.
"""

from lanternfish.relay.circuit_table import SHUTDOWN_DRAIN_TIME_S, CircuitTable

__all__ = ["SHUTDOWN_DRAIN_TIME_S", "CircuitTable"]
