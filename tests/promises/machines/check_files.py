"""The promises about what is on people's disks."""

import math
from collections import defaultdict
from pathlib import Path

from tests.promises.machines.record import at, check, last, last_words, spoil


@check("P1 P25 P29 P96", lambda r: spoil(r.all("look", why="saved")[0]["files"]))
def saved_is_right(r):
    for look in r.all("look", why="saved"):
        wants = [e for e in r.all("want", folder=look["folder"]) if e["t"] <= look["t"]]
        only = wants[-1]["only"] if wants else None
        files, right = r.untouched(look), r.candidates(look["folder"], look["link"])
        right = [{p: d for p, d in whole.items() if not only or p.startswith(only + "/")} for whole in right]
        if files not in right:
            wrong = sorted({path for path, _ in files.items() ^ right[-1].items()})
            yield f"{at(look)}: {look['folder']} was called saved, but these differ: {wrong[:5]}"
        else:
            yield (
                bool(only) != bool(look["part"]) and f"{at(look)}: `part` is {look['part']} for --only {only}"
            )


@check("P2", lambda r: spoil(last(r.all("look", why="passing"), lambda e: e["files"])["files"]))
def visible_is_right(r):
    for look in r.all("look"):
        if look["files"]:
            right = r.touches(look, "rot", "edit", "add").union(
                *(c.items() for c in r.candidates(look["folder"]))
            )
            wrong = sorted(path for path, _ in look["files"].items() - right)
            yield wrong and f"{at(look)}: {look['folder']} shows wrong bytes in {wrong[:5]}"


@check(
    "P12 P13 P52 P60",
    lambda r: last(r.looks_since_saved(), lambda p: p[0]["why"] == "last")[0]["files"].clear(),
)
def saved_stays(r):
    for look, saved in r.looks_since_saved():
        later = [e["link"] for e in r.all("want", folder=look["folder"]) if e["t"] > saved["t"]]
        editions = [r.untouched(saved)] + [r.originals[link] for link in later if link in r.originals]
        # A download sets a corrupted file aside while it fetches the right one.
        there = look["files"].keys() | (dict(r.touches(look, "rot")) if look["why"] != "last" else {})
        whole = any(edition.keys() <= there for edition in editions)
        lost = sorted(editions[0].keys() - look["files"].keys())
        yield not whole and f"{at(look)}: {look['folder']} has lost {lost[:5]}"


def looks_at_updates(r):
    looks = [
        look for look, _ in r.looks_since_saved() if look["files"]
    ]  # `saved_stays` reports an empty one.
    return [look for look in looks if len({e["link"] for e in r.all("want", folder=look["folder"])}) > 1]


def forge_mixture(r):
    look = looks_at_updates(r)[0]
    for edition in r.candidates(look["folder"]):
        look["files"] |= edition


@check("P27", forge_mixture)
def editions_never_mix(r):
    for look in looks_at_updates(r):
        files, changed = r.untouched(look), r.touches(look, "rot", "edit")
        pure = any(
            files.keys() == edition.keys() and files.items() - changed <= edition.items()
            for edition in r.candidates(look["folder"])
        )
        yield not pure and f"{at(look)}: {look['folder']} is no single edition"


@check("P14 P28 P45 P55 P60", lambda r: r.all("kept")[0]["replaced"].clear())
def own_files_are_kept(r):
    for kept in r.all("kept"):
        there = {*kept["files"].values(), *kept["replaced"].values()}
        changed = r.touches(kept, "rot", "edit")
        earlier = [e["link"] for e in r.all("want", folder=kept["folder"]) if e["t"] < kept["t"]]
        old = {item for link in earlier for item in r.originals[link].items() if item[0] not in dict(changed)}
        lost = [path for path, digest in changed | old if digest not in there]
        lost += [path for path, _ in r.touches(kept, "add") - kept["files"].items()]
        yield lost and f"{at(kept)}: {kept['folder']} and its `replaced` no longer have {sorted(lost)[:5]}"
    first = {}
    for shared in r.all("shared"):
        if first.setdefault(shared["folder"], shared) is not shared:
            yield (
                first[shared["folder"]]["files"] != shared["files"]
                and f"The shared {shared['folder']} has changed"
            )


