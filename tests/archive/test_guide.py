"""Follows docs/guides/archivist.md on a network of real processes, typing exactly what is written there."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import bagit
import pytest

pytestmark = [pytest.mark.slow, pytest.mark.realtime, pytest.mark.timeout(600)]

GUIDE = (Path(__file__).parents[2] / "docs/guides/archivist.md").read_text()
COMMANDS = [line for block in re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL) for line in block.splitlines()]


class Desks:
    """The people in the guide. Each has a separate home, and they share one working folder."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.untyped = COMMANDS[1:]
        self.links: dict[str, str] = {}
        self.children: list[subprocess.Popen] = []

    def start(self, person: str, line: str, stdin: int | None = None) -> subprocess.Popen:
        line = re.sub("CATALOGUE|LINK", lambda word: self.links[word[0]], line)
        script = line.replace("lanternfish", f"exec {sys.executable} -m lanternfish", 1)
        environment = {"LANTERNFISH_HOME": str(self.folder / person), "PYTHONPATH": os.pathsep.join(sys.path)}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True, "stdin": stdin}
        self.children.append(
            subprocess.Popen(["sh", "-c", script], cwd=self.folder, env=os.environ | environment, **pipes)
        )
        print(f"\n{person}$ {line}")
        return self.children[-1]

    def join(self, person: str) -> None:
        """Everybody types the guide's first command, and answers its question at a terminal."""
        keyboard, terminal = os.openpty()
        os.write(keyboard, b"y\n")
        with open(keyboard), open(terminal):
            assert "Lanternfish playground" in output(self.start(person, COMMANDS[0], terminal))

    def next(self, person: str) -> subprocess.Popen:
        return self.start(person, self.untyped.pop(0))


def until(process: subprocess.Popen, pattern: str) -> str:
    for line in process.stdout:
        print(line, end="")
        if found := re.search(pattern, line):
            return found[0]
    raise AssertionError(f"it ended with status {process.wait()} before saying {pattern}")


def output(process: subprocess.Popen, status: int = 0) -> str:
    text = process.stdout.read()
    print(text, end="")
    assert process.wait() == status
    assert "Traceback" not in text
    return text


def interrupt(process: subprocess.Popen) -> None:
    process.send_signal(signal.SIGINT)
    output(process)


@pytest.fixture
def desks(tmp_path):
    desks = Desks(tmp_path)
    command = [sys.executable, "-m", "lab", "playground", tmp_path / "playground"]
    network = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    try:
        until(network, "LANTERNFISH_NETWORK")
        shutil.copy(tmp_path / "playground/playground.lanternfish", tmp_path / "driftwood.lanternfish")
        yield desks
    finally:
        for child in desks.children:
            child.kill()
            child.communicate()
        network.send_signal(signal.SIGINT)
        network.communicate()


def test_the_archivists_guide(desks, tmp_path):
    voices, maps = tmp_path / "holdings/harbour-voices", tmp_path / "holdings/street-maps"
    for folder, name in (voices, "Inês.wav"), (maps, "1890.tif"):
        folder.mkdir(parents=True)
        (folder / name).write_bytes(os.urandom(2_000_000))
    bagit.make_bag(str(voices), {"External-Description": "Dockers remember the strike"})

    (tmp_path / "descriptions.csv").write_text(re.findall(r"```csv\n(.*?)```", GUIDE, re.DOTALL)[0])

    desks.join("archivist")
    desks.join("reader")
    sharing = desks.next("archivist")
    until(sharing, r"lanternfish:\w+")
    interrupt(sharing)
    publishing = desks.next("archivist")
    fingerprint = until(publishing, r"(\w{4}-){5}\w{4}")
    until(publishing, "catalogue backup")
    desks.links["CATALOGUE"] = until(publishing, r"lanternfish-catalogue:\w+")
    interrupt(publishing)
    (tmp_path / "usb-stick").mkdir()
    assert fingerprint in output(desks.next("archivist"))
    (maps / "1920.tif").write_bytes(b"a new accession")
    assert "changed  street-maps (1 added, new description)" in output(desks.next("archivist"))
    publishing = desks.next("archivist")
    until(publishing, desks.links["CATALOGUE"])
    interrupt(publishing)
    assert fingerprint in output(desks.next("archivist"))
    assert not (tmp_path / "archivist/catalogue.key").exists()
    publishing = desks.next("archivist")
    until(publishing, desks.links["CATALOGUE"])

    assert re.search(f"Published by The Harbour.*\n  Fingerprint {fingerprint}", output(desks.next("reader")))
    assert "Dockers remember the strike" in output(desks.next("reader"))
    found = output(desks.next("reader"))
    assert "street-maps (2 files" in found and "Creator: Survey Office" in found
    [desks.links["LINK"]] = re.findall(r"lanternfish:\w+", found)
    output(desks.next("reader"))
    output(desks.next("reader"))
    output(desks.next("reader"))
    bagit.Bag(str(tmp_path / "reading-room/street-maps.bag")).validate()
    until(desks.next("reader"), "Everything in this edition is saved")

    checked = output(desks.next("archivist"))
    assert checked.count(": intact") == 2 and "present contents" not in checked
    sound = (voices / "data/Inês.wav").read_bytes()
    (voices / "data/Inês.wav").write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    assert "NOT INTACT" in output(desks.start("archivist", "lanternfish verify holdings/* --no-repair"), 1)
    assert "leave   data/Inês.wav (edited or damaged)" in output(
        desks.start("archivist", "lanternfish verify holdings/*"), 1
    )
    plan = output(desks.start("archivist", "lanternfish verify holdings/* --only 'data/*.wav'"), 1)
    [command] = [line.partition(": ")[2] for line in plan.splitlines() if "--confirm" in line]
    assert "repaired" in output(desks.start("archivist", command))
    assert (voices / "data/Inês.wav").read_bytes() == sound

    (maps / "1920.tif").write_bytes(b"a better scan")
    assert ": intact" in output(desks.next("archivist"))
    log = (tmp_path / "archivist/fixity.log").read_text()
    assert [
        entry["files"] for entry in map(json.loads, log.splitlines()) if entry["event"] == "repaired"
    ] == [["data/Inês.wav"]]
    until(desks.next("archivist"), "The next check is of .* in 30 days")
    assert not desks.untyped

    watching = desks.start("archivist", "lanternfish verify holdings/street-maps --every 1s")
    until(watching, ": intact")
    (maps / "1920.tif").unlink()
    until(watching, "missing 1920.tif")
