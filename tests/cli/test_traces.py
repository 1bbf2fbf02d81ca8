"""Tests that a transfer leaves nothing that other users can read, and no file names in any log."""

import contextlib
import os
import re
import subprocess
import sys

import pytest

from lanternfish.archive.pointer import CatalogueUri
from tests.cli.conftest import Person, free_addresses, wait_for

pytestmark = pytest.mark.slow

READY = re.compile("Ready|is running")
ADDRESS = re.compile(r"\d+\.\d+\.\d+\.\d+")


def serve(person, *argv):
    """Starts a command as a service manager would, with all its output going to one log file."""
    with open(person.folder / "log", "wb") as log:
        command = [sys.executable, "-m", "lanternfish", *argv]
        process = subprocess.Popen(command, env=person.environment, stdout=log, stderr=log)
    person.callback(process.wait)
    person.callback(process.kill)


def open_to_others(folder):
    for path in folder.iterdir():
        if path.stat().st_mode & 0o077:
            yield from open_to_others(path) if path.is_dir() else [path.name]


def test_logs_name_no_user_or_collection_and_homes_keep_their_secrets(tmp_path):
    network, (address, *others) = tmp_path / "network.toml", free_addresses(7)
    with contextlib.ExitStack() as stack:
        stack.callback(os.umask, os.umask(0))
        people = [stack.enter_context(Person(tmp_path / str(n), network)) for n in range(3 + len(others))]
        founder, archivist, reader, *volunteers = people
        for person in people:
            person.home.mkdir(0o755)  # A home that the user created by hand may be readable by others.
        member = f"{founder.run('directory', 'keygen').stdout.strip()}@{address}"
        network.write_text(founder.run("network", "create", "--testing", "--directory", member).stdout)
        serve(founder, "directory", "run", "--listen", address)
        for number, (volunteer, listen) in enumerate(zip(volunteers, others, strict=True)):
            side = ("seed", "download")[number % 2]
            serve(volunteer, "relay", "--listen", listen, "--upload", "100Mbit", "--side", side)
        serve(archivist, "daemon")
        serve(reader, "daemon")
        wait_for(lambda: all(READY.search((person.folder / "log").read_text()) for person in people))

        (archivist.folder / "testimony").write_bytes(os.urandom(300_000))
        link = archivist.ask("share", "testimony")["link"]
        reader.ask("get", link, "--to", reader.folder)
        assert reader.run("verify", "testimony").returncode == 0
        reader.run("catalogue", "unsubscribe", str(CatalogueUri(bytes(32))))
        assert {"fixity.log", "library.db"} <= {path.name for path in reader.home.iterdir()}

        for person in people:
            said = (person.folder / "log").read_text() + str(person in volunteers and person.ask("status"))
            assert link.partition(":")[2][:12] not in said and "testimony" not in said
            # The log may name the relay's own address, but not its users', who are at 127.0.0.1.
            assert set(ADDRESS.findall(said)) <= {address.partition(":")[0]}
            assert list(open_to_others(person.home)) == []
