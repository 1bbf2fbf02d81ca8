"""The promises about a download that stands still in a storm: it says why, truly, and not for long."""

from collections.abc import Iterator

from tests.promises.record import Record, Trials

MAX_UNEXPLAINED_S = 30
# This long after the last fault has ended, a download with a live source is moving again.
MAX_STALL_IN_CALM_S = 45
MIN_STALL_S = 5  # A shorter standstill is no evidence that stalls end.
MAX_STALE_REASON_S = 30  # A reason may outlive its cause by this long.
NOBODY_SEEDS = "nobody is seeding this"

Span = tuple[float, float]


def standstills(record: Record, name: str) -> Iterator[tuple[Span, list[dict]]]:
    """Yields each time in which a running download verified nothing, with the reasons that it gave."""
    since, reasons, is_paused = None, [], False
    for line in record.find("started", "progress", "saved", "waiting", "harmed", "mended", node=name):
        event, harm = line["event"], line.get("harm")
        if event == "waiting":
            reasons.append(line)
        elif event == "mended":
            since, is_paused = line["t"] if is_paused else since, False
        elif harm != "cut":
            if since is not None:
                yield (since, line["t"]), reasons
            is_paused = harm == "pause" and since is not None
            since = line["t"] if event in ("started", "progress") else None
            reasons = reasons[-1:] if is_paused else []
    if since is not None:
        yield (since, record.lines[-1]["t"]), reasons


def longest_calm_s(record: Record, span: Span, *names: str) -> float:
    """Returns the longest part of a span in which none of these nodes was harmed."""
    (start, end), hurt, calm_since, longest = span, set(), span[0], 0.0
    for line in record.find("harmed", "mended"):
        if line["node"] in names and line["t"] < end:
            longest = longest if hurt else max(longest, line["t"] - calm_since)
            (hurt.add if line["event"] == "harmed" else hurt.discard)(line["node"])
            calm_since = max(start, line["t"])
    return longest if hurt else max(longest, end - calm_since)


def _names(record: Record, *roles: str) -> list[str]:
    return [part.name for part in record.cast(*roles)]


def standstills_are_explained(record: Record) -> Trials:
    for name in _names(record, "downloader", "waiter"):
        for (start, end), reasons in standstills(record, name):
            if end - start > MAX_UNEXPLAINED_S:
                is_told = bool(reasons) and reasons[0]["t"] <= start + MAX_UNEXPLAINED_S
                yield name, is_told, f"stood still from {start:.0f} s to {end:.0f} s, and did not say why"


def reasons_agree_with_the_faults(record: Record) -> Trials:
    network, seeders = _names(record, "relay", "directory"), _names(record, "seeder")
    for name in _names(record, "downloader", "waiter"):
        for (start, end), reasons in standstills(record, name):
            for said, until in zip(reasons, [*(line["t"] for line in reasons[1:]), end], strict=False):
                if said["stage"] == "disk":
                    culprits = []  # No disk hangs or fills in this storm.
                elif said["stage"] in ("blocked", "relay list"):
                    culprits = [name, *network]
                elif NOBODY_SEEDS in said["cause"] and record.parts[name].role == "downloader":
                    culprits = [name, *network, *seeders]
                else:  # The others blame the swarm, for as long as the next check allows.
                    yield name, bool(said["cause"]), f"gave an empty reason: {said}"
                    continue
                untrue_s = longest_calm_s(record, (max(start, said["t"]), until), *culprits)
                yield name, untrue_s <= MAX_STALE_REASON_S, f"said for {untrue_s:.0f} s without cause: {said}"


def stalls_end_with_the_faults(record: Record) -> Trials:
    """The directories and all but one seeder may still be away."""
    relays = _names(record, "relay")
    for name in _names(record, "downloader"):
        for span, reasons in standstills(record, name):
            if reasons or span[1] - span[0] > MIN_STALL_S:
                calms = (longest_calm_s(record, span, name, one, *relays) for one in _names(record, "seeder"))
                stalled_s, trace = max(calms), [(round(line["t"]), line["cause"]) for line in reasons]
                yield (
                    name,
                    stalled_s <= MAX_STALL_IN_CALM_S,
                    f"{stalled_s:.0f} s of a calm in {span}: {trace}",
                )


WAITING_CHECKS = standstills_are_explained, reasons_agree_with_the_faults, stalls_end_with_the_faults
