"""The storm's checks, on small records that were written by hand."""

import pytest

from tests.promises.machines.check_commands import exit_status_is_true, requests_survive
from tests.promises.machines.check_network import strangers_delay_nobody
from tests.promises.machines.check_sharing import (
    catalogue_is_newest,
    catalogue_never_goes_back,
    unconfirmed_home_does_nothing,
)
from tests.promises.machines.record import Record


def request(t, method, result, id=None):
    subject, params = "room" if id else None, {"id": id} if id else {}
    entry = {"kind": "request", "node": "a", "daemon": t, "began": t, "t": t + 0.5, "method": method}
    return entry | {"subject": subject, "params": params, "reply": {"result": result}}


@pytest.mark.parametrize("old", ["pause", "resume"])
@pytest.mark.parametrize("new", ["pause", "resume"])
@pytest.mark.parametrize("lost", [None, "old", "new"])
def test_two_transfers_in_one_folder_are_each_held_to_their_own_requests(old, new, lost):
    asked = {"old": old, "new": new}
    transfers = [
        {"id": id, "path": "room", "state": "paused" if (method == "pause") != (id == lost) else "fetching"}
        for id, method in asked.items()
    ]
    entries = [request(t, method, None, id) for t, (id, method) in enumerate(asked.items())]
    record = Record([*entries, request(2, "list", {"transfers": transfers})])
    assert any(requests_survive(record)) == bool(lost)


@pytest.mark.parametrize("state", ["fetching", "paused"])
def test_a_transfer_without_requests_may_not_be_paused_beside_its_update(state):
    states = {"old": state, "new": "fetching"}
    transfers = [{"id": id, "path": "room", "state": state} for id, state in states.items()]
    record = Record([request(0, "resume", None, "new"), request(1, "list", {"transfers": transfers})])
    assert any(requests_survive(record)) == (state == "paused")


def record_of(story):
    """In a story, a number is an edition that is published, and a list has those that a reader then gets."""
    entries = [{"kind": "node", "node": one, "role": one, "address": one} for one in ("publisher", "reader")]

    def run(node, command, **event):
        common = {"node": node, "run": len(entries)}
        entries.append(common | {"kind": "start", "argv": ["catalogue", command]})
        entries.append(common | {"kind": "event", "event": event})
        entries.append(common | {"kind": "exit", "status": 0})

    for step in story:
        if step == "rekey":
            run("publisher", step, event="rekeyed")
        elif step == "wrong clock":
            entries.append({"kind": "fault", "node": "publisher", "fault": step})
        elif step == "old home":
            entries.append({"kind": "rollback", "node": "publisher", "to": 0})
        elif isinstance(step, int):
            run("publisher", "publish", event="published", edition=step)
        else:
            for edition in step:
                run("reader", "subscribe", event="catalogue", edition=edition)
    return Record([entry | {"t": t} for t, entry in enumerate(entries)])


@pytest.mark.parametrize(
    ("story", "is_broken"),
    [
        ([5, [5], "rekey", 9, [9]], False),
        (["wrong clock", 9, [9], "rekey", 5, [5]], False),
        (["wrong clock", 9, "rekey", 5, [5, 9]], True),
        (["wrong clock", 5, "rekey", 9, [9, 5]], True),
        (["wrong clock", 9, [9], "rekey", 5, [4]], True),
        (["wrong clock", 9, [9], "rekey", "old home", 5, [5]], True),
        (["wrong clock", "rekey", 9, [9], 5, [5]], True),
        (["wrong clock", 9, [9], 5, [5]], True),
        ([9, [9], "rekey", 5, [5]], True),
    ],
    ids=str,
)
@pytest.mark.parametrize("check", [catalogue_never_goes_back, catalogue_is_newest])
def test_editions_are_ordered_by_their_keys_and_then_by_their_dates(check, story, is_broken):
    assert any(check(record_of(story))) == is_broken


@pytest.mark.parametrize(
    ("faulty", "held", "took_s", "is_broken"),
    [("publisher", 5, 70, False), ("reader", 5, 70, True), ("publisher", 5, 20, True)]
    + [("publisher", held, 70, True) for held in (None, 9)],
)
def test_a_subscription_may_fail_only_with_an_outdated_edition_while_the_publisher_is_in_trouble(
    faulty, held, took_s, is_broken
):
    run, shown = {"node": "reader", "run": 0}, {"event": "catalogue", "edition": held, "newest_edition": 9}
    entries = [
        *({"kind": "node", "node": one, "role": one, "address": one} for one in ("publisher", "reader")),
        {"kind": "fault", "node": faulty, "fault": "kill"},
        run | {"kind": "start", "argv": ["catalogue", "subscribe"]},
        run | {"kind": "event", "event": shown},
        run | {"kind": "exit", "status": 1, "ended_by": None, "t": took_s},
        {"kind": "last", "t": 100},
    ]
    assert any(exit_status_is_true(Record([{"t": 0} | entry for entry in entries]))) == is_broken


