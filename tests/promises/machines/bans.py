"""Founders ban relays, and let them back in, while directories lose their disks and readers download.

In each round, one founder bans a relay by its id, its address or its subnet. A second founder follows, and
both directories then fail in turn. So does the relay, which may come back with a new key.
"""

import functools

from tests.promises.machines.faults import FAULTS
from tests.promises.machines.stage import Node, call
from tests.promises.machines.town import MB
from tests.promises.machines.village import CRASHES, Village

ALONE_S, BETWEEN_FAULTS_S = 20, 15


class Bans(Village):
    checks = "one_founder_bans_nobody", "bans_hold", "users_avoid_banned_relays", "bans_begin_and_end"
    weather = (("directory", 45, CRASHES), ("relay", 15, FAULTS))

    def settle(self):
        Node(self.stage, "hidden0", "seeder", 30, seeds=True)
        for n in range(3):
            Node(self.stage, f"reader{n}", "reader", 10, downloads=True)
        self.suspects = self.cast("relay")[:4]

    def prepare(self):
        self.offer(self.cast("seeder")[0], {"ballads": 3 * MB})
        for node in self.cast("directory"):
            self.stage.thread(self.watch_list, node)

    def habits(self):
        reading = [(functools.partial(self.download, ["ballads"]), node) for node in self.cast("reader")]
        return [*reading, (self.play_round, None)]

    def plan(self, random):
        """Only a ban takes a suspect off the list."""
        return [fault for fault in super().plan(random) if fault[2] not in self.suspects]

    def change_side(self, node):
        """A relay that did so would be refused for that."""

    def ask_directory(self, node, method):
        return (call(node.home / "run/directory.sock", {"method": method}, 2) or {}).get("result")

    def listed_by(self, node):
        """The serial of a directory's list, and each listed relay's id by its address. Or None."""
        before, relays, after = (self.ask_directory(node, one) for one in ("status", "relays", "status"))
        if before and relays and after and before.get("serial", -1) == after.get("serial"):
            return after["serial"], {one["addresses"][0].split(":")[0]: one["id"] for one in relays}
        return None

    def watch_list(self, node):
        while True:
            if listed := self.listed_by(node):
                self.stage.note("listed", node=node.name, serial=listed[0], ids=listed[1])
            self.stage.sleep(1)

    def await_listing(self, relay, what, is_listed):
        """Waits until every directory's list has the relay, or lacks it."""
        with self.stage.task(relay, what):
            for node in self.cast("directory"):
                while not (listed := self.listed_by(node)) or (relay.host.address in listed[1]) != is_listed:
                    self.stage.sleep(1)
        return listed[1].get(relay.host.address)

    def vote(self, node, verb, target):
        with self.stage.task(node, f"directory {verb}"):
            while (run := node.start("directory", verb, target, may_fail=True).wait()).status:
                if "has no ban" in run.errors:
                    return
                self.stage.sleep(2)

    def play_round(self, _, random):
        stage, relay = self.stage, random.choice(self.suspects)
        stage.until(lambda: self.raging.is_set() or self.calm.is_set())
        address, id = relay.host.address, self.await_listing(relay, "join the list", True)
        target = random.choice([id, address, f"{address}/24"])
        about = {"node": relay.name, "address": address, "id": id, "target": target}
        founders = random.sample(self.cast("directory"), 2)

        began = stage.now()
        self.vote(founders[0], "ban", target)
        self.fault(random.choice(CRASHES), random.choice(self.cast("directory")), ALONE_S / 2, random)
        stage.sleep(ALONE_S / 2)
        stage.note("lone ban", began=began, **about)

        self.vote(founders[1], "ban", target)
        with stage.task(relay, "agree on a ban"):
            for node in self.cast("directory"):
                while not any(one["holds"] for one in self.ask_directory(node, "bans") or ()):
                    stage.sleep(0.5)
        began = stage.now()
        self.await_listing(relay, "leave the list", False)
        self.inflict("kill" if target == id else "empty home", relay, 1, random)
        for node in founders:
            self.fault(random.choice(["power cut", "old home", "empty home"]), node, 2, random)
            stage.sleep(BETWEEN_FAULTS_S)
        stage.note("ban", began=began, **about)

        for node in founders:
            self.vote(node, "unban", target)
        self.await_listing(relay, "join the list", True)
