"""Scenes after the storm, each with one kind of trouble in an otherwise calm network."""

import functools
import sys
from pathlib import Path
from random import Random

from tests.promises import planted
from tests.promises.machines.faults import HOUR_S
from tests.promises.machines.record import FINISH_WITHIN_S
from tests.promises.machines.town import MB, Town

HONEST_SEEDER_AWAY_S = 25
TALKS = 12  # An error of eight hours changes the day of only one link in three.
QUIET_S, SIEGE_S = 30, 60
QUIET_CIRCUITS = 10  # Each sends one echo a second. A circuit that sent them all would rank as busy.
FULL_FLOOD = 4  # Times the storm's floods. That fills any relay's uplink.
STRANGERS_RTT_MS = 10  # A liar that is near reports before any honest neighbour can disagree.
# These run side by side, and `besiege` follows them.
SCENES = (
    "get_past_bad_seeders",
    "get_beside_a_twin",
    "read_early",
    "share_late",
    "get_past_two_slow_seeders",
    "get_past_two_liars",
    "read_talks_early",
    "share_talks_late",
    "trade",
)


class Ordeals(Town):
    def start_strangers(self):
        attacks = {self.liar: "lies", self.flooder: "flood"} | dict.fromkeys(self.chorus, "chorus")
        for stranger, attack in attacks.items():
            victims = (self.liar if attack == "chorus" else stranger).disk / "victims"
            victims.touch()
            for relay in self.cast("relay"):
                self.stage.wan.link(stranger.host, relay.host, STRANGERS_RTT_MS, 0)
            self.start_hostile(stranger, "strangers", attack, victims)

    def start_hostile(self, node, module, *arguments):
        node.launcher.command = [sys.executable]
        node.launcher.variables["PYTHONPATH"] = planted.REPOSITORY
        run = node.start("-m", f"tests.promises.machines.{module}", *arguments)
        self.stage.thread(self.require_running, run)
        return run

    def require_running(self, run):
        run.wait()
        raise RuntimeError(f"{run.node.name} has ended, so it attacks nobody. Its stderr is in the record.")

    def try_ordeals(self, only=None):
        self.stage.note("ordeals")
        visitors = [*self.cast("reader")[:4], *self.cast("rival"), self.prober, self.critic, self.traders]
        jobs = [
            functools.partial(getattr(self, scene), visitor)
            for scene, visitor in zip(SCENES, visitors, strict=True)
            if scene in (only or SCENES)
        ]
        try:
            self.within(FINISH_WITHIN_S + HONEST_SEEDER_AWAY_S + 60, *jobs)
        finally:
            if not only or "besiege" in only:
                self.within(FINISH_WITHIN_S, self.besiege)

    def new_collection(self, name, size):
        folder = self.originals[name] = self.stage.root / "originals" / name / name
        self.write(folder, {"first.wav": size}, Random(f"{self.seed} {name}"))
        return folder

    def note_link(self, name, link, source):
        self.links[name] = link
        self.note_original(self.originals[name], link, source)

    def fetch(self, node, label, what, **options):
        with self.fresh_folder(node, label) as folder:
            self.get(node, self.links[label], folder, what=what, **options)

    def get_past_bad_seeders(self, node):
        """The honest seeder comes only after the slow, lying and withholding ones have been found."""
        self.singer.crash()
        reading = self.stage.thread(self.fetch, node, "songs", "get")
        self.stage.sleep(HONEST_SEEDER_AWAY_S)
        self.singer.up.set()
        with self.stage.task(node, "get past bad seeders"):
            self.stage.until(lambda: not reading.is_alive())

    def get_past_two_slow_seeders(self, node):
        self.get_past(node, "hymns", 30 * MB, 0, "slow", "slow and partial")

    def get_past_two_liars(self, node):
        self.get_past(node, "psalms", MB, 1, "even liar", "odd liar")

    def get_past(self, node, name, size, scene, *kinds):
        """Two bad seeders keep the download busy, and are never banned. The honest one is new to it."""
        folder, honest = self.new_collection(name, size), self.guests[scene]
        runs = [
            self.start_hostile(trickster, "bad_seeders", kind, "share", folder, "--public")
            for trickster, kind in zip(self.tricksters[2 * scene :], kinds, strict=False)
        ]
        self.note_link(name, self.stage.until(lambda: runs[0].said("sharing"))[0]["link"], honest)
        self.stage.sleep(3)
        reading = self.stage.thread(self.fetch, node, name, "get")
        self.stage.sleep(HONEST_SEEDER_AWAY_S)
        honest.serve("share", folder)
        with self.stage.task(node, "get past bad seeders", link=self.links[name]):
            self.stage.until(lambda: not reading.is_alive())

    def get_beside_a_twin(self, node):
        """The home that shares a collection also seeds a slow download of it."""
        flags = "--to", self.household.disk / "twin", "--seed", "--download-limit", "0.1Mbit"
        twin = self.household.start("get", self.links["notes"], *flags, may_fail=True)
        patience = self.stage.now() + 30
        twin.wait(or_until=lambda: twin.said("sharing") or self.stage.now() > patience)
        self.fetch(node, "notes", "get beside a twin")
        twin.interrupt()

    def read_early(self, node):
        with self.wrong_clock(node, -8 * HOUR_S):
            self.fetch(node, "maps", "wrong clock works or is reported", worth_it=not_blaming_the_clock(node))

    def share_late(self, node):
        self.lender.crash()
        with self.wrong_clock(self.lender, 8 * HOUR_S):
            self.lender.up.set()
            worth_it = not_blaming_the_clock(self.lender)
            self.fetch(node, "loans", "wrong clock works or is reported", worth_it=worth_it)

    def read_talks_early(self, node):
        self.fetch_talks(node, self.guests[2], node)

    def share_talks_late(self, node):
        self.fetch_talks(node, self.guests[3], self.guests[3])

    def fetch_talks(self, node, seeder, mistaken):
        """The collections are new, so no announcement from a time when the clock was right can help."""
        what, worth_it = "wrong clock works or is reported", not_blaming_the_clock(mistaken)
        names = [f"talk-{seeder.name}-{n}" for n in range(TALKS)]

        def fetch_some(some):
            for name in some:
                self.fetch(node, name, what, worth_it=worth_it)

        with self.wrong_clock(mistaken, (8 if mistaken is seeder else -8) * HOUR_S):
            seeder.serve("share", *[self.new_collection(name, 20_000) for name in names])
            with self.stage.task(seeder, what):
                self.stage.until(lambda: len(seeder.said("sharing")) >= TALKS or not worth_it())
            if worth_it():
                for name, link in self.links_of(seeder, TALKS).items():
                    self.note_link(name, link, seeder)
                self.within(
                    FINISH_WITHIN_S + 60, *[functools.partial(fetch_some, names[n::3]) for n in range(3)]
                )

    def trade(self, traders):
        """Two daemons on equal lines download from each other, so each seeds as fast as it downloads."""
        names = [f"wares-of-{trader.name}" for trader in traders]

        def share(trader, name):
            trader.serve("daemon")
            folder = self.new_collection(name, 8 * MB)
            with self.stage.task(trader, "share", folder=folder):
                self.request(trader, "share", folder, path=folder, **self.waiver)
                while (transfer := self.transfers_at(trader, folder)[0])["state"] != "seeding":
                    self.stage.sleep(1)
            self.note_link(name, transfer["link"], trader)

        def fetch(trader, name):
            with self.fresh_folder(trader, name) as folder:
                self.get(trader, self.links[name], folder, to_daemon=True)
                for transfer in self.transfers_at(trader, folder.parent):
                    self.request(trader, "remove", folder.parent, id=transfer["id"])

        for job, order in (share, names), (fetch, names[::-1]):
            jobs = [functools.partial(job, *pair) for pair in zip(traders, order, strict=True)]
            self.within(FINISH_WITHIN_S + 5, *jobs)

    def besiege(self):
        """Echoes on quiet circuits: alone, and then beside downloads, liars and a flood at their guard."""
        stage = self.stage
        argv = "ping", self.links["maps"], "--interval", "1"
        pings = [self.newcomer.start(*argv, service=True) for _ in range(QUIET_CIRCUITS)]
        with stage.task(self.newcomer, "ping"):
            stage.until(lambda: all(len(ping.said("pong")) > 3 for ping in pings))
        quiet = stage.now(), stage.now() + QUIET_S
        before = self.newcomer.host.stats()["sent_to"]
        stage.sleep(QUIET_S)
        after, waits_before = self.newcomer.host.stats()["sent_to"], self.processor_waits()
        guard = max(self.cast("relay"), key=lambda relay: after[relay.host.index] - before[relay.host.index])
        for node in self.cast("reader")[:3]:
            stage.thread(self.fetch, node, "recording", "get")
        with (
            self.attacked(self.cast("relay"), "lies"),
            self.attacked([guard] * FULL_FLOOD, "flood"),
        ):
            stage.sleep(SIEGE_S)
        waited_ns, turns = (
            end - start for start, end in zip(waits_before, self.processor_waits(), strict=True)
        )
        times = {"quiet": quiet, "loud": (quiet[1], stage.now()), "wait_ms": waited_ns / max(1, turns) / 1e6}
        stage.note("siege", node=self.newcomer.name, runs=[ping.number for ping in pings], **times)
        for ping in pings:
            ping.interrupt()

    def processor_waits(self):
        """The nanoseconds for which the relays have waited for a processor, and how often they got one."""
        paths = [Path(f"/proc/{relay.service.process.pid}/schedstat") for relay in self.cast("relay")]
        rows = [path.read_text().split() for path in paths if path.exists()]
        return [sum(int(row[column]) for row in rows) for column in (1, 2)]


def not_blaming_the_clock(node):
    return lambda: not any("clock" in str(event) for run in list(node.runs) for event in run.said("waiting"))
