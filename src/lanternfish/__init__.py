"""Anonymous file sharing over onion circuits on UDP. docs/architecture.md is the map."""

__version__ = "0.1.0"
