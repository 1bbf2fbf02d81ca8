"""A storm's record, and the form of the checks that judge it.

A check yields one verdict for each observation on which it could have failed: nothing if the promise held, or
else a sentence. Each check also names a forgery, a small change to the record that breaks its promise. The
report tries every forgery, so a check that has stopped being able to fail is noticed.
"""

import math
from collections import defaultdict
from pathlib import Path

# From the end of the faults, or from its start if that is later, for any piece of work.
FINISH_WITHIN_S = 240
KILLED = -9

CHECKS = []


def check(promises, forge):
    """Registers a check. `forge` changes a record so that the check has to fail."""

    def register(function):
        CHECKS.append((function, promises, forge))
        return function

    return register


class Record:
    def __init__(self, entries):
        # Nothing is promised of what a hostile node does.
        hostile = {e["node"] for e in entries if e["kind"] == "node" and e["role"] == "hostile"}
        self.entries = [e for e in entries if e.get("node") not in hostile or e["kind"] == "node"]
        # A stranger reads the lists, and so tells which machine has each relay's id.
        names = {e["address"]: e["node"] for e in entries if e["kind"] == "node"}
        said = [e["event"] for e in entries if e["kind"] == "event" and e["node"] in hostile]
        self.machines = {
            event["id"]: names[event["address"]] for event in said if event.get("event") == "found"
        }
        self._kinds, self._found = defaultdict(list), {}
        for entry in self.entries:
            self._kinds[entry["kind"]].append(entry)
        self.end = min([e["t"] for e in self.all("last")] or [self.entries[-1]["t"]])
        self.calm = min([e["t"] for e in self.all("calm")] or [math.inf])
        self.nodes = {e["node"]: e for e in self.all("node")}
        self.runs = {e["run"]: e | {"events": [], "stderr": "", "exit": None} for e in self.all("start")}
        for e in self.all("event"):
            self.runs[e["run"]]["events"].append(e)
        for e in self.all("stderr"):
            self.runs[e["run"]]["stderr"] += e["text"]
        for e in self.all("exit"):
            self.runs[e["run"]]["exit"] = e
        self.originals = {e["link"]: e["files"] for e in self.all("original") if e["link"]}
        self.ends = {e["task"]: e["t"] for e in self.all("end")}

    def all(self, kind, **where):
        if (query := (kind, *where.items())) not in self._found:
            self._found[query] = [
                e for e in self._kinds[kind] if all(e.get(key) == where[key] for key in where)
            ]
        return self._found[query]

    def events(self, kind):
        return [e for e in self._kinds["event"] if e["event"].get("event") == kind]

    def published(self):
        """The editions of the catalogue that readers and the mirror follow."""
        return [e for e in self.events("published") if self.role(e) == "publisher"]

    def role(self, entry):
        return self.nodes[entry["node"]]["role"]

    def command(self, run):
        return " ".join(run["argv"][: 2 if run["argv"][0] in ("catalogue", "directory") else 1])

    def ended_by_itself(self):
        """The runs that ended although nobody had signalled them."""
        exits = [
            (run, run["exit"]) for run in self.runs.values() if run["exit"] and run["exit"]["t"] < self.end
        ]
        return [
            run
            for run, e in exits
            if e["ended_by"] != "owner" and (e["status"], e["ended_by"]) != (KILLED, "fault")
        ]

    def suffered(self, node, fault, start, end):
        """Whether the node had that fault at any time between `start` and `end`."""
        healings = [e["t"] for e in self.all("healed", node=node, fault=fault)] + [math.inf]
        return any(
            e["t"] <= end and t >= start
            for e, t in zip(self.all("fault", node=node, fault=fault), healings, strict=False)
        )

    def forgot(self, node, asked, confirmed, by):
        """Whether the home was replaced, between `asked` and `by`, with one from before `confirmed`."""
        return any(asked < e["t"] < by and e["to"] < confirmed for e in self.all("rollback", node=node))

    def candidates(self, folder, link=None):
        """The contents that a download may have: those of its link, or else of collections with its name."""
        links = [link] if link else [e["link"] for e in self.all("want", folder=folder)]
        if links and all(link in self.originals for link in links):
            return [self.originals[link] for link in links]
        return [e["files"] for e in self.all("original", name=Path(folder).name)]

    def touches(self, look, *hows):
        """(path, digest) for each change that the storm itself had made to the folder by then."""
        touches = self.all("touch", folder=look["folder"])
        return {(e["path"], e["digest"]) for e in touches if e["t"] <= look["t"] and e["how"] in hows}

    def untouched(self, look):
        """A look's files, without those that the storm added."""
        added = self.touches(look, "add")
        return {path: digest for path, digest in look["files"].items() if (path, digest) not in added}

    def looks_since_saved(self):
        """Yields each look at a folder that had been called saved, with the latest look that called it so."""
        saved = {}
        for look in self.all("look"):
            if look["folder"] in saved:
                yield look, saved[look["folder"]]
            if look["why"] == "saved":
                saved[look["folder"]] = look

    def listings(self):
        """Each answered `list`, with its transfers."""
        answered = [e for e in self.all("request", method="list") if "result" in (e["reply"] or {})]
        return [(e, e["reply"]["result"]["transfers"]) for e in answered]


def at(entry):
    return f"{entry['t']:.1f} s, {entry.get('node', '')}" + (
        f", run {entry['run']}" if "run" in entry else ""
    )


def last_words(run):
    return run["stderr"].strip()[-220:]


def spoil(files):
    files[next(iter(files))] = "forged"


def last(entries, test=lambda entry: True):
    return [entry for entry in entries if test(entry)][-1]
