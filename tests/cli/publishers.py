"""One archivist who publishes at a terminal, through the daemon's API, or from Python."""

import warnings

import pytest

from lanternfish.api import Lanternfish
from lanternfish.daemon.remote import DaemonClient
from lanternfish.library.database import Database
from lanternfish.library.lineage import last_published_catalogue
from lanternfish.runtime import Home, Refused

FLAGS = {"allow_editions": "--allow-edition", "end_editions": "--end-edition"}

through_all = pytest.mark.parametrize("publish", ["terminal", "api", "python"], indirect=True)
# Python has neither rules nor spreadsheets.
through_commands = pytest.mark.parametrize("publish", ["terminal", "api"], indirect=True)


def signed(person):
    """The entries of the last edition, by name."""
    return {one.name: one for one in last_published_catalogue(Database(Home(person.home))).collections}


@pytest.fixture
def publish(request, archivist, network_file):
    """Publishes with the API's parameters, and keeps the last edition's collections."""

    def at_terminal(paths, descriptions=None, csv=None, lasting_names=None, moved=(), **rest):
        words = [*paths, *(word for pair in (lasting_names or {}).items() for word in ("--cite-as", *pair))]
        words += [word for pair in moved for word in ("--moved", *pair)]
        for path, fields in (descriptions or {}).items():
            words += [word for field in fields.items() for word in ("--set", path, *field)]
        if csv:
            (sheet := archivist.folder / "sheet.csv").write_text(csv, "utf-8")
            words += ["--csv", sheet]
        for name, value in rest.items():
            flag = FLAGS.get(name, f"--{name.replace('_', '-')}")
            for one in value if isinstance(value, list) else [value]:
                words += [flag] * one if isinstance(one, bool) else [flag, one]
        if (done := archivist.run("catalogue", "publish", *words)).returncode:
            raise Refused(done.stderr)

    def by_api(**params):
        daemon = DaemonClient(Home(archivist.home))
        summary = daemon.call("publish", **params)
        assert [*daemon.stream_transfer_events(summary["id"], summary["round"])]

    def from_python(paths, keep, **rest):
        with warnings.catch_warnings(action="ignore"), Lanternfish(archivist.home, network_file) as node:
            node.publish(*paths, **rest)

    def publish(*paths, **params):
        keep = Database(Home(archivist.home)).read_snapshot().published_edition is not None
        way = {"terminal": at_terminal, "api": by_api, "python": from_python}[request.param]
        way(paths=[*map(str, paths)], keep=keep, title="Harbour", public=True, **params)
        return signed(archivist)

    if request.param != "python":
        archivist.daemon()
    return publish
