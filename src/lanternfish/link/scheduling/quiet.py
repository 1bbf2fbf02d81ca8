"""The fair queue's one priority rule: the least noisy circuit goes first.

A circuit's noise is a fading count of the cells that closely followed another. It depends only on when the
circuit's own cells arrived, so nothing that other circuits do can take its priority away, and nothing that it
once did counts for ever. A download is noisy however slow it is, because it speeds up whenever it meets no
queue. journal/queue.md has the measurements.
"""

import heapq
import itertools
import math
from collections.abc import Hashable
from typing import Any

# A cell adds no noise if it follows the one before by this long, 1/8 at half of it, and 1 in a burst.
QUIET_GAP_S = 1.0
NOISE_MEMORY_S = 17.0  # The time constant with which noise fades.

# Circuits up to this noise are equal, and go in the order of arrival. A keepalive therefore costs a circuit
# nothing, and a stream of cells from idle circuits cannot overtake it.
QUIET_NOISE = 2.0
# A cell that follows another within this time ranks just behind those, so an idle circuit can put only one
# cell of a burst among them. A keepalive makes such a pair, but a third cell adds this many times its noise.
BUNCHED_GAP_S, BUNCHED_NOISE, BURST_NOISE_FACTOR = 0.25, 2.5, 3.0
NEW_CIRCUIT_NOISE = 3.0  # Downloads also begin quietly, so a new circuit starts behind the quiet ones.
BUSY_NOISE = 8.0  # From this noise on, a circuit has only its fair share.
MAX_NOISE = 10.0

# Relays space a slow download's cells evenly, so it makes little noise. A circuit that gets this many cells
# ahead of a quiet rate is therefore demoted. Cells that a stall has bunched stay below that number.
QUIET_CELLS_PER_S, MAX_SURPLUS_CELLS = 1.2, 12.0
OPENING_CELLS = 8  # A new circuit may send so many more. That allowance fades like a surplus.
# A demoted circuit counts as this noisy at least. If its surplus began with a busy spell, it counts as busy.
DEMOTED_NOISE, DEMOTION_S = 4.0, 60.0

# A cell that goes ahead adds one to the lead, and a cell of the fair queue takes one away. At this lead the
# fair queue goes next, so it keeps half of the uplink.
MAX_LEAD_CELLS = 128
# A cell up to BUNCHED_NOISE adds only this, so that such cells may take four fifths of the uplink.
FIRST_RANK_LEAD_CELLS = 0.25
# The first ranks have room for this fraction of a relay's uplink, measured over this long. Beyond that, their
# cells would wait for each other. The oldest circuits then keep their rank, and the others rank as new ones.
FIRST_RANK_FRACTION, FIRST_RANK_WINDOW_S = 0.6, 1.0
CATCH_UP_NOISE = 2.6  # The rank of a further turn for such a circuit, while its earlier cells still wait.
# When this many turns are waiting, the half that ranks last is left to the fair queue.
MAX_QUIET_TURNS = 2048

_serials = itertools.count()

# The compiled module keeps these copies as C numbers.
_NOISE_MEMORY_S, _QUIET_GAP_S, _MAX_NOISE = NOISE_MEMORY_S, QUIET_GAP_S, MAX_NOISE
_QUIET_CELLS_PER_S, _MAX_SURPLUS_CELLS, _DEMOTION_S = QUIET_CELLS_PER_S, MAX_SURPLUS_CELLS, DEMOTION_S
_BUNCHED_GAP_S, _BURST_NOISE_FACTOR, _BUSY_NOISE = BUNCHED_GAP_S, BURST_NOISE_FACTOR, BUSY_NOISE


