"""Tells an authority's operator which other authorities have fallen silent.

Lists go on while a majority votes, so nothing else shows that one more failure would stop them.
"""

from lanternfish.directory.authority.gossip import Gossip
from lanternfish.directory.client.client import DirectoryClient
from lanternfish.directory.keys import AuthorityKey
from lanternfish.host import Host

SILENT_AFTER_LISTS = 2.5  # Every running authority sends something whenever a list is due.
MIN_SILENCE_S = 30.0


class SilentColleagues:
    """Counts only the time for which this authority has itself been running, and in office."""

    def __init__(
        self, host: Host, gossip: Gossip, directory_client: DirectoryClient, own: AuthorityKey, now: float
    ) -> None:
        self.addresses: list[str] = []  # Of the silent ones, as the network file has them.
        self._host = host
        self._gossip = gossip
        self._directory_client = directory_client
        self._own = own
        self._silences: dict[AuthorityKey, float] = {}
        self._timer = host.timer(self._check, now)

    def _check(self, now: float) -> None:
        client, interval = self._directory_client, self._directory_client.periods.probe
        self._timer.set(now + interval)
        members = client.network.authorities if client.network.authority_index(self._own) is not None else ()
        others = [one for one in members if one.key != self._own]
        heard, self._gossip.heard_from = self._gossip.heard_from, set()
        self._silences = {
            one.key: 0 if one.key in heard else self._silences.get(one.key, 0) + interval for one in others
        }
        between_lists = client.periods.consensus * client.periods.slowdown_factor(
            len(client.consensus.records)
        )
        limit = max(MIN_SILENCE_S, SILENT_AFTER_LISTS * between_lists)
        silent = [str(one).partition("@")[2] for one in others if self._silences[one.key] > limit]
        if {*silent} - {*self.addresses}:
            spare = len(members) - len(silent) - client.network.majority_size
            outlook = (
                "No list can be signed"
                if spare < 0
                else "Lists go on, but one more failure would stop them"
                if spare == 0
                else "Lists go on"
            )
            message = f"Nothing has been heard lately from these directories: {', '.join(silent)}. {outlook}."
            self._host.report(
                "warning", message=f"{message} Tell their operators, or check this machine's line."
            )
        self.addresses = silent
