"""A relay's part in the directory protocol: getting listed, and caching the consensus for its neighbours."""

from lanternfish.directory.relay.cache import Mirror
from lanternfish.directory.relay.publisher import Registrar

__all__ = ["Mirror", "Registrar"]
