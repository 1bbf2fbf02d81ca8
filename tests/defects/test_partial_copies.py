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


def test_viewing_one_photo_of_a_new_edition_does_not_shrink_the_download(archivist, reader):
    archivist.daemon()
    reader.daemon()
    reader.ask("get", share(archivist, PHOTOS))
    newer = share(archivist, {"viewed.jpg": 1000, "unseen.jpg": 1000})

    viewing = reader.api("get", link=newer, to=str(reader.folder), only=["viewed.jpg"])["id"]
    assert reader.settled(viewing)["part"]["files"] == 10
    unwanted = [file["path"] for file in reader.api("files", id=viewing)["files"] if not file["wanted"]]
    assert unwanted == ["unseen.jpg"]
    (reader.folder / "album" / "photo3.jpg").unlink()
    assert "NOT INTACT" in reader.run("verify", "album", "--no-repair").stdout
