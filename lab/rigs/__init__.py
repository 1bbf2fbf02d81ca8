"""Small networks and attackers, shared by tests, benchmarks and experiments."""
