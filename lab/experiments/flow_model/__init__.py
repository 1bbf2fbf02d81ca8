"""A flow model of the whole network, which plays a workload in a fraction of a second."""
