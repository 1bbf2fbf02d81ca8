"""`get --update` and the Python interface, on a network of real processes."""

import contextlib
import io
import os
import re
import shutil
import subprocess
import sys
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from unittest.mock import Mock

import pytest

from lanternfish.api import Lanternfish, Refused
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.client.limits import Limits
from lanternfish.host import watchdog
from lanternfish.library import links
from lanternfish.manifest import PIECE_SIZE, ShareUri
from tests.cli.conftest import salted, transfers_of
from tests.store.rig import contents, put, rot

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]

TAPE = Random(0).randbytes(12 * PIECE_SIZE + 5)
OLD = {"tapes/interview.wav": TAPE, "index": b"first", "letter": b"Dear Sir"}
NEW = OLD | {"index": b"second", "tapes/interview.wav": TAPE[:-1] + b"!"}


@pytest.mark.parametrize("daemon", [False, True])
def test_an_update_keeps_what_it_replaces_and_what_the_reader_wrote(archivist, reader, daemon):
    name = f"harbour {daemon}"
    old, new = archivist.offer(f"1/{name}", OLD), archivist.offer(f"2/{name}", NEW)
    if daemon:
        reader.daemon()
    reader.ask("get", old, "--to", "out", *["--seed"] * daemon)
    put(reader.folder / "out" / name, {"letter": b"Dear Madam", "notes": b"mine"})
    (reader.folder / "out" / name).chmod(0o700)
    assert "--update" in reader.refusal("get", new, "--to", "out")
    update = reader.start("get", new, "--to", reader.folder / "out", "--update")
    update.wait_for("saved")
    assert reader.has(f"out/{name}") == NEW | {"notes": b"mine"}
    assert reader.has(update.wait_for("set_aside")["path"]) == OLD | {"letter": b"Dear Madam"}
    assert (reader.folder / "out" / name).stat().st_mode & 0o777 == 0o700
    assert reader.ask("verify", "--no-repair", f"out/{name}")["intact"]
    if daemon:
        assert [transfer["link"] for transfer in reader.ask("list")["transfers"]] == [new]


def test_an_update_that_is_killed_again_and_again_shows_one_whole_edition(archivist, reader):
    first = {f"{number}.tif": Random(number).randbytes(2 * PIECE_SIZE) for number in range(20)}
    second = first | {f"{number}.tif": Random(-number - 99).randbytes(2 * PIECE_SIZE) for number in range(10)}
    reader.ask("get", archivist.offer("1/scans", first), "--to", "out")
    arguments = "get", archivist.offer("2/scans", second), "--to", reader.folder / "out", "--update"
    confirmed = 0
    while confirmed < 40 * PIECE_SIZE:
        update = reader.start(*arguments, "--download-limit", "8Mbit")
        update.wait_for("progress", lambda event, before=confirmed: event["verified_bytes"] > before)
        update.kill()
        figures = [event["verified_bytes"] for event in update.said("progress")]
        assert figures[0] >= confirmed and reader.has("out/scans") in (first, second, {})
        confirmed = figures[-1]
    reader.ask(*arguments)
    assert reader.has("out/scans") == second


def test_the_example_runs_as_written(reader):
    [example] = re.findall(
        r"```python\n(.*?)```", (Path(__file__).parents[2] / "docs/python.md").read_text("utf-8"), re.S
    )
    assert len(example.splitlines()) <= 10
    put(reader.folder / "harbour", OLD)
    reader.ask("network", "invite", "--name", "Driftwood", "--file", "driftwood.lanternfish")
    del reader.environment["LANTERNFISH_NETWORK"]
    lines = subprocess.check_output(
        [sys.executable, "-c", example], cwd=reader.folder, env=reader.environment, text=True
    ).splitlines()
    size = sum(map(len, OLD.values()))
    assert lines[0] == TAPE[1_000_000:][:16].hex()
    assert lines[-2:] == [f"{size} of {size}", str(reader.folder / "Archive/harbour")]
    assert reader.has("Archive/harbour") == OLD


def test_a_remote_file_reads_like_a_local_one(archivist, reader, network_file, monkeypatch):
    monkeypatch.setattr("lanternfish.swarm.download.viewed_pieces.MAX_VIEWED_PIECES", 8)
    for module in "api.remote_file", "daemon.reading":
        monkeypatch.setattr(f"lanternfish.{module}.MAX_READ_AHEAD_PIECES", 3)
    with zipfile.ZipFile(box := io.BytesIO(), "w") as writer:
        writer.writestr("tape", TAPE)
        writer.writestr("label", b"label")
    files = {"box.zip": box.getvalue(), "a": b"one\ntwo\n", "b": b"bee", "empty": b""}
    link, random = archivist.offer("boxes", files), Random(1)
    with Lanternfish(reader.home, network_file) as node:
        with node.open(link, "box.zip") as remote:
            assert zipfile.ZipFile(remote).read("label") == b"label"
            for _ in range(20):
                at, size = (
                    random.randrange(remote.size + 9),
                    random.choice([0, 1, PIECE_SIZE, 3 * PIECE_SIZE]),
                )
                assert (remote.seek(at), remote.read(size)) == (box.seek(at), box.read(size))
                assert remote.tell() == box.tell()
            assert (remote.seek(0), remote.read()) == (0, files["box.zip"])
        with pytest.raises(ValueError, match="closed"):
            remote.read(1)
        assert [node.open(link, name).read() for name in ("b", "empty")] == [b"bee", b""]
        with pytest.raises(FileNotFoundError):
            node.open(link, "c")
        for folder in "here", "there":
            assert contents(node.get(link, reader.folder / folder)) == files
        left_open = node.open(link, "a")
    with pytest.raises(Refused, match="closed"):
        left_open.read()


