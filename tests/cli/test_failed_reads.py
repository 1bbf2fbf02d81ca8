"""A program's read that cannot be answered ends, and loses nothing."""

import pytest

from lab.rigs.documents import scan
from lanternfish.api import Lanternfish, previews
from lanternfish.api.remote_file import RemoteFile
from lanternfish.daemon.reading import DescribeFile, View
from tests.cli.conftest import salted
from tests.store.rig import put

TEXT, PART_BYTES = b"first line\n" + b"x" * 30_000 + b"\nlast line\n", 10_000


@pytest.mark.parametrize("method", ["read", "readline", "readlines"])
def test_a_read_that_times_out_can_be_repeated(method):
    def ask(request):
        if isinstance(request, DescribeFile):
            return 0, "text", len(TEXT)
        asked.append(start := request.at // PART_BYTES * PART_BYTES)
        if len(asked) == 3:
            raise TimeoutError
        return start, TEXT[start : start + PART_BYTES]

    asked, file = [], RemoteFile(ask, View("1", "link", 1), None, bool)
    first = file.readline()
    with pytest.raises(TimeoutError):
        getattr(file, method)()
    assert first + file.read() == TEXT


@pytest.mark.slow
def test_the_wait_for_a_preview_that_nobody_serves_ends_with_advice(
    archivist, reader, network_file, monkeypatch
):
    maps = put(archivist.folder / "maps", {"quay.tif": salted(scan(1))})
    archivist.daemon()
    link = archivist.ask("catalogue", "publish", maps, "--title", "Harbour")["link"]
    reader.ask("catalogue", "subscribe", link)
    put(maps, {"pier.tif": scan(2)})
    archivist.agree("catalogue", "publish", "--keep")
    monkeypatch.setattr(previews, "PREVIEW_PATIENCE_S", 3)
    with Lanternfish(reader.home) as program:
        [found] = program.search("maps")
        with pytest.raises(TimeoutError, match="call `update`"):
            program.preview(found.link, "quay.tif")
