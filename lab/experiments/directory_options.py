"""Runs the directory's benchmarks on rejected alternatives to its design.

python -m lab.experiments.directory_options
"""

from dataclasses import replace
from unittest.mock import patch

from lab.measurements import directory as benchmarks
from lanternfish.directory import periods, trains
from lanternfish.directory.authority import bandwidth, gossip
from lanternfish.directory.client import request, rounds, weights
from lanternfish.directory.relay import publisher


def one_source_at_a_time():
    begin = rounds.FetchRounds._begin_round

    def in_turn(self, now):
        begin(self, now)
        self._asks_all_sources &= not self.chooser.is_user

    return patch.object(rounds.FetchRounds, "_begin_round", in_turn)


def single_asks():
    ask = request.DirectoryRequest.request_missing_parts
    return patch.object(
        request.DirectoryRequest, "request_missing_parts", lambda self, now, copies: ask(self, now)
    )


def fair_trains():
    def send_train(link, circuit_id, cells, now):
        flow_queue = link.create_flow_queue(circuit_id)
        with patch.object(link, "create_flow_queue", lambda _: flow_queue):
            trains.send_packet_train(link, circuit_id, cells, now)
        flow_queue.weight = 1

    return patch.object(publisher, "send_packet_train", send_train)


def even_guard_duty():
    def duty(candidates, total, _weight):
        scale = total / max(1, sum(relay.capacity for relay in candidates))
        return {relay.id: relay.capacity * scale for relay in candidates}

    return patch.object(weights, "_expected_traffic", duty)


OPTIONS = {
    "ask one directory, and the next after a second": (one_source_at_a_time(), benchmarks.cold),
    "ask all directories, once each": (single_asks(), benchmarks.cold),
    "dead after 4 unanswered probes": (
        patch.object(periods, "TEST_NETWORK_TIMINGS", replace(periods.TEST_NETWORK_TIMINGS, misses=4)),
        benchmarks.liveness,
    ),
    "two copies of votes and signatures": (
        patch.object(gossip, "GOSSIP_COPIES_PER_MESSAGE", 2),
        benchmarks.liveness,
    ),
    "the train queues like any circuit": (fair_trains(), benchmarks.ratings),
    "no allowance for the directory's own link": (
        patch.object(bandwidth, "DOWNLINK_SATURATION_FRACTION", 9),
        benchmarks.ratings,
    ),
    "one attempt": (patch.object(bandwidth, "MAX_PACKET_TRAIN_ATTEMPTS", 1), benchmarks.ratings),
    "every position by plain capacity": (
        patch.object(weights, "GUARD_TRAFFIC_FRACTION", 0),
        benchmarks.filling,
    ),
    "entry duty in proportion to capacity": (even_guard_duty(), benchmarks.filling),
}

if __name__ == "__main__":
    for name, (change, benchmark) in OPTIONS.items():
        print(f"\n{name}", flush=True)
        with change:
            benchmark()
