"""Scenes after the storm, each with one kind of trouble in an otherwise calm network."""

import functools
import sys

from tests.promises import planted
from tests.promises.machines.faults import HOUR_S
from tests.promises.machines.record import FINISH_WITHIN_S
from tests.promises.machines.town import Town

HONEST_SEEDER_AWAY_S = 25
QUIET_S, SIEGE_S = 15, 40
FULL_FLOOD = 4  # Times the storm's floods. That fills any relay's uplink.
STRANGERS_RTT_MS = 10  # A liar that is near reports before any honest neighbour can disagree.


class Ordeals(Town):
    def start_strangers(self):
        for stranger, attack in (self.liar, "lies"), (self.flooder, "flood"):
            (stranger.disk / "victims").touch()
            for relay in self.cast("relay"):
                self.stage.wan.link(stranger.host, relay.host, STRANGERS_RTT_MS, 0)
            stranger.command = sys.executable
            stranger.environment["PYTHONPATH"] = str(planted.REPOSITORY)
            run = stranger.start("-m", "tests.promises.machines.strangers", attack, stranger.disk / "victims")
            self.stage.thread(self.require_running, run)

    def require_running(self, run):
        run.wait()
        raise RuntimeError(f"{run.node.name} has ended, so it attacks nobody. Its stderr is in the record.")

    def try_ordeals(self):
        self.stage.note("ordeals")
        readers = self.cast("reader")
        scenes = self.get_past_bad_seeders, self.get_beside_a_twin, self.read_early, self.share_late
        try:
            jobs = [functools.partial(scene, node) for scene, node in zip(scenes, readers, strict=False)]
            self.within(FINISH_WITHIN_S + HONEST_SEEDER_AWAY_S + 60, *jobs)
        finally:
            self.within(FINISH_WITHIN_S, self.besiege)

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

    def besiege(self):
        """Echoes cells on a quiet circuit, first alone, and then beside downloads, a liar and a flood."""
        stage = self.stage
        ping = self.newcomer.start("ping", self.links["maps"], "--interval", "0.1", service=True)
        with stage.task(self.newcomer, "ping"):
            stage.until(lambda: len(ping.said("pong")) > 10)
        quiet = stage.now(), stage.now() + QUIET_S
        stage.sleep(QUIET_S)
        for node in self.cast("reader")[:3]:
            stage.thread(self.fetch, node, "recording", "get")
        with (
            self.attacked(self.cast("relay"), "lies"),
            self.attacked([self.busiest_relay("download")] * FULL_FLOOD, "flood"),
        ):
            stage.sleep(SIEGE_S)
        stage.note(
            "siege", node=self.newcomer.name, run=ping.number, quiet=quiet, loud=(quiet[1], stage.now())
        )
        ping.interrupt()


def not_blaming_the_clock(node):
    return lambda: not any("clock" in str(event) for run in list(node.runs) for event in run.said("waiting"))
