"""A storm over a whole network of real processes, which is recorded and then checked against the promises.

    python -m tests.promises.machines SEED [--minutes M] [--command LANTERNFISH] [--keep DIR] [--only SCENE]
    python -m tests.promises.machines SEED --village NAME [--bug BUG]    # a small storm about one subject
    python -m tests.promises.machines.report DIR/record.jsonl    # checks a kept record again

Every node is a machine of its own on the yardstick's emulated internet (80-300 ms, 1-5% loss), with its own
ext4 disk. People download, update, verify, share, exclude, publish and mirror, sometimes with two commands at
once, and beside hostile and slow seeders. Others read at a gateway. For M minutes, nodes of every kind are
meanwhile killed, paused, cut off, deprived of power, given an old or an empty home, a wrong clock or a slow
line, and left with a full disk. Relays are also lied to, flooded, and set up again on the other side. Then
the faults end, all work has to finish, and the links that were given out are tried.

It prints one line for each check. It exits with 1 if a promise was broken, and with 2 if the storm itself
went wrong. The record of a run that did not pass is always kept. A seed fixes the network, the files and the
plan of faults, but not the timing. Seven seeds in a row bring every kind of disaster, in which many nodes
fail at once. The hostile nodes always run this checkout, whichever command is on trial.

It needs root, loop devices, mkfs.ext4, nftables and what yardstick/wan.py needs. A run takes four cores, 6 GB
of memory, and about M + 7 minutes, so it is not part of CI. A village takes two cores and M + 3 minutes.
"""

import argparse
import contextlib
import functools
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path
from random import Random

from tests.promises import planted
from tests.promises.machines.bans import Bans
from tests.promises.machines.faults import Faults
from tests.promises.machines.lenders import Lenders
from tests.promises.machines.ordeals import SCENES, Ordeals
from tests.promises.machines.people import People
from tests.promises.machines.record import FINISH_WITHIN_S
from tests.promises.machines.report import report
from tests.promises.machines.rivals import Rivals
from tests.promises.machines.rush import Rush
from tests.promises.machines.stage import Over, Stage, sh
from tests.promises.machines.takedowns import Takedowns
from tests.promises.machines.takeovers import Takeovers
from tests.promises.machines.visitors import Visitors
from yardstick.wan import Wan

VILLAGES = {"rush": Rush, "takedowns": Takedowns, "bans": Bans, "takeovers": Takeovers, "lenders": Lenders}


