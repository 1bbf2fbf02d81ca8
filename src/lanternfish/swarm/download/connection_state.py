"""The state machine of a download's connection: its states, and the table of transitions between them."""

from enum import Enum, auto


class State(Enum):
    """The state of a download's connection, which decides whether it gets requests or is replaced."""

    # The connection has requests and is delivering. Only active connections count towards the pool's size.
    ACTIVE = auto()
    IDLE = auto()  # The connection's peer has no piece that the download needs.
    # The connection is degraded. A replacement is being opened, in case it does not recover.
    SUSPECT = auto()
    DRAINING = auto()  # The connection gets no new requests, and closes when its outstanding requests finish.
    CLOSED = auto()


class Signal(Enum):
    """The input to a connection's state machine.

    The connection observes the first four signals itself, and the multipath controller decides the last.
    """

    HEALTHY = auto()
    NO_WORK = auto()
    # The connection has been silent for longer than loss explains, or is delivering very slowly.
    DEGRADED = auto()
    DEAD = auto()
    SURPLUS = auto()


# A signal that is not listed for a state leaves the state unchanged.
TRANSITIONS = {
    (State.ACTIVE, Signal.NO_WORK): State.IDLE,
    (State.ACTIVE, Signal.DEGRADED): State.SUSPECT,
    (State.ACTIVE, Signal.DEAD): State.CLOSED,
    # A surplus connection is drained first, because closing it would waste a round trip of cells that relays
    # have already carried.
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
