"""The peers that one download knows about, and which of them may be invited now."""

from collections.abc import Callable

from lanternfish.rendezvous import SeederDescriptor
from lanternfish.swarm.download.connection import PeerState

# When a download knows this many peers, a new peer replaces the unconnected peer that has failed most often.
MAX_KNOWN_PEERS = 256


class PeerList:
    """A bounded table of the peers that lookups have found for one download."""

    def __init__(self, on_forgotten: Callable[[bytes], None]) -> None:
        """`on_forgotten` receives the key of each peer that is evicted without having failed."""
        self._on_forgotten = on_forgotten
        self.peers: dict[bytes, PeerState] = {}
        self.own_key = b""

    def add_from_descriptor(self, descriptor: SeederDescriptor) -> PeerState | None:
        if descriptor.key == self.own_key:
            return None
        if peer := self.peers.get(descriptor.key):
            peer.on_descriptor(descriptor)
            return peer
        if len(self.peers) >= MAX_KNOWN_PEERS:
            unused = [peer for peer in self.peers.values() if not peer.connections and not peer.invitations]
            if not unused:
                return None
            leaver = max(unused, key=lambda peer: (not peer.banned, peer.failures))
            del self.peers[leaver.descriptor.key]
            if not leaver.failures and not leaver.banned:
                self._on_forgotten(leaver.descriptor.key)
        return self.peers.setdefault(descriptor.key, PeerState(descriptor))

    def invitable_peers(self, stranded: bool, now: float) -> list[PeerState]:
        return [peer for peer in self.peers.values() if peer.is_available(stranded, now)]
