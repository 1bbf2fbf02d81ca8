"""The library on a small file system of its own, which is really full."""

import subprocess
import sys
from pathlib import Path

import pytest

PROGRAM = """
import contextlib, sys
from pathlib import Path
from lanternfish.library.library import Library
from lanternfish.library.requests import DownloadRequest, PauseTransfer, RemoveTransfer, SubscribeToCatalogue
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused

disk = Path(sys.argv[1])
library = Library(Home(disk / "home"), for_daemon=True)
[id] = library.add_transfers(DownloadRequest(str(ShareUri(bytes(32), 100)), str(disk)))
for request in SubscribeToCatalogue(str(CatalogueUri(bytes(32)))), PauseTransfer(id), RemoveTransfer(id):
    with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
        while filler.write(bytes(4096)):
            pass
    try:
        is_subscription = isinstance(request, SubscribeToCatalogue)
        (library.change_subscription if is_subscription else library.change_transfer)(request)
        print("done")
    except Refused:
        print("refused")
choices = Library(Home(disk / "home"), for_daemon=True).database.choices
print(len(choices.transfers), len(choices.catalogues), len(list(disk.glob("home/*damaged*"))))
"""


@pytest.mark.skipif(sys.platform != "linux", reason="needs a mount namespace")
def test_a_download_that_has_filled_the_homes_disk_can_be_paused_and_removed(tmp_path):
    mount = f'mount -t tmpfs -o size=1m none "{tmp_path}"'
    if subprocess.run(["sh", "-c", f"unshare -rm {mount}"], capture_output=True).returncode:
        pytest.skip("mount namespaces are not allowed here")
    program = [sys.executable, "-c", PROGRAM, str(tmp_path)]
    command = ["unshare", "-rm", "sh", "-c", f'{mount} && exec "$@"', "sh", *program]
    said = subprocess.check_output(command, cwd=Path(__file__).parents[2] / "src", text=True)
    assert said.splitlines() == ["refused", "done", "done", "0 0 0"]
