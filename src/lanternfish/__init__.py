"""Anonymous file sharing over onion circuits on UDP. docs/architecture.md is the map."""

from lanternfish import compiled  # noqa: F401  It must come before any module that may be compiled.

__version__ = "0.5.0"
