"""A comparison of congestion controllers on a model of one path."""
