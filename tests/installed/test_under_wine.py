"""The Windows installer and bundle, on Windows's own Python, under Wine. All else runs on Linux."""

import copy
import json
import os
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from urllib.request import Request, urlopen

import pytest

from lab import sample_archive
from lanternfish.system.names import escape_windows_file_name
from tests.cli.browser import click, link_behind, origin_of, wait_until_played, watched_tab
from tests.cli.conftest import TIMEOUT, Person, Running
from tests.store.rig import put, rot

ROOT = Path(__file__).parents[2]
DEEP = "/".join(["a long name for a folder of tapes " + "x" * 30] * 5)
FILES = {
    'Who said "no"? Part 1: why.': b"line\nline\r\n\x1a",
    "Brontë/手紙.txt": b"Dear" * 100_000,  # This one travels packed, in both directions.
    "etc./<empty>": b"",
    f"{DEEP}/tape": Random(0).randbytes(8 << 20),
}
AS_HELD = {
    "/".join(map(escape_windows_file_name, name.split("/"))): content for name, content in FILES.items()
}

# Under Wine 8, Python cannot start with its output going straight into a file of Linux's.
THROUGH_PIPES = 'set -o pipefail; { wine "$@" 2>&1 >&3 | cat >&2; } 3>&1 | cat'

# Python's `open` keeps others from renaming or deleting a file, as careless scanners do.
SCANNER = """
import contextlib, pathlib, time
while True:
    with contextlib.suppress(OSError):
        for path in pathlib.Path("C:/out").rglob("*"):
            with contextlib.suppress(OSError), open(path, "rb"):
                time.sleep(0.05)
"""

# Lists the daemon's transfers, or kills it, for each line of input. On a busy machine a command takes
# twenty seconds to start under Wine, so the downloads would be over before the first kill.
OPERATOR = """
import json, os, sys, time
from lanternfish.daemon.remote import DaemonClient
from lanternfish.runtime import Home
print("null", flush=True)
for line in sys.stdin:
    daemon = DaemonClient(Home())
    answer = os.kill(daemon.call("status")["pid"], 9) if "kill" in line else daemon.call("list")
    print(json.dumps(answer), flush=True)
    time.sleep(0.5)
"""

# The command, but with its slow imports done before it is needed.
ON_CUE = """
import os, time, lanternfish.cli.work, lanternfish.client, lanternfish.daemon.remote
os.mkdir(f"C:/ready-{os.getpid()}")
while not os.path.exists("C:/cue"):
    time.sleep(0.1)
lanternfish.cli.main()
"""


def windows_path(path):
    return "Z:" + str(path).replace("/", "\\")


