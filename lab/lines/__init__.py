"""Simulated scenes on an access line that a household shares, or whose rate or delay changes."""
