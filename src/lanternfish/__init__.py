"""Anonymous file sharing over onion circuits on UDP. docs/architecture.md is the map."""
