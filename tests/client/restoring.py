"""Backs up and restores the home of a simulated daemon."""

import shutil
import time
from fnmatch import fnmatch

from lanternfish.library.stamps import create_stamp, list_stamps
from lanternfish.runtime import Home
from tests.model.files import read_tree


def copy_of(home, to):
    time.sleep(0.011)  # A file's change time is coarse, and the copy's must differ.
    return shutil.copytree(home, to, ignore=shutil.ignore_patterns("run"), dirs_exist_ok=True)


def back_up(daemon, name="backup"):
    return copy_of(daemon.home, daemon.folder / name)


def put_back(backup, home):
    shutil.rmtree(home)
    return copy_of(backup, home)


def what_it_does_unconfirmed(daemon, seconds=3):
    """Starts a daemon, and returns whatever it then does that a home must not do before it is confirmed."""

    def tap(sender, *_):
        if sender is daemon.machine:
            deeds.add("it contacts somebody")

    def collections():
        home = f"{daemon.home.relative_to(daemon.folder)}/"
        # A killed simulated daemon deletes its lock in the original home whenever Python collects it.
        files = [one for one in read_tree(daemon.folder).items() if not fnmatch(one[0], "home/run/*.lock")]
        return {path: one for path, one in files if not (path.startswith(home) or ".lanternfish" in path)}

    deeds, before, reported = set(), collections(), len(daemon.events)
    daemon.sim.taps.append(tap)
    daemon.start()
    daemon.sim.run(seconds)
    daemon.sim.taps.remove(tap)
    if any(one["state"] == "seeding" for one in daemon.call("list")["transfers"]):
        deeds.add("it says that it is seeding")
    if collections() != before:
        deeds.add("it changes a collection")
    if not any(event.get("stage") == "home" for event in daemon.events[reported:]):
        deeds.add("it does not say why it waits")
    return deeds


def start_and_confirm(daemon):
    assert not what_it_does_unconfirmed(daemon)
    daemon.call("confirm_home")


def restore(daemon, backup):
    """Restores a home in its place, sees that it does nothing, and confirms it without a thought."""
    daemon.kill()
    put_back(backup, daemon.home)
    start_and_confirm(daemon)


def as_if_never_copied(home):
    """Gives a copy's stamps the identities that they would have in a snapshot of the whole disk."""
    stamps = list_stamps(Home(home))
    for path in home.glob("stamp-*"):
        path.unlink()
    for stamp in stamps:
        create_stamp(Home(home), stamp)


def roll_back(daemon, backup):
    """Leaves no local sign of a restore, like a machine's snapshot, or an edition from another computer."""
    daemon.kill()
    for record in daemon.folder.glob(".lanternfish-*"):
        record.unlink()
    copy_of(backup, daemon.home)
    as_if_never_copied(daemon.home)
    daemon.start()
