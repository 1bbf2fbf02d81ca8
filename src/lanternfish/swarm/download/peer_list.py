"""The peers that one download knows about, and which of them may be invited now."""

import math
from collections.abc import Callable

from lanternfish.host import evict_oldest_entries
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.swarm.download.connection import PeerState

# When a download knows this many peers, a new peer replaces a banned one, or else the unconnected peer that
# has failed most often. A peer that is still waiting for its first invitation is never replaced.
MAX_KNOWN_PEERS = 256
# The keys of this many banned peers are remembered after their eviction. The oldest are forgotten first.
MAX_BANNED_KEYS = 4096


class PeerList:
    """A bounded table of the peers that lookups have found for one download."""

    def __init__(self, on_forgotten: Callable[[bytes], None]) -> None:
        """`on_forgotten` receives the key of each peer that is left out without having failed."""
        self._on_forgotten = on_forgotten
        self.peers: dict[bytes, PeerState] = {}
        self.own_key = b""
        self._banned_keys: dict[bytes, None] = {}

    def add_from_descriptor(self, descriptor: SeederDescriptor, now: float) -> PeerState | None:
        if descriptor.key == self.own_key or descriptor.key in self._banned_keys:
            return None
        if peer := self.peers.get(descriptor.key):
            peer.on_descriptor(descriptor)
            return peer
        if len(self.peers) >= MAX_KNOWN_PEERS and not self._make_room():
            self._on_forgotten(descriptor.key)
            return None
        return self.peers.setdefault(descriptor.key, PeerState(descriptor, waiting_since=now))

    def invitable_peers(self, stranded: bool, now: float) -> list[PeerState]:
        return [peer for peer in self.peers.values() if peer.is_available(stranded, now)]

    def _make_room(self) -> bool:
        unused = [
            peer
            for peer in self.peers.values()
            if not (peer.connections or peer.invitations) and (peer.banned or peer.invited_at > -math.inf)
        ]
        if not unused:
            return False
        leaver = max(unused, key=lambda peer: (peer.banned, peer.failures))
        del self.peers[leaver.descriptor.key]
        if leaver.banned:
            self._banned_keys[leaver.descriptor.key] = None
            evict_oldest_entries(self._banned_keys, MAX_BANNED_KEYS)
        elif not leaver.failures:
            self._on_forgotten(leaver.descriptor.key)
        return True