@pytest.mark.parametrize(
    ("story", "words", "is_broken"),
    [
        ([5, "old home"], "There is a newer edition", False),
        ([5, "old home"], "Something else", True),
        ([5, "old home", 9], "There is a newer edition", True),
        ([5], "There is a newer edition", True),
    ],
)
def test_a_publication_may_fail_only_for_an_edition_that_its_home_has_lost(story, words, is_broken):
    run = {"node": "publisher", "run": 99, "t": 50}
    entries = [
        *({"ended_by": None} | entry for entry in record_of(story).entries),
        run | {"kind": "start", "argv": ["catalogue", "publish"]},
        run | {"kind": "stderr", "text": words},
        run | {"kind": "exit", "status": 1, "ended_by": None},
        {"kind": "last", "t": 100},
    ]
    assert any(exit_status_is_true(Record(entries))) == is_broken


@pytest.mark.parametrize(
    ("sent", "said", "status", "is_broken"),
    [
        (0, ["ready", "waiting"], -9, False),
        (1, ["ready", "waiting"], -9, True),
        (0, ["ready"], -9, True),
        (0, ["waiting", "sharing"], -9, True),
        (0, ["waiting"], 1, True),
    ],
)
def test_an_unconfirmed_home_may_only_wait(sent, said, status, is_broken):
    run, stages = {"node": "seeder", "run": 0, "t": 0}, {"waiting": "home"}
    entries = [
        run | {"kind": "start", "argv": ["share"]},
        *(run | {"kind": "event", "event": {"event": one, "stage": stages.get(one)}} for one in said),
        run | {"kind": "exit", "status": status},
        run | {"kind": "unconfirmed", "sent": sent},
    ]
    assert any(unconfirmed_home_does_nothing(Record(entries))) == is_broken


@pytest.mark.parametrize(
    ("requests", "is_broken"),
    [
        ([(0, "pause", "802590")], False),
        ([(3, "pause", "802590")], True),
        ([(0, "pause", "b17927")], True),
        ([(0, "pause", "802590"), (1, "resume", "802590")], True),
        ([(0, "pause", "802590"), (3, "resume", "802590")], False),
    ],
)
def test_an_unconfirmed_home_may_report_only_a_pause_that_is_in_its_backup(requests, is_broken):
    run, waiting = {"node": "a", "run": 0, "t": 5}, {"event": "waiting", "cause": "resume 802590"}
    entries = [
        *(request(t, method, None, id) for t, method, id in requests),
        {"kind": "rollback", "node": "a", "t": 4, "to": 2},
        run | {"kind": "start", "argv": ["daemon"]},
        *(run | {"kind": "event", "event": waiting | {"stage": stage}} for stage in ("home", "paused")),
        run | {"kind": "exit", "status": -9},
        run | {"kind": "unconfirmed", "sent": 0},
    ]
    assert any(unconfirmed_home_does_nothing(Record(entries))) == is_broken


@pytest.mark.parametrize(
    ("late", "added_ms", "is_broken"), [(0, 0, False), (60, 45, False), (4, 900, False), (8, 55, True)]
)
@pytest.mark.parametrize("slow_circuit", [0, 9])
def test_the_siege_is_judged_by_the_99th_percentile_however_long_each_circuit_is(
    late, added_ms, is_broken, slow_circuit
):
    entries = [{"kind": "start", "node": "a", "t": 0, "run": run} for run in range(10)]
    for run in range(10):
        for t in range(1, 91):
            rtt_ms = 500 + 100 * run + added_ms * (run == slow_circuit and t > 90 - late)
            event = {"event": "pong", "rtt_ms": rtt_ms}
            entries.append({"kind": "event", "node": "a", "t": t - 0.5, "run": run, "event": event})
    siege = {"kind": "siege", "node": "a", "t": 90, "runs": range(10), "quiet": (0, 30), "loud": (30, 90)}
    assert any(strangers_delay_nobody(Record([*entries, siege]))) == is_broken
