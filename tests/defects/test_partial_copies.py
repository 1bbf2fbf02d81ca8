"""A copy of some of a collection's files always says how much of the collection it holds."""

import pytest

pytestmark = pytest.mark.slow

PHOTOS = {f"photo{number}.jpg": 1000 for number in range(9)}
ONE_OF_NINE = {"files": 1, "total_files": 9, "bytes": 1000, "total_bytes": 9000}


def share(archivist, files):
    return archivist.ask("share", archivist.write("album", files), "--public")["link"]


def test_one_file_of_nine_is_never_called_saved_or_intact_without_its_share(archivist, reader):
    archivist.daemon()
    link = share(archivist, PHOTOS)
    daemon = reader.daemon()
    assert "1 of 9 files" in reader.run("get", link, "--only", "photo3.jpg").stdout
    assert "1 of 9 files" in reader.run("verify", "album").stdout
    assert reader.ask("verify", "album")["part"] == ONE_OF_NINE

    reader.stop_daemon(daemon)
    reader.daemon()
    summary = reader.transfer(state="saved", fixity=lambda fixity: fixity["state"] == "intact")
    assert summary["part"] == summary["fixity"]["part"] == ONE_OF_NINE
    assert "partly saved" in reader.run("list").stdout

    assert reader.ask("get", link, "--only", "photo4.jpg")["part"]["files"] == 2
    assert "part" not in reader.ask("get", link)
    assert reader.transfer(state="saved")["part"] is None
