"""What a consensus says about its place in the sequence of consensuses: its serial, counter and history.

Each of these follows from the previous consensus alone. The counter and the history are voted as extensions
of the header.
"""

from lanternfish.directory.consensus import (
    COUNTER_EXTENSION_TYPE,
    FURTHEST_SERIAL_EXTENSION_TYPE,
    HANDOVERS_EXTENSION_TYPE,
    Consensus,
    digest_handovers,
)


def next_serial(base: Consensus, period_start: int, period: int) -> int:
    """Returns the serial for the consensus that follows `base`, in the period with the given start.

    That is normally the start itself. But an authority never signs twice under one serial, so when clocks
    that were ahead have been corrected, the periods that they used are repeated one second later.
    """
    if period_start > base.header.furthest_serial:
        return period_start
    went_back = period_start + period <= base.serial
    return period_start + (base.serial + went_back) % period


def succession_extensions(base: Consensus, serial: int) -> dict[int, bytes]:
    """Returns the header extensions that an authority proposes for the consensus that follows `base`."""
    extensions = {COUNTER_EXTENSION_TYPE: (base.header.counter + 1).to_bytes(8)}
    if base.lacks_handovers:
        extensions[HANDOVERS_EXTENSION_TYPE] = base.header.extensions[HANDOVERS_EXTENSION_TYPE]
    elif base.handovers:
        extensions[HANDOVERS_EXTENSION_TYPE] = digest_handovers(base.handovers)
    if serial < base.header.furthest_serial:
        extensions[FURTHEST_SERIAL_EXTENSION_TYPE] = base.header.furthest_serial.to_bytes(8)
    return extensions
