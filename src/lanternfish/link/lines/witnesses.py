"""Turns the neighbours' reports of delay and loss into one reading of the node's own line.

A queue in the node's own modem delays the cells of every link equally, while congestion near a neighbour
delays only that neighbour's link. A reading is therefore what more than three quarters of the witnesses
confirm.

Anybody can become a relay's neighbour, with any number of addresses, and the nearest neighbours report first.
So listed relays decide alone while enough of them report, a relay never acts on one neighbour's word, and
trouble that only a few report counts only after others have been asked and have had time to deny it.
"""

import itertools
import math
from collections.abc import Callable, Collection, Container
from dataclasses import dataclass
from statistics import median_low
from typing import NamedTuple

from lanternfish.host import evict_oldest_entries
from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.lines.line import MIN_QUEUE_DELAY_S, RANDOM_LOSS, TARGET_DELAY_S, Reading

REPORTS_OUTVOTED_BY_A_DENIAL = 3  # One witness that sees no trouble outvotes this many that report some.
NEIGHBOURS_PINGED_FOR_DELAY = 3  # Weak evidence is put to this many other neighbours at a time.
# Evidence is weak if it comes from fewer witnesses than this, because the trouble may be on their own lines.
MIN_WITNESSES = 3
# At a relay it is also weak for as long as those that are asked could outvote it.
MIN_WITNESSES_AT_RELAY = REPORTS_OUTVOTED_BY_A_DENIAL * NEIGHBOURS_PINGED_FOR_DELAY + 1
TIME_TO_DENY_S = 1.0  # Weak evidence counts once it has stood for this long.
# Once a queue has been agreed for this long, the median says how bad it is. Otherwise a minority could keep
# the cuts too shallow. While a relay's queue falls, its cut is deep enough.
MEDIAN_AFTER_S = 0.8
GROWING_QUEUE_FACTOR = 1.3
MAX_UNLISTED_LOSS = 0.5  # The most loss that other neighbours can add to a queue that relays have seen.

FRESH_REPORT_S = 0.4  # A neighbour is a witness for this long after its report.
REPORTER_LIFETIME_S = 2.0  # It is expected to report again for this long.
MAX_REPORTERS = 512  # Beyond this many in a table, the one that has been silent for longest is forgotten.
MAX_WITNESSES = 48  # Only this many of a table's latest reporters vote.
MAX_SAMPLES_PER_REPORTER = 24  # Beyond this many, the oldest is discarded.
MIN_SAMPLE_SPACING_S = 0.03  # A report that follows the same neighbour's last one sooner is ignored.

DELAY_WINDOW_S = 0.1  # A witness's least delay over this long counts, because a process may have stalled.
LOSS_WINDOW_S = 0.4
# The delivered rate is measured over this long, or over the time in which the delay changed by so much.
RATE_WINDOW_S, RATE_WINDOW_DELAY_S = 0.7, 0.05


class DelaySample(NamedTuple):
    """One neighbour's report of how long a timestamped cell was queued on its way to that neighbour."""

    sent_at: float
    sent_cells: int  # The total of cells sent on all links, up to and including this cell.
    queued_s: float
    neighbour: str
    arriving: float = 1.0  # The fraction of this node's cells that reach the neighbour.
    is_relay: bool = False  # Whether the neighbour is a listed relay.


class _Reporter(NamedTuple):
    heard_at: float
    samples: list[DelaySample]


@dataclass(slots=True)
class _Case:
    """Trouble that the witnesses have reported without a break."""

    opened_at: float
    onset: float  # When the first cells that met it were sent.
    agreed_at: float = math.inf
    deepest_s: float = 0.0  # The longest median queue since then.
    withheld: Reading | None = None  # The last doubted reading in which the queue still grew.


Testimony = dict[str, Reading]  # Each witness's own reading, by its name.


