"""Scenes of an archivist's work: catalogues, mirrors, `verify` and bags."""

import contextlib
import hashlib
import json
import os
import shutil
import time
from pathlib import Path
from random import Random

from tests.promises.everyday.daemons import fetch
from tests.promises.everyday.rig import Command, Files, Rig, make, read, rot, unsound

SCANS = {"1.tif": 300_000, "2.tif": 300_000, "100%.txt": 500, "notes/index.txt": 2000}
DAMAGES = "rot", "truncate", "delete", "swap", "rename"
EDITS = "truncate", "delete", "rename"  # These may be a person's doing, so undoing them needs consent.


def damage(folder: Path, how: str, random: Random) -> None:
    victim = folder / random.choice(list(SCANS))
    if how == "rot":
        rot(victim, random)
    elif how == "truncate":
        os.truncate(victim, random.randrange(victim.stat().st_size))
    elif how == "delete":
        victim.unlink()
    else:
        # Two files of one size change places. In a swap each name keeps its date, as it does after rot.
        before = {name: (folder / name).stat() for name in ("1.tif", "2.tif")}
        for old, new in ("1.tif", "x"), ("2.tif", "1.tif"), ("x", "2.tif"):
            (folder / old).rename(folder / new)
        for name, stat in before.items() if how == "swap" else ():
            os.utime(folder / name, ns=(stat.st_atime_ns, stat.st_mtime_ns))


def verify(rig: Rig, home: str, path: Path, folder: Path, original: Files, after: str) -> None:
    """`path` is what the user names, and `folder` is the collection, which may lie inside it."""
    status = rig.run(home, "verify", path, "--no-repair").returncode
    rig.record.add(home, "verdict", status=status, unsound=unsound(folder, original), after=after)


def bag(rig: Rig, home: str, folder: Path, original: Files, after: str) -> None:
    target = rig.root / home / f"{next(rig.serial)}.bag"
    status = rig.run(home, "bag", folder, "--to", target).returncode
    rig.record.add(
        home, "verdict", status=status, unsound=unsound(folder, original), after=f"{after}, in `bag`"
    )
    if status == 0 or target.exists():
        rig.claim(home, "bagged", target / "data", original, after)


def curator_repairs(rig: Rig, home: str, random: Random, uri: str, scans: Files) -> None:
    folder = rig.root / home / "out" / "scans"
    fetch(rig, home, uri).expect("saved")
    verify(rig, home, folder, folder, scans, "nothing")
    bag(rig, home, folder, scans, "nothing")
    for how in random.sample(DAMAGES, len(DAMAGES)):
        damage(folder, how, random)
        rig.record.add(home, "harmed", harm="damage")
        damaged = read(folder)
        replaced = {path: content for path, content in damaged.items() if content != scans[path]}
        verify(rig, home, folder, folder, scans, how)
        bag(rig, home, folder, scans, how)
        consent = []
        if how in EDITS:
            plan = rig.run(home, "verify", folder, "--only", "*").stdout
            rig.record.add(home, "sought", edit=f"the unconfirmed {how}", found=read(folder) == damaged)
            consent = ["--only", "*", "--confirm", plan.split()[-1]]
        repair = Command(rig, home, "verify", folder, *consent, lasting=False)
        time.sleep(random.uniform(0.5, 4))
        with repair.killed():
            rig.look(home, folder, scans, replaced.values())
        rig.expect(home, f"a repair after {how}", lambda it=repair: it.process.poll() == 0, repair)
        rig.claim(home, "repaired", folder, scans, how)
        kept = read(folder.parent)
        for path, content in replaced.items():
            found = [name for name in kept if kept[name] == content and not name.startswith("scans/")]
            rig.record.add(home, "sought", edit=f"{path} as it was after {how}", found=found)


def curator_loses_records(rig: Rig, home: str, random: Random, uri: str, scans: Files) -> None:
    """Each record beside a damaged download is itself harmed in turn, whatever it is called."""
    out = rig.root / home / "out"
    fetch(rig, home, uri).expect("saved")
    damage(out / "scans", "rot", random)
    for path, content in sorted(read(out / ".lanternfish").items()):
        record = out / ".lanternfish" / path
        for how in ("rot", "emptying", "loss") if content else ():
            # A new home each time, so that one check cannot leave a baseline for the next.
            checker = f"{home}-{how}-{record.name[:12]}"
            if how == "rot":
                rot(record, random)
            else:
                record.write_bytes(b"") if how == "emptying" else record.unlink()
            rig.record.add(home, "harmed", harm="record")
            verify(rig, checker, out / "scans", out / "scans", scans, f"the {how} of `{record.name}`")
            record.write_bytes(content)


