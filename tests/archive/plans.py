"""Does what a person does to have files restored: reads the plan of one check, and confirms it in another."""

from pathlib import Path

from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.library.requests import FixityCheckOptions

EVERYTHING = ("*",)


def plan_of(library, path, only=()) -> dict:
    entry = FixityCheck(library, Path(path), FixityCheckOptions(only=only)).verify_and_log()
    return entry.get("plan", {"code": None, "files": []})


def confirmed(library, path, only=()) -> FixityCheck:
    """Returns the check that has been given the plan's code, before it has fetched anything."""
    options = FixityCheckOptions(only=only, confirm=(plan_of(library, path, only)["code"] or "",))
    (check := FixityCheck(library, Path(path), options)).verify_and_log()
    return check


def confirmation(daemon, path, only=EVERYTHING) -> dict:
    """Has a simulated daemon check a path, and returns the parameters that confirm its plan."""
    daemon.stream("inspect", path=str(path), only=only, patience=3)
    plan = daemon.call("plan", path=str(path))
    return {"only": only, "confirm": [plan["code"]] if plan and plan["code"] else []}


def restore_files(daemon, path, only=EVERYTHING) -> dict:
    """Returns the last entry that the confirmed repair has logged."""
    events = daemon.stream("inspect", path=str(path), **confirmation(daemon, path, only))
    return [event["entry"] for event in events if event["event"] == "fixity"][-1]
