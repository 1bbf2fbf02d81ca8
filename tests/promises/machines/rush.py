"""More readers than the relays can carry, so that downloads take turns at their guards while nodes fail.

Besides the usual faults, readers lose their line while they wait, all who have a turn stand still at once,
and a third of the relays lose power together.
"""

import functools

from tests.promises.machines.check_turns import is_in_line
from tests.promises.machines.stage import Node
from tests.promises.machines.town import MB
from tests.promises.machines.village import Village

READERS = 32
LARGE = {"ballads": 3 * MB // 2, "shanties": 2 * MB, "carols": MB}
SMALL = {"postcard": 100_000}
# What the guides say does not wait for a turn.
HURRIES = {
    "small": ("postcard",),
    "fixed circuits": ("carols", "--circuits", 2),
    "limited": ("carols", "--download-limit", "0.5Mbit"),
}
SILENCE_S = 75


def stands_in_line(node):
    return any(is_in_line({"status": status}) for _, status in node.statuses())


class Rush(Village):
    checks = "turns_are_explained", "hurried_downloads_take_no_turn", "silent_guards_hold_nobody"
    checks += "idle_guards_keep_nobody_waiting", "work_finishes", "relays_keep_to_upload"
    relays, relay_mbit = 8, 2

    def settle(self):
        for name in "hidden0", "public0", "public1":
            Node(self.stage, name, "seeder", 30, seeds=True)
        for n in range(READERS):
            Node(self.stage, f"reader{n}", "reader", 10, downloads=True)
        for n in range(len(HURRIES)):
            Node(self.stage, f"visitor{n}", "visitor", 10, downloads=True)

    def prepare(self):
        hidden, *public = self.cast("seeder")
        self.offer(hidden, {"carols": LARGE["carols"]} | SMALL)
        for node in public:
            self.offer(node, {name: LARGE[name] for name in ("ballads", "shanties")}, "--public")

    def habits(self):
        habits = [(functools.partial(self.download, list(LARGE)), node) for node in self.cast("reader")]
        for how, node in zip(HURRIES, self.cast("visitor"), strict=True):
            habits.append((functools.partial(self.hurry, how), node))
        return [*habits, (self.cut_off_a_waiting_reader, None)]

    def hurry(self, how, node, random):
        name, *flags = HURRIES[how]
        self.download([name], node, random, *flags, hurried=how)
        self.calm.wait(5)

    def cut_off_a_waiting_reader(self, _, random):
        if self.raging.is_set() and stands_in_line(node := random.choice(self.cast("reader"))):
            self.inflict("cut", node, SILENCE_S, random)
            self.calm.wait(SILENCE_S / 3)

    def plan(self, random):
        freeze_at, outage_at = random.sample([0.15 * self.seconds, 0.6 * self.seconds], 2)
        relays = random.sample(self.cast("relay"), self.relays // 3)
        plan = [(outage_at, "power cut", relay, 40) for relay in relays]
        plan += [(freeze_at, "pause in its turn", node, SILENCE_S) for node in self.cast("reader")]
        return super().plan(random) + plan

    def strike(self, kind, node, seconds, random):
        if kind != "pause in its turn":
            super().strike(kind, node, seconds, random)
        elif not stands_in_line(node):
            super().strike("pause", node, seconds, random)
