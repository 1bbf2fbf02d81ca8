"""Measurements that a benchmark makes of the production code, and an experiment of its alternatives."""
