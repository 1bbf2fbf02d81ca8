"""Five ways to order a relay's uplink, under the same traffic, in the simulator.

    python -m lab.experiments.queues

A relay of 50 Mbit/s carries bulk circuits, each offering 1.1 times its fair share at random times, and ten
quiet ones of one cell a second. With floods, a tenth of the bulk circuits offer twice the uplink in all.
"""

from collections import deque

from lab import MBIT
from lab.rigs.link import LinkTestbed, arrivals, cells_per_second, delays
from lab.workload import percentile
from lanternfish.link import CellKind, Uplink
from lanternfish.link.encrypted import links

MBITS = 50
WARM_TIME, MEASURED_TIME = 30, 30
ONE_WAY_DELAY = 0.095


class WithoutPriority(Uplink):
    """The production fair queue alone, in which a quiet circuit has only its credit."""

    def _add_quiet_turn(self, flow_queue, now):
        pass


class RoundRobin(WithoutPriority):
    """A round-robin scheduler, in which a newly active flow queue joins at the back of the round."""

    def _schedule(self, flow_queue, now):
        flow_queue._tag = self._virtual + 1
        super()._schedule(flow_queue, now)


class SparseFirst(WithoutPriority):
    """A scheduler like FQ-CoDel, in which a flow queue goes first if it was empty for a whole round."""

    def _schedule(self, flow_queue, now):
        flow_queue._tag = max(flow_queue._tag, self._virtual - 1e-9)
        super()._schedule(flow_queue, now)


class Fifo(Uplink):
    """A single first-in, first-out queue of 250 ms, as in a modem."""

    def __init__(self, host, estimator, **options):
        super().__init__(host, estimator, **options)
        self._line = deque()

    def _enqueue(self, flow_queue, head, body, now):
        if len(self._line) * self.estimator.spacing < 0.25:
            self._line.append((flow_queue, head, body))
            self._start(now)

    def _serve(self, now):
        while self._handshakes:
            self._host.outbox.append(self._handshakes.popleft())
        while self._line and self._free_at <= now:
            flow_queue, head, body = self._line.popleft()
            self._send(flow_queue, head, body, now)
        self._idle = not self._line
        if self._line:
            self._timer.set(self._free_at)


def poisson(rig, relay, other, per_second):
    end = rig.circuit(relay, other)

    def push(now):
        end.flow_queue.push(CellKind.DATA, round(now * 1e6).to_bytes(8), now)
        timer.set(now + rig.random.expovariate(per_second))

    timer = relay.host.timer(push, 1 + rig.random.expovariate(per_second))
    return end


def measure(discipline, circuits, floods):
    rig = LinkTestbed()
    other = rig.relay(1000)
    links.Uplink = discipline
    relay = rig.relay(MBITS, up=MBITS * MBIT)
    links.Uplink = Uplink
    total = relay.node.links.uplink.rate / MBIT
    fair, flooding = cells_per_second(total) / circuits, circuits // 10 * floods
    honest = [poisson(rig, relay, other, 1.1 * fair) for _ in range(circuits - flooding)]
    for _ in range(flooding):
        poisson(rig, relay, other, 2 * cells_per_second(MBITS) / flooding)
    quiet = [poisson(rig, relay, other, 1) for _ in range(10)]
    rig.run(WARM_TIME + MEASURED_TIME)
    waits = [1000 * (delay - ONE_WAY_DELAY) for end in quiet for delay in delays(end, other, WARM_TIME)]
    kept = sum(len(arrivals(end, other, WARM_TIME)) for end in honest) / len(honest) / MEASURED_TIME / fair
    return f"{percentile(waits, 99):.0f} ms, {kept:.0%}"


if __name__ == "__main__":
    cases = [(50, False), (500, False), (2000, False), (2000, True)]
    print("Quiet cells' p99 wait, and an honest bulk circuit's part of its fair share.\n")
    print("| queue |", " | ".join(f"{count}{' with floods' * floods}" for count, floods in cases), "|")
    for name, discipline in {
        "FIFO": Fifo,
        "round robin": RoundRobin,
        "sparse first": SparseFirst,
        "credit": WithoutPriority,
        "credit and priority": Uplink,
    }.items():
        print(f"| {name} |", " | ".join(measure(discipline, *case) for case in cases), "|", flush=True)
