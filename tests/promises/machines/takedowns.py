"""An archive takes collections down, while its mirrors, a gateway and a reader who seeds come and go.

In each round, a new collection spreads to all of them. Most then fall away, and the publisher takes the
collection down. Once the others have followed, readers ask for its link, and go on asking while the absent
ones return. The publisher may meanwhile lose power, or come back with a home from before the takedown.
"""

import functools
import io
import itertools
import sys
from pathlib import Path

from PIL import Image

from tests.promises.machines.faults import FAULTS
from tests.promises.machines.record import FINISH_WITHIN_S
from tests.promises.machines.stage import Node
from tests.promises.machines.town import MB
from tests.promises.machines.village import CRASHES, Village

ROUTES = "--exclude", "--without", "--end-edition", "exclude"  # The last is the API's, as in the page.
DOUBTFUL = "doubtful.png"
ABSENCES = *CRASHES, "old home", "empty home"
ABSENT_S, PROBED_AFTER_RETURN_S = (40, 55), 25
OUTAGE_IS_NOTICED_S = 20  # Until then, a gateway that has lost its line still serves visitors beside it.

# Runs on the gateway's machine, and prints the status of a request for a collection's first file.
VISIT = """
import sys, urllib.request as web
try:
    answer = web.build_opener(web.ProxyHandler({})).open(sys.argv[1], timeout=40)
    answer.read()
    print(answer.status)
except web.HTTPError as refusal:
    print(refusal.code)
"""


def picture(random):
    Image.frombytes("L", (300, 300), random.randbytes(300 * 300)).save(file := io.BytesIO(), "PNG")
    return file.getvalue()


