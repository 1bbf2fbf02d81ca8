"""Asks the ring how many seeders and recent downloads each of many collections has.

Every replica of a topic is asked, so that the noise in their counts averages out and no single relay decides
the result. One circuit asks a relay about all the topics that it stores, so a query for 10,000 collections
sends about one circuit to each of 3,000 relays.
"""

from collections.abc import Callable, Iterable
from functools import partial

from lanternfish.directory import Relay
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, no_op_callback
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, CircuitManager, CloseReason
from lanternfish.rendezvous.messages import MAX_TALLIES_PER_REQUEST, ServiceRequest, TopicTally
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS, Topic, topic_day_number
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import length_prefixed

TALLY_CIRCUITS_PER_S = 4.0
MAX_CONCURRENT_TALLY_CIRCUITS = 16  # Further requests are queued.

# The collections that one request asks about, each with its ring position.
RingPositions = dict[ShareUri, bytes]


class SwarmSizeQuery:
    """Collects the ring relays' tallies for a set of collections, and passes them to `on_done`.

    Failed requests are not retried, so a collection may get fewer tallies than it has replicas, or none.
    """

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uris: Iterable[ShareUri],
        now: float,
        on_done: Callable[[dict[ShareUri, list[TopicTally]], float], object],
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._on_done = on_done
        self._tallies: dict[ShareUri, list[TopicTally]] = {uri: [] for uri in uris}
        self._waiting = self._plan_requests(directory_client, now)
        self._in_flight: dict[int, Circuit] = {}
        self._timer = host.timer(self._tick, now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        for circuit in self._in_flight.values():
            circuit.close(now)
        self._in_flight = {}

    def _plan_requests(
        self, directory_client: DirectoryClient, now: float
    ) -> list[tuple[Relay, RingPositions]]:
        relays = directory_client.current
        if relays is None:
            return []
        requests: list[tuple[Relay, RingPositions]] = []
        # The request that is currently being filled for each relay, by relay id.
        latest: dict[bytes, RingPositions] = {}
        for uri in self._tallies:
            topic = Topic.for_day(uri, topic_day_number(uri, directory_client.clock.unix_time(now)))
            replicas = relays.ring_successors(topic.day, topic.position, DESCRIPTOR_REPLICAS)
            # The further replica is asked only if no path leads to the usual ones.
            paths = self._circuits.paths
            further = topic.unrelated_replica(relays, paths.is_related)
            if further and not any(paths.choose_path(now, last=relay) for relay in replicas):
                replicas = further
            for relay in replicas:
                if relay.id not in latest or len(latest[relay.id]) == MAX_TALLIES_PER_REQUEST:
                    latest[relay.id] = {}
                    requests.append((relay, latest[relay.id]))
                latest[relay.id][uri] = topic.position
        self._host.random.shuffle(requests)
        return requests

    def _tick(self, now: float) -> None:
        if not self._waiting and not self._in_flight:
            self._on_done(self._tallies, now)
            return
        self._timer.set(now + 1 / TALLY_CIRCUITS_PER_S)
        if (
            self._waiting
            and len(self._in_flight) < MAX_CONCURRENT_TALLY_CIRCUITS
            and not self._circuits.build_delay_s(now)
        ):
            self._send_request(*self._waiting.pop(), now)

    def _send_request(self, relay: Relay, positions: RingPositions, now: float) -> None:
        circuits, number = self._circuits, len(self._waiting)
        if path := circuits.paths.choose_path(now, last=relay, busy=circuits.circuits_per_relay):
            self._in_flight[number] = circuits.build(
                path,
                bytes([ServiceRequest.TALLY]) + length_prefixed(b"".join(positions.values())),
                now,
                on_open=partial(self._on_reply, number, positions),
                on_cell=no_op_callback,
                on_close=partial(self._on_circuit_failed, number),
                padded=True,
            )

    def _on_reply(self, number: int, positions: RingPositions, reply: bytes, now: float) -> None:
        self._in_flight.pop(number).close(now)
        reader = Reader(reply)
        try:
            for uri in positions:
                self._tallies[uri].append(TopicTally.read(reader))
        except Malformed:
            self._host.drops["malformed tally"] += 1

    def _on_circuit_failed(self, number: int, why: CloseReason, now: float) -> None:
        del self._in_flight[number]
