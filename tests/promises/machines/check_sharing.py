"""The promises about links, exclusions and catalogues."""

import itertools
from pathlib import Path

from tests.promises.machines.record import KILLED, at, check, last, last_words


@check(
    "P37", lambda r: last(r.events("sharing"), lambda e: r.role(e) == "seeder")["event"].update(link="forged")
)
def same_bytes_same_link(r):
    links, contents = {}, {}
    for e in r.all("original"):
        if e["link"]:
            content = e["name"], sorted(e["files"].items())
            same = (
                links.setdefault(str(content), e["link"]) == e["link"]
                and contents.setdefault(e["link"], content) == content
            )
            yield not same and f"{e['t']:.1f} s: links and contents of {e['name']} do not correspond"
    for e in r.events("sharing"):
        if r.role(e) == "seeder":
            yield (
                e["event"]["link"] not in contents
                and f"{at(e)}: {e['event']['name']} has another link after a restart"
            )


@check("P39 P40 P43 P49", lambda r: r.all("look")[-1]["files"].update(forged=r.all("private")[0]["digest"]))
def excluded_never_arrives(r):
    private = {e["digest"]: e["name"] for e in r.all("private")}
    for look in r.all("look"):
        leaked = [private[digest] for digest in look["files"].values() if digest in private]
        if leaked or (
            look["files"] and Path(look["folder"]).name not in ("atlas", "photos", "recording.wav")
        ):
            yield leaked and f"{at(look)}: {leaked} arrived in {look['folder']}"
    for e in r.events("collection"):
        leaked = set(e["event"].get("names", [])) & set(private.values())
        yield leaked and f"{at(e)}: the catalogue names {leaked}"


@check("P40 P43", lambda r: r.all("moved")[0]["received"].update(forged=r.all("private")[0]["digest"]))
def moved_secret_never_arrives(r):
    """An excluded file was moved or copied, and an edition was then requested, with nothing confirmed."""
    private = {e["digest"] for e in r.all("private")}
    for e in r.all("moved"):
        leaked = [path for path, digest in e["received"].items() if digest in private]
        yield leaked and f"{at(e)}: after a {e['how']}, a reader received {leaked}"


def probes(r):
    """The attempts to fetch a withdrawn link. An old home is no excuse for serving it."""
    for run in r.runs.values():
        if run.get("probe") and run["exit"]:
            yield run, r.all("withdrawn", link=run["probe"])[0]


@check(
    "P30 P41 P48 P51 P108 P134 P139",
    lambda r: next(probes(r))[0]["events"].append({"event": {"event": "manifest"}}),
)
def withdrawn_is_not_served(r):
    for run, e in probes(r):
        served = any(event["event"].get("event") in ("manifest", "saved") for event in run["events"])
        yield served and f"{at(run)}: a link was served although {e['by']} had withdrawn it at {e['t']:.1f} s"


def editions_seen(r):
    seen = [e for kind in ("catalogue", "edition") for e in r.events(kind) if e["event"].get("edition")]
    seen = [e for e in seen if r.role(e) != "editor"]
    return sorted(seen, key=lambda e: e["t"])


def signing_key_since(r, published):
    """When the `rekey` ended that gave the publisher the key that it had at this event, or else 0."""
    node, t = published["node"], published["t"]
    rekeyed = [e["t"] for e in r.events("rekeyed") if e["node"] == node and e["t"] < t]
    return max([0, *(when for when in rekeyed if not r.forgot(node, when, when, t))])


def is_older(r, one, other):
    """Whether the first event names an older edition than the second.

    An event's `edition` is a date by the publisher's clock. A replaced key's edition is older whatever its
    date, and a new key's may have an earlier date, but only once that clock has been wrong.
    """
    dates = one["event"]["edition"], other["event"]["edition"]
    first, second = (next((p for p in r.published() if p["event"]["edition"] == d), None) for d in dates)
    if first and second:
        keys = signing_key_since(r, first), signing_key_since(r, second)
        if keys[0] < keys[1]:
            return True
        if keys[0] > keys[1] and r.suffered(first["node"], "wrong clock", 0, first["t"]):
            return False
    return dates[0] < dates[1]


def forge_old_edition(r):
    last(editions_seen(r), lambda e: not r.all("rollback", node=e["node"]))["event"]["edition"] = 1


@check("P47", forge_old_edition)
def catalogue_never_goes_back(r):
    before = {}
    for e in editions_seen(r):
        earlier, before[e["node"]] = before.get(e["node"]), e
        if earlier and not r.forgot(e["node"], earlier["t"], earlier["t"], e["t"]):
            back = is_older(r, e, earlier)
            yield back and f"{at(e)}: went back from the edition that it had at {earlier['t']:.1f} s"


def forge_stale_subscription(r):
    last(editions_seen(r), lambda e: "subscribe" in r.runs[e["run"]]["argv"])["event"]["edition"] = 1


@check("P12 P46", forge_stale_subscription)
def catalogue_is_newest(r):
    """A `subscribe` that begins after `published`, and succeeds, has to bring that edition or a later one."""
    for e in editions_seen(r):
        run = r.runs[e["run"]]
        published = [p for p in r.published() if p["t"] < run["t"]]
        if published and "subscribe" in run["argv"] and run["exit"] and run["exit"]["status"] == 0:
            newer = [p["t"] for p in published if is_older(r, e, p)]
            yield newer and f"{at(e)}: subscribe brought an edition that was superseded at {newer[0]:.1f} s"
    for earlier, e in itertools.pairwise(r.published()):
        yield is_older(r, e, earlier) and f"{at(e)}: an older edition was called published"


def was_resumed(r, pause, by):
    return any(
        "result" in (e["reply"] or {}) and not r.forgot(e["node"], e["began"], e["t"], by)
        for e in r.all("request", node=pause["node"], method="resume")
        if e["params"]["id"] == pause["params"]["id"] and pause["began"] < e["began"] and e["t"] < by
    )


def recalls_a_pause(r, e):
    """Whether an event says only that a transfer waits, which its owner had left paused in the backup."""
    return (e["event"].get("event"), e["event"].get("stage")) == ("waiting", "paused") and any(
        pause["params"]["id"] in e["event"]["cause"]
        and not r.forgot(e["node"], pause["began"], pause["began"], e["t"])
        and not was_resumed(r, pause, e["t"])
        for pause in r.all("request", node=e["node"], method="pause")
        if pause["began"] < e["t"]
    )


@check("P12", lambda r: r.all("unconfirmed")[0].update(sent=1))
def unconfirmed_home_does_nothing(r):
    """It contacts nobody, and so serves nothing. It claims no success, and waits, saying why."""
    for e in r.all("unconfirmed"):
        run = r.runs[e["run"]]
        events = [one["event"] for one in run["events"] if not recalls_a_pause(r, one)]
        said = {(event.get("event"), event.get("stage")) for event in events}
        yield e["sent"] and f"{at(e)}: an unconfirmed home tried {e['sent']} times to contact somebody"
        yield (
            said - {("ready", None)} != {("waiting", "home")} or run["exit"]["status"] != KILLED
        ) and f"{at(e)}: in an unconfirmed home, {r.command(run)} said {said}. {last_words(run)}"
