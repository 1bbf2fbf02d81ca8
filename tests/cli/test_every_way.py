"""A command or a Python call does the same alone, beside another command, through a daemon and across a
takeover. Interrupted, it leaves the same behind in each of those ways.
"""

import contextlib
import itertools
import os
import tempfile
from pathlib import Path

import pytest

from tests.cli.ways import Scene, Trial, disk_other_than, require_alike
from tests.store.rig import put

pytestmark = pytest.mark.slow

FILES = {"reels/film": os.urandom(600_000), "letters": b"letters"}


def tapes(trial):
    return put(trial.files / "tapes", FILES)


def edited_tapes(trial):
    trial.ask("verify", tapes(trial))
    put(trial.files / "tapes", {"reels/film": FILES["reels/film"][:-1], "letters": b""})


def published_tapes(trial):
    (publisher := trial.start("catalogue", "publish", tapes(trial), "--title", "Tapes", "--public")).wait_for(
        "published"
    )
    publisher.terminate()


def mirror_of_source(trial):
    argv = "catalogue", "mirror", trial.source["catalogue"], "--to", trial.files / "mirror", "--public"
    (mirror := trial.start(*argv)).wait_for("mirrored")
    mirror.terminate()


def download_that_lost_a_file(trial):
    trial.ask("get", trial.source["link"], "--to", trial.files)
    (trial.files / "maps/reels/film").unlink()
    trial.source = trial.source | {"code": trial.confirmation(trial.files / "maps", "reels/film")[-1]}


def command(text, *stages, **more):
    return Scene(tuple(text.split()), stages, **more)


def call(expression, *stages, **more):
    return Scene(("call", f"node.{expression}"), stages, "returned", **more)


OFFERING = "listing", "reading", "committed", "done"
SCENES = {
    "get": command("get {link} --to {files}/in", "writing"),
    "get --seed": command("get {link} --to {files} --only letters --seed --public", "done", until="saved"),
    "files": command("files {link}"),
    "ping": command("ping {link}", until="pong"),
    "share": command("share {files}/tapes --public", *OFFERING, until="sharing", prepare=tapes),
    "publish": command(
        "catalogue publish {files}/tapes --title Tapes --public", *OFFERING, until="published", prepare=tapes
    ),
    "export": command("catalogue export", prepare=published_tapes),
    "subscribe": command("catalogue subscribe {catalogue}"),
    "mirror": command(
        "catalogue mirror {catalogue} --to {files}/mirror --public", "writing", "done", until="mirrored"
    ),
    "prune": command("catalogue prune {catalogue} --to {files}/mirror", prepare=mirror_of_source),
    "verify": command("verify {files}/tapes", "listing", "reading", prepare=tapes),
    "verify --accept": command("verify {files}/tapes --accept", "listing", "reading", prepare=edited_tapes),
    "verify --confirm": command(
        "verify {files}/maps --only reels/film --confirm {code}", "writing", prepare=download_that_lost_a_file
    ),
    "get()": call("get('{link}', '{files}/in')", "writing"),
    "files()": call("files('{link}'), node.open('{link}', 'letters').read()"),
    "share()": call("share('{files}/tapes', public=True)", *OFFERING, prepare=tapes),
    "publish()": call(
        "publish('{files}/tapes', title='Tapes', public=True), node.export()", *OFFERING, prepare=tapes
    ),
    "search()": call("subscribe('{catalogue}'), node.search('maps'), node.catalogues()"),
    "mirror()": call(
        "mirror('{catalogue}', '{files}/mirror', public=True), node.prune('{catalogue}', '{files}/mirror')",
        "writing",
    ),
    "verify()": call("verify('{files}/tapes', accept=True).passed", "reading", prepare=edited_tapes),
}


@pytest.fixture
def trials(tmp_path, network_file, archivist):
    """Makes prepared homes, beside an archive that publishes one collection."""

    @contextlib.contextmanager
    def trial(scene, files=None):
        with Trial(tmp_path / f"trial{next(numbers)}", network_file, source, files) as one:
            scene.prepare(one)
            yield one

    maps = put(archivist.folder / "maps", {name: os.urandom(len(one)) for name, one in FILES.items()})
    publisher = archivist.start("catalogue", "publish", maps, "--title", "Maps", "--public")
    source, numbers = {"catalogue": publisher.wait_for("published")["link"]}, itertools.count()
    source["link"] = publisher.wait_for("sharing", lambda event: event["name"] == "maps")["link"]
    return trial


def start_node(trial, way):
    """Returns the process that runs the home's node, unless the caller is to be alone."""
    trial.is_handed_over = way == "daemon"
    return None if way == "alone" else trial.daemon() if way == "daemon" else trial.begin_other_command()


def outcome(trial, scene):
    return {"status": trial.end(scene), "events": trial.events(), **trial.traces()}


def play(trial, scene, way):
    start_node(trial, way)
    trial.is_handed_over &= scene.argv[0] not in ("ping", "call")  # These are a daemon's guests.
    trial.begin(scene)
    return outcome(trial, scene)


def play_across_takeover(trial, scene, stage, successor):
    first = trial.begin_other_command()
    trial.begin(scene, stage)
    first.kill() if successor == "caller" else trial.daemon()
    trial.open_gate(waits=False)
    if stage == "done":
        trial.wait_until_moved_from(first.process.pid)
    return outcome(trial, scene)


@pytest.mark.parametrize("name", SCENES)
def test_it_does_what_it_would_do_alone(tmp_path, trials, name):
    scene, found = SCENES[name], {}
    for way in "alone", "guest", "daemon":
        with trials(scene) as trial:
            found[way] = play(trial, scene, way)
    if scene.stages and (disk := disk_other_than(tmp_path)):
        with tempfile.TemporaryDirectory(dir=disk) as far, trials(scene, Path(far, "files")) as trial:
            found["guest on another disk"] = play(trial, scene, "guest")
    assert found["alone"]["status"] == 0 and found["alone"]["events"]
    require_alike(found, found["alone"])


@pytest.mark.parametrize("name", [name for name, scene in SCENES.items() if scene.stages])
def test_a_takeover_changes_nothing(trials, name):
    scene, found = SCENES[name], {}
    with trials(scene) as trial:
        alone = play(trial, scene, "alone")
    for stage, successor in *((stage, "caller") for stage in scene.stages), (scene.stages[-1], "daemon"):
        with trials(scene) as trial:
            found[stage, successor] = play_across_takeover(trial, scene, stage, successor)
    require_alike(found, alone)


@pytest.mark.parametrize(
    ("name", "stage"),
    [(name, stage) for name, one in SCENES.items() for stage in one.stages if stage not in OFFERING[2:]],
)
def test_an_interruption_ends_it(trials, name, stage):
    scene, found = SCENES[name], {}
    # A daemon carries on with a command's transfer, and the command says so.
    for way in "alone", "guest", *["daemon"] * (scene.is_call or name.startswith("verify")):
        with trials(scene) as trial:
            node, before = start_node(trial, way), trial.traces()
            trial.begin(scene, stage)
            trial.interrupt(scene)
            trial.open_gate(waits=bool(node or scene.is_call))
            trial.ask("home", "show")  # By now, whatever was to follow the held work has had its turn.
            trial.is_handed_over = False
            found[way] = outcome(trial, scene)
            assert stage == "writing" or trial.traces() == before, way
    require_alike(found, found["alone"])
