"""What a node and its driver tell each other about UDP segmentation offload."""

from collections.abc import Callable

from lanternfish.wire import Address


class HostSegments:
    """`link/encrypted/segment_trials.py` fills this in. Only a driver that can segment calls `review`."""

    def __init__(self) -> None:
        self.proven: set[Address] = set()  # The neighbours that segmented datagrams have lately reached.
        # Brings `proven` up to date. Returns runs of cells, each to be sent in segments or not at all.
        self.review: Callable[[float], list[tuple[list[bytes], Address]]] = lambda now: []
