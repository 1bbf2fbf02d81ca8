"""A small storm about one subject. It has the large storm's machines, faults, record and checks."""

import contextlib
import math
from random import Random

from tests.promises.launcher import found_network
from tests.promises.machines.faults import FAULTS, Faults
from tests.promises.machines.people import People
from tests.promises.machines.record import FINISH_WITHIN_S
from tests.promises.machines.stage import Node, Over

LONGEST_FAULT_S = 40
CRASHES = "kill", "power cut", "pause", "cut"  # The faults that leave a home as it is.


class Village(People, Faults):
    checks = ()  # The storm has gone wrong if one of these had nothing to judge.
    relays, relay_mbit = 12, 20
    # For each role, the mean seconds between two faults among its machines, and the kinds of fault.
    weather = (("directory", 30, FAULTS), ("relay", 12, FAULTS), ("reader", 20, FAULTS))

    def settle(self):
        """Adds the users' machines."""
        raise NotImplementedError

    def prepare(self):
        """Starts what has to run before the faults begin."""
        raise NotImplementedError

    def habits(self):
        """Returns pairs of a piece of work and the machine that repeats it."""
        raise NotImplementedError

    def play(self):
        stage = self.stage
        stage.note("village", checks=self.checks)
        self.found_village()
        stage.watch()
        self.within(180, self.start_network)
        self.within(180, self.prepare)
        with contextlib.suppress(Over):
            working = [
                stage.thread(self.repeat, work, node, Random(self.random.random()))
                for work, node in self.habits()
            ]
            random = Random(self.seed + 0.25)
            self.follow_plan(self.plan(random), self.cast(*(role for role, *_ in self.weather)), random)
            stage.note("calm")
            self.within(FINISH_WITHIN_S * 2, *[thread.join for thread in working])
            stage.note("complete")
        stage.note("last")

    def found_village(self):
        stage = self.stage
        (stage.root / "backups").mkdir()
        for n in range(3):
            Node(stage, f"directory{n}", "directory", 100)
        for n in range(self.relays):
            relay = Node(stage, f"relay{n}", "relay", 2 * self.relay_mbit, upload_mbit=self.relay_mbit)
            flags = "--upload", f"{self.relay_mbit}Mbit", "--side", ("seed", "download")[n % 2]
            relay.service_argv = ["relay", "--listen", f"{relay.host.address}:7400", *flags]
        self.settle()
        directories = {f"{node.host.address}:7400": node.launcher.ask for node in self.cast("directory")}
        found_network(stage.root / "network.toml", directories)

    def plan(self, random):
        return [
            (
                random.uniform(0, self.seconds),
                random.choice(list(kinds)),
                random.choice(self.cast(role)),
                math.exp(random.uniform(0, math.log(LONGEST_FAULT_S))),
            )
            for role, every_s, kinds in self.weather
            for _ in range(int(self.seconds / every_s))
        ]

    def offer(self, node, sizes, *flags):
        """Has a seeder share a collection of each name and size."""
        self.originals = getattr(self, "originals", {})
        for name, size in sizes.items():
            self.originals[name] = self.stage.root / "originals" / name
            if not self.originals[name].exists():
                self.write(self.originals[name], {"first.wav": size}, Random(f"{self.seed} {name}"))
        node.serve("share", *map(self.originals.get, sizes), *flags)
        for name, link in self.links_of(node, len(sizes)).items():
            self.links[name] = link
            self.note_original(self.originals[name], link, node)

    def download(self, names, node, random, *flags, **about):
        name = random.choice(names)
        with self.fresh_folder(node, name) as folder:
            self.get(node, self.links[name], folder, *flags, **about)

    def inflict(self, kind, node, seconds, random):
        """Starts a fault that is not in the plan, and returns its thread."""
        return self.stage.thread(self.fault, kind, node, seconds, Random(random.random()))
