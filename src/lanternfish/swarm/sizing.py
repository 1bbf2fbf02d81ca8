"""How many channels a download keeps at work.

Relays are fair to circuits, so when they are full, this number is a download's share of the network. When
they are not, a few channels fill any line. If every download took the same number, a flash crowd for one
collection would take the network from everybody else. So a swarm shares one budget, within limits.
"""

SWARM_CIRCUITS = 96
MOST_CIRCUITS = 24
FEWEST_CIRCUITS = 4

# Until the manifest says how much there is to fetch.
CIRCUITS_FOR_MANIFEST = 6
PIECES_PER_CIRCUIT = 2

THINNEST_CHANNEL = 60.0  # chunks a second


def fleet_size(pieces: int, others_downloading: int) -> int:
    share = round(SWARM_CIRCUITS / (1 + others_downloading))
    return max(FEWEST_CIRCUITS, min(share, MOST_CIRCUITS, pieces // PIECES_PER_CIRCUIT))


def channels_to_one(rate: float, peers: int) -> int:
    """Where the peer's own uplink is the limit, more channels only slice it thinner, and finish pieces later."""
    return max(2, CIRCUITS_FOR_MANIFEST // max(1, peers)) + int(rate / THINNEST_CHANNEL)
