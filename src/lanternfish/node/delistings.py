"""Takes a user's running circuits off the relays that have left the list, since they may have been banned.

The list does not say why a relay has gone. If a large part of them go at once, the fault is more likely the
authorities' own, and the circuits that still work could not be replaced. Those are then left for a while.
"""

import math
from collections.abc import Collection

from lanternfish.directory import RelayList
from lanternfish.directory.client import DirectoryClient
from lanternfish.onion import CircuitManager

MASS_LOSS_FRACTION = 1 / 3
MASS_LOSS_PATIENCE_PERIODS = 6


class Delistings:
    """Follows a user's lists. `circuits` is a live view of its circuit builders."""

    def __init__(self, directory_client: DirectoryClient, circuits: Collection[CircuitManager]) -> None:
        self._circuits = circuits
        self._patience_s = MASS_LOSS_PATIENCE_PERIODS * directory_client.periods.consensus
        # The length of the last list that was acted on, and when the lists became much shorter than that.
        self._usual_count, self._shrunk_at = 0, math.inf
        if directory_client.current:
            self._usual_count = len(directory_client.current.relays)
        directory_client.on_list_in_use.append(self._follow)

    def _follow(self, listed: RelayList, now: float) -> None:
        if self._usual_count - len(listed.relays) > max(1, MASS_LOSS_FRACTION * self._usual_count):
            self._shrunk_at = min(self._shrunk_at, now)
            if now < self._shrunk_at + self._patience_s:
                return
        self._usual_count, self._shrunk_at = len(listed.relays), math.inf
        for circuits in list(self._circuits):
            circuits.leave_unlisted_relays(listed, now)