def falls(r, across_old_homes):
    """Counts only the first figure from each new process, although it checks them all."""
    figures = [(e["t"], 0, str(Path(e["folder"]).parent), None, None, e) for e in r.all("touch", how="rot")]
    for e in r.events("progress"):
        run = r.runs[e["run"]]
        if run["argv"][0] == "get" or r.role(e) == "mirror":
            room = run["argv"][run["argv"].index("--to") + 1]
            figures.append((e["t"], e["event"]["verified_bytes"], room, e["event"]["link"], e["run"], e))
    for e, transfers in r.listings():
        for one in transfers:
            if one["kind"] == "get" and one["total_bytes"] is not None:
                figures.append((e["t"], one["verified_bytes"], one["path"], one["link"], e["daemon"], e))
    thrown_away = {str(Path(e["folder"]).parent): e["t"] for e in r.all("look", why="last")}
    reported, rotten = defaultdict(list), set()
    for t, figure, room, link, process, e in sorted(figures, key=lambda figure: figure[0]):
        if link is None:
            rotten.add(room)
        elif room not in rotten and t < thrown_away.get(room, math.inf):
            # Events are compared with events, and an answer with those that had arrived before it was asked
            # for.
            history = reported[room, link, e["kind"]]
            earlier = [item for item in history[-5:] if item[0] <= e.get("began", t)]
            when, before, earlier_process = earlier[-1] if earlier else (t, 0, process)
            history.append((t, figure, process))
            counts = before and (figure < before or process != earlier_process)
            if counts and r.forgot(e["node"], when, when, t) == across_old_homes:
                yield figure < before and f"{at(e)}: verified_bytes in {room} fell from {before} to {figure}"


def forge_falls(r):
    for e in r.events("progress"):
        e["event"]["verified_bytes"] = 10**6 - e["run"]
    for e, transfers in r.listings():
        for one in transfers:
            one["verified_bytes"] = 10**6 - e["daemon"]


@check("P3 P4 P96", forge_falls)
def progress_never_falls(r):
    yield from falls(r, across_old_homes=False)


@check("P12", forge_falls)
def old_home_catches_up(r):
    """Pieces are kept beside their files, so an old or empty home is no reason for the figure to fall."""
    yield from falls(r, across_old_homes=True)


def forge_false_intact(r):
    last(r.all("look", why="verified"), lambda e: e["status"] and r.role(e) == "reader")["status"] = 0


@check("P54 P55", forge_false_intact)
def verify_tells_the_truth(r):
    for look in r.all("look", why="verified"):
        run = r.runs[look["run"]]
        before = last(
            r.all("look", why="before verify", folder=look["folder"]), lambda e, now=look["t"]: e["t"] <= now
        )
        rotten = sorted(path for path, _ in r.touches(look, "rot") & look["files"].items())
        named = [name for e in run["events"] for name in e["event"].get("damaged", [])]
        if look["status"] == 0:
            wrong = rotten or sorted(dict(r.touches(look, "rot")).keys() - look["files"].keys())
            yield wrong and f"{at(look)}: verify exited with 0 although {wrong} is damaged or missing"
        elif r.nodes[look["node"]].get("seeds"):
            pass  # A download that is seeding repairs itself meanwhile.
        elif before["files"] != look["files"]:
            yield f"{at(look)}: verify --no-repair changed {look['folder']}"
        elif not r.suffered(look["node"], "full disk", run["t"], look["t"]):
            right = [path or Path(look["folder"]).name for path in rotten]
            yield (
                sorted(set(named)) != right
                and f"{at(look)}: verify named {named} and not {right}. {last_words(run)}"
            )


@check("P35", lambda r: r.all("heard")[0].update(got="forged"))
def content_is_right(r):
    for e in r.all("heard"):
        yield e["got"] != e["right"] and f"{at(e)}: the web server returned wrong bytes at {e['at']}"


@check("P35 P101", lambda r: r.all("visited")[0].update(digest="forged"))
def gateway_serves_right_files(r):
    for e in r.all("visited"):
        right = any(files.get(e["path"]) == e["digest"] for files in r.candidates(e["name"], e["link"]))
        yield not right and f"{at(e)}: a visitor got wrong bytes for {e['path']} of {e['name']}"


@check("P101", lambda r: r.all("unlisted")[0].update(status=200))
def gateway_serves_nothing_else(r):
    for e in r.all("unlisted"):
        yield e["status"] != 404 and f"{at(e)}: an unlisted link was answered with {e['status']}"


def forge_mixed_folder(r):
    last(r.all("contest"), lambda e: e["files"])["files"]["forged"] = "forged"


@check("P1 P26 P27", forge_mixed_folder)
def two_commands_never_mix(r):
    """Two commands were given one destination at once. `runs` has them in the order in which they began."""
    for e in r.all("contest"):
        runs = [r.runs[number] for number in e["runs"]]
        winners = [run for run in runs if any(one["event"].get("event") == "saved" for one in run["events"])]
        whole = [r.originals[run["link"]] for run in winners]
        undisturbed = all(run["exit"]["status"] >= 0 for run in runs)
        undisturbed &= not r.suffered(e["node"], "full disk", runs[0]["t"], e["t"])
        if e["how"] == "update":  # The later update may replace the earlier one, but not the reverse.
            right = e["files"] in (whole[-1:] if runs[-1] in winners else r.candidates(e["folder"]))
        elif winners:
            right = all(e["files"] == files for files in whole)
        else:
            right = any(e["files"].items() <= files.items() for files in r.candidates(e["folder"]))
        if not right:
            yield f"{at(e)}: {e['folder']} is wrong after runs {e['runs']}, of which {len(winners)} saved"
        else:
            yield undisturbed and not winners and f"{at(e)}: both of the runs {e['runs']} failed"
