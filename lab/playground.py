"""The demo's network, left running, with a sample archive and a reader's page: `make playground`."""

import contextlib
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import click

from lab import sample_archive
from lab.demo import NAME, START_TIMEOUT, network, say


def play(folder: Path, browser: bool) -> None:
    """Runs the network, an archive that publishes on it, and a reader who has not joined it yet."""
    if folder.exists() and any(folder.iterdir()):
        raise click.ClickException(f"{folder} is not empty: remove it, or name another folder.")
    # The handlers are reset because a shell starts background jobs with SIGINT ignored.
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.default_int_handler)
    folder = folder.absolute()
    with contextlib.suppress(KeyboardInterrupt), network(folder) as rack, contextlib.ExitStack() as children:
        say("Publishing a sample archive, with recordings, photographs, charts and a lighthouse's log.")
        invitation = _publish_sample(folder, children)
        (downloads := folder / "downloads").mkdir()
        reader = f"--home={folder / 'reader'}"
        _start(children, "ready", "daemon", reader, f"--downloads={downloads}")
        page = _start(children, "url", "open", reader, invitation, "--browser" if browser else "--no-browser")
        say("The network runs until you press Ctrl-C.")
        say("If no browser has opened, copy this whole address into one. Then choose Join:")
        click.echo(f"\n  {page['url']}\n")
        say("Or, in another terminal, try:")
        command = shlex.quote(str(Path(sys.executable).with_name("lanternfish")))
        lines = [
            f"export LANTERNFISH_HOME={shlex.quote(str(folder / 'visitor'))}",
            f"{command} join {shlex.quote(str(invitation))}",
            f"{command} catalogue browse",
            f"{command} get {rack.site.links[NAME]} --to downloads",
            f"{command} share SOME_FOLDER",
        ]
        click.echo("".join(f"\n  {line}" for line in lines) + "\n")
        say("To use the network without its invitation:")
        click.echo(f"\n  export LANTERNFISH_NETWORK={shlex.quote(str(folder / 'network.toml'))}\n")
        rack.run(until=lambda: False)


def _publish_sample(folder: Path, children: contextlib.ExitStack) -> Path:
    """Publishes the sample archive, and returns its invitation file once the catalogue can be found."""
    sample_archive.write(archive := folder / "archive")
    places = f"--home={archive / 'home'}", f"--network={folder / 'network.toml'}"
    listing = f"--subfolders={archive / 'holdings'}", f"--csv={archive / 'descriptions.csv'}"
    heading = f"--title={sample_archive.TITLE}", f"--publisher={sample_archive.PUBLISHER}"
    link = _start(children, "published", "catalogue", "publish", *places, *listing, *heading)["link"]
    invitation = folder / "playground.lanternfish"
    naming = f"--name={sample_archive.PUBLISHER}", f"--file={invitation}"
    _start(children, "link", "network", "invite", link, *places, *naming)
    return invitation


def _start(children: contextlib.ExitStack, awaited: str, *arguments: object) -> dict[str, Any]:
    """Starts a Lanternfish command that runs until the playground ends.

    Returns the first line of its output that has the awaited event or field.
    """
    command = [sys.executable, "-m", "lanternfish", *map(str, arguments), "--json"]
    environment = {name: value for name, value in os.environ.items() if not name.startswith("LANTERNFISH")}
    with tempfile.NamedTemporaryFile("w") as output, open(output.name) as written:
        child = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, env=environment
        )
        children.callback(child.wait)
        children.callback(child.terminate)
        text, ended, deadline = "", False, time.monotonic() + START_TIMEOUT
        while not ended and time.monotonic() < deadline:
            time.sleep(0.1)
            ended, text = child.poll() is not None, text + written.read()
            for said in (json.loads(line) for line in text.split("\n")[:-1] if line.startswith("{")):
                if awaited in (said.get("event"), *said):
                    return dict(said)
    raise click.ClickException(f"`lanternfish {arguments[0]}` did not start. It said: {text[-500:]}")
