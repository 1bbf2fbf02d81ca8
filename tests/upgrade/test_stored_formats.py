"""What an earlier release stored is kept, and what a later one stored is left alone.

`79e9ced.tar.xz` is what that commit left on disk when `make_fixture.py` killed it in mid-download.
"""

import contextlib
import json
import socket
import tarfile
from pathlib import Path
from random import Random

import pytest

from lanternfish.directory import RELAY_ID_SIZE, Network
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host
from lanternfish.link import Links
from lanternfish.manifest import ShareUri
from lanternfish.runtime import Home, Refused, home
from lanternfish.store import STAGING_FOLDER, DownloadDestination, StoreError, saved, staging_folder_name
from lanternfish.wire.stamps import (
    FORMAT_VERSION_FILE_NAME,
    UNKNOWN_FORMAT_VERSION,
    encode_format_stamp,
    parse_format_stamp,
)
from tests.cli.conftest import Person, wait_for
from tests.upgrade.make_fixture import DIRECTORY, FILES, HOST, RELAYS


@pytest.fixture
def old(tmp_path):
    with tarfile.open(Path(__file__).with_name("79e9ced.tar.xz")) as tar:
        tar.extraction_filter = getattr(tarfile, "data_filter", None)  # new in Python 3.11.4
        tar.extractall(tmp_path)
    facts = json.loads((tmp_path / "facts.json").read_text())
    library = tmp_path / "daemon" / "library.json"
    library.write_text(library.read_text().replace(json.dumps(facts["root"])[1:-1], tmp_path.as_posix()))
    return facts


@pytest.fixture
def owner(tmp_path):
    """Of one of the old homes."""
    with contextlib.ExitStack() as stack:

        def owner(name):
            person = stack.enter_context(Person(tmp_path / "people" / name))
            person.environment["LANTERNFISH_HOME"] = str(tmp_path / name)
            return person

        yield owner


def snapshot(root):
    return {path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes()) for path in root.rglob("*")}


def staging_of(root, link):
    return root / "downloads" / STAGING_FOLDER / staging_folder_name(ShareUri.parse(link))


def guards(path):
    memory = Home(path).open_saved_state("user").load()
    samples = {name: rows for name, rows in memory.items() if name.startswith(("entries-", "middles"))}
    return {
        name: [rows[at : at + RELAY_ID_SIZE] for at in range(8, len(rows), RELAY_ID_SIZE + 8)]
        for name, rows in samples.items()
    }


def test_a_list_in_an_earlier_wire_format_is_dropped(old, tmp_path):
    memory = Home(tmp_path / "reader").open_saved_state("user").load()
    assert memory["relay-list"]
    host, network = Host(Random(1), 0, dict(memory)), Network.parse((tmp_path / "network.toml").read_text())
    assert DirectoryClient(host, Links(host), network, 0, caches=lambda now: []).current is None
    assert host.load_saved_value("entries-download") == memory["entries-download"]


def test_old_downloads_keep_their_verified_pieces(old, tmp_path):
    for name, link in old["links"].items():
        with contextlib.closing(
            DownloadDestination(ShareUri.parse(link), tmp_path / "downloads")
        ) as destination:
            store = destination.open_piece_store(destination.stored_manifest())
            assert sum(map(store.manifest.piece_bytes, store.pieces())) >= old["verified"][name]
        assert (
            parse_format_stamp((staging_of(tmp_path, link) / FORMAT_VERSION_FILE_NAME).read_bytes())
            == saved.STAGING_FORMAT_VERSION
        )


@pytest.fixture
def old_addresses():
    """The old network file names them, so two runs on one machine must take turns."""
    with socket.socket(type=socket.SOCK_DGRAM) as token:

        def take():
            with contextlib.suppress(OSError):
                token.bind((HOST, 17399))
                return True

        wait_for(take)
        yield


@pytest.mark.slow
def test_a_whole_network_comes_back_from_its_old_homes(old_addresses, old, owner, tmp_path):
    keys = {path: path.read_bytes() for path in tmp_path.glob("*/*.key")}
    users = "seeder", "reader", "daemon"
    before = {name: guards(tmp_path / name) for name in users}
    assert all(sample and all(sample.values()) for sample in before.values())
    seeder_secret = Home(tmp_path / "seeder").open_saved_state("user").load()["seeder secret"]

    founder = owner("directory")
    assert founder.ask("directory", "keygen")["key"] == old["key"]
    founder.start("directory", "run", "--listen", DIRECTORY)
    volunteers = {name: owner(name) for name in RELAYS}
    relays = [
        volunteers[name].start("relay", "--listen", address, "--upload", "20Mbit")
        for name, (address, _) in RELAYS.items()
    ]
    for relay in relays:
        relay.wait_for("ready")
    for name, (_, side) in RELAYS.items():
        assert volunteers[name].ask("status")["registration"]["side"] == side

    for name, content in FILES.items():
        (tmp_path / name).write_bytes(content)
    share = owner("seeder").start("share", *(tmp_path / name for name in FILES))
    for link in old["links"].values():
        share.wait_for("sharing", lambda event, link=link: event["link"] == link)
    get = owner("reader").start("get", old["links"]["alone"], "--to", tmp_path / "downloads")
    (keeper := owner("daemon")).daemon()
    get.wait_for("saved")
    keeper.transfer(name="queue", verified_bytes=len(FILES["queue"]))
    keeper.wait_for((tmp_path / "downloads/queue").exists)

    assert get.said("progress")[0]["verified_bytes"] >= old["verified"]["alone"]
    assert {name: (tmp_path / "downloads" / name).read_bytes() for name in FILES} == FILES
    assert {path: path.read_bytes() for path in keys} == keys
    assert Home(tmp_path / "seeder").open_saved_state("user").load()["seeder secret"] == seeder_secret
    for name in users:
        after = guards(tmp_path / name)
        assert {sample: after[sample][: len(ids)] for sample, ids in before[name].items()} == before[name]
    assert not list(tmp_path.rglob("*.damaged-*"))