class Noise:
    """Measures one direction of a circuit."""

    __slots__ = ("_demoted_until", "_is_bunched", "_last_at", "_surplus", "_was_busy", "level", "serial")

    def __init__(self) -> None:
        self.level = NEW_CIRCUIT_NOISE  # As of the latest cell.
        self.serial = next(_serials)  # Older circuits have lower ones.
        self._last_at = math.inf
        self._is_bunched = False
        self._surplus: float = -OPENING_CELLS
        self._was_busy = False  # Whether it has been busy since it last had no surplus and no demotion.
        self._demoted_until = -math.inf

    def count_cell(self, now: float) -> None:
        gap_s = now - self._last_at
        if gap_s >= 0:
            closeness, is_bunched = max(0.0, 1 - gap_s / _QUIET_GAP_S), gap_s < _BUNCHED_GAP_S
            factor = _BURST_NOISE_FACTOR if is_bunched and self._is_bunched else 1.0
            self.level = min(_MAX_NOISE, self._faded(now) + factor * closeness * closeness * closeness)
            self._is_bunched = is_bunched
            self._count_surplus(gap_s, now)
        self._last_at = now

    def rank(self, reverse: "Noise", now: float) -> float:
        """Returns the latest cell's place in the order, lowest first.

        The noisier direction counts, so a download's acknowledgements do not pass for a quiet circuit.
        """
        least = BUNCHED_NOISE if self._is_bunched else QUIET_NOISE
        return max(least, self.current(now), reverse.current(now))

    def current(self, now: float) -> float:
        if now >= self._demoted_until:
            return self._faded(now)
        return _BUSY_NOISE if self._was_busy else max(DEMOTED_NOISE, self._faded(now))

    def _count_surplus(self, gap_s: float, now: float) -> None:
        fade = _QUIET_CELLS_PER_S * gap_s
        left = self._surplus - max(-fade, min(self._surplus, fade))
        if self.level >= _BUSY_NOISE:
            self._was_busy = True
        elif left == 0 and now >= self._demoted_until:
            self._was_busy = False
        self._surplus = left + 1
        if self._surplus > _MAX_SURPLUS_CELLS:
            self._surplus, self._demoted_until = _MAX_SURPLUS_CELLS, now + _DEMOTION_S

    def _faded(self, now: float) -> float:
        seconds = now - self._last_at
        return self.level * (1 - seconds / _NOISE_MEMORY_S) if 0 <= seconds < _NOISE_MEMORY_S else 0.0


class QuietQueue:
    """Turns ahead of the fair queue. A cell waits in both, and leaves by whichever turn comes first."""

    __slots__ = ("_claims", "_claims_since", "_first_refused", "_order", "_waiting", "turns")

    def __init__(self) -> None:
        self.turns: list[tuple[float, int, Any, Hashable]] = []
        self._order = itertools.count()
        self._waiting: dict[Hashable, int] = {}  # The turns of each user's quiet and new circuits.
        self._claims: list[
            int
        ] = []  # The circuit's serial for each of this window's cells of the first ranks.
        self._claims_since = -math.inf
        self._first_refused = math.inf  # From this serial on, they did not fit in the last window.

    def add_first_rank(self, flow_queue: Any, rank: float, spacing_s: float, now: float) -> None:
        """Adds a turn in the first ranks, if older circuits leave room there."""
        if now >= self._claims_since + FIRST_RANK_WINDOW_S:
            room = FIRST_RANK_FRACTION * (now - self._claims_since) / spacing_s
            self._first_refused = sorted(self._claims)[int(room)] if len(self._claims) > room else math.inf
            self._claims, self._claims_since = [], now
        serial = flow_queue._noise.serial
        self._claims.append(serial)
        if serial >= self._first_refused:
            rank = NEW_CIRCUIT_NOISE
        elif flow_queue.queued_cell_count > 1:  # Each turn would otherwise send an earlier cell, for good.
            self.add(flow_queue, CATCH_UP_NOISE, None)
        self.add(flow_queue, rank, flow_queue.user)

    def add(self, flow_queue: Any, noise: float, user: Hashable) -> None:
        """Adds a turn. A burst that one user spreads over many circuits ranks as it would on one."""
        if len(self.turns) >= MAX_QUIET_TURNS:
            self.turns.sort()
            while len(self.turns) > MAX_QUIET_TURNS // 2:
                self._forget_turn(self.turns.pop()[3])
        if noise > NEW_CIRCUIT_NOISE:
            user = None  # Such turns may wait for long, and must not hold up the user's quiet circuits.
        elif user is not None:
            waiting = self._waiting.get(user, 0)
            if waiting >= BUSY_NOISE:
                return
            self._waiting[user] = waiting + 1
            noise = max(noise, waiting)
        heapq.heappush(self.turns, (noise, next(self._order), flow_queue, user))

    def max_lead(self) -> int:
        """The lead at which the next turn gives way. Noisier circuits cannot use up the first rank's."""
        return 2 * MAX_LEAD_CELLS if self.turns[0][0] <= BUNCHED_NOISE else MAX_LEAD_CELLS

    def pop(self) -> tuple[Any, float]:
        """Returns the flow queue whose turn is next, and what its cell adds to the lead."""
        rank, _, flow_queue, user = heapq.heappop(self.turns)
        self._forget_turn(user)
        return flow_queue, FIRST_RANK_LEAD_CELLS if rank <= BUNCHED_NOISE else 1.0

    def _forget_turn(self, user: Hashable) -> None:
        if user is not None and (waiting := self._waiting.pop(user) - 1):
            self._waiting[user] = waiting
