"""The storm's checks, on small records that were written by hand."""

import pytest

from tests.promises.machines.check_commands import requests_survive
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
