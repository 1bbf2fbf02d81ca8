"""Designs that were tried and rejected, kept so that the comparisons can be repeated."""
