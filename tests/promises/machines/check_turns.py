"""The promises about turns at the guards."""

import itertools

from tests.promises.machines.record import at, check

LONGEST_WAIT_S = 16 * 60
SILENT_GUARDS_HOLD_S = 50 + 2  # A status shows a download's last review.
# "About half a minute" is promised at a guard that is mostly idle.
IDLE_GUARD_CALLS_S, IDLE_SHARE = 60, 0.25
STATUS_GAP_S = 10
TROUBLES = "kill", "power cut", "restart", "pause", "cut", "old home", "empty home", "slow line", "other side"


def calls_to_wait(r):
    return [e for e in r.events("waiting") if e["event"]["stage"] == "turn"]


def is_in_line(e):
    return any((one["waiting"] or {}).get("stage") == "turn" for one in e["status"].get("downloads", []))


def waits(r):
    """Yields the first and the last of each series of statuses in which one process stood in line."""
    for node in r.nodes:
        for _, seen in itertools.groupby(
            r.all("status", node=node), lambda e: (e["status"]["pid"], is_in_line(e))
        ):
            first = earlier = next(seen)
            if is_in_line(first):
                for e in seen:
                    if e["t"] > earlier["t"] + STATUS_GAP_S:
                        yield first, earlier
                        first = e
                    earlier = e
                yield first, earlier


@check("P33", lambda r: calls_to_wait(r)[0]["event"].update(retry_s=None))
def turns_are_explained(r):
    for e in calls_to_wait(r):
        quote = e["event"].get("retry_s")
        yield not (quote and quote <= LONGEST_WAIT_S) and f"{at(e)}: its turn was said to be due in {quote} s"


def forge_hurried_wait(r):
    for run in r.runs.values():
        if run.get("hurried"):
            run["events"].append({"t": run["t"], "event": {"event": "waiting", "stage": "turn"}})


@check("P125", forge_hurried_wait)
def hurried_downloads_take_no_turn(r):
    """Counts only those during which somebody was told to wait."""
    times = [e["t"] for e in calls_to_wait(r)]
    for run in r.runs.values():
        if run.get("hurried") and any(run["t"] < t <= (run["exit"] or {"t": r.end})["t"] for t in times):
            waited = any(e["event"].get("stage") == "turn" for e in run["events"])
            yield waited and f"{at(run)}: a download that was {run['hurried']} waited for a turn"


def statuses_after_silence(r):
    """The statuses of readers who stood in line, and have since heard nothing for too long to stay there."""
    for node in r.nodes:
        cuts, healings = (r.all(kind, node=node, fault="cut") for kind in ("fault", "healed"))
        for cut, healed in zip(cuts, healings, strict=False):
            seen = r.all("status", node=node)
            stood_in_line = any(abs(e["t"] - cut["t"]) < STATUS_GAP_S and is_in_line(e) for e in seen)
            # A process that has been paused has yet to read the answers in its socket.
            if stood_in_line and not r.suffered(node, "pause", cut["t"], healed["t"]):
                yield from (e for e in seen if cut["t"] + SILENT_GUARDS_HOLD_S < e["began"] < healed["t"])


def forge_hold(r):
    next(statuses_after_silence(r))["status"]["downloads"] = [{"waiting": {"stage": "turn"}}]


@check("P126", forge_hold)
def silent_guards_hold_nobody(r):
    for e in statuses_after_silence(r):
        yield is_in_line(e) and f"{at(e)}: still waits for a turn at guards that it cannot hear"


def forge_idle_guards(r):
    first, _ = next(waits(r))
    for e in r.all("status", node=first["node"]):
        e["status"] |= {"pid": 0, "downloads": [{"waiting": {"stage": "turn"}}]}
    for e in r.all("machines"):
        e["sent_bytes"] = dict.fromkeys(e["sent_bytes"], 0)
    r.suffered = lambda *_: False


def had_idle_guard(r, node, start, end):
    """Whether the reader was well, and so was an idle relay that it heard from early and late."""
    samples = [e for e in r.all("machines") if start <= e["t"] <= end]

    halves = samples[: len(samples) // 2], samples[len(samples) // 2 :]

    def was_well(name):
        return not any(r.suffered(name, trouble, start, end) for trouble in TROUBLES)

    shares = [
        (samples[-1]["sent_bytes"][name] - samples[0]["sent_bytes"][name]) * 8e-6 / (end - start) / mbit
        for name, mbit in ((e["node"], e["upload_mbit"]) for e in r.all("node", role="relay"))
        if was_well(name) and all(any(node in e["packets"][name] for e in half) for half in halves)
    ]
    return was_well(node) and shares and min(shares) < IDLE_SHARE


@check("P126", forge_idle_guards)
def idle_guards_keep_nobody_waiting(r):
    for first, final in waits(r):
        starts = range(int(first["t"]) + 1, int(final["t"]) - IDLE_GUARD_CALLS_S, 5)
        idle = [t for t in starts if had_idle_guard(r, first["node"], t, t + IDLE_GUARD_CALLS_S)]
        yield idle and f"{at(first)}: waited at an idle guard for {IDLE_GUARD_CALLS_S} s from {idle[0]} s"
