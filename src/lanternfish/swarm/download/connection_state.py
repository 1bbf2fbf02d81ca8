"""The state machine of a download's connection: its states, and the table of transitions between them."""

from enum import Enum, auto


class ConnectionState(Enum):
    """The state of a download's connection, which decides whether it gets requests or is replaced."""

    # The connection has requests and is delivering. Only active connections count towards the pool's size.
    ACTIVE = auto()
    IDLE = auto()  # The connection's peer has no piece that the download needs.
    # The connection is degraded. A replacement is being opened, in case it does not recover.
    SUSPECT = auto()
    DRAINING = auto()  # The connection gets no new requests, and closes when its outstanding requests finish.
    CLOSED = auto()


class ConnectionSignal(Enum):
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
CONNECTION_STATE_TRANSITIONS = {
    (ConnectionState.ACTIVE, ConnectionSignal.NO_WORK): ConnectionState.IDLE,
    (ConnectionState.ACTIVE, ConnectionSignal.DEGRADED): ConnectionState.SUSPECT,
    (ConnectionState.ACTIVE, ConnectionSignal.DEAD): ConnectionState.CLOSED,
    # A surplus connection is drained first, because closing it would waste a round trip of cells that relays
    # have already carried.
    (ConnectionState.ACTIVE, ConnectionSignal.SURPLUS): ConnectionState.DRAINING,
    (ConnectionState.IDLE, ConnectionSignal.HEALTHY): ConnectionState.ACTIVE,
    (ConnectionState.IDLE, ConnectionSignal.DEGRADED): ConnectionState.SUSPECT,
    (ConnectionState.IDLE, ConnectionSignal.DEAD): ConnectionState.CLOSED,
    (ConnectionState.IDLE, ConnectionSignal.SURPLUS): ConnectionState.CLOSED,
    (ConnectionState.SUSPECT, ConnectionSignal.HEALTHY): ConnectionState.ACTIVE,
    (ConnectionState.SUSPECT, ConnectionSignal.NO_WORK): ConnectionState.IDLE,
    (ConnectionState.SUSPECT, ConnectionSignal.DEAD): ConnectionState.CLOSED,
    (ConnectionState.SUSPECT, ConnectionSignal.SURPLUS): ConnectionState.CLOSED,
    (ConnectionState.DRAINING, ConnectionSignal.NO_WORK): ConnectionState.CLOSED,
    (ConnectionState.DRAINING, ConnectionSignal.DEGRADED): ConnectionState.CLOSED,
    (ConnectionState.DRAINING, ConnectionSignal.DEAD): ConnectionState.CLOSED,
}
