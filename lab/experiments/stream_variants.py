"""Runs the `lanternfish` command with another design for streams. Give it to the judge, which needs root:

    yardstick/judge.py run no-udp.json --command "python -m lab.experiments.stream_variants VARIANT"

`ignore` reports true times of arrival. `hold` does too, but first delays every cell to the same lag, as a
jitter buffer would. `cubic` is the real design, on machines that do not allow BBR.
"""

import sys
from functools import partial

from lanternfish.cli import main
from lanternfish.runtime.streams.carrier import StreamCarrier
from lanternfish.system import tcp

HOLD_S, NEGLIGIBLE_LAG_S = 0.5, 1e-6


def read(carrier, connection, deliver, now):
    host = carrier._host

    def release(cell, address, now):
        host.streams.lag_s = NEGLIGIBLE_LAG_S
        deliver(cell, address, now)
        host.streams.lag_s = 0.0

    def hold(cell, address, now):
        connection.due = max(now + HOLD_S - host.streams.lag_s, getattr(connection, "due", 0) + 1e-7)
        host.timer(partial(release, cell, address), connection.due)

    is_reader = type(connection.address) is tuple
    real_read(carrier, connection, {"hold": hold, "ignore": release}[variant] if is_reader else deliver, now)


if __name__ == "__main__":
    if (variant := sys.argv.pop(1)) == "cubic":
        tcp.CONGESTION_CONTROL = b"cubic"
    else:
        real_read, StreamCarrier._read = StreamCarrier._read, read
    sys.exit(main())
