"""The promises about takedowns. `withdrawn_is_not_served` judges the readers who ask afterwards."""

from tests.promises.machines.record import at, check, last

IN_FLIGHT_S = 5


def stragglers(r):
    for e in r.all("withdrawn"):
        if "straggler" in e:
            yield e, [one for one in r.runs[e["straggler"]]["events"] if one["event"]["event"] == "progress"]


def forge_late_piece(r):
    e, progress = next(stragglers(r))
    progress[-1]["t"], progress[-1]["event"]["verified_bytes"] = e["t"] + 100, 10**9


@check("P41 P51", forge_late_piece)
def takedowns_end_running_downloads(r):
    for e, progress in stragglers(r):
        before = max(one["event"]["verified_bytes"] for one in progress if one["t"] < e["t"] + IN_FLIGHT_S)
        gained = progress[-1]["event"]["verified_bytes"] - before
        if before < progress[-1]["event"]["total_bytes"]:
            yield (
                gained > 0 and f"{at(progress[-1])}: got {gained} bytes after the {e['by']} at {e['t']:.1f} s"
            )


@check("P51 P102", lambda r: last(r.all("revisited"), lambda e: e["status"]).update(status=200))
def gateway_obeys_takedowns(r):
    for e in r.all("revisited"):
        if e["status"]:
            yield e["status"] < 400 and f"{at(e)}: served a file of a link that had been taken down"


@check("P48", lambda r: r.all("sought")[0]["listed"].append(r.all("sought")[0]["link"]))
def announced_takedowns_are_found(r):
    for e in r.all("sought"):
        yield e["link"] in e["listed"] and f"{at(e)}: found a link listed after its takedown was announced"
