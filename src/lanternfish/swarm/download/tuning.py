"""The tunable values of a download's controller. None of them is part of the protocol.

Rates are in chunks a second, and times in seconds. Experiments pass in other values; journal/ordering.md and
journal/multipath.md have the measurements behind these.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Tuning:
    # How many connections a download keeps: see `multipath.target_size`.
    initial_size: int = 6
    max_size: int = 24
    typical_size: float = 7  # at the typical rate, remaining work and age that `multipath` defines
    rate_exponent: float = 0.75
    priority_exponent: float = 0.55
    min_remaining: int = 5000  # chunks. Less remaining work than this raises the priority no further.
    min_connection_rate: float = 4  # On thinner connections, acknowledgements and keepalives cost too much.
    max_connection_rate: float = 160  # Thicker connections show that relays have room for more.
    size_smoothing: float = 3
    typical_rate_memory: float = 6  # A past rate fades by a factor of e in this time.

    # Another connection does not repay its set-up with less time left, or fewer chunks for each connection.
    min_time_left: float = 8
    min_chunks_per_connection: int = 400

    # Resampling replaces the worst connection after this time, and after this many chunks. A new connection
    # costs the relays as much as about 60 chunks.
    resample_interval: float = 10
    resample_chunks: int = 1800
    max_resample_interval: float = 120
    trial_time: float = 2.5  # A connection is measured for this long before it is judged.

    # A peer whose uplink is full gives no more for more connections. These are enough to outlive a relay.
    connections_per_full_peer: int = 8
    # Where a swarm waits for a first copy, more would ask too far ahead, for pieces that others ask for too.
    connections_per_full_origin: int = 2
    # Well above one, because a peer on a thin line takes ten seconds or more to find that its uplink is full.
    size_per_full_peer: float = 2

    # Relays send 6.4 bytes for each byte from a hidden seeder, and 3.8 for each from a public one. The
    # preference is larger than that ratio, because hidden seeders crowd their own side of the network first.
    public_preference: float = 2.5
    # Anybody can claim to be public and never full, so a hidden seeder gets an even chance this often.
    hidden_trial_interval: float = 60
    complete_preference: float = 1.5  # for a peer that announces every piece
    idle_peer_memory: float = 60  # For this long, a peer that had nothing for us counts against its like.
    ranking_noise: float = 0.3  # so that downloaders who know the same peers do not all choose the same one

    # Relays have room when a typical connection is faster than this. They are crowded when a whole download
    # is slower than the second figure.
    roomy_connection_rate: float = 50
    crowded_download_rate: float = 30

    # A connection is degraded below this fraction of the fastest connection's rate. A relay that has slowed
    # to a crawl spoils several connections at once, which is too many for resampling.
    degraded_rate_fraction: float = 0.08
    invitation_late_after: float = 3.5  # 95% of invitations are answered in 2.1 s.
    max_idle_time: float = 12  # Then an idle connection makes way for a peer that we are not connected to.

    # Circuits to rendezvous points are built ahead: one for every few connections, so none on crowded relays.
    connections_per_spare: int = 3
    max_spares: int = 2


DEFAULT_TUNING = Tuning()
