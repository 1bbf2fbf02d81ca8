"""Open bugs that simulated daemons show. Once one is fixed, its test joins those of its module."""

from random import Random

import pytest

from lanternfish.client.download_queue import DownloadQueue
from lanternfish.daemon.page.gateway import _LOCAL_HOST
from lanternfish.library.usage import SAVED_USAGE_KEY, UsageTotals
from lanternfish.runtime import Refused
from tests.daemon.test_player import read
from tests.daemon.test_reading_room import FILES, follow, listed, publish
from tests.open_bugs import open_bug
from tests.store.rig import put


def downloads_counted(owner):
    owner.sim.run(75)
    totals = UsageTotals(owner.client.host.load_saved_value(SAVED_USAGE_KEY))
    return [one["downloads"] for one in totals.describe_all(owner.client.choices).values()]


@open_bug("usage_misses_packed_downloads")
def test_a_packed_download_counts_as_a_whole_one(owner, reader):
    put(owner.folder / "papers", {"census": b"Harbour Street, docker\n" * 100_000})
    reader.do("get", link=publish(owner)[1], to=str(reader.folder))
    assert downloads_counted(owner) == [1]


@open_bug("usage_misses_what_mirrors_fetch")
def test_what_a_mirror_fetches_together_is_counted(owner, reader):
    boxes = [str(put(owner.folder / f"box{n}", {"letter": Random(n).randbytes(20_000)})) for n in range(32)]
    catalogue = owner.do("publish", paths=boxes, title="Harbour", public=True)["link"]
    reader.do("mirror", link=catalogue, to=str(reader.folder / "mirror"), public=True)
    assert all(downloads_counted(owner))


@open_bug("wrapped_lasting_link_gets_another_collection")
def test_a_lasting_link_that_is_broken_in_its_name_leads_to_no_other_collection(owner):
    paths = [str(put(owner.folder / name, {"index": name.encode()})) for name in ("maps", "maps-1890")]
    done = owner.do("publish", paths=paths, title="Harbour")
    link = {one["name"]: one["link"] for one in owner.call("search")["collections"]}["maps-1890"]
    cited = owner.call("cite", link=link, catalogue=done["link"], name="maps-1890")
    assert owner.call("resolve", link=cited.replace("/maps", "/maps\n"))["link"] == link


@open_bug("old_computer_resolves_a_lasting_link_to_the_old_edition")
def test_a_former_publisher_is_told_that_its_held_edition_was_used(owner):
    catalogue, link = publish(owner)
    owner.call("remove", id=owner.client.choices.publications()[0])
    assert owner.call("resolve", link=owner.call("cite", link=link, catalogue=catalogue, name="papers"))[
        "notice"
    ]


@open_bug("update_on_a_full_disk_calls_old_edition_newest", pytest.fail.Exception)
def test_an_update_that_cannot_store_the_newest_edition_fails(owner, reader):
    reader.stream("update_catalogues", links=[catalogue := publish(owner)[0]])
    publish(owner, "letters")
    reader.full = True
    with pytest.raises(Refused):
        reader.stream("update_catalogues", links=[catalogue], patience=20)


@open_bug("gateway_hangs_after_a_correction")
def test_a_gateway_follows_a_correction_within_two_minutes(owner, reader):
    room = follow(reader, publish(owner)[0])
    reader.sim.run(30)
    put(owner.folder / "papers", {"minutes.txt": b"Not carried"})
    corrected = owner.call("show", id=owner.do("publish", keep=True)["id"])["collections"][0]["link"]
    reader.sim.run(120)
    assert listed(reader, room) == [corrected]


@open_bug("gateway_never_serves_what_was_once_shared", Refused)
def test_a_collection_that_was_once_passed_on_can_be_read(owner, reader):
    _, link = publish(owner)
    reader.call("pause", id=reader.do("share", path=str(put(reader.folder / "papers", FILES)))["id"])
    reader.start()
    assert read(reader, link, 0) == FILES["members.txt"]


@open_bug("gateway_refuses_the_routers_local_name")
def test_a_routers_name_for_a_machine_is_a_local_one():
    assert _LOCAL_HOST.fullmatch("box.lan")


@open_bug("background_download_never_gets_a_turn")
def test_a_background_download_gets_a_turn_among_stalled_ones_while_others_come_and_go():
    waiting, turns = set(), 0
    queue = DownloadQueue(
        lambda one, now: one != "background" and one not in waiting,
        precedence=lambda one: (one == "background",),
    )
    for now in range(600):
        newcomers = [f"new at {now}"] * (now % 45 == 0)
        waiting = queue.update_and_list_waiting([*range(70), "background", *newcomers], now)
        turns += "background" not in waiting
    assert turns


@open_bug("publisher_without_udp_waits_in_silence")
def test_a_publisher_that_gets_no_answer_says_why_it_waits(owner):
    publish(owner)
    owner.machine.cut()
    owner.start()
    owner.sim.run(75)
    assert owner.call("summary", id=owner.client.choices.publications()[0])["waiting"]
