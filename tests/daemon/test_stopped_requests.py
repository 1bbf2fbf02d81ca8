"""A request that is stopped reads no further and commits nothing, although its node goes on for others."""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from lanternfish.archive.fixity_log import FixityLog
from lanternfish.client.tasks.fixity_check import FixityCheck
from lanternfish.daemon.api import DescribeHome
from lanternfish.daemon.calls import AwaitTransfer
from lanternfish.daemon.commands import RunTransfers
from lanternfish.daemon.session import PROGRAM
from lanternfish.library.library import Library
from lanternfish.library.requests import CheckFixityNow, FixityCheckOptions, ShareRequest
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Home, Refused
from lanternfish.store import LocalDisk
from tests.cli.conftest import wait_for
from tests.daemon.sessions import directory as directory
from tests.daemon.sessions import join as join
from tests.store.rig import put

PIECES = 3


class Hold:
    """Holds up the first call of a method, after `skipping` some, and counts those that follow."""

    def __init__(self, monkeypatch, owner, name, applies=lambda *_: True, skipping=0):
        def held(*arguments, **named):
            if applies(*arguments):
                self.calls += 1
                if self.calls == 1:
                    self.reached.set()
                    assert self.release.wait(60)
            return real(*arguments, **named)

        real, self.calls = getattr(owner, name), -skipping
        self.reached, self.release = threading.Event(), threading.Event()
        monkeypatch.setattr(owner, name, held)


def reads_film(disk, path, *_):
    return path.name == "film"


def check(node, folder, **options):
    return [event.entry for event in node.run_one_shot(CheckFixityNow(str(folder), **options))]


def settle(node):
    wait_for(
        lambda: not node.runner.driver.call_and_wait(lambda _: node.runner.driver.host.watchdog.busy_queues)
    )


def transfers_in_home(owner):
    return owner.runner.driver.call_and_wait(lambda _: [*owner.runner.node.transfers()])


@pytest.fixture
def masters(tmp_path):
    return put(tmp_path / "masters", {"film": os.urandom(PIECES * PIECE_SIZE), "letters": b"letters"})


@pytest.mark.parametrize("pieces_read", [0, PIECES], ids=["while it hashes the edits", "while it checks"])
def test_a_stopped_acceptance_accepts_nothing(join, masters, monkeypatch, pieces_read):
    owner, guest = join(), join()
    check(owner, masters)
    put(masters, {"film": os.urandom(PIECES * PIECE_SIZE - 1), "letters": b""})
    hold = Hold(monkeypatch, LocalDisk, "read", reads_film, skipping=pieces_read)
    guest.open(CheckFixityNow(str(masters), accept=True))
    assert hold.reached.wait(60)
    guest.close()
    hold.release.set()
    settle(owner)
    assert hold.calls == 1
    assert check(owner, masters, repair=False)[0]["damaged"] == ["film", "letters"]


def test_a_check_that_is_stopped_while_it_commits_reports_what_it_has_accepted(join, masters, monkeypatch):
    owner, guest = join(), join()
    check(owner, masters)
    put(masters, {"letters": b""})
    monkeypatch.setattr("lanternfish.daemon.session.COMMIT_PATIENCE_S", 60)
    monkeypatch.setattr("lanternfish.daemon.local.ENDING_PATIENCE_S", 60)
    hold = Hold(monkeypatch, FixityLog, "append_entry")
    with ThreadPoolExecutor(1) as pool:
        entries = pool.submit(check, guest, masters, accept=True)
        assert hold.reached.wait(60)
        guest.stop()
        guest.send_request(DescribeHome())
        hold.release.set()
        assert entries.result(60)[0]["accepted"] == ["letters"]


