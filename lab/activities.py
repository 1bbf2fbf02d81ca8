"""Names what limits a download or a relay at this moment. Sampled often, that shows where the time goes."""

from lanternfish.node.relay import RelayNode
from lanternfish.node.user import UserNode
from lanternfish.swarm.download.download import Download


def download_activity(user: UserNode, download: Download, now: float) -> str:
    """Returns the first of a download's possible waits that applies, in the order of its steps."""
    if not user.directory_client.current:
        return "the relay list"
    if download.manifest and download.verified_bytes == download.total_bytes:
        return "the final check"
    connections = download.fetch.pool.connections if download.fetch else []
    if not connections:
        return "a seeder"
    if not download.manifest:
        return "the manifest"
    asked = [connection for connection in connections if connection.outstanding]
    if not asked:
        return "its disk" if download._disk_queue.busy else "pieces to ask for"
    if user._downlink.is_bottleneck:
        return "its own line"
    behind_full_seeders = sum(connection.peer.is_uplink_full(now) for connection in asked)
    return "seeders' lines" if 2 * behind_full_seeders > len(asked) else "relays"


def relay_activity(relay: RelayNode) -> str:
    """Returns the likeliest reason for any of a relay's uplink that it is leaving unused."""
    uplink = relay.links.uplink
    if uplink.estimator._pressure >= 0.5:
        return "shaper" if uplink.rate >= uplink.estimator.line.ceiling else "estimator"
    return "grants" if uplink.max_inflow < uplink.rate else "no cells"