def test_threads_that_share_a_remote_file_read_each_byte_once(archivist, reader, network_file):
    link = archivist.offer("tapes", {"tape": (content := Random("threads").randbytes(4 * PIECE_SIZE))})
    with (
        Lanternfish(reader.home, network_file) as node,
        node.open(link) as file,
        ThreadPoolExecutor(4) as pool,
    ):
        parts = [*pool.map(file.read, 4 * [PIECE_SIZE])]
    assert b"".join(sorted(parts, key=content.index)) == content


@pytest.mark.parametrize("call", ["read", "readline"])
def test_a_call_that_makes_many_reads_is_not_interleaved_with_another_threads(
    archivist, reader, network_file, call
):
    # A call waits for the network at the start of each piece, and there another thread would take its turn.
    content = Random("spliced").randbytes(PIECE_SIZE + 1000).replace(b"\n", b" ")
    link = archivist.offer("tapes", {"tape": content})
    with (
        Lanternfish(reader.home, network_file) as node,
        node.open(link) as file,
        ThreadPoolExecutor(4) as pool,
    ):
        calls = [pool.submit(getattr(file, call)) for _ in range(4)]
        parts = [one.result() for one in calls]
    assert sorted(map(len, parts)) == [0, 0, 0, len(content)]
    assert content in parts


def test_a_program_hears_of_delays_and_can_switch_its_download(reader, network_file):
    nowhere, switched = str(ShareUri.for_manifest(b"y" * 100)), []
    with Lanternfish(reader.home, network_file) as node:

        def switch(wait):
            [task] = transfers_of(node).values()
            switched.append(task.request.background)
            node.prioritise(nowhere, "first")
            switched.append(task.request.background)
            raise InterruptedError(wait.cause)

        with pytest.raises(InterruptedError):
            node.get(nowhere, reader.folder, background=True, waiting=switch)
        with pytest.raises(Refused, match="not being downloaded"):
            node.prioritise(nowhere, background=True)
    assert switched == [True, False]


def test_commands_put_a_download_in_the_background_and_bring_it_back(reader):
    reader.daemon()
    added = reader.ask("get", str(ShareUri.for_manifest(b"y" * 100)), "--background", "--detach")
    choices = ["--foreground"], ["--last", "--background"], ["--last"], []
    changed = [reader.ask("prioritise", added["id"], *choice) for choice in choices]
    assert [each["background"] for each in (added, *changed)] == [True, False, True, True, False]


def test_a_program_is_told_why_it_gets_nothing(reader, network_file):
    nowhere = str(ShareUri.for_manifest(b"x" * 100))
    with Lanternfish(reader.home, network_file, patience=1) as node:
        for call in node.open, lambda link: node.get(link, reader.folder):
            with pytest.raises(Refused):
                call("nonsense")
            with pytest.raises(TimeoutError):
                call(nowhere)
        with pytest.raises(Refused, match="keys"):
            node.share(reader.folder)


def test_getting_again_does_not_end_the_seeding_that_a_program_asked_for(archivist, reader, network_file):
    link = archivist.offer("seeded", {"tape": b"side A, for a program"})
    with Lanternfish(reader.home, network_file) as node:
        node.get(link, reader.folder, seed=True)
        node.get(link, reader.folder)
        archivist.close()
        archivist.ask("get", link, "--to", "back")


def test_a_program_is_asked_about_a_file_that_may_be_damaged(archivist, network_file):
    folder = put(archivist.folder / "tapes", {"tape": Random(7).randbytes(1000)})
    with Lanternfish(archivist.home, network_file) as node:
        node.share(folder)
        rot(folder / "tape")
        with pytest.raises(Refused, match="may be damaged"):
            node.share(folder)


def test_a_download_that_another_thread_has_asked_to_seed_is_kept(archivist, reader, network_file):
    link = archivist.offer("tapes", {"tape": Random(8).randbytes(1000)})
    with Lanternfish(reader.home, network_file) as node:

        def seed_it_meanwhile(_):
            node.get(link, reader.folder, seed=True)

        node.get(link, reader.folder, progress=seed_it_meanwhile)
        assert [task.request.seed for task in transfers_of(node).values()] == [True]


