"""Asks the ring for the numbers of seeders and downloads of many collections.

Every replica is asked, since their noise then averages out and no one of them decides. One circuit asks a
relay about all its topics, so a survey of 10,000 collections costs each of 3,000 relays about one.
"""

from collections.abc import Callable, Iterable
from functools import partial

from lanternfish.directory import Relay
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host, ignore
from lanternfish.manifest import ShareUri
from lanternfish.onion import Circuit, Circuits, Closed
from lanternfish.rendezvous.messages import MAX_TALLIES, Request, Tally
from lanternfish.rendezvous.topic import REPLICAS, Topic, day_of
from lanternfish.wire import Malformed, Reader
from lanternfish.wire.reader import sized

CIRCUITS_PER_SECOND = 4.0
MAX_IN_FLIGHT = 16  # the rest wait their turn

Question = dict[ShareUri, bytes]  # each collection with its position


class Survey:
    """One survey. Nothing is retried: a collection gets the tallies that came, which may be none."""

    def __init__(
        self,
        host: Host,
        circuits: Circuits,
        directory_client: DirectoryClient,
        uris: Iterable[ShareUri],
        now: float,
        on_done: Callable[[dict[ShareUri, list[Tally]], float], object],
    ) -> None:
        self._host = host
        self._circuits = circuits
        self._on_done = on_done
        self._tallies: dict[ShareUri, list[Tally]] = {uri: [] for uri in uris}
        self._waiting = self._questions(directory_client, now)
        self._in_flight: dict[int, Circuit] = {}
        self._timer = host.timer(self._tick, now)

    def close(self, now: float) -> None:
        self._timer.cancel()
        for circuit in self._in_flight.values():
            circuit.close(now)
        self._in_flight = {}

    def _questions(self, directory_client: DirectoryClient, now: float) -> list[tuple[Relay, Question]]:
        relays = directory_client.current
        if relays is None:
            return []
        questions: list[tuple[Relay, Question]] = []
        latest: dict[bytes, Question] = {}  # by relay
        for uri in self._tallies:
            topic = Topic.of(uri, day_of(uri, self._host.unix_time(now)))
            for relay in relays.ring(topic.day, topic.position, REPLICAS):
                if relay.id not in latest or len(latest[relay.id]) == MAX_TALLIES:
                    latest[relay.id] = {}
                    questions.append((relay, latest[relay.id]))
                latest[relay.id][uri] = topic.position
        self._host.random.shuffle(questions)
        return questions

    def _tick(self, now: float) -> None:
        if not self._waiting and not self._in_flight:
            self._on_done(self._tallies, now)
            return
        self._timer.set(now + 1 / CIRCUITS_PER_SECOND)
        if self._waiting and len(self._in_flight) < MAX_IN_FLIGHT and not self._circuits.wait(now):
            self._ask(*self._waiting.pop(), now)

    def _ask(self, relay: Relay, question: Question, now: float) -> None:
        circuits, number = self._circuits, len(self._waiting)
        if path := circuits.paths.choose(now, last=relay, busy=circuits.busy):
            self._in_flight[number] = circuits.build(
                path,
                bytes([Request.TALLY]) + sized(b"".join(question.values())),
                now,
                on_open=partial(self._answered, number, question),
                on_cell=ignore,
                on_close=partial(self._broke, number),
                padded=True,
            )

    def _answered(self, number: int, question: Question, reply: bytes, now: float) -> None:
        self._in_flight.pop(number).close(now)
        reader = Reader(reply)
        try:
            for uri in question:
                self._tallies[uri].append(Tally.read(reader))
        except Malformed:
            self._host.drops["malformed tally"] += 1

    def _broke(self, number: int, why: Closed, now: float) -> None:
        del self._in_flight[number]
