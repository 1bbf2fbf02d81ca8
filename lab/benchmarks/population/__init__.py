"""Thousands of relays and tens of thousands of users in the simulator, at a real network's pace."""