@pytest.mark.parametrize("is_other_cancelled", [False, True])
def test_a_download_outlives_another_call_for_the_same_link(
    archivist, reader, network_file, is_other_cancelled
):
    link = archivist.offer("tapes", files := {"tape": Random(9).randbytes(1000)})
    with Lanternfish(reader.home, network_file) as node:

        def get_it_meanwhile(_):
            with contextlib.suppress(InterruptedError):
                node.get(
                    link,
                    reader.folder,
                    progress=Mock(side_effect=InterruptedError if is_other_cancelled else None),
                )

        assert node.get(link, reader.folder, progress=get_it_meanwhile) == reader.folder / "tapes"
        assert reader.has("tapes") == files and not transfers_of(node)


def test_a_program_is_told_where_an_update_has_put_an_edited_file(archivist, reader, network_file):
    first, second = (
        archivist.offer(f"{n}/maps", {"edition": salted(n.encode()), "index": b"same"}) for n in "12"
    )
    with Lanternfish(reader.home, network_file) as node:
        put(node.get(first, reader.folder), {"index": b"corrected"})
        with pytest.warns(UserWarning, match="replaced"):
            node.get(second, reader.folder, replace="maps")


def test_an_interrupted_update_says_where_it_has_put_an_edited_file(archivist, reader, network_file):
    def interrupt_once_saved(progress):
        if progress.verified_bytes == progress.total_bytes:
            reader.wait_for(lambda: all(task.goal_reached for task in [*transfers_of(node).values()]))
            raise InterruptedError

    first, second = (
        archivist.offer(f"{n}/maps", {"edition": salted(n.encode()), "index": b"same"}) for n in "12"
    )
    with Lanternfish(reader.home, network_file) as node:
        put(node.get(first, reader.folder), {"index": b"corrected"})
        with pytest.warns(UserWarning, match="replaced"), pytest.raises(InterruptedError):
            node.get(second, reader.folder, replace="maps", progress=interrupt_once_saved)


@pytest.mark.parametrize(("method", "size"), [("get", 2 * PIECE_SIZE), ("open", PIECE_SIZE)])
def test_a_piece_that_takes_longer_than_the_patience_is_no_timeout(
    archivist, reader, network_file, method, size
):
    link = archivist.offer("tapes", {"tape": (content := Random(method).randbytes(size))})
    with Lanternfish(reader.home, network_file, patience=20, limits=Limits(download=10_000)) as node:
        if method == "get":
            assert (node.get(link, reader.folder) / "tape").read_bytes() == content
        else:
            with node.open(link, "tape") as file:
                assert file.read() == content


def test_reading_files_for_longer_than_the_patience_is_no_timeout(archivist, network_file, monkeypatch):
    patience_s, scan_path = 20, links.scan_path

    def slowly(*arguments):
        time.sleep(patience_s + 2)
        return scan_path(*arguments)

    monkeypatch.setattr(links, "scan_path", slowly)
    with Lanternfish(archivist.home, network_file, patience=patience_s) as node:
        assert node.share(put(archivist.folder / "maps", {"coast.tif": b"read slowly"}), public=True)


@pytest.mark.parametrize("method", ["get", "share", "publish", "mirror", "verify"])
def test_a_call_whose_own_folder_hangs_gives_up_and_asks_for_nothing(
    archivist, network_file, monkeypatch, method
):
    def hanging(real):
        def call(path, *rest, **named):
            if "hung-disk" in str(path) and not thawed.wait(60):
                thawed.set()
            return real(path, *rest, **named)

        return call

    thawed, path = threading.Event(), put(archivist.folder / f"hung-disk-{method}", {"tape": b"tape"})
    monkeypatch.setattr(watchdog, "WATCHDOG_INTERVAL_S", 0.25)
    with Lanternfish(archivist.folder / f"home-{method}", network_file, patience=1) as node:
        for name in "stat", "lstat":
            monkeypatch.setattr(os, name, hanging(getattr(os, name)))
        calls = {
            "get": lambda: node.get(str(ShareUri(bytes(32), 100)), path),
            "share": lambda: node.share(path),
            "publish": lambda: node.publish(path, title="Tapes"),
            "mirror": lambda: node.mirror(str(CatalogueUri(bytes(32))), path),
            "verify": lambda: node.verify(path),
        }
        with pytest.raises(TimeoutError, match=f"{path.name} has not answered"):
            calls[method]()
        assert not thawed.is_set() and not transfers_of(node)
        thawed.set()


def test_a_program_in_a_copied_home_confirms_it_and_is_asked_before_it_shares_again(archivist, network_file):
    folder = put(archivist.folder / "tapes", {"tape": Random(9).randbytes(1000)})
    with Lanternfish(archivist.home, network_file) as node:
        link = node.share(folder)
    copy = archivist.folder / "server" / "home"
    shutil.copytree(archivist.home, copy, ignore=shutil.ignore_patterns("run"))
    with Lanternfish(copy, network_file) as node:
        for call in lambda: node.share(folder), lambda: node.get(link), lambda: node.open(link, "tape"):
            with pytest.raises(Refused, match="confirm_home"):
                call()
        assert node.describe_home().exclusions == {str(folder): []} and not node.describe_home().confirmed
        assert node.confirm_home().confirmed
        with pytest.raises(Refused, match="restored") as question:
            node.share(folder)
        assert node.share(folder, confirm=str(question.value).split()[-1].rstrip(".")) == link
