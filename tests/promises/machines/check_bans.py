"""The promises about founders' bans."""

from tests.promises.machines.check_paths import circuits_of
from tests.promises.machines.record import at, check


def lists_during(r, ban):
    """The first sighting of each list that was signed after a ban's start, and seen before its end."""
    known = max(e["serial"] for e in r.all("listed") if e["t"] <= ban["began"])
    lists = {}
    for e in r.all("listed"):
        if e["serial"] > known and e["t"] < ban["t"]:
            lists.setdefault(e["serial"], e)
    return [lists[serial] for serial in sorted(lists)]


@check("P133", lambda r: lists_during(r, r.all("lone ban")[0])[0]["ids"].clear())
def one_founder_bans_nobody(r):
    for ban in r.all("lone ban"):
        for e in lists_during(r, ban):
            yield (
                ban["address"] not in e["ids"] and f"{at(e)}: lacks {ban['node']}, which only one had banned"
            )


def forge_relisting(r):
    ban = r.all("ban")[0]
    lists_during(r, ban)[-1]["ids"][ban["address"]] = ban["id"]


@check("P133", forge_relisting)
def bans_hold(r):
    """One list may have been signed already, though nobody had seen it. The ban then has two more."""
    for ban in r.all("ban"):
        for e in lists_during(r, ban)[2:]:
            yield ban["address"] in e["ids"] and f"{at(e)}: lists {ban['node']}, which is banned"


def paths_under_bans(r):
    """Yields the statuses of processes that began after their home had a list without the banned relay."""
    for ban in r.all("ban"):
        lists = lists_during(r, ban)
        without = [e["serial"] for e in lists if ban["address"] not in e["ids"]]
        if without and without == [e["serial"] for e in lists[-len(without) :]]:
            for reader in r.all("node", role="reader"):
                seen = [e for e in r.all("status", node=reader["node"]) if ban["began"] < e["t"] < ban["t"]]
                knowing = [
                    e["status"]["pid"]
                    for e in seen
                    if e["status"].get("relay_list", {}).get("serial", 0) >= without[0]
                ]
                yield from (
                    (ban, e)
                    for e in seen
                    if e["status"]["pid"] in knowing and e["status"]["pid"] != knowing[0]
                )


def forge_banned_hop(r):
    ban, e = next(paths_under_bans(r))
    e["status"]["downloads"] = [{"circuits": [{"relays": [ban["id"][:8]]}]}]


@check("P133", forge_banned_hop)
def users_avoid_banned_relays(r):
    for ban, e in paths_under_bans(r):
        hops = {hop for _, circuit in circuits_of(e["status"]) for hop in circuit["relays"]}
        yield ban["id"][:8] in hops and f"{at(e)}: has a new circuit through {ban['node']}, which is banned"
