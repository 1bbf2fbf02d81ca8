"""Totals over the listed relays, for the people who run the network. An authority knows nothing of users."""

import json
from collections import Counter
from collections.abc import Callable
from typing import Any

from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.directory.versions import ReleaseVersion
from lanternfish.host import Host

# Relays state their own releases, so all but the commonest are counted together.
MAX_RELEASES_COUNTED = 8
SAVED_RELEASES_KEY = "relay-releases"


def take_census(
    listed: RelayList | None, release_of: Callable[[Relay], ReleaseVersion | None]
) -> dict[str, Any]:
    relays = [*listed.relays, *listed.outbound] if listed else []
    by_side = {side.value: [relay for relay in relays if relay.side is side] for side in Side}
    releases = dict(
        Counter(str(release_of(one) or "unknown") for one in relays).most_common(MAX_RELEASES_COUNTED)
    )
    if others := len(relays) - sum(releases.values()):
        releases["other"] = others
    return {
        "relays": len(relays),
        "stable_relays": sum(relay.stable and not relay.outbound_only for relay in relays),
        "outbound_only_relays": sum(relay.outbound_only for relay in relays),
        "capacity": sum(relay.capacity for relay in relays),
        "relays_by_side": {side: len(own) for side, own in by_side.items()},
        "capacity_by_side": {side: sum(relay.capacity for relay in own) for side, own in by_side.items()},
        "relays_by_release": releases,
    }


def save_releases(host: Host, census: dict[str, Any]) -> None:
    """Keeps the counts for the next start, unless most relays have not been heard since this one."""
    known = {name: count for name, count in census["relays_by_release"].items() if name[0].isdigit()}
    encoded = json.dumps(known, sort_keys=True).encode()
    if 2 * sum(known.values()) > census["relays"] and encoded != host.load_saved_value(SAVED_RELEASES_KEY):
        host.save_value(SAVED_RELEASES_KEY, encoded)


def count_saved_releases(host: Host, *, older_than: ReleaseVersion) -> tuple[int, int]:
    """Returns how many relays ran an older release when they were last counted, and how many there were."""
    counts: dict[str, int] = json.loads(host.load_saved_value(SAVED_RELEASES_KEY) or b"{}")
    older = (count for name, count in counts.items() if tuple(map(int, name.split("."))) < older_than)
    return sum(older), sum(counts.values())
