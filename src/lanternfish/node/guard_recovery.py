"""Finds out which of a user's guards are really dead, and adopts a spare guard if all of them are.

Only the user's own links and lane tests count, so no peer can start a recovery by making circuits fail. The
spares are a second fixed sample, and few of them may ever be adopted. An attacker who can block or flood any
relay at will therefore gets a few more draws in a guard's term, and cannot walk the user through the list.
Dead spares are replaced only on the word of the authorities, in a list or ahead of it.
"""

import math
from collections.abc import Callable
from functools import partial

from lanternfish.directory import Relay, Side
from lanternfish.directory.client import DirectoryClient
from lanternfish.directory.client.guards import STRANDED_RETEST_INTERVAL_S, GuardFault
from lanternfish.host import ConditionVariable, Host
from lanternfish.link import Link, Links
from lanternfish.node.tcp_fallback import TcpFallback
from lanternfish.onion import CircuitManager
from lanternfish.onion.circuit import GUARD_SILENCE_TIMEOUT_S
from lanternfish.rendezvous.service.lane_tester import build_test_circuit

REVIEW_INTERVAL_S = 1.0
LINK_TEST_STEP_S = 0.1
# After one relay has answered, the suspects have this long to answer too, as they would after a local fault.
SUSPECTS_GRACE_S = 0.4
# Spares are contacted only after every guard has been dead for this long, which outlasts a relay's restart.
# While nobody answers, the time between searches doubles, because a line that returns during a search shows
# the user's address to a spare.
SPARE_SEARCH_AFTER_S = 15.0
MAX_SPARE_SEARCH_INTERVAL_S = 240.0
MIDDLES_TRIED_PER_SPARE = 6
# An answer shows for this long that the user's own line works. That covers the time to the next search.
LINE_EVIDENCE_VALID_S = 45.0

GUARDS_DEAD_MESSAGE = "your connection works, but no path through your entry relays does"
SEEKING_SPARE_MESSAGE = f"{GUARDS_DEAD_MESSAGE}. They and a few spare ones are being tried"
NO_SPARE_LEFT_MESSAGE = (
    f"{GUARDS_DEAD_MESSAGE}, and the spare ones are used up. Trying more would let an attacker steer you to"
    " its own relay, so Lanternfish waits until one returns or the directories replace it"
)


class _LinkTest:
    """Pings one relay until it answers. A handshake is not enough, because a full relay completes those."""

    def __init__(self, links: Links, relay: Relay, now: float) -> None:
        self.relay = relay
        self._links = links
        self._pinged: Link | None = None
        self._heard_at = now
        # An old handshake retransmits slowly, so its relay would answer later than the others.
        if not links.connect(relay.address, relay.key, now).is_open:
            self.close(now)

    def has_passed(self, now: float) -> bool:
        link = self._links.connect(self.relay.address, self.relay.key, now)
        if link is self._pinged and link.heard_at > self._heard_at:
            return True
        if link.is_open:
            self._pinged, self._heard_at = link, link.heard_at
            link.ping(now)
        return False

    def fail_waiting_circuits(self, now: float) -> None:
        link = self._links.connect(self.relay.address, self.relay.key, now)
        if link.circuits and not link.is_open:
            link.close(now)

    def close(self, now: float) -> None:
        self._links.close_if_unused(self.relay.address, self.relay.key, now)


