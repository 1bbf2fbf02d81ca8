"""People choose which of their downloads go first, and which nobody is waiting for."""

from random import Random

import pytest

from lanternfish.runtime import Refused
from tests.client.test_reconciling import VOICES, voices  # noqa: F401
from tests.client.test_saved_downloads import folder, get  # noqa: F401
from tests.store.rig import contents, put

# ruff: noqa: F811


def giving_way(reader):
    """Returns the ids of the running downloads that the swarm treats as being in the background."""
    reader.sim.run(1)
    running = (each for each in reader.client.user_node._downloads if not each.closed)
    return {each.labels["task"] for each in running if each.gives_way(reader.sim.now)}


def test_a_background_download_stays_one_across_a_restart_and_finishes(owner, reader, get, folder):
    owner.kill()
    id = reader.call("get", background=True, **get)["id"]
    reader.start()
    assert reader.call("summary", id=id)["background"] and giving_way(reader) == {id}
    owner.start()
    reader.follow(id)
    assert contents(folder) == VOICES


def test_switching_does_not_restart_a_download(owner, reader, get):
    owner.kill()
    first = reader.call("get", background=True, **get)
    again = reader.call("get", **get)
    assert again["round"] == first["round"] and not again["background"] and not giving_way(reader)
    assert reader.call("prioritise", id=first["id"], background=True)["round"] == first["round"]
    assert giving_way(reader) == {first["id"]}
    assert reader.call("get", files=[], **get)["background"], "looking at its files changes nothing"


def test_others_give_way_to_the_first_download_only_while_it_moves(owner, reader):
    reader.call("configure", download_limit=20_000)
    ids = []
    for name in "abc":
        put(owner.folder / name, {"tape": Random(name).randbytes(1_000_000)})
        link = owner.do("share", path=str(owner.folder / name))["link"]
        ids.append(reader.call("get", link=link, to=str(reader.folder / "room"))["id"])
    a, b, c = ids
    assert not giving_way(reader)
    reader.call("prioritise", id=a, place="last")
    assert giving_way(reader) == {a}
    reader.call("prioritise", id=c, place="first")
    reader.start()
    assert [each["id"] for each in reader.call("list")["transfers"]] == [c, b, a]
    assert giving_way(reader) == {a, b}
    reader.call("pause", id=c)
    assert giving_way(reader) == {a}


def test_only_a_download_has_a_priority_and_a_change_must_name_one(owner, reader, get):
    with pytest.raises(Refused, match="Only a download"):
        owner.call("prioritise", id=get["link"], place="first")
    with pytest.raises(Refused, match="first or last"):
        reader.call("prioritise", id=reader.call("get", **get)["id"])


def test_the_first_download_gets_most_of_a_limit_and_the_other_all_of_it_afterwards(owner, reader):
    def rates():
        reader.sim.run(20)
        before = [reader.call("summary", id=id)["verified_bytes"] for id in ids]
        reader.sim.run(seconds := 5e6 / limit)
        after = [reader.call("summary", id=id)["verified_bytes"] for id in ids]
        return [(now - then) / seconds / limit for then, now in zip(before, after, strict=True)]

    reader.call("configure", download_limit=(limit := 250_000))
    ids = []
    for name in "ab":
        put(owner.folder / name, {"tape": Random(name).randbytes(15_000_000)})
        link = owner.do("share", path=str(owner.folder / name))["link"]
        ids.append(reader.call("get", link=link, to=str(reader.folder / "room"))["id"])
    reader.call("prioritise", id=ids[0], place="first")
    first, other = rates()
    assert first > 0.7 and first + other < 1.15
    reader.call("pause", id=ids[0])
    assert rates()[1] > 0.8
