"""Tells from the answers to a directory client whether the node is offline, blocked or only kept waiting."""

import math
from collections.abc import Callable

from lanternfish.directory.client.holder import ListHolder
from lanternfish.directory.client.silence import SilenceMeter
from lanternfish.host import Host
from lanternfish.link import Links

# The node reports that it is offline after requesting a consensus for this long without receiving any cell.
# It notices a silence after about three seconds, and the two together outlast a relay's restart.
ASSUME_OFFLINE_AFTER_S = 13.0
SUSPECT_BLOCK_AFTER_S = 5.0  # A newcomer, who has never had an answer, is given the advice sooner.
# On IPv4, both times are longer if the authorities have IPv6 addresses, which have yet to be tried.
ASSUME_OFFLINE_WITH_IPV6_AFTER_S, SUSPECT_BLOCK_WITH_IPV6_AFTER_S = 16.5, 9.0

UDP_SUSPECTED = "this network probably blocks UDP, or this machine is offline"
IPV4_SILENT_MESSAGE = "nothing answers over IPv4, which this network may be blocking, so IPv6 is tried next"
NO_RELAY_ANSWERS_MESSAGE = (
    "no circuit can be built, as no relay answers: unless the few that this machine contacts are all down"
)


class Connectivity:
    """The recent outcomes of a client's rounds of requests, and what they say about its connection."""

    def __init__(
        self, host: Host, links: Links, held: ListHolder, begin_round: Callable[[float], None]
    ) -> None:
        # Each of these returns a message while it knows that the guards, and not the line, are silent.
        self.silence_explanations: list[Callable[[], str | None]] = []
        # What to make of a silence of the whole line. A user's `TcpFallback` knows more, and replaces this.
        self.explain_block: Callable[[], str] = lambda: UDP_SUSPECTED
        self.silence = SilenceMeter(host, links, begin_round)
        self.ever_answered = False
        # Whether an authority has refused a request as too busy since the last successful answer.
        self.was_refused_as_busy = False
        self.silent_rounds = self.busy_rounds = 0
        self._host = host
        self._links = links
        self._held = held

    def count_round(self, *, was_answered: bool) -> None:
        self.silent_rounds = 0 if was_answered else self.silent_rounds + 1
        self.was_refused_as_busy &= not was_answered
        self.busy_rounds = self.busy_rounds + 1 if self.was_refused_as_busy else 0

    @property
    def unanswered_for_s(self) -> float:
        """The seconds for which the client has been requesting a consensus without receiving any cell."""
        is_explained = self.busy_rounds or any(explain() for explain in self.silence_explanations)
        return 0 if is_explained or self.silence.is_broken else self.silence.duration_s

    @property
    def is_kept_waiting(self) -> bool:
        """Whether a newcomer has no answer yet, but has lately heard from an authority, so UDP works."""
        if self._held.current or self.ever_answered:
            return False
        return self._links.has_received_since(-math.inf) and self.unanswered_for_s < ASSUME_OFFLINE_AFTER_S

    @property
    def is_offline(self) -> bool:
        """Whether no node has answered for some time, as happens on a network that blocks UDP."""
        patience = ASSUME_OFFLINE_WITH_IPV6_AFTER_S if self._may_turn_to_ipv6 else ASSUME_OFFLINE_AFTER_S
        return self.unanswered_for_s >= patience

    @property
    def is_ipv4_silent(self) -> bool:
        """Whether the node would count as offline, if it did not still have IPv6 to try."""
        return self.unanswered_for_s >= ASSUME_OFFLINE_AFTER_S and not self.is_offline

    @property
    def ipv6_trial_s(self) -> float:
        """How long a silence lasts before IPv6 has been tried too, or zero if it will not be."""
        if not self._may_turn_to_ipv6:
            return 0
        return ASSUME_OFFLINE_WITH_IPV6_AFTER_S if self._held.current else SUSPECT_BLOCK_WITH_IPV6_AFTER_S

    @property
    def _may_turn_to_ipv6(self) -> bool:
        members = self._held.network.authorities
        return self._host.has_ipv4 and any(len(member.addresses) > 1 for member in members)

    @property
    def wait_reason(self) -> str | None:
        """A message for the user that says why no consensus is available or usable, or None."""
        if self._held.current and self.is_ipv4_silent:
            return IPV4_SILENT_MESSAGE
        if listed := self._held.current:
            obstacle = self._held.consensus.header.advice.mandatory_upgrade_message
            if listed.incompatibility_message and not (obstacle or listed.can_reach_seeders):
                obstacle = listed.incompatibility_message
            return f"{NO_RELAY_ANSWERS_MESSAGE}, {self.explain_block()}" if self.is_offline else obstacle
        if self.is_kept_waiting and self.silent_rounds and not self.busy_rounds:
            return (
                "a directory can be reached, but gives out no list yet: after a restart, it waits until"
                " three relays or all the other directories show that it is up to date"
            )
        if self.is_offline or not (self.ever_answered or self.busy_rounds):
            patience = SUSPECT_BLOCK_WITH_IPV6_AFTER_S if self._may_turn_to_ipv6 else SUSPECT_BLOCK_AFTER_S
            if self.silence.duration_s < patience or self.is_kept_waiting:
                return "no directory has answered yet"
            return f"no directory has answered: {self.explain_block()}"
        if self.busy_rounds:
            return "the network is busy: its directories are serving other newcomers first"
        if self._held.consensus.serial:
            return (
                "the only list on offer is hours or more from this machine's clock, and too few directories"
                " have answered to confirm that it is the newest"
            )
        return "the directories have not signed a list yet: a majority of them must be running"
