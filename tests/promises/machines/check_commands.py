"""The promises that work finishes, and those about commands and the daemon."""

import itertools
import math
from collections import defaultdict

from tests.promises.machines.record import FINISH_WITHIN_S, at, check, last, last_words

ORDEALS = "get past bad seeders", "get beside a twin", "wrong clock works or is reported"
SILENT_WAIT_S = 45  # The longest that a download may stand still without saying why.


def finishing(r, *kinds, other_than=()):
    """Judges the tasks that were running, or began, after the faults had ended."""
    for task in r.all("begin"):
        end = r.ends.get(task["task"])
        if (task["what"] in kinds or (not kinds and task["what"] not in other_than)) and (
            end or r.end
        ) > r.calm:
            took = (end or r.end) - max(task["t"], r.calm)
            if end or took > FINISH_WITHIN_S:
                verdict = f"took {took:.0f} s" if end else f"had not finished after {took:.0f} s"
                about = task.get("folder", task.get("link", ""))
                yield (
                    took > FINISH_WITHIN_S and f"{at(task)}: {task['what']} {about} {verdict} without faults"
                )


def awaited(r, *kinds):
    """As `finishing`, for tasks that the storm waits for. Those that ended early could have failed too."""
    yield from (
        None for kind in kinds for e in r.all("begin", what=kind) if r.ends.get(e["task"], r.end) <= r.calm
    )
    yield from finishing(r, *kinds)


def forge_delay(what):
    def forge(r):
        r.ends[last(r.all("begin", what=what), lambda task: task["task"] in r.ends)["task"]] = r.end + 1000

    return forge


@check("P4 P9 P15 P50 P59 P71 P99 P112", forge_delay("get"))
def work_finishes(r):
    yield from finishing(r, other_than=("link is served", "mirror follows", "mirror stands in", *ORDEALS))


@check("P30 P38 P48", forge_delay("link is served"))
def links_stay_served(r):
    yield from finishing(r, "link is served")


@check("P51", forge_delay("mirror stands in"))
def mirror_stands_in(r):
    yield from awaited(r, "mirror follows", "mirror stands in")


@check("P31", forge_delay("get past bad seeders"))
def bad_seeders_stop_nobody(r):
    yield from finishing(r, "get past bad seeders")


@check("P30 P38", forge_delay("get beside a twin"))
def a_partial_copy_hides_no_seeder(r):
    yield from finishing(r, "get beside a twin")


@check("P86", forge_delay("wrong clock works or is reported"))
def wrong_clocks_work_or_are_reported(r):
    yield from finishing(r, "wrong clock works or is reported")


@check("P30 P48 P51", forge_delay("follow takedown"))
def takedowns_are_followed(r):
    yield from awaited(r, "announce takedown", "follow takedown")


@check("P133", forge_delay("join the list"))
def bans_begin_and_end(r):
    yield from awaited(r, "agree on a ban", "leave the list", "join the list")


@check("P134", forge_delay("get after takeovers"))
def shares_survive_takeovers(r):
    yield from awaited(r, "get after takeovers")


# Commands.


def on_full_disk(r, run):
    return r.suffered(run["node"], "full disk", run["exit"]["t"] - 5, run["exit"]["t"])


def forge_exit(r):
    r.runs[r.all("start", service=True)[0]["run"]]["exit"] = {"t": 1, "status": 1, "ended_by": None}


@check("P17 P30", forge_exit)
def commands_keep_running(r):
    gave_up = {run["run"] for run in r.ended_by_itself() if not on_full_disk(r, run)}
    for run in r.runs.values():
        if run.get("service"):
            yield run["run"] in gave_up and f"{at(run['exit'])}: {r.command(run)} exited. {last_words(run)}"


@check(
    "P16",
    lambda r: last(r.ended_by_itself(), lambda run: run["argv"][0] == "get" and not run["exit"]["status"])[
        "events"
    ].clear(),
)
def exit_status_is_true(r):
    proof = {"get": "saved", "catalogue publish": "published", "catalogue subscribe": "catalogue"}
    by_itself = {run["run"] for run in r.ended_by_itself()}
    for run in r.runs.values():
        if not run["exit"] or (run.get("service") and run["exit"]["ended_by"] != "owner"):
            continue
        command, status = r.command(run), run["exit"]["status"]
        # An old home brings back a download that has since been removed, and a daemon has one transfer for
        # each link.
        leftover = "already in" in run["stderr"] and r.forgot(run["node"], 0, math.inf, run["exit"]["t"])
        if status == 0:
            said = {e["event"].get("event") for e in run["events"]}
            yield (
                command in proof
                and proof[command] not in said
                and f"{at(run)}: {command} exited with 0 too early"
            )
        elif r.all("answered", run=run["run"]) or met_forgotten_edition(r, run):
            continue  # A restored home has asked before it signs.
        elif run["run"] in by_itself and not (run.get("may_fail") or leftover or on_full_disk(r, run)):
            yield (
                not made_do_with_outdated_edition(r, run)
                and f"{at(run['exit'])}: {command} failed with {status}. {last_words(run)}"
            )


