"""Several commands share a home's node, and the one that runs it is killed, stopped or suspended.

In each round, a home shares two collections and downloads two, each with a command of its own. One process
after another is then struck, and a daemon may come and go. What has ended must no longer be served, and the
rest must go on.
"""

import contextlib
import functools
import signal

from tests.promises.machines.record import FINISH_WITHIN_S
from tests.promises.machines.stage import Node
from tests.promises.machines.town import MB, GaveUp
from tests.promises.machines.village import CRASHES, Village

BLOWS = "kill the first", "kill the first", "kill any", "stop the first", "suspend the first", "daemon"
BLOWS_IN_A_ROUND, SUSPENDED_S, PROBE_S = 3, 12, 15


class Takeovers(Village):
    checks = "withdrawn_is_not_served", "shares_survive_takeovers", "progress_never_falls"
    checks += "own_guard_meets_no_seeder", "no_machine_has_both_roles", "commands_keep_running"
    weather = (*Village.weather[:2], ("household", 100, CRASHES))

    def settle(self):
        stage = self.stage
        Node(stage, "hidden0", "seeder", 30, seeds=True)
        self.lender = Node(stage, "lender", "lender", 20, seeds=True)
        self.visitors = {}
        for n, name in enumerate(["household", "neighbours"]):
            home = Node(stage, name, "household", 10, downloads=True, seeds=True)
            self.visitors[home] = [
                Node(stage, f"reader{2 * n + m}", "reader", 10, downloads=True) for m in (0, 1)
            ]

    def prepare(self):
        self.offer(self.cast("seeder")[0], {"ballads": 6 * MB, "carols": 6 * MB})
        self.offer(self.lender, {"loans": 8 * MB}, "--public")

    def habits(self):
        return [(self.play_round, node) for node in self.visitors]

    def play_round(self, node, random):
        stage, shares, downloads = self.stage, [], []

        def share():
            folder = stage.root / "letters" / f"letters-{next(stage.numbers)}"
            self.write(folder, {"letter.tif": 300_000}, random)
            shares.append((node.start("share", folder, service=True), folder))

        def fetch(name):
            downloads.append(stage.thread(self.download, [name], node, random, "--download-limit", "3Mbit"))

        # Only the first household borrows, so that whatever the lender feeds is in its transfer.
        names = "ballads", "loans" if node.name == "household" else "carols"
        for start in random.sample([share, share, *(functools.partial(fetch, name) for name in names)], 4):
            start()
            stage.sleep(1)
        with stage.task(node, "share"):
            stage.until(lambda: all(run.said("sharing") or run.ended.is_set() for run, _ in shares))
        for _ in range(BLOWS_IN_A_ROUND):
            stage.sleep(random.uniform(0.5, 6))
            self.deal_blow(random.choice(BLOWS), node, random)

        pairs = zip(self.visitors[node], shares, strict=True)
        jobs = [functools.partial(self.try_share, reader, *share) for reader, share in pairs]
        self.within(self.seconds + FINISH_WITHIN_S + 5, *jobs, *[thread.join for thread in downloads])
        for run, _ in shares:
            run.interrupt()

    def deal_blow(self, blow, node, random):
        with node.under_fault["processes"]:
            if not (runs := sorted(node.runs.copy(), key=lambda run: run.number)):
                return
            run = random.choice(runs) if blow == "kill any" else runs[0]
            self.stage.note("fault", node=node.name, fault=blow, run=run.number)
            if blow == "suspend the first":
                run.send(signal.SIGSTOP)
                self.stage.sleep(SUSPENDED_S)
                run.send(signal.SIGCONT)
            elif blow == "daemon":
                self.stage.sleep(1)  # A command that began after the daemon would hand its work over.
                self.stage.until(lambda: all(one.events for one in list(node.runs)))
                run = node.start("daemon", service=True)
                run.wait(or_until=lambda: run.said("ready"))
                self.stage.sleep(random.uniform(0, 8))
                run.send(signal.SIGKILL, "fault")
            elif blow == "stop the first" and run.argv[0] == "share":
                run.interrupt()
            else:
                run.send(signal.SIGKILL, "fault")
            run.wait(or_until=lambda: blow == "suspend the first")
            self.stage.note("healed", node=node.name, fault=blow)

    def try_share(self, reader, run, folder):
        for event in run.said("sharing")[:1]:
            self.note_original(folder, link := event["link"], run.node)
            with self.fresh_folder(reader, folder.name) as room:
                if run.ended.is_set():
                    self.stage.note("withdrawn", node=run.node.name, link=link, by="the command's end")
                    probe, end = (
                        reader.start("get", link, "--to", room.parent, probe=link),
                        self.stage.now() + PROBE_S,
                    )
                    probe.wait(or_until=lambda probe=probe, end=end: self.stage.now() > end).interrupt()
                else:
                    with contextlib.suppress(GaveUp):
                        self.get(
                            reader,
                            link,
                            room,
                            what="get after takeovers",
                            worth_it=lambda: not run.ended.is_set(),
                        )
