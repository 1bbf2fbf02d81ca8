"""The life cycle of a download's connection: its states, and the one table of transitions between them."""

from enum import Enum, auto


class State(Enum):
    """What the download expects of a connection."""

    ACTIVE = auto()  # It has work and delivers. Only active connections count towards the pool's size.
    IDLE = auto()  # Its peer has no piece that we need.
    SUSPECT = auto()  # It is degraded. A replacement is invited, in case it does not recover.
    DRAINING = auto()  # It gets no new requests, and finishes those that it has.
    CLOSED = auto()


class Signal(Enum):
    """What a review found. The connection observes the first four, and the controller decides the last."""

    HEALTHY = auto()
    NO_WORK = auto()
    DEGRADED = auto()  # It has been silent for longer than loss explains, or only a trickle arrives.
    DEAD = auto()
    SURPLUS = auto()


# A signal that is not listed for a state leaves the state unchanged.
TRANSITIONS = {
    (State.ACTIVE, Signal.NO_WORK): State.IDLE,
    (State.ACTIVE, Signal.DEGRADED): State.SUSPECT,
    (State.ACTIVE, Signal.DEAD): State.CLOSED,
    # Closing at once would discard a round trip of cells that relays have already carried.
    (State.ACTIVE, Signal.SURPLUS): State.DRAINING,
    (State.IDLE, Signal.HEALTHY): State.ACTIVE,
    (State.IDLE, Signal.DEGRADED): State.SUSPECT,
    (State.IDLE, Signal.DEAD): State.CLOSED,
    (State.IDLE, Signal.SURPLUS): State.CLOSED,
    (State.SUSPECT, Signal.HEALTHY): State.ACTIVE,
    (State.SUSPECT, Signal.NO_WORK): State.IDLE,
    (State.SUSPECT, Signal.DEAD): State.CLOSED,
    (State.SUSPECT, Signal.SURPLUS): State.CLOSED,
    (State.DRAINING, Signal.NO_WORK): State.CLOSED,
    (State.DRAINING, Signal.DEGRADED): State.CLOSED,
    (State.DRAINING, Signal.DEAD): State.CLOSED,
}