class WindowsUser(Person):
    """Has a Windows of their own, with nothing on it but the bundle if any, and keeps the default home."""

    def __init__(self, folder, bundle=None):
        super().__init__(folder)
        self.environment = {"PATH": os.environ["PATH"], "HOME": str(folder), "LC_ALL": "C.UTF-8"}
        self.environment |= {"WINEPREFIX": str(folder / "wine"), "WINEDEBUG": "-all,err+virtual"}
        self.environment["WINEDLLOVERRIDES"] = "mscoree,mshtml,winemenubuilder.exe="
        self.drive = folder / "wine/drive_c"
        self.drive.mkdir(parents=True)
        quiet = {"env": self.environment, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        self.callback(shutil.rmtree, folder / "wine")  # most of a gigabyte
        self.callback(subprocess.run, ["wineserver", "-w"], **quiet)
        self.callback(subprocess.run, ["wineserver", "-k"], **quiet)  # only this prefix's processes
        subprocess.run(["wineserver", "-p"], check=True, **quiet)
        subprocess.run(["wineboot", "-i"], check=True, **quiet)
        library, source = self.drive / "windows/system32/bcryptprimitives.dll", Path(__file__).parent
        if not library.exists():
            compiler = ["x86_64-w64-mingw32-gcc", "-shared", "-o", library, source / "bcryptprimitives.c"]
            subprocess.run(compiler, check=True)
        if bundle:
            shutil.unpack_archive(bundle, self.drive / "Zoë's things")
            self.top = self.drive / "Zoë's things/Lanternfish"
        else:  # where the installer is to put it
            [self.profile] = (one for one in self.drive.glob("users/*") if one.name != "Public")
            self.top = self.profile / "AppData/Local/Programs/Lanternfish"
        self.python = self.top / "program/python.exe"
        self.command = ["bash", "-c", THROUGH_PIPES, "wine", self.python, "-m", "lanternfish"]

    def terminate(self, running, pid=None):
        """With no warning, as the Task Manager does. Wine tells Linux a status of 0 all the same."""
        self.wine(self.python, "-c", f"import os; os.kill({pid or self.ask('status')['pid']}, 9)")
        running.process.wait(TIMEOUT)

    def start_operator(self):
        """Returns a function that takes "list" or "kill", and does that without starting a process."""
        command, pipe = [*self.command[:-2], "-c", OPERATOR], subprocess.PIPE
        process = subprocess.Popen(command, env=self.environment, stdin=pipe, stdout=pipe, text=True)
        self.enter_context(process)
        self.callback(process.kill)
        assert process.stdout.readline()

        def operate(order):
            print(order, file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())

        return operate

    def set_browser(self):
        """Gives Windows a browser that only writes down the address. Returns a function that takes it."""
        put(self.drive, {"browser.cmd": b"@echo %1> C:\\opened\r\n"})
        command = r'C:\browser.cmd "%1"'
        self.wine("reg", "add", r"HKCR\http\shell\open\command", "/f", "/ve", "/d", command, cwd=self.drive)

        def opened():
            note = self.drive / "opened"
            self.wait_for(lambda: note.exists() and note.read_bytes().endswith(b"\n"))
            address = note.read_text().strip().strip('"')
            note.unlink()
            return address

        return opened

    def wine(self, *argv, timeout=TIMEOUT, cwd=None):
        """What it printed. It may leave a daemon running, which keeps the pipe open."""
        said = []
        process = subprocess.Popen(
            ["wine", *argv],
            env=self.environment,
            cwd=cwd or self.top,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            errors="replace",
        )
        (listener := threading.Thread(target=lambda: said.extend(process.stdout), daemon=True)).start()
        status = process.wait(timeout)
        listener.join(3)
        assert status == 0, "".join(said)
        return "".join(said)


@pytest.fixture
def user(dist, tmp_path):
    [bundle] = dist.glob("*-windows.zip")
    with WindowsUser(tmp_path / "user", bundle) as user:
        yield user


STORE_PARTS = 7


@pytest.mark.parametrize(
    "tests",
    [
        *(f"tests/store --part {part} {STORE_PARTS}" for part in range(STORE_PARTS)),
        "tests/system tests/runtime/test_home.py tests/runtime/test_driver.py"
        " tests/runtime/test_saved_guards.py tests/daemon/test_local.py",
    ],
)
def test_the_tests_of_disks_and_sockets_pass(user, tests):
    packages = user.top / "program/packages"
    pip = [sys.executable, "-m", "pip", "install", "-q", "--target", packages, "--platform", "win_amd64"]
    pip += ["--python-version", "3.11", "--only-binary", ":all:", "-c", ROOT / "requirements-dev.txt"]
    subprocess.run([*pip, "pytest", "pytest-timeout", "hypothesis", "colorama"], check=True)
    # The lab and the tests come from the repository, and Lanternfish from the bundle.
    options = "-q", "-o", "pythonpath=.", "-m", "not slow", "-p", "no:cacheprovider", "--tb=short"
    print(user.wine(user.python, "-B", "-m", "pytest", *options, *tests.split(), timeout=420, cwd=ROOT))


def test_a_download_is_killed_resumed_verified_mended_and_shared_on(user, archivist, reader, network_file):
    link, out = archivist.offer("Tapes: 1984", FILES), user.drive / "out"
    saved, get = out / escape_windows_file_name("Tapes: 1984"), ("get", link, "--to", r"C:\out")
    cued = copy.copy(user)
    cued.command = [*user.command[:-2], "-c", ON_CUE]
    with ThreadPoolExecutor() as pool:
        status, refusal = pool.submit(cued.ask, "status"), pool.submit(cued.refusal, *get)
        user.wait_for(lambda: len(list(user.drive.glob("ready-*"))) == 2)
        first = user.start(*get, "--network", windows_path(network_file), "--download-limit", "2Mbit")
        first.wait_for("progress", lambda event: event["verified_bytes"] > 1 << 19)
        (user.drive / "cue").touch()
    assert "already being fetched" in refusal.result()
    user.terminate(first, status.result()["pid"])
    assert first.said("progress")[-1]["verified_bytes"] < sum(map(len, FILES.values()))
    assert not saved.exists()

    second = user.start(*get)
    assert second.wait_for("saved")["path"] == rf"C:\out\{saved.name}"
    assert second.said("progress")[0]["verified_bytes"] >= first.said("progress")[-1]["verified_bytes"]
    assert second.process.wait(TIMEOUT) == 0
    assert user.has(saved) == AS_HELD

    rot(saved / DEEP / "tape", 300_000)
    assert user.run("verify", "--no-repair", rf"C:\out\{saved.name}").returncode != 0
    user.run("verify", rf"C:\out\{saved.name}")
    assert user.has(saved) == AS_HELD
    assert user.ask("verify", rf"C:\out\{saved.name}")["intact"]

    archivist.close()
    shutil.copytree(saved, user.drive / "copy" / saved.name)
    assert user.start("share", rf"C:\copy\{saved.name}").wait_for("sharing")["link"] == link
    reader.ask("get", link, "--to", "out")
    assert reader.has("out/Tapes: 1984") == FILES


def test_a_wildcard_reaches_its_option_whole(user, reader, network_file, monkeypatch):
    names = ["open-1.txt", "open-2.txt", "other.txt", "private-1.txt", "private-2.txt"]
    put(user.drive / "Letters", {name: name.encode() for name in names})
    monkeypatch.chdir(user.drive / "Letters")
    network = "--network", windows_path(network_file)
    sharing = user.start("share", r"C:\Lett*", "--exclude", r"C:\Letters\private*", "--public", *network)
    link = sharing.wait_for("sharing")["link"]
    reader.ask("get", link, "--to", "out")
    assert sorted(reader.has("out/Letters")) == names[:3]
    reader.start("share", reader.folder / "out/Letters", "--public").wait_for("sharing")
    user.terminate(sharing)
    user.run("get", link, "--only", "open*", "--to", r"C:\out", *network)
    assert sorted(user.has(user.drive / "out/Letters")) == names[:2]


def test_a_busy_daemon_is_killed_again_and_again_while_a_scanner_holds_its_files(
    user, archivist, network_file
):
    originals = {
        f"box{n}": {
            f"{m}": Random(f"{n}/{m}").randbytes(size) for m, size in enumerate([3 << 20, *[999] * 20])
        }
        for n in range(4)
    }
    links = [archivist.offer(name, files) for name, files in originals.items()]
    (out := user.drive / "out").mkdir()
    user.environment["LANTERNFISH_NETWORK"] = windows_path(network_file)
    told, operate = {}, user.start_operator()

    def kill(daemon):
        operate("kill")
        daemon.process.wait(TIMEOUT)

    def look():
        """How much is verified in all. No figure ever falls, and whatever is in view is whole."""
        for one in operate("list")["transfers"]:
            assert not one["error"]
            assert one["verified_bytes"] >= told.get(one["link"], 0)
            told[one["link"]] = one["verified_bytes"]
        assert all(
            user.has(out / name) == files for name, files in originals.items() if (out / name).exists()
        )
        return sum(told.values())

    daemon = user.daemon("--download-limit", "2Mbit")
    for link in links:
        user.start("get", link, "--to", r"C:\out", "--seed")
    scanner = Running([*user.command[:-2], "-c", SCANNER], user.environment, user.folder / "scanner")
    user.wait_for(lambda: look() and len(told) == len(links))
    for _ in range(3):
        user.wait_for(lambda before=look(): look() > before)  # noqa: B008
        kill(daemon)
        daemon = user.daemon("--download-limit", "2Mbit")
    kill(daemon)
    user.daemon()
    assert scanner.process.poll() is None
    user.wait_for(lambda: look() and all((out / name).exists() for name in originals))
    assert all(user.has(out / name) == files for name, files in originals.items())
    assert {one["link"] for one in user.ask("list")["transfers"] if not one["error"]} == {*links}


def test_a_double_click_on_a_federations_bundle_opens_a_page_that_needs_only_a_link(
    dist, archivist, network_file, tmp_path
):
    wheel = shutil.copy(next(dist.glob("*.whl")), tmp_path)
    subprocess.run(
        [sys.executable, ROOT / "deploy/windows/bundle.py", wheel, "--network", network_file], check=True
    )
    with WindowsUser(tmp_path / "user", next(tmp_path.glob("*.zip"))) as user:
        assert "build: compiled" in user.run("doctor").stdout
        opened = user.set_browser()
        user.wine("cmd", "/c", "Open Lanternfish.cmd")
        page, _, token = opened().partition("#")
        assert "<title>Lanternfish" in urlopen(page).read().decode()

        def call(method, **params):
            request = Request(f"{page}api/{method}", json.dumps(params).encode())
            request.add_header("Authorization", f"Bearer {token}")
            return json.load(urlopen(request))["result"]

        link = archivist.offer("tapes", FILES)
        user.wine("cmd", "/c", "Open links with Lanternfish.cmd")
        assert origin_of(opened()) == page
        # Windows merges a user's classes with the machine's by itself, and Wine 8 does not.
        user.wine("reg", "copy", r"HKCU\Software\Classes\lanternfish", r"HKCR\lanternfish", "/s", "/f")
        user.wine("start", link)
        assert origin_of(url := opened()) == page and link_behind(url) == link
        assert not call("list")["transfers"]

        call("get", link=link, to=r"C:\out")
        user.wait_for(lambda: call("summary", id=link)["saved"])
        assert user.has(user.drive / "out/tapes") == AS_HELD
        assert user.ask("get", link, "--to", r"C:\out")["event"] == "saved"  # through the daemon's pipe

        user.wine("cmd", "/c", "Start Lanternfish at login.cmd")
        run = r"HKCU\Software\Microsoft\Windows\CurrentVersion\Run"
        assert "pythonw.exe" in user.wine("reg", "query", run)
        user.wine("cmd", "/c", "lanternfish.cmd", "open", "--no-handle-links", "--no-at-login")
        assert "pythonw.exe" not in user.wine("reg", "query", run)
        assert "Stopped" in user.wine("cmd", "/c", "Stop Lanternfish.cmd")


def test_the_installer_leads_from_an_invitation_to_a_recording_and_removes_only_the_program(
    dist, archivist, tmp_path
):
    [installer] = dist.glob("*-setup.exe")
    assert b'level="asInvoker"' in installer.read_bytes()  # so Windows asks for no administrator
    sample_archive.write(sample := archivist.folder)
    listing = "--subfolders", sample / "holdings", "--csv", sample / "descriptions.csv", "--title", "Harbour"
    catalogue = archivist.start("catalogue", "publish", *listing).wait_for("published")["link"]
    invitation = archivist.ask(
        "network", "invite", catalogue, "--name", "Driftwood", "--file", "a.lanternfish"
    )
    with WindowsUser(tmp_path / "user") as user, watched_tab() as page:
        opened, home = user.set_browser(), user.profile / "AppData/Local/lanternfish"
        menu = user.profile / "AppData/Roaming/Microsoft/Windows/Start Menu/Programs"

        def double_click(path):
            user.wine("start", "/unix", path, cwd=user.drive)

        def registry():
            user.wine("reg", "export", r"HKCU\Software", r"C:\software.reg", "/y", cwd=user.drive)
            return (user.drive / "software.reg").read_text("utf-16")

        def call(method, **params):
            address, _, token = first.partition("#")
            request = Request(f"{address}api/{method}", json.dumps(params).encode())
            request.add_header("Authorization", f"Bearer {token}")
            return json.load(urlopen(request))["result"]

        user.wine(installer, "/S", cwd=user.drive)
        assert (
            "pythonw.exe".encode("utf-16-le") in (menu / "Lanternfish.lnk").read_bytes()
        )  # it has no console
        double_click(menu / "Lanternfish.lnk")
        page.goto(opened())
        page.get_by_label("Paste your invitation").fill(invitation["link"])
        for name in "Open", "Join", "Bells and tunes of the harbour", "Play 02 Music box.wav":
            click(page, name)
        wait_until_played(page, 0.2)
        page.close()
        double_click(menu / "Lanternfish.lnk")
        first = opened()  # No browser spends this address, so its token serves for the calls below.

        # Windows merges a user's classes with the machine's by itself, and Wine 8 does not.
        for name in "lanternfish", ".lanternfish", "Lanternfish.Invitation":
            user.wine("reg", "copy", rf"HKCU\Software\Classes\{name}", rf"HKCR\{name}", "/s", "/f")
        user.wine("start", invitation["link"], cwd=user.drive)
        assert origin_of(url := opened()) == origin_of(first) and link_behind(url) == invitation["link"]
        double_click(
            shutil.copy(archivist.folder / "a.lanternfish", user.drive / "Zoë's invitation.lanternfish")
        )
        assert origin_of(url := opened()) == origin_of(first) and link_behind(url) == invitation["link"]

        assert {"C:\\", "Z:\\"} <= {*call("browse")["drives"]}
        call("configure", at_login=True)
        call("get", link=(link := call("search", words="log")["collections"][0]["link"]), to=r"C:\out")
        user.wait_for(lambda: call("summary", id=link)["saved"])
        shutil.copytree(sample / "holdings/coast-charts", user.drive / "holdings/charts")
        call("publish", subfolders=[r"C:\holdings"], title="Mine", csv="folder,cover\ncharts,Sheet 2.jpg")
        [mine] = user.wait_for(
            lambda: [one for one in call("search")["collections"] if one["name"] == "charts"]
        )
        assert mine["cover"] and not call("back_up_key", folder="C:\\out")["needs_backup"]
        key = (home / "catalogue.key").read_bytes()

        put(user.top, {"program/packages/stale.py": b"", "notes.txt": b"mine"})
        user.wine(installer, "/S", cwd=user.drive)  # an upgrade, while the daemon is running
        assert not (user.top / "program/packages/stale.py").exists()
        double_click(menu / "Lanternfish.lnk")
        first = opened()
        assert call("list")["network"]["name"] == "Driftwood" and call("list")["total"] == 2
        assert "--no-browser" in registry()

        user.wine(user.top / "Uninstall.exe", "/S", cwd=user.drive)  # which goes on in a copy of itself
        user.wait_for(lambda: not (user.top / "Uninstall.exe").exists())
        assert user.has(user.top) == {"notes.txt": b"mine"} and not list(menu.glob("*Lanternfish*"))
        assert "lanternfish" not in registry().lower() and not (home / "run/daemon.sock").exists()
        assert (home / "catalogue.key").read_bytes() == key and (home / "library.db").exists()
        assert user.has(user.drive / "out/lighthouse-log") == archivist.has("holdings/lighthouse-log")


def test_the_bundle_has_a_working_erasure_code(user):
    """A library that failed to load would only make downloads slower, so no other test would notice."""
    check = (
        "from lanternfish.wire.parity import *; "
        "assert recover_missing_chunks([b''], {7: compute_parity_chunks(b'x')[7]})[0][:1] == b'x'"
    )
    user.wine(user.python, "-B", "-c", check)