def author_accepts_edits(rig: Rig, home: str, random: Random) -> None:
    """The files have one date, as from a zip. A friend has the old edition, which could undo the edits."""
    folder, friends = rig.root / home / "proofs", rig.root / f"{home}-friend" / "proofs"
    make(folder, SCANS, random)
    for path in SCANS:
        os.utime(folder / path, (1_700_000_000, 1_700_000_000))
    shutil.copytree(folder, friends)

    def share(who: str, path: Path) -> Command:
        seeder, uri = rig.share(who, path)
        digest = hashlib.sha256(repr(sorted(read(path).items())).encode()).hexdigest()
        rig.record.add(who, "linked", name=path.name, link=uri, digest=digest)
        return seeder

    share(f"{home}-friend", friends)
    share(home, folder).kill()
    verify(rig, home, folder, folder, read(folder), "nothing")
    for how in "swap", "truncate":
        damage(folder, how, random)
        rig.record.add(home, "harmed", harm="edit")
        wanted = read(folder)
        share(home, folder).kill()
        rig.run(home, "verify", folder, "--accept", "--patience=1m")
        rig.record.add(home, "sought", edit=f"the accepted {how}", found=read(folder) == wanted)
        verify(rig, home, folder, folder, read(folder), f"accepting a {how}")


def mirror_follows_a_catalogue(rig: Rig, home: str, random: Random) -> None:
    """It is killed as it fetches, takes a second edition, and then serves alone. A stale mirror stays up."""
    author, directory_client, stale = (f"{home}-{who}" for who in ("publisher", "follower", "stale"))
    holdings, to = rig.root / author / "holdings", rig.root / home / "mirror"
    listed = {"maps": make(holdings / "maps", SCANS | {"atlas.tif": 2_500_000}, random)}

    def publish() -> tuple[Command, dict]:
        paths = [holdings / name for name in listed]
        publisher = Command(rig, author, "catalogue", "publish", *paths, "--title=Harbour", "--public")
        return publisher, publisher.expect("published")

    def mirrored(edition: int) -> None:
        def told() -> bool:
            return any(event["edition"] == edition for event in mirror.said("mirrored"))

        rig.expect(home, f"an edition of {len(listed)} is mirrored", told, mirror)
        for name, files in listed.items():
            rig.claim(home, "mirrored", next(to.glob(f"*/{name}"), to / name), files)

    def follow(*argv: str, older_on_offer: bool = False) -> list[dict]:
        rig.run(directory_client, "catalogue", *argv)
        events = [
            *map(json.loads, rig.run(directory_client, "catalogue", "browse", "--json").stdout.splitlines())
        ]
        rig.record.add(
            directory_client, "edition", edition=events[0]["edition"], older_on_offer=older_on_offer
        )
        return events[1:]

    publisher, first = publish()
    mirror = Command(rig, home, "catalogue", "mirror", first["link"], "--to", to, "--download-limit=3Mbit")
    behind = Command(rig, stale, "catalogue", "mirror", first["link"], "--to", rig.root / stale / "mirror")
    follow("subscribe", first["link"])
    behind.expect("mirrored")
    with behind.killed():
        with mirror.killed():
            time.sleep(random.uniform(0, 2))
        mirrored(first["edition"])
        publisher.kill()
        listed["songs"] = make(holdings / "songs", {"one.wav": 1_500_000, "words.txt": 700}, random)
        publisher, second = publish()
        with mirror.killed():
            rot(next(to.glob("*/maps")) / "1.tif", random)
            rig.record.add(home, "harmed", harm="damage")
            verify(rig, home, to, next(to.glob("*/maps")), listed["maps"], "rot inside a mirror's folder")
        time.sleep(random.uniform(1, 6))
        with mirror.killed():
            pass
        mirrored(second["edition"])
        rig.expect(directory_client, "the second edition arrives", lambda: len(follow("update")) == 2, mirror)
        publisher.kill()
        for item in follow("list"):
            fetch(rig, directory_client, item["link"]).expect("saved", "from a mirror")
            rig.claim(
                directory_client,
                "saved",
                rig.root / directory_client / "out" / item["name"],
                listed[item["name"]],
            )
        mirror.kill()
    behind.expect("mirrored")
    follow("update", "--patience=20s", older_on_offer=True)


def reader_meets_only_a_stale_mirror(rig: Rig, relays: list[Command], random: Random) -> None:
    """It needs a network of its own, because it restarts every relay."""

    def publish(name: str) -> tuple[Command, dict]:
        make(folder := rig.root / "holdings" / name, SCANS, random)
        flags = "--title=Harbour", "--public", "--yes"  # The folder takes the place of the earlier one.
        publisher = Command(rig, "publisher", "catalogue", "publish", folder, *flags)
        return publisher, publisher.expect("published")

    def edition_after(home: str, *argv: str) -> int:
        rig.run(home, "catalogue", *argv)
        return json.loads(rig.run(home, "catalogue", "browse", "--json").stdout.splitlines()[0])["edition"]

    publisher, first = publish("maps")
    stale = Command(rig, "stale", "catalogue", "mirror", first["link"], "--to", rig.root / "stale" / "mirror")
    stale.expect("mirrored")
    with contextlib.ExitStack() as away:
        away.enter_context(stale.killed())
        publisher.kill()
        publisher, second = publish("songs")
        edition = edition_after("reader", "subscribe", first["link"])
        assert edition == second["edition"]
        rig.record.add("reader", "edition", edition=edition, older_on_offer=False)
        publisher.kill()
        for relay in relays:
            away.enter_context(relay.killed())
    stale.expect("mirrored")
    assert edition_after("newcomer", "subscribe", first["link"]) == first["edition"]
    rig.record.add("reader", "edition", edition=edition_after("reader", "update"), older_on_offer=True)
