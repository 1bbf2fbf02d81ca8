"""A catalogue's publisher whose home comes back from an old backup, as real processes on a real network."""

import shutil

import pytest

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("rekeyed", [False, True], ids=["old edition", "old key"])
def test_a_restored_home_never_calls_published_what_readers_would_ignore(archivist, reader, rekeyed, capfd):
    tape, backup, stick = (archivist.folder / name for name in ("tape", "backup", "lasting.key"))

    def publish(content):
        tape.write_bytes(content)
        running = archivist.start("catalogue", "publish", tape, "--title", content.decode(), "--add", tape)
        return running, running.wait_for("published")["link"]

    assert publish(b"first")[0].terminate() == 0
    shutil.copytree(archivist.home, backup, ignore=shutil.ignore_patterns("run"))
    if rekeyed:
        archivist.ask("catalogue", "rekey", stick)
    running, link = publish(b"second")
    assert reader.ask("catalogue", "subscribe", link)["title"] == "second"
    assert running.terminate() == 0

    shutil.rmtree(archivist.home)
    backup.rename(archivist.home)
    archivist.ask("home", "confirm")
    tape.write_bytes(b"first")
    restored = archivist.start("catalogue", "publish", tape)
    with pytest.raises(AssertionError, match="ended without saying published"):
        restored.wait_for("published")
    assert restored.process.returncode and "did not know" in capfd.readouterr().err

    if rekeyed:
        code = archivist.refusal("catalogue", "publish", tape, "--all-new-files").split()[-1].rstrip(".")
        assert "cannot sign" in archivist.refusal("catalogue", "publish", tape, "--confirm", code)
        archivist.ask("catalogue", "rekey", stick)
    question = archivist.refusal("catalogue", "publish", tape)
    archivist.start("catalogue", "publish", tape, "--confirm", question.split()[-1].rstrip(".")).wait_for(
        "published"
    )
    assert reader.ask("catalogue", "update")["title"] == "first"
