"""A relay's part in the directory protocol: getting listed, and caching the consensus for other nodes."""

from lanternfish.directory.relay.cache import DirectoryCache
from lanternfish.directory.relay.onion_keys import OnionKeys
from lanternfish.directory.relay.publisher import RelayPublisher

__all__ = ["DirectoryCache", "OnionKeys", "RelayPublisher"]
