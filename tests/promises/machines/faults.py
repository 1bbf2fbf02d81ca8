"""The faults, and when they strike."""

import contextlib
import math
import signal
import time
from random import Random

from tests.promises.machines.stage import Run, sh
from tests.promises.machines.town import Town

FAULT_EVERY_S = 3
FAULTS = {
    "kill": 4,
    "power cut": 4,
    "restart": 1,
    "pause": 4,
    "cut": 4,
    "old home": 3,
    "empty home": 2,
    "full disk": 4,
}
VICTIMS = {"directory": 4, "relay": 9, "seeder": 2, "sharer": 1.5, "publisher": 2, "mirror": 1.5}
VICTIMS |= {"reader": 5, "reseeder": 1.5, "daemon": 4}
DISASTERS = [
    ("kill", ["directory"]),
    ("old home", ["directory"]),
    ("empty home", ["directory"]),
    ("power cut", list(VICTIMS)),
    ("cut", ["relay"]),
    ("pause", ["relay", "directory"]),
    ("old home", ["relay"]),
]

# A second plan runs beside the first. It has these faults, and the usual ones for these roles.
FURTHER_FAULT_EVERY_S = 6
FURTHER_FAULTS = ["wrong clock", "wrong clock", "lies", "flood", "usual", "usual"]
FURTHER_VICTIMS = ["rival", "household", "editor", "lender"]
OWN_FAULT_EVERY_S = 50  # For a machine that has a plan of its own.
SLOW_LINE_EVERY_S = 15
# An unconfirmed home has this long to say why it waits, and is then watched for this much longer.
UNCONFIRMED_PATIENCE_S, UNCONFIRMED_WATCH_S = 20, 2
HOUR_S = 3600
CLOCK_ERRORS_S = [HOUR_S, -HOUR_S, 8 * HOUR_S, -8 * HOUR_S, -24 * HOUR_S, 365 * 24 * HOUR_S]