class Takedowns(Village):
    checks = "withdrawn_is_not_served", "takedowns_end_running_downloads", "gateway_obeys_takedowns"
    checks += "announced_takedowns_are_found", "takedowns_are_followed"
    weather = (*Village.weather, ("mirror", 40, FAULTS), ("publisher", 100, CRASHES), ("fan", 80, CRASHES))

    def settle(self):
        stage = self.stage
        # Previews are made only on a roomy disk.
        self.publisher = Node(stage, "publisher", "publisher", 20, disk_bytes=4000 * MB, seeds=True)
        for n in range(4):
            Node(stage, f"mirror{n}", "mirror", 20, seeds=True, downloads=True)
        self.fan = Node(stage, "fan", "fan", 10, seeds=True, downloads=True)
        for n in range(2):
            Node(stage, f"reader{n}", "reader", 10, downloads=True)
        self.gateway, self.straggler, self.newcomer, *self.probers = (
            Node(stage, name, "visitor", 10, downloads=True)
            for name in ("gateway", "straggler", "newcomer", "prober0", "prober1", "prober2", "prober3")
        )

    def prepare(self):
        self.almanac = self.stage.root / "holdings" / "almanac"
        self.write(self.almanac, {"tape.wav": 5 * MB}, self.random)
        self.routes = itertools.islice(itertools.cycle(ROUTES), self.seed % len(ROUTES), None)
        for node in self.publisher, self.fan:
            node.serve("daemon")
        self.gateway.serve("gateway", "--listen", "127.0.0.1:7480")
        self.links["almanac"] = self.list_in_edition(self.almanac)
        for n, node in enumerate(self.cast("mirror")):
            flags = "--to", node.disk / "mirror", *["--public"] * (n % 2)
            node.serve("catalogue", "mirror", self.catalogue, *flags)
        for node in self.fan, self.gateway:
            self.insist(node, "catalogue", "subscribe", self.catalogue, to_daemon=True)
        self.stage.until(lambda: all(node.said("mirrored") for node in self.cast("mirror")))

    def habits(self):
        reading = [(self.read_slowly, node) for node in self.cast("reader")]
        return [*reading, (self.play_round, self.publisher)]

    def read_slowly(self, node, random):
        self.download(["almanac"], node, random, "--download-limit", "3Mbit")

    def list_in_edition(self, folder, *flags):
        """Publishes the folder beside the one that is always listed, and returns its link."""
        node, paths = self.publisher, dict.fromkeys([self.almanac, folder])
        names = [word for path in self.public_files(folder) for word in ("--add", path)]
        self.note_original(folder)
        argv = "catalogue", "publish", *paths, "--title", "Storm Street Archive", "--yes", *names, *flags
        published = self.insist(node, *argv, to_daemon=True, answers=True).said("published")[-1]
        self.catalogue, self.edition = published["link"], published["edition"]
        listed = self.request(node, "show", id=self.catalogue)["collections"]
        [link] = [one["link"] for one in listed if Path(one["path"]) == folder]
        self.note_original(folder, link, node)
        return link

    def play_round(self, publisher, random):
        stage, route = self.stage, next(self.routes)
        folder = self.almanac.with_name(f"case-{next(stage.numbers)}")
        self.write(folder, {DOUBTFUL: picture(random), "tape.wav": 4 * MB}, random)
        link = self.list_in_edition(folder, "--set", folder / DOUBTFUL, "title", "A doubtful picture")
        self.spread(link, folder.name)
        previews = self.fetch_previews(link)
        if route == "--end-edition":  # An edition that only adds leaves the earlier link allowed.
            self.write(folder, {"more.txt": 800}, random)
            self.spread(self.list_in_edition(folder), None)
        with publisher.under_fault["processes"]:
            publisher.backups.clear()
            self.back_up_running(publisher)

        with self.fresh_folder(self.straggler, folder.name) as room:
            flags = "--to", room.parent, "--download-limit", "0.2Mbit"
            slow = self.straggler.start("get", link, *flags, may_fail=True)
            with stage.task(self.straggler, "link is served", link=link):
                stage.until(lambda: any(event["verified_bytes"] for event in slow.said("progress")))
            kinds = {node: random.choice(ABSENCES) for node in self.cast("mirror")[1:]}
            kinds[self.gateway] = random.choice(CRASHES)
            away = {
                node: self.inflict(kinds[node], node, random.uniform(*ABSENT_S), random) for node in kinds
            }
            noticed_at = stage.now() + OUTAGE_IS_NOTICED_S
            self.take_down(route, folder, link, random)
            self.await_followers(link, away)
            stage.sleep(max(0, noticed_at - stage.now()))
            stage.note("withdrawn", node=publisher.name, link=link, by=route, straggler=slow.number)
            self.withdrawn.append((link, folder.name))
            asked = [
                self.withdrawn[-1],
                self.withdrawn[-1],
                random.choice(self.withdrawn[-3:-1] or self.withdrawn),
            ]
            if route != "--end-edition":  # The later edition still has the picture.
                stage.note("withdrawn", node=publisher.name, link=previews, by=route)
                asked.append((previews, "previews"))
            relapse = self.inflict(random.choice(["power cut", "old home", "old home"]), publisher, 5, random)
            self.probe(asked, [*away.values(), relapse])
            slow.interrupt()

    def spread(self, link, name):
        """Waits until the mirrors have the edition. With a name, the fan and the gateway fetch it too."""

        def mirror(node):
            with self.stage.task(node, "mirror follows"):
                self.stage.until(lambda: any(one["edition"] == self.edition for one in node.said("mirrored")))

        def seed():
            self.insist(self.fan, "catalogue", "subscribe", self.catalogue, to_daemon=True)
            self.get(self.fan, link, self.fan.disk / f"room-{name}" / name, "--seed", to_daemon=True)

        def view():
            with self.stage.task(self.gateway, "visit"):
                while self.visit(link) != 200:
                    self.stage.sleep(2)

        jobs = [functools.partial(mirror, node) for node in self.cast("mirror")]
        self.within(self.seconds + FINISH_WITHIN_S + 5, *jobs, *[seed, view] * bool(name))

    def fetch_previews(self, link):
        """Returns the link of a collection's previews, once a reader has got them by it."""
        listed = self.insist(self.fan, "catalogue", "browse", to_daemon=True).said("collection")
        [previews] = [one["previews"]["companion"] for one in listed if one["link"] == link]
        room = self.newcomer.disk / f"room{next(self.stage.numbers)}"
        self.insist(self.newcomer, "get", previews, "--to", room, looked_at_later=True)
        return previews

    def visit(self, link):
        url = f"http://127.0.0.1:7480/content/{link}/0"
        return int(self.gateway.host.run([sys.executable, "-c", VISIT, url]).stdout or 0)

    def take_down(self, route, folder, link, random):
        node = self.publisher
        if route == "--exclude":  # The rest of the collection is listed again, under a new link.
            self.note_original(folder, without=[DOUBTFUL])
        if route == "exclude":
            self.request(node, "exclude", path=folder, exclude=[DOUBTFUL])
        else:
            what = {"--exclude": folder / DOUBTFUL, "--without": folder, "--end-edition": link}[route]
            self.insist(node, "catalogue", "publish", "--keep", route, what, to_daemon=True, may_fail=True)
        if random.random() < 0.5:
            self.fault("power cut", node, 1, random)
        with self.stage.task(node, "announce takedown"):
            while (takedown := self.request(node, "takedown", patience=5)) and not takedown["announced"]:
                self.stage.sleep(0.5)
        self.stage.thread(self.look_for_listing, link)

    def look_for_listing(self, link):
        if not self.insist(self.newcomer, "catalogue", "subscribe", self.catalogue, may_fail=True).status:
            listed = self.insist(self.newcomer, "catalogue", "browse").said("collection")
            self.stage.note("sought", node="newcomer", link=link, listed=[one["link"] for one in listed])

    def await_followers(self, link, away):
        """Returns once each holder has an edition that no longer allows the link, or is still away."""
        followed, last_allowing = set(), self.edition

        def has_followed(node):
            if node is self.fan:
                self.insist(node, "catalogue", "update", to_daemon=True, may_fail=True)
                transfers = self.request(node, "list")["transfers"]
                return all(one["taken_down_by"] for one in transfers if one["link"] == link)
            held = self.request(node, "catalogues") if node is self.gateway else node.said("edition")
            return any(one["edition"] > last_allowing for one in held)

        def follow(node):
            with self.stage.task(node, "follow takedown", link=link):
                while not has_followed(node):
                    self.stage.sleep(1)
            followed.add(node)

        holders = [*self.cast("mirror"), self.gateway, self.fan]
        for node in holders:
            self.stage.thread(follow, node)
        self.stage.until(lambda: all(n in followed or (n in away and away[n].is_alive()) for n in holders))

    def probe(self, asked, faults):
        """Asks for links that were taken down, until well after those faults have ended."""
        ends_at = []

        def is_over():
            if not ends_at and not any(fault.is_alive() for fault in faults):
                ends_at.append(self.stage.now() + PROBED_AFTER_RETURN_S)
            return ends_at and self.stage.now() > ends_at[0]

        def ask(node, link, name, patience_s):
            while not is_over():
                with self.fresh_folder(node, name) as folder:
                    run = node.start("get", link, "--to", folder.parent, probe=link)
                    end = self.stage.now() + patience_s
                    run.wait(or_until=lambda end=end: is_over() or self.stage.now() > end).interrupt()

        def visit(link):
            while not is_over():
                began = self.stage.now()
                self.stage.note("revisited", node="gateway", began=began, link=link, status=self.visit(link))
                self.stage.sleep(0.5)

        jobs = [
            functools.partial(ask, node, *about, patience_s)
            for node, about, patience_s in zip(
                self.probers, asked, (FINISH_WITHIN_S, 15, 30, 20), strict=False
            )
        ]
        self.within(FINISH_WITHIN_S, *jobs, functools.partial(visit, asked[0][0]))
