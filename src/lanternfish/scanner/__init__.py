"""An authority's bandwidth scanner, which measures the rate that each relay sustains for real circuits."""

from lanternfish.scanner.scanner import RelayThroughputScanner

__all__ = ["RelayThroughputScanner"]
