"""A Python program mirrors, verifies and publishes as the commands do, and tells refusals apart by type."""

import csv
import io
import math
from random import Random

import pytest

from lanternfish.api import Lanternfish, Limits, Refused
from lanternfish.archive.pointer import CatalogueUri
from lanternfish.daemon.remote import DaemonClient
from lanternfish.manifest import PIECE_SIZE
from lanternfish.runtime import Home
from tests.cli.conftest import salted, transfers_of
from tests.store.rig import contents, put, rot

pytestmark = [pytest.mark.slow, pytest.mark.timeout(300)]


@pytest.fixture
def maps(archivist):
    return put(archivist.folder / "maps", {"coast": salted(b"coast" * 200), "names": salted(b"private")})


def test_a_program_mirrors_a_catalogue_and_stands_in_for_its_publisher(archivist, reader, network_file, maps):
    with Lanternfish(reader.home, network_file) as mirror:
        with Lanternfish(archivist.home, network_file) as publisher:
            link = publisher.publish(maps, title="Harbour", public=True)
            figures = []
            edition = mirror.mirror(link, reader.folder / "mirror", public=True, progress=figures.append)
        [catalogue], [collection] = mirror.catalogues(), mirror.search()
        assert (catalogue.link, catalogue.title, catalogue.edition) == (link, "Harbour", edition)
        assert figures[-1].verified_bytes == collection.size
        archivist.ask("get", collection.link, "--to", "back", "--home", "second")
        assert archivist.has("back/maps") == contents(maps)
        with pytest.raises(Refused, match="mirrors that catalogue"):
            mirror.unsubscribe(link)
    with Lanternfish(reader.home, network_file) as later:
        with pytest.raises(Refused):
            later.serve_edition(link, edition - 1)
        later.unsubscribe(link)
        assert later.catalogues() == []


def test_a_mirror_gives_up_only_if_nothing_arrives(archivist, reader, network_file):
    tapes = put(archivist.folder / "tapes", {"tape": salted(Random(1).randbytes(PIECE_SIZE))})
    with Lanternfish(reader.home, network_file, patience=1) as node:
        with pytest.raises(TimeoutError):
            node.mirror(str(CatalogueUri(bytes(32))), reader.folder / "none", public=True)
        assert not transfers_of(node)
    with (
        Lanternfish(archivist.home, network_file) as publisher,
        Lanternfish(reader.home, network_file, patience=20, limits=Limits(download=10_000)) as node,
    ):
        link = publisher.publish(tapes, title="Tapes", public=True)
        assert node.mirror(link, reader.folder / "mirror", public=True)


def test_a_program_repairs_corruption_and_restores_an_edit_only_when_told(
    archivist, reader, network_file, maps
):
    with Lanternfish(archivist.home, network_file) as owner, Lanternfish(reader.home, network_file) as node:
        copy = node.get(owner.share(maps, public=True), reader.folder)
        assert node.verify(copy).intact
        rot(copy / "coast")
        assert not (found := node.verify(copy, repair=False)) and found.damaged == ["coast"]
        assert (found := node.verify(copy)) and found.repaired == ["coast"]
        put(copy, {"names": b"edited"})
        assert not (found := node.verify(copy, only="names")) and (copy / "names").read_bytes() == b"edited"
        assert node.verify(copy, only="names", confirm=found.plan["code"]).repaired == ["names"]
        assert contents(copy) == contents(maps) == contents(node.bag(copy) / "data")
        assert not (found := node.verify(reader.folder / "absent")) and found.message


def test_a_program_leaves_files_out_and_answers_a_question_by_its_code(archivist, network_file, maps):
    with Lanternfish(archivist.home, network_file) as node:
        with pytest.raises(TypeError, match="exlude"):
            node.share(maps, exlude="names")
        with pytest.warns(UserWarning):
            assert [one.path for one in node.files(node.share(maps, exclude="names"))] == ["coast"]
        put(maps, {"diary": b"new"})
        with pytest.raises(Refused) as refusal:
            node.share(maps)
        assert refusal.value.reason == "question"
        with pytest.warns(UserWarning):
            assert len(node.files(node.share(maps, confirm=refusal.value.code))) == 2


def test_the_daemons_question_has_the_same_reason_and_code(archivist, maps):
    archivist.daemon()
    archivist.ask("share", maps, "--exclude", "names")
    put(maps, {"diary": b"new"})
    with pytest.raises(Refused) as refusal:
        DaemonClient(Home(archivist.home)).change("share", path=str(maps))
    assert refusal.value.reason == "question"
    assert archivist.ask("share", maps, "--confirm", refusal.value.code)["link"]


def test_a_program_previews_describes_exports_and_backs_up_its_catalogue(archivist, network_file, maps):
    (sheet := archivist.folder / "about.csv").write_text("folder,title\nmaps,Old maps\n")
    (safe := archivist.folder / "safe").mkdir()
    with Lanternfish(archivist.home, network_file) as node:
        assert node.preview_edition(maps, title="Harbour")["counts"]["new"] == 1
        node.publish(maps, title="Harbour", csv=sheet, public=True)
        assert [row["title"] for row in csv.DictReader(io.StringIO(node.export()))] == ["Old maps"]
        assert node.back_up_key(safe).parent == safe
        with pytest.warns(UserWarning), pytest.raises(Refused, match="no longer served") as refusal:
            node.publish(maps, exclude="names", csv=archivist.folder / "absent.csv", public=True)
        assert refusal.value.reason == "withdrawn"


def test_bad_arguments_are_refused_at_once(reader, network_file):
    link = str(CatalogueUri(bytes(32)))
    with Lanternfish(reader.home, network_file, patience=math.inf) as node:
        for call in (
            lambda: node.mirror("nonsense", reader.folder),
            lambda: node.mirror(link, reader.folder, disk=0),
            lambda: node.mirror(link, reader.folder, disk="1GB"),
            lambda: node.serve_edition(link, 1),
            lambda: node.verify(""),
            lambda: node.verify(reader.folder, only="a", accept=True),
            lambda: node.bag(reader.folder),
            node.export,
        ):
            with pytest.raises(Refused):
                call()
