"""Makes five people's homes with an earlier release, kills their daemons, and packs up what is left.

    python -m tests.upgrade.make_homes PATH/TO/OLD/lanternfish NETWORK_FILE tests/upgrade/NAME.tar.xz

The network must be running; `make playground` starts one. A home names files by their absolute paths and by
hashes of those paths, so the archive is made in `ROOT` and is usable only there.
"""

import contextlib
import json
import os
import shutil
import sys
import tarfile
from pathlib import Path

from lab.rigs.daemon import answering
from lanternfish.runtime import Refused
from tests.defects.rig import User

ROOT = Path("/tmp/lanternfish-upgrade")
PRIVATE = "informants.csv"
DATE = 1_700_000_000  # in whole seconds, which an archive keeps exactly


class Owner(User):
    """Says yes to every question about files."""

    def ask(self, *argv):
        def attempt(code):
            done = self.run(*argv, "--json", *(["--confirm", code] if code else []))
            if done.returncode:
                raise Refused(done.stderr)
            return json.loads(done.stdout.splitlines()[-1]) if done.stdout else None

        return answering(attempt)

    def api(self, method, **params):
        def attempt(code):
            if "result" not in (reply := self.call(method, **params, **({"confirm": code} if code else {}))):
                raise Refused(reply["error"])
            return reply["result"]

        return answering(attempt)


def write(user, name, *paths):
    root = user.write(name, {path: f"{name}/{path}\n".encode() * 100 for path in paths})
    for path in paths:
        os.utime(root / path, (DATE, DATE))
    return root


def share_alone(user, *arguments):
    running = user.start("share", *arguments)
    link = running.wait_for("sharing")["link"]
    running.terminate()
    return link


def record(archivist, reader, keeper):
    """Returns the links that were given out."""
    links = {}
    letters = write(archivist, "letters", "1901.txt", PRIVATE)
    links["letters, earlier"] = share_alone(archivist, letters, "--exclude", PRIVATE)
    links["letters"] = share_alone(
        archivist, write(archivist, "letters", "1902.txt"), "--add", letters / "1902.txt"
    )

    for user in archivist, reader, keeper:
        user.daemon()
    voices = write(archivist, "voices", "tape1.wav", PRIVATE)
    links["voices, earlier"] = archivist.ask("share", voices, "--exclude", PRIVATE, "--all-new-files")["link"]
    links["voices"] = archivist.ask("share", write(archivist, "voices", "tape2.wav"), "--all-new-files")[
        "link"
    ]
    maps = write(archivist, "maps", "harbour.tif", "drafts/quay.tif")
    photos = write(archivist, "photos", "pier.jpg", "boats.jpg")
    archivist.api(
        "publish",
        paths=[str(maps), str(photos)],
        title="Harbour",
        publisher="The Harbour Trust",
        descriptions={str(maps): "Street maps"},
        all_new_files=True,
        choices={str(maps): {"exclude": ["drafts"]}},
    )
    links["catalogue"] = archivist.settled("Harbour")["link"]
    for collection in archivist.api("show", id="Harbour")["collections"]:
        links[Path(collection["path"]).name] = collection["link"]
    archivist.ask("verify", voices, "--every", "30d")

    reader.ask("catalogue", "subscribe", links["catalogue"])
    reader.ask("get", links["voices"], "--to", reader.folder / "room", "--only", "tape2.wav")
    choosing = reader.api("get", link=links["photos"], to=str(reader.folder / "room"), files=[])
    reader.transfer(id=choosing["id"], state="choosing")
    reader.api("pause", id=choosing["id"])

    keeper.ask("catalogue", "mirror", links["catalogue"], "--to", keeper.folder / "mirror", "--disk", "50MB")
    keeper.wait_for(
        lambda: len([*keeper.folder.glob("mirror/*/maps"), *keeper.folder.glob("mirror/*/photos")]) == 2
    )
    leave_work_unfinished(archivist, reader, links)
    leave_histories(archivist, reader, links)
    return links


def leave_work_unfinished(archivist, reader, links):
    """Adds what only the homes of 3331745e and later have."""
    archivist.ask("verify", archivist.folder / "maps", "--repair", "--every", "7d")

    # Nobody serves `letters`, so all three requests go on waiting.
    for terms in {"only": ["1901.txt"]}, {"only": ["1902*"], "seed": True}, {"only": ["mistyped"]}:
        reader.api("get", link=links["letters"], to=str(reader.folder / "room"), **terms)

    # `backup` is the archivist's home from before an exclusion and a removal.
    diaries = write(archivist, "diaries", "1950.txt", "1951.txt")
    links["diaries, earlier"] = archivist.ask("share", diaries, "--all-new-files")["link"]
    links["minutes"] = archivist.ask("share", write(archivist, "minutes", "may.txt"), "--all-new-files")[
        "link"
    ]
    shutil.copytree(archivist.home, archivist.folder / "backup", ignore=shutil.ignore_patterns("run"))
    links["diaries"] = archivist.ask("share", diaries, "--exclude", "1951.txt", "--all-new-files")["link"]
    archivist.ask("remove", "minutes")


