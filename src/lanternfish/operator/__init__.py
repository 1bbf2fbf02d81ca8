"""The controls for a relay's operator: the monthly quota, port mapping and metrics."""