class Faults(Town):
    def rage(self):
        random, plan = Random(self.seed + 0.25), []
        for _ in range(int(self.seconds / FAULT_EVERY_S)):
            (kind,), (role,) = (random.choices(list(table), table.values()) for table in (FAULTS, VICTIMS))
            plan.append(
                (random.uniform(0, self.seconds), kind, random.choice(self.cast(role)), duration(random))
            )
        for n in range(max(1, int(self.seconds // 300))):
            (kind, roles), at = (
                DISASTERS[(self.seed + n) % len(DISASTERS)],
                random.uniform(0.2, 0.7) * self.seconds,
            )
            plan += [(at, kind, node, random.uniform(15, 45)) for node in self.cast(*roles)]
        loners = self.student, self.sleeper, self.gateway
        plan += self.further_plan() + [fault for node in loners for fault in self.plan_for(node)]
        plan += self.plan_slow_lines()
        self.follow_plan(plan, [*self.cast(*VICTIMS, *FURTHER_VICTIMS), *loners], random)

    def back_up_running(self, node):
        with node.lock:
            node.signal(signal.SIGSTOP)
            self.stage.sleep(0.02)
            node.back_up_home()
            node.signal(signal.SIGCONT)

    def follow_plan(self, plan, victims, random):
        """Each entry of the plan has a fault's time, kind, machine and duration."""
        self.stage.sleep(8)
        for node in victims:  # Every home gets a first backup, for a later "old home".
            self.back_up_running(node)
        self.stage.note("storm")
        self.raging.set()
        began, faults = self.stage.now(), []
        for at, kind, node, seconds in sorted(plan, key=lambda fault: fault[0]):
            self.stage.sleep(max(0, began + at - self.stage.now()))
            faults.append(self.stage.thread(self.strike, kind, node, seconds, Random(random.random())))
        self.stage.sleep(max(0, began + self.seconds - self.stage.now()))
        self.raging.clear()
        self.calm.set()
        for thread in faults:
            thread.join()
        self.stage.sleep(3.5)  # The last ambush ends.

    def ambush(self, node, chance, folder=None):
        """Sometimes strikes just after a node has confirmed something, or as it moves files into place."""

        def stamps():
            return [path.exists() and path.stat().st_mtime_ns for path in (folder, folder.parent)]

        def strike(kind, delay):
            if folder and kind != "full disk" and self.random.random() < 0.6:
                with contextlib.suppress(OSError):
                    before, patience = stamps(), self.stage.now() + 3
                    while stamps() == before and self.stage.now() < patience:
                        time.sleep(0.0002)
            else:
                time.sleep(delay)
            self.fault(kind, node, 6 if kind == "full disk" else 0.5, self.random)

        if (
            self.raging.is_set()
            and node.role in (*VICTIMS, *FURTHER_VICTIMS)
            and self.random.random() < chance
        ):
            kind = self.random.choice(["kill", "power cut", "power cut", "full disk"])
            self.stage.thread(strike, kind, self.random.uniform(0, 0.12))

    def fault(self, kind, node, seconds, random):
        """Inflicts one fault, unless the same part of that machine is suffering another."""
        parts = {"cut": ["line"], "full disk": ["disk"], "old home": ["processes", "disk"]}
        parts["empty home"] = parts["old home"]
        with contextlib.ExitStack() as undo:
            for part in parts.get(kind, ["processes"]):
                if not node.under_fault[part].acquire(blocking=False):
                    return
                undo.callback(node.under_fault[part].release)
            if node.never_killed and kind not in ("cut", "full disk"):
                kind = "pause"
            if kind == "restart" and node.role not in ("directory", "relay", "seeder", "mirror"):
                kind = "kill"
            self.stage.note("fault", node=node.name, fault=kind)
            undo.callback(self.stage.note, "healed", node=node.name, fault=kind)
            if kind == "cut":
                node.host.cut()
                undo.callback(node.host.cut, False)
            elif kind == "full disk":
                undo.callback(node.free_disk)
                node.fill_disk()
                if random.random() < 0.3:  # The machine also crashes, and has to start on the full disk.
                    self.calm.wait(seconds / 3)
                    self.fault(random.choice(["kill", "power cut"]), node, 0.2, random)
            elif kind == "restart":
                with node.lock:
                    node.up.clear()
                undo.callback(node.up.set)
                node.service.interrupt(signal.SIGTERM)
            elif kind == "pause":
                node.up.clear()
                undo.callback(node.up.set)
                node.signal(signal.SIGSTOP)
                undo.callback(node.signal, signal.SIGCONT)
            else:
                undo.callback(node.up.set)
                node.crash()
                self.after_crash(kind, node, random)
            self.calm.wait(seconds)

    def after_crash(self, kind, node, random):
        if kind == "power cut":
            node.cut_power()
        for folder, owner in list(self.stage.watched.items()):
            if owner is node:
                self.stage.look(node, folder, "passing")
        self.note_permissions(node)
        if kind in ("kill", "power cut"):
            node.back_up_home()
            return
        if kind == "old home":
            node.replace_home(random.randint(1, len(node.backups)) if node.backups else 0)
            if node.role not in ("directory", "relay") and (node.home / "library.db").exists():
                with node.browser:
                    self.confirm_old_home(node)
        else:
            self.set_up_again(node, random)
        sh("sync", "--file-system", node.disk)

    def confirm_old_home(self, node):
        """Runs the machine's service, or else a daemon, in its unconfirmed home. Then confirms the home."""
        before, run = node.attempts_to_send(), Run(node, node.service_argv or ["daemon"], unconfirmed=True)
        patience = self.stage.now() + UNCONFIRMED_PATIENCE_S
        run.wait(lambda: run.said("waiting") or self.stage.now() > patience)
        self.stage.sleep(UNCONFIRMED_WATCH_S)
        run.send(signal.SIGKILL, "fault")
        run.wait()
        self.stage.note("unconfirmed", node=node.name, run=run.number, sent=node.attempts_to_send() - before)
        Run(node, ["home", "confirm"]).wait()

    def set_up_again(self, node, random):
        # The guides say to keep a copy of the key and nothing else. Only some volunteers have done so.
        key_file = node.home / f"{node.role}.key"
        has_copy = node.role == "directory" or (key_file.exists() and random.random() < 0.3)
        key = key_file.read_bytes() if has_copy else None
        node.replace_home(0, same_key=has_copy)
        if key:
            node.home.mkdir(0o700)
            key_file.touch(0o600)
            key_file.write_bytes(key)
        elif node.role == "publisher":
            Run(node, ["catalogue", "rekey", *(self.stage.root / "usb-stick").glob("*.key")]).wait()
        elif node.role == "relay" and "--side" in node.service_argv and random.random() < 0.5:
            self.change_side(node)  # A volunteer who sets a relay up again may pick the other side.
        node.back_up_home()

    def note_permissions(self, node):
        paths = [node.home, *node.home.glob("*.key")] if node.home.exists() else []
        self.stage.note(
            "modes", node=node.name, modes={path.name: path.stat().st_mode & 0o777 for path in paths}
        )

    def further_plan(self):
        random, plan = Random(self.seed + 0.75), []
        for _ in range(int(self.seconds / FURTHER_FAULT_EVERY_S)):
            kind, roles = random.choice(FURTHER_FAULTS), ["relay"]
            if kind == "wrong clock":
                roles = [random.choice([*VICTIMS, *FURTHER_VICTIMS])]
            elif kind == "usual":
                (kind,), roles = random.choices(list(FAULTS), FAULTS.values()), FURTHER_VICTIMS
            node = random.choice(self.cast(*roles))
            # An editor who loses the home also loses the exclusions, which would excuse every leak.
            kind = "power cut" if node is self.editor and kind.endswith("home") else kind
            plan.append((random.uniform(0, self.seconds), kind, node, duration(random)))
        for side in "download", "seed":
            plan.append((random.uniform(0.2, 0.8) * self.seconds, "other side", side, 2))
        if self.seed % 3 == 0:
            at = random.uniform(0.5, 0.8) * self.seconds
            plan += [(at, "clock a year ahead", node, 15) for node in self.cast("directory")[:2]]
        return plan

    def plan_for(self, node):
        """The usual faults for a machine that the other plans leave alone."""
        random = Random(f"{self.seed} {node.name}")
        kinds = random.choices(list(FAULTS), FAULTS.values(), k=int(self.seconds / OWN_FAULT_EVERY_S))
        return [(random.uniform(0, self.seconds), kind, node, duration(random)) for kind in kinds]

    def plan_slow_lines(self):
        random = Random(f"{self.seed} slow lines")
        nodes = self.cast(*VICTIMS)
        victims = random.sample(nodes, min(len(nodes), int(self.seconds / SLOW_LINE_EVERY_S)))
        return [(random.uniform(0, self.seconds), "slow line", node, duration(random)) for node in victims]

    def slow_line(self, node, seconds, random):
        """The line falls to a part of its rates, behind a buffer that may be short or bloated."""
        host, part = node.host, random.choice([0.05, 0.1, 0.3])
        usual = host.up_mbit, host.down_mbit, host.buffer_ms
        self.stage.note("fault", node=node.name, fault="slow line", part=part)
        host.shape(part * host.up_mbit, part * host.down_mbit, random.choice([30, 250, 1000]))
        self.calm.wait(seconds + 10)
        host.shape(*usual)
        self.stage.note("healed", node=node.name, fault="slow line")

    def busiest_relay(self, side):
        """The relay with a stated side to which that side's users have sent the most."""
        users = self.cast("reader") if side == "download" else self.cast("seeder")
        sent = [user.host.stats()["sent_to"] for user in users]
        relays = [r for r in self.cast("relay") if r.service_argv[-1] == side and not r.never_killed]
        return max(relays, key=lambda relay: sum(counts[relay.host.index] for counts in sent))

    def return_on_the_other_side(self, side, seconds):
        node = self.busiest_relay(side)
        with node.under_fault["processes"], node.under_fault["disk"]:
            self.stage.note("fault", node=node.name, fault="other side")
            node.crash()
            node.replace_home(0)
            self.change_side(node)
            node.back_up_home()
            self.calm.wait(seconds)
            node.up.set()
            self.stage.note("healed", node=node.name, fault="other side")

    def change_side(self, node):
        """Five relays that have never changed always stay on each side, since the others may be refused."""
        side = node.service_argv[-1]
        loyal = [relay for relay in self.cast("relay") if relay not in self.turncoats]
        if sum(relay.service_argv[-1] == side for relay in loyal) > 5:
            node.service_argv[-1] = {"seed": "download", "download": "seed"}[side]
            self.turncoats.add(node)
            self.stage.note("changed side", node=node.name)

    @contextlib.contextmanager
    def wrong_clock(self, node, error_s):
        with node.under_fault["clock"]:
            self.stage.note("fault", node=node.name, fault="wrong clock", error_s=error_s)
            node.set_clock(error_s)
            try:
                yield
            finally:
                node.set_clock(0)
                self.stage.note("healed", node=node.name, fault="wrong clock")

    @contextlib.contextmanager
    def attacked(self, relays, attack):
        """Sets strangers on the relays. `attack` is "lies" or "flood"."""
        stranger = self.liar if attack == "lies" else self.flooder
        with stranger.under_fault["line"]:
            for relay in dict.fromkeys(relays):
                self.stage.note("fault", node=relay.name, fault=attack)
            (stranger.disk / "victims").write_text(" ".join(relay.host.address for relay in relays))
            try:
                yield
            finally:
                (stranger.disk / "victims").write_text("")
                for relay in dict.fromkeys(relays):
                    self.stage.note("healed", node=relay.name, fault=attack)

    def strike(self, kind, node, seconds, random):
        if kind == "other side":
            self.return_on_the_other_side(node, seconds)
        elif kind == "slow line":
            self.slow_line(node, seconds, random)
        elif "clock" in kind:
            error_s = random.choice(CLOCK_ERRORS_S) if kind == "wrong clock" else CLOCK_ERRORS_S[-1]
            with self.wrong_clock(node, error_s):
                self.calm.wait(seconds)
        elif kind in ("lies", "flood"):
            with self.attacked([node], kind):
                self.calm.wait(min(seconds + 5, 30))
        else:
            self.fault(kind, node, seconds, random)


def duration(random):
    return math.exp(random.uniform(0, math.log(90)))
