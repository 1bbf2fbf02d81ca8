"""A file that its owner has excluded is never given out, whatever happens to the daemon or its home."""

import os
import resource
import subprocess

import pytest

from tests.cli.conftest import TIMEOUT, wait_for
from tests.defects.rig import flip_bit

pytestmark = pytest.mark.slow

PRIVATE = "informants.csv"


@pytest.fixture
def voices(archivist):
    return archivist.write("voices", {"tape.wav": 1000, "notes.tmp": 10, PRIVATE: 100})


def share_alone(archivist, *arguments):
    """Starts `share` without a daemon. Returns the process and its link, which is None if it was refused."""
    running = archivist.start("share", *arguments)
    wait_for(lambda: running.said("sharing") or running.process.poll() is not None)
    return running, next((event["link"] for event in running.said("sharing")), None)


def test_a_restart_does_not_bring_back_a_shares_older_exclusions(archivist, reader, voices):
    def publish(*flags):
        archivist.agree("catalogue", "publish", voices, "--title", "Harbour", *flags)
        return reader.files_behind(archivist.api("show", id="Harbour")["collections"][0]["link"])

    daemon = archivist.daemon()
    archivist.ask("share", voices, "--exclude", "*.tmp")
    assert publish("--exclude", "*.tmp", "--exclude", PRIVATE) == ["tape.wav"]
    assert reader.files_behind(archivist.settled("voices")["link"]) == ["tape.wav"]

    archivist.stop_daemon(daemon)
    archivist.daemon()
    archivist.settled("voices")
    archivist.settled("Harbour")
    archivist.write("voices", {"tape2.wav": 1000})
    assert publish("--add", voices / "tape2.wav") == ["tape.wav", "tape2.wav"]


def test_a_confirmed_exclusion_survives_a_kill_while_another_folder_is_hashed(archivist, reader, voices):
    daemon = archivist.daemon()
    archivist.ask("share", voices)
    film = archivist.folder / "film.mkv"
    with open(film, "wb") as file:
        file.truncate(20 << 30)  # a sparse file, which takes long to hash and no room
    archivist.api("share", path=str(film))
    archivist.api("share", path=str(voices), exclude=[PRIVATE])
    daemon.kill()

    os.truncate(film, 1000)
    archivist.daemon()
    assert reader.files_behind(archivist.settled("voices")["link"]) == ["notes.tmp", "tape.wav"]


def test_an_exclusion_that_cannot_be_recorded_is_refused(archivist, voices):
    def forbid_writing():
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    # This makes the home and its keys, so that the next command has only the exclusion to write.
    share_alone(archivist, archivist.write("other", {"a": 1}))[0].terminate()
    command = [*archivist.command, "share", voices, "--exclude", PRIVATE, "--json"]
    with subprocess.Popen(
        command, env=archivist.environment, stdout=subprocess.PIPE, text=True, preexec_fn=forbid_writing
    ) as process:
        confirmed = any('"sharing"' in line for line in process.stdout)
        if confirmed:
            process.kill()
        assert not confirmed and process.wait(TIMEOUT) != 0


def test_a_flipped_bit_in_the_record_of_an_exclusion_gives_nothing_out(archivist, reader, voices):
    share_alone(archivist, voices, "--exclude", PRIVATE)[0].terminate()
    records = [path for path in archivist.home.rglob("*") if path.is_file()]
    records = [path for path in records if PRIVATE.encode() in path.read_bytes()]
    assert records
    for record in records:
        content = record.read_bytes()
        for offset in range(len(content)):
            if content.startswith(PRIVATE.encode(), offset):
                flip_bit(record, offset)

    _, link = share_alone(archivist, voices)
    assert link is None or PRIVATE not in reader.files_behind(link)