def leave_histories(archivist, reader, links):
    """Adds what only the homes of a58953ad and later have."""

    def share(label, *, unattended):
        folder = archivist.folder / label.partition(",")[0]
        id = archivist.api("share", path=str(folder), all_new_files=True, unattended=unattended)["id"]
        archivist.wait_for(lambda: archivist.settled(id)["link"] not in (None, *links.values()))
        links[label] = archivist.settled(id)["link"]

    def edit(path, content):
        (archivist.folder / path).write_bytes(content)
        os.utime(archivist.folder / path, (DATE + 86_400, DATE + 86_400))

    for name in "ledgers", "scans", "unchecked":
        write(archivist, name, "a.txt", "b.txt", "c.txt")
        share(f"{name}, first", unattended=False)
    for name in "ledgers", "scans":
        archivist.ask("verify", archivist.folder / name)

    # A person redacts one file and removes another. Then a script adds one.
    edit("ledgers/a.txt", b"redacted\n")
    (archivist.folder / "ledgers/b.txt").unlink()
    share("ledgers, edited", unattended=False)
    write(archivist, "ledgers", "d.txt")
    share("ledgers", unattended=True)

    # A script adds a file, and later publishes the truncation of one file and the loss of that one.
    for name in "scans", "unchecked":
        write(archivist, name, "d.txt")
        share(f"{name}, whole", unattended=True)
        edit(f"{name}/a.txt", b"")
        (archivist.folder / name / "d.txt").unlink()
        share(name, unattended=True)

    reader.ask("get", links["ledgers"], "--to", reader.folder / "room")


def leave_moves(curator, follower, links):
    """Adds two homes that only fc2e646a and later have: a second catalogue, and a follower who seeds."""
    folder = curator.folder

    def publish(**terms):
        request = {"all_new_files": True, "unattended": False, "title": "Estate"} | terms
        id = curator.api("publish", **request)["id"]
        links["estate's catalogue"] = curator.settled(id)["link"]
        return {Path(one["path"]).name: one["link"] for one in curator.api("show", id=id)["collections"]}

    def put_on(disk, name):
        if (folder / name).is_symlink():
            shutil.copytree(folder / name, folder / disk / name)
            (folder / name).unlink()
        (folder / name).symlink_to(folder / disk / name)

    for user in curator, follower:
        user.daemon()
    for name in "deeds", "tapes":
        write(curator, f"disk1/{name}", "a.txt", "b.txt", "c.txt", PRIVATE)
        put_on("disk1", name)
    for name in "box1", "box2", "box3", "private":
        write(curator, f"boxes/{name}", "a.txt", "b.txt", "c.txt")
    boxes = {"paths": [str(folder / "deeds")], "subfolders": [str(folder / "boxes")]}
    left_out = [str(folder / "boxes/private")]
    links["tapes"] = curator.ask("share", folder / "tapes", "--exclude", PRIVATE)["link"]
    links["box2"] = publish(
        **boxes,
        without=left_out,
        descriptions={str(folder / f"boxes/box{n}"): {"title": f"Box {n}", "rights": "CC0"} for n in (1, 2)},
        choices={str(folder / "deeds"): {"exclude": [PRIVATE]}},
    )["box2"]
    for name in "deeds", "tapes", "boxes/box1", "boxes/box2":
        curator.ask("verify", folder / name)

    # One edit is accepted by publishing it, and one by a check. One box is renamed, and one taken down.
    for name in "deeds/a.txt", "tapes/a.txt":
        (folder / name).write_bytes(b"corrected\n")
        os.utime(folder / name, (DATE + 86_400, DATE + 86_400))
    curator.ask("verify", folder / "tapes", "--accept")
    (folder / "boxes/box2").rename(folder / "boxes/crate")
    left_out.append(str(folder / "boxes/box3"))
    moved = [[str(folder / "boxes/box2"), str(folder / "boxes/crate")]]
    publish(**boxes, without=left_out, allow_editions=[links["box2"]], moved=moved)

    for name in "deeds", "tapes":
        put_on("disk2", name)
    links |= publish(**boxes, without=left_out)
    links["tapes, moved"] = curator.ask("share", folder / "tapes", "--all-new-files")["link"]
    curator.ask("verify", folder / "deeds", "--every", "30d")
    curator.wait_for(lambda: curator.api("summary", id="tapes")["state"] == "seeding")

    follower.ask("catalogue", "subscribe", links["estate's catalogue"])
    id = follower.api("get", link=links["box1"], to=str(follower.folder / "room"), seed=True)["id"]
    follower.transfer(id=id, state="seeding", saved=bool)


def main(command, network_file, archive):
    def keep(entry):
        entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
        # The reserve is random bytes, which the daemon writes again at each start.
        return None if Path(entry.name).name.startswith(("events-", "library.reserve")) else entry

    ROOT.mkdir(0o700)
    try:
        with contextlib.ExitStack() as running:
            names = "archivist", "reader", "keeper", "curator", "follower"
            users = [running.enter_context(Owner(ROOT / name, network_file)) for name in names]
            for user in users:
                user.command = [command]
                del user.environment["PYTHONPATH"]
            links = record(*users[:3])
            leave_moves(*users[3:], links)
        (ROOT / "links.json").write_text(json.dumps(links, indent=1))
        with tarfile.open(archive, "w:xz") as tar:
            for path in sorted(ROOT.iterdir()):
                tar.add(path, path.name, filter=keep)
    finally:
        shutil.rmtree(ROOT)


if __name__ == "__main__":
    main(*sys.argv[1:])