def met_forgotten_edition(r, run):
    """Whether a `publish` refused to sign over the last edition, which its replaced home had indeed lost."""
    earlier = [e for e in r.published() if e["node"] == run["node"] and e["t"] < run["t"]][-1:]
    return (
        (r.command(run), run["exit"]["status"]) == ("catalogue publish", 1)
        and "There is a newer edition" in run["stderr"]
        and any(r.forgot(e["node"], e["t"], e["t"], run["t"]) for e in earlier)
    )


def made_do_with_outdated_edition(r, run):
    """Whether a `subscribe` calls its edition outdated, after a minute in which the publisher failed."""
    shown = [e["event"] for e in run["events"] if e["event"].get("event") == "catalogue"]
    start, end = run["t"], run["exit"]["t"]
    faults = {(e["node"], e["fault"]) for e in r.all("fault") if r.role(e) == "publisher"}
    return (
        (r.command(run), run["exit"]["status"]) == ("catalogue subscribe", 1)
        and end - start >= 60
        and any(one["edition"] not in (None, one["newest_edition"]) for one in shown)
        and any(r.suffered(*fault, start, end) for fault in faults)
    )


def forge_exit_on_full_disk(r):
    fault, _ = next(iter(runs_on_full_disks(r)))
    run = last(r.runs.values(), lambda run: run["node"] == fault["node"] and run["t"] < fault["t"])
    run.update(
        service=True, exit={"t": fault["t"] + 0.01, "node": run["node"], "status": 1, "ended_by": None}
    )


def runs_on_full_disks(r):
    for fault in r.all("fault", fault="full disk"):
        for run in r.runs.values():
            if run["node"] == fault["node"] and run["t"] < fault["t"] < (run["exit"] or {"t": math.inf})["t"]:
                yield fault, run


@check("P22", forge_exit_on_full_disk)
def full_disk_is_waited_out(r):
    """A command that was already running has to wait. One that is started on a full disk may refuse."""
    gave_up = {run["run"] for run in r.ended_by_itself() if run["exit"]["status"] and on_full_disk(r, run)}
    for fault, run in runs_on_full_disks(r):
        # The disk filled while the command was still loading, so that its request came afterwards and was
        # refused.
        is_brief = fault["t"] - run["t"] < 0.5 and run["exit"] and run["exit"]["t"] - run["t"] < 2
        was_refused = (
            is_brief and run.get("to_daemon") and not run["events"] and "nothing was changed" in run["stderr"]
        )
        if run.get("service") or (run["argv"][0] == "get" and not was_refused and not run.get("may_fail")):
            yield (
                run["run"] in gave_up
                and f"{at(run['exit'])}: {r.command(run)} exited on a full disk. {last_words(run)}"
            )


@check("P19 P21", lambda r: next(iter(r.runs.values())).update(stderr="Traceback (most recent call last)"))
def output_is_clean(r):
    for run in r.runs.values():
        yield (
            "Traceback" in run["stderr"]
            and f"{at(run)}: {r.command(run)} printed a traceback: {last_words(run)}"
        )
    for e in r.all("garbage"):
        yield f"{at(e)}: this line is not JSON: {e['text'][:200]}"


def stalls(r):
    """Each long time for which a `get` had nothing to show, and what it said meanwhile."""
    for run in r.runs.values():
        if run["argv"][0] == "get" and not run.get("to_daemon") and not run.get("stop_at"):
            moves = [e["t"] for e in run["events"] if e["event"].get("event") in ("progress", "manifest")]
            end = min(
                [e["t"] for e in run["events"] if e["event"].get("event") == "saved"]
                + [(run["exit"] or {"t": r.end})["t"]]
            )
            times = [run["t"], *[t for t in moves if t < end], end]
            for start, stop in itertools.pairwise(times):
                if stop - start > 15 and not r.suffered(run["node"], "pause", start, stop):
                    yield run, start, stop, [e for e in run["events"] if start <= e["t"] <= stop]