class Storm(Rivals, Ordeals, People, Visitors, Faults):
    def play(self, only=None):
        stage = self.stage
        self.found_network()
        stage.watch()
        self.within(180, self.start_network)
        self.within(180, self.start_seeders, self.start_publisher, self.start_strangers, self.start_gateway)
        with contextlib.suppress(Over):
            if only:
                stage.note("calm")
            else:
                self.work_through_faults()
                self.audit()
            self.try_ordeals(only)
            stage.note("complete")
        stage.note("last")

    def work_through_faults(self):
        stage = self.stage
        people = [(self.read, node) for node in self.cast("reader", "reseeder")]
        for labels in ["recording", "recording", "photos"], ["maps", "atlas0"]:  # One transfer for each link.
            people += [(functools.partial(self.use_daemon, labels), node) for node in self.cast("daemon")]
        people += [(self.tidy_daemon, node) for node in self.cast("daemon")]
        people += [(self.share_letters, self.sharer), (self.publish_again, self.publisher)]
        people += [(self.try_withdrawn, self.prober), (self.edit_catalogue, self.editor)]
        people += [(self.borrow, self.household), *((self.compete, node) for node in self.cast("rival"))]
        people += [(self.study, self.student), (self.study, self.sleeper)]
        people += [(self.visit_gateway, self.gateway)]
        working = [
            stage.thread(self.repeat, work, node, Random(self.random.random())) for work, node in people
        ]
        self.rage()
        stage.note("calm")
        for node in self.cast("daemon"):
            stage.thread(self.remove_leftovers, node)
        self.within(FINISH_WITHIN_S * 2, self.hear_pong, *[thread.join for thread in working])

    def audit(self):
        """Tries the links that were given out, first without the publisher and then without the mirror."""
        stage, limit, public = self.stage, FINISH_WITHIN_S + 5, self.cast("seeder")[-1]
        readers, reseeder = self.cast("reader"), self.cast("reseeder")[0]

        def mirror_catches_up():
            self.publish()
            with stage.task(self.mirror, "mirror follows"):
                stage.until(
                    lambda: any(event["edition"] == self.edition for event in self.mirror.said("mirrored"))
                )

        def fetch(node, link, name):
            with self.fresh_folder(node, name) as folder:
                self.get(node, link, folder, what="link is served")

        def reseed():
            folder = reseeder.disk / "last room" / "photos"
            seeding = self.get_and_seed(reseeder, self.links["photos"], folder)
            with stage.task(reseeder, "link is served", link=self.links["photos"]):
                stage.until(lambda: seeding.said("sharing"))

        self.within(limit * 2, mirror_catches_up, reseed)
        stage.note("audit")
        self.publisher.crash()
        public.crash()
        self.within(
            limit,
            lambda: self.read_catalogue(self.newcomer, None, everything=True, what="mirror stands in"),
            lambda: fetch(readers[0], self.links["photos"], "photos"),
        )
        self.mirror.crash()
        self.publisher.up.set()
        jobs = [lambda: self.try_withdrawn(self.prober, self.random)]
        for owner in self.publisher, self.sharer:
            links = [
                link for link in list(self.given) if self.is_given(link) and self.given[link][0] is owner
            ][-20:]
            for link, node in zip(self.random.sample(links, min(len(links), 5)), readers, strict=False):
                jobs.append(lambda link=link, node=node: fetch(node, link, self.given[link][3]))
        self.within(limit, *jobs)
        for folder in [*self.originals.values(), *stage.root.glob("letters/*")]:
            stage.note("shared", folder=folder, files=stage.contents(folder))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("seed", type=int)
    parser.add_argument("--command", default=str(Path(sys.executable).with_name("lanternfish")))
    parser.add_argument("--minutes", type=float, default=5, help="how long the faults last (default 5)")
    parser.add_argument(
        "--keep", type=Path, help="a folder in which to leave record.jsonl and the nodes' homes"
    )
    parser.add_argument(
        "--only", action="append", choices=[*SCENES, "besiege"], help="skip the faults, and play this ordeal"
    )
    parser.add_argument("--village", choices=VILLAGES, help="play this small storm instead")
    parser.add_argument("--bug", help="plant this one of tests/promises/bugs.py in every node")
    options = parser.parse_args()
    if os.getuid() or not shutil.which(options.command):
        parser.error("the storm needs root, and a COMMAND that exists")
    if not os.environ.get("STORM_HAS_OWN_MOUNTS"):
        os.environ["STORM_HAS_OWN_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "--mount", *sys.orig_argv])
    # This also undoes an ignored SIGINT, which children would inherit.
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, lambda *_: sys.exit(2))

    keep = options.keep or Path(tempfile.mkdtemp(prefix=f"storm-{options.seed}-"))
    keep.mkdir(parents=True, exist_ok=True)
    root = Path(tempfile.mkdtemp(prefix="storm"))
    sh("mount", "-t", "tmpfs", "storm", root)
    try:
        with Wan(seed=options.seed) as wan, open(keep / "record.jsonl", "w", buffering=1) as record:
            command = planted.command(root, options.bug) if options.bug else shutil.which(options.command)
            stage = Stage(os.path.abspath(command), wan, root, record)
            stage.note("settings", seed=options.seed, minutes=options.minutes)
            try:
                if options.village:
                    VILLAGES[options.village](stage, options.seed, options.minutes).play()
                else:
                    Storm(stage, options.seed, options.minutes).play(options.only)
            except Over:
                stage.note("storm_error", text="The network did not start in time.")
            finally:
                stage.note("lateness", share=wan.lateness())
                stage.over.set()
                for node in stage.nodes:
                    node.crash()
                    if options.keep and node.home.exists():
                        subprocess.run(["cp", "-aT", node.home, keep / node.name])
                stage.close()
    finally:
        subprocess.run(["umount", "--lazy", root])
        root.rmdir()
    status = report(keep / "record.jsonl")
    if status or options.keep:
        print("The record is", keep / "record.jsonl")
    else:
        shutil.rmtree(keep)
    return status


if __name__ == "__main__":
    sys.exit(main())