def test_an_old_home_is_stamped_when_it_is_first_used(old, owner, tmp_path):
    assert Home(tmp_path / "reader").check_format() == UNKNOWN_FORMAT_VERSION
    owner("reader").daemon()
    owner("seeder").ask("verify", tmp_path / "facts.json")
    assert [Home(tmp_path / name).check_format() for name in ("reader", "seeder")] == [
        home.HOME_FORMAT_VERSION
    ] * 2


def test_a_newer_home_is_refused_untouched(old, owner, tmp_path):
    newer, person = tmp_path / "daemon", owner("daemon")
    (newer / FORMAT_VERSION_FILE_NAME).write_bytes(encode_format_stamp(home.HOME_FORMAT_VERSION + 1))
    for name in "library.json", "library.db", "user.db", "user-usage.db", "catalogues.db", "settings.toml":
        (newer / name).write_text("in a form that only the future knows")
    before = snapshot(newer)
    for command in (
        ["daemon"],
        ["get", old["links"]["alone"], "--to", tmp_path / "downloads"],
        ["verify", tmp_path / "facts.json"],
        ["directory", "keygen"],
        ["relay", "--listen", "127.0.0.1:1", "--upload", "1Mbit"],
    ):
        assert "newer Lanternfish" in person.refusal(*command)
    with pytest.raises(Refused):
        Home(newer).write_file_atomically("library.json", "[]")
    assert snapshot(newer) == before


def test_a_newer_download_is_refused_untouched_and_its_neighbour_is_not(old, owner, tmp_path):
    link, downloads, person = old["links"]["alone"], tmp_path / "downloads", owner("reader")
    staging = staging_of(tmp_path, link)
    (staging / FORMAT_VERSION_FILE_NAME).write_bytes(encode_format_stamp(saved.STAGING_FORMAT_VERSION + 1))
    for name in "pieces.sqlite", "saved":
        (staging / name).write_text("in a form that only the future knows")
    (downloads / "alone").write_bytes(FILES["alone"])
    before = snapshot(staging)
    assert "newer Lanternfish" in person.refusal("get", link, "--to", downloads)
    checked = person.run("verify", downloads / "alone")
    assert checked.returncode and "newer Lanternfish" in checked.stdout + checked.stderr
    assert snapshot(staging) == before
    with contextlib.closing(
        DownloadDestination(ShareUri.parse(old["links"]["queue"]), downloads)
    ) as neighbour:
        assert neighbour.open_piece_store(neighbour.stored_manifest()).pieces()


def test_a_resting_download_that_a_newer_release_has_taken_over_stays_at_rest(old, tmp_path):
    link = old["links"]["alone"]
    with contextlib.closing(DownloadDestination(ShareUri.parse(link), tmp_path / "downloads")) as destination:
        destination.release_lock_and_files()
        (staging_of(tmp_path, link) / FORMAT_VERSION_FILE_NAME).write_bytes(
            encode_format_stamp(saved.STAGING_FORMAT_VERSION + 1)
        )
        with pytest.raises(StoreError, match="newer Lanternfish"):
            destination.discard_partial_data()
    assert (staging_of(tmp_path, link) / "draft").exists()


def test_no_flipped_bit_passes_for_a_newer_format():
    stamp = encode_format_stamp(1)
    for bit in range(8 * len(stamp)):
        assert (
            parse_format_stamp((int.from_bytes(stamp) ^ 1 << bit).to_bytes(len(stamp)))
            == UNKNOWN_FORMAT_VERSION
        )


def test_network_files_of_every_age(old, tmp_path):
    text = (tmp_path / "network.toml").read_text()
    network = Network.parse(text)
    assert network == Network.parse(network.to_toml() + 'motto = "unknown keys do no harm"\n')
    with pytest.raises(ValueError, match="newer Lanternfish"):
        Network.parse("format = 2\ndirectories = 7")
