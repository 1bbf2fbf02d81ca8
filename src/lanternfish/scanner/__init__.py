"""An authority's bandwidth scanner: it finds out what each relay sustains for ordinary circuits."""

from lanternfish.scanner.scanner import Scanner

__all__ = ["Scanner"]