def test_an_acceptance_whose_entry_was_lost_is_logged_by_the_next_check(tmp_path, masters, monkeypatch):
    def verify(**options):
        return FixityCheck(library, masters, FixityCheckOptions(**options)).verify_and_log()

    library = Library(Home(tmp_path / "home"))
    verify()
    put(masters, {"letters": b""})
    with monkeypatch.context() as power_cut, pytest.raises(ZeroDivisionError):
        power_cut.setattr(FixityLog, "append_entry", lambda *_: 1 / 0)
        verify(accept=True)
    verify(), verify()
    entries = map(json.loads, (tmp_path / "home/fixity.log").read_text().splitlines())
    assert [entry.get("accepted") for entry in entries] == [None, ["letters"], None]


def test_a_stopped_share_is_hashed_no_further(join, masters, monkeypatch):
    owner, guest = join(), join()
    hold = Hold(monkeypatch, LocalDisk, "read", reads_film)
    guest.open(RunTransfers([ShareRequest(str(masters))]))
    assert hold.reached.wait(60)
    guest.close()
    hold.release.set()
    settle(owner)
    assert hold.calls == 1


@pytest.mark.parametrize("step", ["review_files_to_share", "_add"], ids=["while listing", "while committing"])
def test_an_interrupted_call_gives_out_nothing(tmp_path, join, masters, monkeypatch, step):
    program = join(command=PROGRAM)
    hold, film = Hold(monkeypatch, Library, step), Hold(monkeypatch, LocalDisk, "read", reads_film)
    interrupt_opening(program, AwaitTransfer(ShareRequest(str(masters))), hold.reached, monkeypatch)
    program.runner.driver.call_and_wait(lambda _: None)
    hold.release.set()
    [session] = program.runner.sessions
    wait_for(lambda: not program.runner.driver.call_and_wait(lambda _: is_validating(session.client.host)))
    wait_for(lambda: not session.client.library.database.choices.transfers, 20)
    film.release.set()
    settle(program)
    assert not transfers_in_home(program) and not links_of(tmp_path, masters)


def test_an_interrupted_call_gives_out_nothing_new_of_a_folder_that_is_shared_already(
    tmp_path, join, masters, monkeypatch
):
    program = join(command=PROGRAM)
    call = program.open(AwaitTransfer(ShareRequest(str(masters))))
    first = wait_for(lambda: links_of(tmp_path, masters))
    [session], [task] = program.runner.sessions, transfers_in_home(program)
    session._calls.seeding[task.id] = True  # As it is once the link has been announced.
    program.finish(call)
    with_diary = ShareRequest(str(put(masters, {"diary": b"private"})), all_new_files=True)
    hold = Hold(monkeypatch, LocalDisk, "read", lambda disk, path, *_: path.name == "diary")
    with program.opened(AwaitTransfer(with_diary)):
        assert hold.reached.wait(60)
    hold.release.set()
    wait_for(lambda: not task.transfer.has_pending_request)
    assert links_of(tmp_path, masters) == first


def test_a_call_gives_up_on_a_disk_that_hangs_after_its_first_answer(tmp_path, join, masters, monkeypatch):
    monkeypatch.setattr("lanternfish.host.watchdog.WATCHDOG_INTERVAL_S", 0.25)
    program, hold = join(command=PROGRAM), Hold(monkeypatch, Library, "review_files_to_share")
    with pytest.raises(Refused, match="has not answered") as refusal:
        program.open(AwaitTransfer(ShareRequest(str(masters)), patience=0.5))
    hold.release.set()
    settle(program)
    assert refusal.value.reason == "timeout" and not transfers_in_home(program)


def is_validating(host):
    return any(queue.startswith("validating") for queue in host.watchdog.busy_queues)


def links_of(tmp_path, folder):
    return Library(Home(tmp_path / "home")).database.read_snapshot().issued_links_of_path(str(folder))


def interrupt_opening(node, request, moment, monkeypatch):
    def interrupted(*_):
        assert moment.wait(60)
        patched.undo()
        raise KeyboardInterrupt

    with monkeypatch.context() as patched, pytest.raises(KeyboardInterrupt):
        patched.setattr(node, "_await", interrupted)
        node.open(request)
