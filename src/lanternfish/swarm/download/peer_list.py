"""The peers that one download knows of, and which of them may be invited just now."""

from collections.abc import Callable

from lanternfish.rendezvous import SeederDescriptor
from lanternfish.swarm.download.connection import PeerState

# At the limit, a new peer takes the place of the unused one that failed most.
MAX_PEERS = 256

# After failing to answer, a peer is left alone for twice as long each time, and only briefly if we have
# nobody else.
MAX_REST = 60.0
MAX_REST_WHEN_STRANDED = 3.0
MAX_FAILURES = 6  # more are not counted, since the rest is then at its longest
LATELY = 1.0  # a peer that delivered this recently is alive


class PeerList:
    def __init__(self, on_forgotten: Callable[[bytes], None]) -> None:
        """`on_forgotten` gets the key of a peer that was evicted before it had been tried."""
        self._on_forgotten = on_forgotten
        self.peers: dict[bytes, PeerState] = {}
        self.own_key = b""

    def learn(self, descriptor: SeederDescriptor) -> PeerState | None:
        if descriptor.key == self.own_key:
            return None
        if peer := self.peers.get(descriptor.key):
            if descriptor != peer.descriptor:
                peer.descriptor, peer.rest_until = descriptor, 0
                if peer.has_served:  # it is evidently back
                    peer.failures = 0
            return peer
        if len(self.peers) >= MAX_PEERS:
            unused = [peer for peer in self.peers.values() if not peer.connections and not peer.invitations]
            if not unused:
                return None
            leaver = max(unused, key=lambda peer: (not peer.banned, peer.failures))
            del self.peers[leaver.descriptor.key]
            if not leaver.failures and not leaver.banned:
                self._on_forgotten(leaver.descriptor.key)
        return self.peers.setdefault(descriptor.key, PeerState(descriptor))

    def unanswered(self, peer: PeerState, now: float) -> None:
        # Invitations that went out together count as one failure. If the peer still delivers, the path failed
        # and not the peer.
        alive = any(connection.silence(now) < LATELY for connection in peer.connections)
        if now >= peer.rest_until and not alive:
            peer.failures = min(peer.failures + 1, MAX_FAILURES)
            peer.rest_until = now + min(MAX_REST, 2**peer.failures - 1)

    def available(self, stranded: bool, now: float) -> list[PeerState]:
        """The peers that may be sent an invitation. A `stranded` download has no connection to anybody."""
        return [peer for peer in self.peers.values() if _is_available(peer, stranded, now)]


def _is_available(peer: PeerState, stranded: bool, now: float) -> bool:
    rest = min(MAX_REST, 2**peer.failures - 1)
    forgiven = max(0, rest - MAX_REST_WHEN_STRANDED) if stranded else 0
    if peer.banned or now < peer.rest_until - forgiven:
        return False
    if peer.failures and peer.invitations > peer.late_invitations:
        return False  # one at a time, until it answers again
    return not any(connection.starved(now) for connection in peer.connections)
