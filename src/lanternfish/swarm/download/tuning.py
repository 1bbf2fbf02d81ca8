"""The tunable values of a download's multipath controller. None of them is part of the protocol.

Rates are in chunks per second. Experiments pass in other values. journal/who-goes-first.md and
journal/multipath.md have the measurements behind the defaults.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class MultipathParameters:
    """The values that decide how many connections a download keeps, to which peers, and for how long."""

    # These values set the number of connections that a download keeps. See
    # `multipath.target_connection_count`.
    initial_size: int = 6
    min_size: int = 2  # A single connection would stop with any of its relays.
    max_size: int = 24
    # The number of connections for a download with the reference rate and remaining work.
    reference_size: float = 9
    rate_exponent: float = 0.9
    remaining_exponent: float = 0.55
    age_exponent: float = 0.2
    # A download opens no more connections if each would be slower than this, because acknowledgements and
    # keepalives would then cost too much.
    min_connection_rate: float = 8
    # However small its claim, a download keeps enough connections for none to be faster than this. More paths
    # find more idle relays, and giving way on them keeps the claim the same (journal/whole-day.md).
    max_connection_rate: float = 120
    # Connections that are faster than this compete with nobody, so a line or a processor is their limit.
    unhindered_connection_rate: float = 400
    size_smoothing_s: float = 3  # The time constant with which the number of connections follows its target.
    # The time constant with which the estimate of a typical connection's rate decays when rates fall.
    typical_rate_decay_s: float = 6

    # A download opens no further connection when less than this time, or fewer than this many chunks per
    # connection, remain. The new connection would not repay the cost of building its circuit.
    min_time_left_s: float = 8
    min_chunks_per_connection: int = 400

    # The slowest connection is replaced once this many seconds have passed and this many chunks have arrived.
    # Building a connection costs the relays as much as forwarding about 30 chunks.
    resample_interval_s: float = 13
    resample_chunks: int = 1800
    max_resample_interval_s: float = 120
    trial_time_s: float = 2.5  # A new connection's rate is measured for this long before it may be replaced.

    # More connections bring no more data from a peer whose uplink is saturated. This many are enough to
    # keep that uplink busy when one relay fails.
    connections_per_full_peer: int = 8
    # Fewer connections go to a saturated peer that holds the swarm's only copy of some pieces. More would
    # request pieces so far ahead that other downloaders would be requesting the same ones.
    connections_per_full_origin: int = 2
    # A download keeps at least this many connections for each peer that reports a saturated uplink. The value
    # is well above one because a peer on a slow line takes ten seconds or more to notice its saturation.
    size_per_full_peer: float = 2

    # How strongly a download prefers public seeders. Relays send 6.4 bytes for each byte from a hidden
    # seeder, and 3.8 for each byte from a public one. The preference exceeds that ratio because hidden
    # seeders congest the seed-side relays first.
    public_preference: float = 2.5
    complete_preference: float = 1.5  # How strongly a download prefers a peer that announces every piece.
    # A peer that had no piece that we need lowers the rank of other incomplete peers for this long.
    idle_peer_memory_s: float = 60
    # Peers' scores vary at random by this fraction, so that downloaders do not all choose the same peer.
    ranking_noise: float = 0.3

    # Relays are assumed to have spare capacity when a typical connection is faster than this.
    uncongested_connection_rate: float = 50
    # Relays are assumed to be severely congested when a whole download is slower than this.
    congested_download_rate: float = 30

    # A connection is degraded if its rate is below this fraction of the fastest connection's rate. A relay
    # that has become very slow affects several connections at once, which resampling replaces too slowly.
    degraded_rate_fraction: float = 0.08
    # An unanswered invitation to a seeder stops counting as a connection after this time. Of all
    # invitations, 95% are answered within 2.1 s.
    invitation_late_after_s: float = 3.5
    # A connection that has had no work for this long is closed if there is another peer to try.
    max_idle_time_s: float = 12

    # A download builds one spare circuit to a rendezvous point in advance for this many connections. It
    # therefore builds none on congested relays, where it keeps few connections.
    connections_per_spare: int = 3
    max_spares: int = 2


DEFAULT_MULTIPATH_PARAMETERS = MultipathParameters()