class Witnesses:
    """Collects the reports on one direction of a line, and holds the vote."""

    def __init__(self, ask_others: Callable[[Container[str], float], bool], *, at_relay: bool) -> None:
        """`ask_others` pings neighbours other than those named, and returns whether there were any."""
        self._ask_others = ask_others
        self._at_relay = at_relay
        # A guard whose queue exceeds the agreed one by this much is losing cells on its own line.
        self.max_private_queue_s = math.inf
        # Both tables have the latest reporter last. Listed relays have their own, so nobody crowds them out.
        self._listed: dict[str, _Reporter] = {}
        self._others: dict[str, _Reporter] = {}
        self._has_news = False
        self._case: _Case | None = None
        self._voted_at = self._calm_at = -math.inf
        self._doubted_at = -math.inf  # When listed relays alone last failed to agree on a short queue.

    def add(self, sample: DelaySample, now: float) -> None:
        if self._at_relay and _left_at(sample) < now - TIME_TO_DENY_S:
            return  # This report has waited too long for a cell to carry it.
        table = self._listed if sample.is_relay and self._at_relay else self._others
        samples = table[sample.neighbour].samples if sample.neighbour in table else []
        if samples and (
            sample.sent_at <= samples[-1].sent_at
            or max(sample.sent_at - samples[-1].sent_at, _left_at(sample) - _left_at(samples[-1]))
            < MIN_SAMPLE_SPACING_S
        ):
            return
        table.pop(sample.neighbour, None)
        table[sample.neighbour] = _Reporter(now, [*samples[1 - MAX_SAMPLES_PER_REPORTER :], sample])
        evict_oldest_entries(table, MAX_REPORTERS)
        self._has_news = True

    def reading(self, now: float) -> Reading | None:
        """Returns what the witnesses agree on, or None if there is no news or it is still in doubt."""
        if not self._has_news:
            return None
        if now - self._voted_at > (TIME_TO_DENY_S if self._at_relay else REPORTER_LIFETIME_S):
            self._case, self._doubted_at = None, now
        self._has_news, self._voted_at = False, now
        relays = _testimony(self._listed, now)
        voters = relays if _decide_alone(relays) else self._testimony_of_others(relays, now) | relays
        if not voters:
            return None
        agreed = self._vote(voters, relays, now)
        if _is_trouble(agreed):
            return self._try(agreed, voters, relays, now)
        if self._case and self._case.agreed_at == math.inf and agreed.at < self._case.onset:
            return None  # This denial is older than the trouble.
        self._case = None
        return self._discount(agreed, voters, voters is relays, now) if self._at_relay else agreed

    def _testimony_of_others(self, relays: Testimony, now: float) -> Testimony:
        """Addresses are cheap, so they may claim no more loss than a listed relay that measures it."""
        most = max([each.loss for each in relays.values()], default=0) or (MAX_UNLISTED_LOSS if relays else 1)
        others = _testimony(self._others, now)
        return {name: each._replace(loss=min(each.loss, most)) for name, each in others.items()}

    def _vote(self, voters: Testimony, relays: Testimony, now: float) -> Reading:
        agreed = _ranked(voters.values(), (len(voters) - 1) // (REPORTS_OUTVOTED_BY_A_DENIAL + 1))
        if not self._at_relay:
            # Idle links cannot measure loss. A user's guards gain nothing by a lie, so the busy ones decide.
            longest_s = agreed.queue_s + self.max_private_queue_s
            losses = [each.loss for each in voters.values() if each.loss and each.queue_s < longest_s]
            needed = 1 if agreed.queue_s > MIN_QUEUE_DELAY_S else 2  # An agreed queue bears one witness out.
            return agreed._replace(loss=median_low(losses)) if len(losses) >= needed else agreed
        if 0 < len(relays) < len(voters):
            # However few the relays are, half of them must see the trouble. If only they do, more are asked.
            relayed = _ranked(relays.values(), len(relays) // 2)
            if not _is_trouble(relayed):
                is_timely = _is_trouble(agreed) or relayed.at > agreed.at - FRESH_REPORT_S
                return _ranked([agreed, relayed], 0) if is_timely else agreed
            if not _is_trouble(agreed):
                self._ask_others(relays, now)
        return agreed

    def _discount(self, agreed: Reading, voters: Testimony, are_relays: bool, now: float) -> Reading:
        """Keeps a few liars from slowing a relay with claims that are too small to be tried."""
        if agreed.queue_s < TARGET_DELAY_S:
            self._calm_at = now
        elif len(voters) > 1 and now > self._calm_at + TIME_TO_DENY_S / 2:
            self._calm_at = now
            self._ask_others({name for name, each in voters.items() if each.queue_s >= TARGET_DELAY_S}, now)
        if agreed.queue_s < TARGET_DELAY_S or not are_relays:
            self._doubted_at = now
        return agreed._replace(
            queue_s=agreed.queue_s * (len(voters) > 1),
            loss=min(agreed.loss, RANDOM_LOSS),
            is_firm=now > self._doubted_at + TIME_TO_DENY_S,
        )

    def _try(self, agreed: Reading, voters: Testimony, relays: Testimony, now: float) -> Reading | None:
        """Returns a reading of trouble, unless other neighbours still have time to deny it."""
        case = self._case = self._case or _Case(now, agreed.at)
        accusers = {name for name, each in voters.items() if _is_trouble(each)}
        if self._at_relay:
            are_few = len(accusers & relays.keys()) < MIN_WITNESSES_AT_RELAY
        else:
            are_few = len(voters) < MIN_WITNESSES
        expected = min(MAX_WITNESSES, len(self._listed) + len(self._others) * (voters is not relays))
        is_weak = (are_few and self._ask_others(accusers, now)) or 2 * len(voters) <= expected
        if is_weak and now < case.opened_at + TIME_TO_DENY_S:
            if agreed.queue_s > GROWING_QUEUE_FACTOR * (case.withheld.queue_s if case.withheld else 0):
                case.withheld = agreed
            return None
        if self._at_relay and len(voters) == 1:
            return None
        case.agreed_at = min(case.agreed_at, now)
        if withheld := case.withheld:  # The buffer may have filled since, which hides the line's rate.
            case.withheld = None
            return withheld
        median = _ranked(voters.values(), (len(voters) - 1) // 2)
        case.deepest_s = max(case.deepest_s, median.queue_s)
        is_draining = self._at_relay and median.queue_s < case.deepest_s - TARGET_DELAY_S
        if now > case.agreed_at + MEDIAN_AFTER_S and not is_draining:
            agreed = median._replace(loss=median.loss or agreed.loss)  # Most of the links may be idle.
        if relays and not any(each.loss for each in relays.values()):  # They carry too little to measure it.
            losses = [each.loss for each in _testimony(self._others, now).values()]
            return agreed._replace(loss=min(MAX_UNLISTED_LOSS, median_low(losses or [0.0])))
        return agreed


def _testimony(table: dict[str, _Reporter], now: float) -> Testimony:
    """Forgets a table's silent reporters, and returns the readings of those that are witnesses now."""
    while table and table[oldest := next(iter(table))].heard_at < now - REPORTER_LIFETIME_S:
        del table[oldest]
    latest = itertools.islice(reversed(table.items()), MAX_WITNESSES)
    # Reports come seldom through a deep queue, so they stay fresh for longer.
    return {
        name: _reading_of(each.samples)
        for name, each in latest
        if each.heard_at + each.samples[-1].queued_s > now - FRESH_REPORT_S
    }


def _decide_alone(relays: Testimony) -> bool:
    """Whether enough relays testify to outvote one that lies, or a few do that are busy or all agree."""
    busy = sum(each.loss > 0 for each in relays.values())
    agreeing = len(relays) if all(map(_is_trouble, relays.values())) else 0
    return len(relays) > REPORTS_OUTVOTED_BY_A_DENIAL + 1 or max(busy, agreeing) >= MIN_WITNESSES


def _left_at(sample: DelaySample) -> float:
    return sample.sent_at + sample.queued_s


def _reading_of(samples: list[DelaySample]) -> Reading:
    """Returns the reading that one witness's samples give. One sample alone shows no rate."""
    last = start = least = samples[-1]
    arriving, span_s = [last.arriving], 0.0
    for sample in samples[-2::-1]:
        if last.sent_at - sample.sent_at > 2 * RATE_WINDOW_S:
            break
        age_s = _left_at(last) - _left_at(sample)
        if age_s < DELAY_WINDOW_S and sample.queued_s < least.queued_s:
            least = sample
        if age_s < LOSS_WINDOW_S or len(arriving) == 1:
            arriving.append(sample.arriving)
        # A falling queue is measured briefly, because its buffer may have overflowed just before.
        least_span_s = DELAY_WINDOW_S * (0.8 if start.queued_s > last.queued_s else 1.5)
        if span_s < least_span_s or abs(start.queued_s - last.queued_s) < RATE_WINDOW_DELAY_S:
            start, span_s = sample, age_s
        if age_s > RATE_WINDOW_S:
            break
    # Jitter and the clocks' rounding can make two cells seem to have left at once, which shows no such speed.
    sent_bytes = (last.sent_cells - start.sent_cells) * CELL_WIRE_BYTES
    delivered = sent_bytes / max(span_s, MIN_SAMPLE_SPACING_S) if span_s > 0 else 0.0
    return Reading(least.sent_at, delivered, least.queued_s, 1 - sum(arriving) / len(arriving))


def _ranked(testimony: Collection[Reading], rank: int) -> Reading:
    """Returns the mildest value of each measure, after leaving out the `rank` mildest."""
    chosen = sorted(testimony, key=lambda each: each.queue_s)[rank]
    alike = (each for each in testimony if abs(each.queue_s - chosen.queue_s) < 2 * RATE_WINDOW_DELAY_S)
    rates = sorted(each.delivered for each in alike if each.delivered) or [0.0]
    loss = sorted(each.loss for each in testimony)[rank]
    return Reading(chosen.at, rates[len(rates) // 2], chosen.queue_s, loss)


def _is_trouble(reading: Reading) -> bool:
    loss_limit = RANDOM_LOSS if reading.queue_s > TARGET_DELAY_S else 2 * RANDOM_LOSS
    return reading.queue_s > MIN_QUEUE_DELAY_S or reading.loss > loss_limit