def forge_silence(r):
    run = last(r.runs.values(), lambda run: run.get("probe") and run["exit"])
    run["events"], run["exit"]["t"] = [], run["t"] + 1000


@check("P18", forge_silence)
def waits_are_explained(r):
    for run, start, stop, events in stalls(r):
        said = any(e["event"].get("event") == "waiting" for e in events)
        if said or stop - start > SILENT_WAIT_S:
            yield (
                not said
                and f"{at(run)}: get stood still from {start:.0f} s to {stop:.0f} s, and did not say why"
            )


# The daemon.


@check("P59", lambda r: r.all("request")[0].update(reply=None, began=-100))
def daemon_answers(r):
    for e in r.all("request"):
        died = r.runs[e["daemon"]]["exit"]
        if e["reply"] or not (died and died["t"] < e["t"] + 2):
            yield not e["reply"] and f"{at(e)}: {e['method']} got no answer in {e['t'] - e['began']:.0f} s"
        if e["reply"] and "error" in e["reply"]:
            rolled_back = r.forgot(
                e["node"], 0, math.inf, e["t"]
            )  # The request may then name something that is gone.
            excused = (
                rolled_back
                or r.suffered(e["node"], "full disk", e["began"], e["t"])
                or e["method"] == "remove"
            )
            yield not excused and f"{at(e)}: {e['method']} was refused: {e['reply']['error']}"


def forge_amnesia(r):
    for _, transfers in r.listings():
        transfers.clear()


def _transfer_id(request):
    """The transfer that a request concerned, or None for a setting or an unanswered `get` or `share`."""
    return request["params"].get("id") or ((request["reply"] or {}).get("result") or {}).get("id")


@check("P58", forge_amnesia)
def requests_survive(r):
    """Each `list` has to agree with the last confirmed request. Counts only those made after a restart."""
    meaning = {"get": "there", "share": "there", "resume": "there", "pause": "paused", "remove": "gone"}
    changes = defaultdict(lambda: defaultdict(list))
    for e in r.all("request"):
        if e["subject"] and "error" not in (e["reply"] or {}):
            changes[e["node"]][e["subject"]].append(
                e | {"value": meaning.get(e["method"]) or e["params"][e["subject"]]}
            )
    reported = set()
    for seen, transfers in r.listings():
        for subject, requests in changes[seen["node"]].items():
            confirmed = [e for e in requests if e["reply"] and e["t"] < seen["began"]]
            there = {one["id"]: one["state"] for one in transfers if one["path"] == subject}
            # A download and its update share a folder, but each answers to its own requests.
            by_id = {_transfer_id(e): e for e in confirmed if _transfer_id(e) in there}
            pauses = {_transfer_id(e) for e in requests if e["method"] == "pause" and e["began"] < seen["t"]}
            for id in there.keys() - pauses:
                if (
                    there[id] == "paused"
                    and confirmed
                    and (seen["daemon"], id) not in reported
                    and not r.forgot(seen["node"], confirmed[-1]["began"], confirmed[-1]["t"], seen["t"])
                ):
                    reported.add((seen["daemon"], id))
                    yield f"{at(seen)}: {id} in {subject} is paused, although nobody has paused it"
            for latest in [*by_id.values(), *confirmed[-1:]]:
                if r.forgot(seen["node"], latest["began"], latest["t"], seen["t"]):
                    continue
                id = _transfer_id(latest)
                rivals = [e for e in requests if id not in there or _transfer_id(e) in (id, None)]
                allowed = {e["value"] for e in rivals if e["t"] >= latest["began"] and e["began"] < seen["t"]}
                states = {there[id]} if id in there else {*there.values()}
                if "saved" in states and "paused" in allowed:
                    continue  # The download finished as it was being paused.
                found = "paused" if "paused" in states else "there" if states else "gone"
                found = seen["reply"]["result"][subject] if subject == "upload_limit" else found
                if (key := (seen["daemon"], subject, latest["t"], found in allowed)) not in reported:
                    reported.add(key)
                    if found not in allowed:
                        confirmed_at = f"{latest['method']} was confirmed at {latest['t']:.1f} s"
                        yield f"{at(seen)}: {subject} is {found}, although {confirmed_at}"
                    elif seen["daemon"] != latest["daemon"]:
                        yield None
