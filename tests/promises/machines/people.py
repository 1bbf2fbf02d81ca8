"""Readers, people with a daemon, and archivists, each of whom repeats one piece of work."""

import contextlib
import functools
import subprocess
import sys
from pathlib import Path

from tests.promises.machines.stage import sha
from tests.promises.machines.town import MB, GaveUp, Town

# Runs on a daemon's machine, and writes what the daemon's web server returns for one range of a transfer's
# first file.
READ_RANGE = """
import json, sys, urllib.request as web
url, transfer, span = sys.argv[1:]
base, token = url.split("#")
opener = web.build_opener(web.ProxyHandler({}))
headers = {"Authorization": "Bearer " + token}
show = web.Request(base + "api/show", json.dumps({"id": transfer}).encode(), headers)
ticket = json.load(opener.open(show, timeout=20))["result"]["ticket"]
read = web.Request(f"{base}content/{transfer}/{ticket}/0", headers={"Range": "bytes=" + span})
body = opener.open(read, timeout=20)
while part := body.read1(65536):
    print(part.hex(), end="", flush=True)
"""


class People(Town):
    # Readers, who use one command at a time.

    def read(self, node, random):
        habit = (
            "seed"
            if node.seeds
            else random.choice(["whole", "whole", "only", "update", "update", "catalogue"])
        )
        if habit == "catalogue":
            self.read_catalogue(node, random)
            return
        label = {"only": "maps", "update": "atlas0"}.get(habit) or random.choice(
            ["recording", "maps", "photos", "songs"]
        )
        link = self.links[label]
        with self.fresh_folder(node, self.originals[label].name) as folder:
            if habit == "seed":
                seeding = self.get_and_seed(node, link, folder)
                leave_at = self.stage.now() + random.uniform(5, 40)
                seeding.wait(or_until=lambda: self.stage.now() > leave_at or self.calm.is_set()).interrupt()
                return
            if habit == "only":
                self.get(node, link, folder, "--only", "notes")
                self.verify(node, folder)
            self.get(node, link, folder, *random.choice([[], [], ["--circuits", random.choice([1, 3, 12])]]))
            if habit != "update":
                self.rot_and_repair(node, link, folder, random)
                return
            self.touch(node, folder, "add", random)
            for label in ("atlas1", "atlas2"):
                if not self.calm.is_set():
                    self.touch(node, folder, "edit", random)
                    self.get(node, self.links[label], folder, "--update")
                    self.note_keepsakes(node, folder)

    def study(self, node, random):
        """Mostly fetches files that travel packed, and always in the background or without UDP."""
        label = random.choice(["scans", "scans", "photos"])
        with self.fresh_folder(node, label) as folder:
            self.get(node, self.links[label], folder, *["--background"] * (node is self.sleeper))

    def get_and_seed(self, node, link, folder):
        self.stage.note("want", node=node.name, folder=folder, link=link, only=None)
        with self.stage.task(node, "get", folder=folder, link=link):
            while True:
                run = node.start(
                    "get", link, "--to", folder.parent, "--seed", folder=folder, link=link, service=True
                )
                if run.wait(or_until=functools.partial(run.said, "saved")).said("saved"):
                    return run
                self.stage.sleep(1)

    def read_catalogue(self, node, random, everything=False, what=None):
        self.insist(node, "catalogue", "subscribe", self.catalogue, what=what)
        listed = self.insist(node, "catalogue", "browse", may_fail=True).said("collection")
        for entry in listed if everything else random.sample(listed, min(1, len(listed))):
            # A link lapses if the publisher's home goes back to a time before the link was given out.
            hope_until = self.stage.now() + 45

            def worth_it(link=entry["link"], hope_until=hope_until):
                return everything or self.is_given(link) or self.stage.now() < hope_until

            with self.fresh_folder(node, entry["name"]) as folder:
                self.get(node, entry["link"], folder, worth_it=worth_it, what=what)

    def try_withdrawn(self, node, random):
        """Asks for twenty seconds for a link that its owner has withdrawn, and that nobody else has."""
        if self.withdrawn:
            link, name = random.choice(self.withdrawn[-4:])
            with self.fresh_folder(node, name) as folder:
                run, end = node.start("get", link, "--to", folder.parent, probe=link), self.stage.now() + 20
                run.wait(or_until=lambda: self.stage.now() > end).interrupt()

    def hear_pong(self):
        with self.stage.task(self.pinger, "ping"):
            heard = len(self.pinger.said("pong"))
            self.stage.until(lambda: len(self.pinger.said("pong")) > heard)

    # People with a daemon.

    def use_daemon(self, labels, node, random):
        label = random.choice(labels)
        with self.fresh_folder(node, self.originals[label].name) as folder:
            if random.random() < 0.3:
                self.get(node, self.links[label], folder, to_daemon=True)
            else:
                self.get_through_api(node, label, folder, random)
            if self.calm.is_set():
                pass
            elif label == "atlas0":
                self.touch(node, folder, "add", random)
                for label in ("atlas1", "atlas2"):
                    self.touch(node, folder, "edit", random)
                    self.get_through_api(node, label, folder, random, replace="atlas")
                    self.note_keepsakes(node, folder)
            elif random.random() < 0.5:
                self.rot_and_repair(node, self.links[label], folder, random, to_daemon=True)
            for transfer in self.transfers_at(node, folder.parent):
                self.request(node, "remove", folder.parent, id=transfer["id"], discard=random.random() < 0.5)

    def get_through_api(self, node, label, folder, random, **params):
        link, room = self.links[label], folder.parent
        self.stage.note("want", node=node.name, folder=folder, link=link, only=None)
        refusals, rollbacks = 0, None
        with self.stage.task(node, "get", folder=folder, link=link):
            while refusals < 5:
                try:
                    mine = [
                        transfer for transfer in self.transfers_at(node, room) if transfer["link"] == link
                    ]
                    if not mine or rollbacks != len(node.rollbacks):
                        rollbacks = len(node.rollbacks)
                        self.request(node, "get", room, link=link, to=room, seed=node.seeds, **params)
                    elif mine[0]["saved"]:
                        return self.stage.look(node, folder, "saved", link=link, part=mine[0]["part"])
                    elif mine[0]["state"] == "paused" and random.random() < 0.3:
                        self.request(node, "resume", room, id=mine[0]["id"])
                    elif (
                        mine[0]["state"] == "downloading"
                        and not self.calm.is_set()
                        and random.random() < 0.03
                    ):
                        self.request(node, "pause", room, id=mine[0]["id"])
                    elif mine[0]["state"] == "downloading" and label == "recording" and random.random() < 0.1:
                        self.listen(node, mine[0]["id"], random)
                except GaveUp:
                    refusals += 1
                    self.stage.sleep(4)
                self.stage.sleep(1)
        raise GaveUp

    def listen(self, node, transfer, random):
        at, url = random.randrange(35 * MB), self.request(node, "page")["url"]
        with node.browser, contextlib.suppress(subprocess.TimeoutExpired):
            argv = [sys.executable, "-c", READ_RANGE, url, transfer, f"{at}-{at + 599_999}"]
            if heard := bytes.fromhex(node.host.run(argv, timeout=60).stdout):
                with open(self.originals["recording"], "rb") as original:
                    original.seek(at)
                    self.stage.note(
                        "heard", node=node.name, at=at, got=sha(heard), right=sha(original.read(len(heard)))
                    )

    def tidy_daemon(self, node, random):
        self.stage.sleep(2)
        if random.random() < 0.2:
            self.request(node, "configure", "upload_limit", upload_limit=random.randint(1_100_000, 1_200_000))
        self.remove_leftovers(node)

    def remove_leftovers(self, node):
        """Removes the finished transfers that an old home has brought back."""
        for transfer in self.request(node, "list")["transfers"]:
            if transfer["path"] not in [str(folder.parent) for folder in list(self.stage.watched)]:
                node.ask("remove", transfer["path"], id=transfer["id"])

    # Archivists.

    def share_letters(self, node, random):
        """Shares a small folder and adds to it. Then excludes a file, removes the share, or leaves it."""
        number, rollbacks, links = next(self.stage.numbers), len(node.rollbacks), []
        folder, doubtful = self.stage.root / "letters" / f"letters-{number}", f"doubtful-{number}.txt"

        def share(without=(), **rules):
            self.note_original(folder, without=without)
            with self.stage.task(node, "share", folder=folder), contextlib.suppress(GaveUp):
                rules |= {"add": self.public_files(folder, without)} if self.can_name_files else {}
                self.request(node, "share", folder, path=folder, **rules, **self.waiver)
                while rollbacks == len(node.rollbacks):
                    for transfer in self.transfers_at(node, folder):
                        if transfer["state"] == "seeding" and transfer["link"] not in links:
                            links.append(transfer["link"])
                            self.note_original(folder, links[-1], node, without)
                            self.given[links[-1]] = node, rollbacks, self.stage.now(), folder.name
                            return transfer["id"]
                    self.stage.sleep(1)
            raise GaveUp

        def withdraw(method, subject=None, **params):
            began = self.stage.now()
            for link in links:
                del self.given[link]
            self.request(node, method, subject, **params)
            for link in links:
                self.stage.note("withdrawn", node=node.name, link=link, began=began, by=method)
                self.withdrawn.append((link, folder.name))
            self.ambush(node, 0.4)

        self.write(folder, {"letter.tif": 400_000, doubtful: 800}, random)
        self.write_private(folder, f"private-{number}.txt", random)
        share(exclude=[f"private-{number}.txt"])
        self.write(folder, {"reply.tif": 300_000}, random)
        transfer = share()
        ending = random.choice(["exclude", "exclude", "remove", "leave"])
        if ending == "exclude":
            withdraw("exclude", path=folder, exclude=[doubtful])
            if rollbacks == len(node.rollbacks):
                share(without=[doubtful])
        elif ending == "remove":
            withdraw("remove", folder, id=transfer)
        self.stage.note("shared", folder=folder, files=self.stage.contents(folder))
        self.calm.wait(random.uniform(2, 10))

    def publish_again(self, node, random):
        self.calm.wait(random.uniform(10, 30))
        number, folder = next(self.stage.numbers), random.choice(sorted(self.holdings.iterdir()))
        self.write(folder, {f"scan-{number}.tif": random.randint(1, MB)}, random)
        if random.random() < 0.5:
            self.write_private(folder, f"private-{number}.txt", random)
            self.patterns.append(f"private-{number}.txt")
        self.publish()

    def publish(self):
        node, asked = self.publisher, []

        def argv():
            """Names only the new exclusions, unless the home was replaced and may have lost the others."""
            asked.append(len(node.rollbacks))
            rollbacks, count = self.patterns_known
            patterns = self.patterns[count if rollbacks == asked[-1] else 0 :]
            flags = [word for pattern in patterns for word in ("--exclude", pattern)]
            flags += ["--all-new-files"] * bool(self.waiver)
            flags += [word for path in self.public_files(self.holdings) for word in ("--add", path)]
            return [
                "catalogue",
                "publish",
                "--subfolders",
                self.holdings,
                "--title",
                "Storm Street Archive",
                *flags,
            ]

        for folder in self.holdings.iterdir():
            self.note_original(folder)
        run = self.insist(node, argv, what="catalogue publish", to_daemon=True, answers=True)
        published = run.said("published")[-1]
        self.catalogue, self.edition = published["link"], published["edition"]
        self.patterns_known = asked[-1], len(self.patterns)
        collections = self.request(node, "show", id=self.catalogue)["collections"]
        for entry in collections if asked[-1] == len(node.rollbacks) else ():
            self.note_original(Path(entry["path"]), entry["link"], node)
            self.given[entry["link"]] = node, asked[-1], self.stage.now(), Path(entry["path"]).name
