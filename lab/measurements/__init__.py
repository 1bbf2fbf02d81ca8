"""Measurements that benchmarks run on the production code, and that experiments run on alternatives."""
