"""Runs one machine's share of a network: a process for each node, all forked from one to save memory.

A rack keeps no state of its own. Started again after a power cut, it brings back whoever should be running.
"""

import contextlib
import gc
import math
import os
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from lab import originals
from lab.layout import Layout, address
from lab.records import RACK, SAMPLE_INTERVAL, Recorder
from lab.resident import Resident, Site
from lab.workload import Member
from lanternfish.compiled import COMPILED
from lanternfish.store import SharedPath
from lanternfish.wire import Address

TURN_TIME = 0.1
NICENESS = 10  # Every node but the authorities has this niceness, since those would have their own machines.


@dataclass(eq=False)
class _Slot:
    member: Member
    address: Address
    pid: int | None = None
    due_s: float = -math.inf  # The next time at which this node must be started, stopped or paused.


class Rack:
    """Starts, kills and pauses the processes of one machine's nodes, as the workload prescribes."""

    def __init__(
        self,
        layout: Layout,
        hosts: Sequence[str],
        index: int,
        folder: Path,
        homes: Path,
        epoch: float,
        sample_s: float = SAMPLE_INTERVAL,
    ) -> None:
        """The originals and the record go in `folder`. `epoch` is the Unix time at which downloads begin."""
        cast, members = layout.cast, layout.machines[index]
        if any(member.corrupt_pct for member in members):
            raise ValueError("rotten disks are not emulated on real machines: use the simulator or the judge")
        shared_paths = folder / "originals"
        shared_paths.mkdir(parents=True, exist_ok=True)
        links = {}
        for name in dict.fromkeys(name for member in members for name in member.collections):
            originals.write(shared_paths / name, cast.files[name])
            links[name] = SharedPath.open(shared_paths / name, shared_paths / ".hashes").manifest.uri
        self.recorder = Recorder(folder, epoch)
        self.site = Site(
            layout.network(hosts),
            cast.workload.weather,
            cast.seed,
            homes,
            shared_paths,
            links,
            self.recorder,
            sample_s,
        )
        self._slots = {
            member.name: _Slot(member, address(hosts[index], n)) for n, member in enumerate(members)
        }
        self._sampled_s = -math.inf
        self.recorder.write(RACK, event="started", index=index, compiled=not COMPILED.why_unused)
        for member in members:
            self.recorder.write(
                member.name,
                event="cast",
                role=member.role,
                collections=member.collections,
                public=member.public,
            )

    def run(self, until: Callable[[], object]) -> None:
        while not until():
            t = self.recorder.now()
            for slot in self._slots.values():
                self._reap(slot)
                if slot.due_s <= t:
                    self._attend(slot, t)
            if t >= self._sampled_s + SAMPLE_INTERVAL:
                self._sampled_s = t
                ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
                self.recorder.write(RACK, event="machine", ticks=sum(ticks), idle_ticks=ticks[3] + ticks[4])
            time.sleep(TURN_TIME)

    def kill(self, name: str) -> None:
        slot = self._slots[name]
        if slot.pid is not None:
            os.kill(slot.pid, signal.SIGKILL)
            os.waitpid(slot.pid, 0)
            slot.pid = None

    def close(self) -> None:
        for name in self._slots:
            self.kill(name)

    def _attend(self, slot: _Slot, t: float) -> None:
        member = slot.member
        changes = [member.start_s, *(at for each in member.outages for at in (each.start_s, each.end_s))]
        slot.due_s = min((at for at in changes if at > t), default=math.inf)
        harms = {outage.harm for outage in member.outages if outage.start_s <= t < outage.end_s}
        if t < member.start_s or harms & {"kill", "wipe"}:
            self.kill(member.name)
            if "wipe" in harms:
                shutil.rmtree(self.site.homes / member.name, ignore_errors=True)
                self.recorder.write(member.name, event="wiped")
        elif slot.pid is None:
            self.recorder.write(member.name, event="started")
            slot.pid = self._fork(slot)
        else:
            os.kill(slot.pid, signal.SIGSTOP if "pause" in harms else signal.SIGCONT)

    def _reap(self, slot: _Slot) -> None:
        if slot.pid is not None:
            pid, status = os.waitpid(slot.pid, os.WNOHANG)
            if pid:
                slot.pid, slot.due_s = None, math.inf
                self.recorder.write(slot.member.name, event="ended", status=os.waitstatus_to_exitcode(status))

    def _fork(self, slot: _Slot) -> int:
        gc.freeze()  # Otherwise the child's garbage collector would copy every page that it shares with us.
        if pid := os.fork():
            return pid
        status = 1
        try:
            signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles it, and kills this child.
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            if slot.member.role != "directory":
                os.nice(NICENESS)
            Resident(self.site, slot.member, slot.address).run()
            status = 0
        except Exception:
            self.recorder.write(slot.member.name, event="crashed", trace=traceback.format_exc())
            with contextlib.suppress(OSError):
                traceback.print_exc()
                sys.stderr.flush()
        finally:
            os._exit(status)
