"""How many connections a download keeps at work. journal/fleet-size.md has the measurements.

Relays are fair to circuits, so when they are full, this number is a download's share of the network. If
every download took the same, a flash crowd for one collection would take the network from everybody else,
and everybody would finish late together. So on busy relays a swarm shares one budget, and downloads that
are nearly done go first. On quiet relays nobody is robbed, and a download takes what it can use.
"""

import math

MAX_CIRCUITS = 32
MIN_CIRCUITS = 4
FIRST_CIRCUITS = 6  # until there is something to go by
FIRST_CIRCUITS_WHEN_BUSY = 15
PIECES_PER_CIRCUIT = 1

# A new download of this many pieces claims this many circuits, and one four times as large claims half.
USUAL_PIECES, USUAL_CLAIM = 400, 10
SENIORITY = 2.0  # by half way its claim has grown this much more, so that of equals the first leaves first

# The downloaders of one collection divide this many claims among them, and this many circuits at most.
SWARM_CLAIMS = 5
SWARM_CIRCUITS = 96

# Relays are quiet while a new circuit would have to share the narrowest with no more than this many.
QUIET_RIVALS = 4.0
QUIET_CIRCUITS = 36  # divided among those rivals
MAX_CIRCUITS_WHEN_QUIET = 24

# Chunks a second. Thin connections need more acknowledgements, and finish pieces later. That is worth paying
# to get round a slow relay, but not where the limit is a line that all the connections share.
THIN_CONNECTION = 25.0
THICK_CONNECTION = 250.0


def first_circuits(rivals: float) -> int:
    """Most fetches are small, and over before more connections could be added."""
    return FIRST_CIRCUITS if rivals < QUIET_RIVALS else FIRST_CIRCUITS_WHEN_BUSY


def pool_size(pieces: int | None, pieces_left: int, others_downloading: int, rivals: float) -> int:
    """`pieces` is None until the manifest has come."""
    if pieces is None:
        return first_circuits(rivals)
    nearness = math.sqrt(USUAL_PIECES / max(1, pieces_left))
    seniority = math.pow(SENIORITY, min(1, 2 * (1 - pieces_left / pieces)))
    claim = min(USUAL_CLAIM * nearness * seniority, MAX_CIRCUITS)
    when_busy = min(claim, min(SWARM_CLAIMS * claim, SWARM_CIRCUITS) / (1 + others_downloading))
    when_quiet = min(QUIET_CIRCUITS / max(1, rivals), MAX_CIRCUITS_WHEN_QUIET)
    return max(MIN_CIRCUITS, round(min(max(when_busy, when_quiet), pieces / PIECES_PER_CIRCUIT)))


def through_a_full_downlink(rate: float) -> int:
    return MIN_CIRCUITS + int(rate / THICK_CONNECTION)


def connections_to_one(rate: float, peers: int, rivals: float, its_uplink_is_full: bool) -> int:
    if its_uplink_is_full:
        return max(2, FIRST_CIRCUITS // max(1, peers), 1 + int(rate / THICK_CONNECTION))
    return max(2, first_circuits(rivals) // max(1, peers)) + int(rate / THIN_CONNECTION)
