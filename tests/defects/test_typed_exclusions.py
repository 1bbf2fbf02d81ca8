"""An exclusion either keeps something private or is refused. It is never ignored."""

import pytest

pytestmark = pytest.mark.slow


def test_a_path_that_the_shell_completed_is_excluded(archivist, reader):
    archivist.write("holdings/voices", {"tape.wav": 100, "private/names.csv": 100})
    archivist.write("holdings/maps", {"map.tif": 100})
    archivist.daemon()
    paths = "holdings/voices", "holdings/maps"
    events = archivist.events("share", *paths, "--exclude", "holdings/voices/private", "--public")
    links = {event["name"]: event["link"] for event in events if event["event"] == "sharing"}
    assert reader.files_behind(links["voices"]) == ["tape.wav"]


def test_an_exclusion_that_would_keep_nothing_private_is_refused(archivist):
    voices = archivist.write("voices", {"tape.wav": 100, "private/names.csv": 100})
    archivist.write("drafts", {"unchecked.txt": 100})
    archivist.daemon()
    assert "matches nothing" in archivist.refusal("share", "voices", "--exclude", "privat")
    publish = "catalogue", "publish", "voices", "drafts", "--title", "T"
    assert "matches all of" in archivist.refusal(*publish, "--exclude", "drafts")
    assert "matches nothing" in archivist.api("preview", path=str(voices), exclude=["privat"])["trouble"]
    assert "matches nothing" in str(archivist.call("share", path=str(voices), exclude=["privat"])["error"])
    assert archivist.api("list")["transfers"] == []