class GuardRecovery:
    """Tests the failed guards of one role, for as long as `is_side_in_use` allows contacting that side."""

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        is_side_in_use: Callable[[float], bool],
        fallback: TcpFallback,
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._paths = circuits.paths
        self._guards = circuits.paths.guards
        self._is_side_in_use = is_side_in_use
        self._fallback = fallback
        self._guards.is_excused = fallback.excuses
        self._dead_since = self._search_at = math.inf
        self._search_interval_s = SPARE_SEARCH_AFTER_S
        self._has_failed_on_working_line = False  # Whether a guard has, since the line was seen to work.
        self._outage: set[bytes] = set()  # The confirmed outage of which the last search knew.
        self._has_news = False  # Whether the authorities have since confirmed another.
        self._failure = ConditionVariable(host)
        self._guards.on_failure = self._failure.notify
        self._paths.explain_dead_guards = lambda: fallback.wait_reason(self._paths) or self._proven_reason()
        directory_client.rounds.on_silence.append(self._paths.on_guards_silent)
        directory_client.rounds.outages.on_report.append(self._on_outage_report)
        directory_client.connectivity.silence_explanations.append(self._wait_reason)
        host.spawn(self._run())

    def _on_outage_report(self, now: float) -> None:
        if self._dead_since < math.inf and not self._paths.confirmed_outage(now) <= self._outage:
            self._has_news = True

    def _proven_reason(self) -> str | None:
        """A line that has just returned may have reached somebody else before the guards were asked again."""
        return (
            self._wait_reason() if self._has_failed_on_working_line or not self._guards.unreachable else None
        )

    def _wait_reason(self) -> str | None:
        """Says why no circuit can be built, if every guard is dead although the user's own line works."""
        since = max(self._dead_since, self._host.now - LINE_EVIDENCE_VALID_S)
        if self._guards.answered_at < since or not self._guards.are_all_dead():
            return None
        return SEEKING_SPARE_MESSAGE if self._paths.may_adopt_spare else NO_SPARE_LEFT_MESSAGE

    async def _run(self) -> None:
        host, guards = self._host, self._guards
        while True:
            await self._failure.wait_until(lambda: guards.has_failures)
            pause = STRANDED_RETEST_INTERVAL_S if guards.are_all_dead() else REVIEW_INTERVAL_S
            if self._has_news:
                self._search_at = min(self._search_at, max(host.now, self._dead_since + SPARE_SEARCH_AFTER_S))
            pause = min(pause, self._search_at - host.now)
            await self._failure.wait_until(lambda: self._allowed(guards.witnesses), pause)
            self._note_whether_all_dead()
            if host.now >= self._search_at:
                await self._search_spares()
            else:
                await self._test_links(partial(guards.links_to_test, host.now))
            self._note_whether_all_dead()

    def _note_whether_all_dead(self) -> None:
        now = self._host.now
        if not (self._is_side_in_use(now) and self._guards.are_all_dead()):
            self._dead_since = self._search_at = math.inf
        elif self._dead_since == math.inf:
            self._dead_since, self._search_interval_s = now, SPARE_SEARCH_AFTER_S
            self._search_at = now + SPARE_SEARCH_AFTER_S

    def _allowed(self, relays: list[Relay]) -> list[Relay]:
        now = self._host.now
        listed = (each for each in relays if self._paths.reachable_relay_by_id(each.id))
        return [each for each in listed if self._is_side_in_use(now) and self._paths.claim_guard(each, now)]

    async def _test_links(self, wanted: Callable[[], list[Relay]]) -> bool:
        """Tests the links to all the relays that `wanted` comes to name. Returns whether any answered."""
        host, guards = self._host, self._guards
        is_line_working = bool(self._wait_reason())
        self._has_failed_on_working_line &= is_line_working
        tested: set[bytes] = set()
        pending: list[_LinkTest] = []
        deadline, verdict_at = host.now, math.inf
        while True:
            for relay in self._allowed(wanted()):
                if relay.id not in tested:
                    tested.add(relay.id)
                    pending.append(_LinkTest(self._circuits.links, relay, host.now))
                    deadline = host.now + GUARD_SILENCE_TIMEOUT_S
            for test in [
                test for test in pending if self._allowed([test.relay]) and test.has_passed(host.now)
            ]:
                pending.remove(test)
                guards.on_link_answered(test.relay.id)
                verdict_at = min(verdict_at, host.now + SUSPECTS_GRACE_S)
            if host.now >= verdict_at:
                guards.on_line_works(host.now)
                verdict_at = math.inf
                for test in pending:
                    if test.relay not in self._paths.refresh_guards(host.now):
                        test.fail_waiting_circuits(host.now)
            if verdict_at == math.inf and (not pending or host.now >= deadline):
                break
            await host.sleep(LINK_TEST_STEP_S)
        for test in pending:
            test.close(host.now)
            guards.on_guard_failed(test.relay, host.now)
            self._has_failed_on_working_line |= is_line_working and test.relay in guards.unreachable
        return len(pending) < len(tested)

    async def _search_spares(self) -> None:
        """Asks the spares in their fixed order, until one is adopted or none may be."""
        host, guards = self._host, self._guards
        self._outage, self._has_news = self._paths.confirmed_outage(host.now), False
        for spare in self._paths.spare_guards(host.now):
            if (
                self._has_news
                or self._fallback.excuses(spare, host.now)
                or not guards.are_all_dead(tested_since=self._dead_since)
            ):
                break
            if await self._test_links(partial(list, [spare])):
                is_over = not self._paths.may_adopt_spare or await self._adopt(spare)
                if spare not in guards.in_use(host.now):
                    self._circuits.links.close_if_unused(spare.address, spare.key, host.now)
                if is_over:
                    break
        longer = min(2 * self._search_interval_s, MAX_SPARE_SEARCH_INTERVAL_S)
        self._search_interval_s = SPARE_SEARCH_AFTER_S if self._wait_reason() else longer
        self._search_at = host.now + self._search_interval_s

    async def _adopt(self, spare: Relay) -> bool:
        """Adopts a spare that has just answered, if the guards fail again and the spare then still works."""
        host, guards = self._host, self._guards
        await self._test_links(lambda: guards.unreachable)
        middles: list[Relay] = []
        while len(middles) < MIDDLES_TRIED_PER_SPARE and guards.are_all_dead() and self._allowed([spare]):
            if (path := self._paths.path_from_spare(spare, middles, host.now)) is None:
                break
            middles.append(path[1])
            fault: GuardFault | None = await host.await_callback(
                partial(build_test_circuit, self._circuits, path, host.now)
            )
            if fault is GuardFault.SILENT or not guards.are_all_dead():
                break
            if fault is None or self._paths.side is Side.DOWNLOAD:
                self._paths.adopt_spare(path, host.now)
                return True
        return False
