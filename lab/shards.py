"""One simulation on several cores.

Every process makes the same machines, and starts nodes on its own share of them. No datagram arrives sooner
than the shortest route allows, so the processes can run apart for that long before they swap what was sent.
A seed repeats a run only with the same number of shards.
"""

import marshal
import multiprocessing
from collections.abc import Callable, Iterator
from heapq import heappush
from itertools import combinations
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from lab.internet import Weather
from lab.simulator import Machine, Simulator, main_address
from lanternfish.wire import Address

T = TypeVar("T")


class Shard(Simulator):
    """All shards must `run` for the same times. A machine must keep its address, or the others lose it."""

    def __init__(self, seed: int, weather: Weather, index: int, pipes: dict[int, Connection]) -> None:
        super().__init__(seed, weather, public=True)
        self._chance.seed(f"{seed} routes {index}")
        self._index, self._pipes = index, pipes
        self._lookahead = (weather.rtt[0] if isinstance(weather.rtt, tuple) else weather.rtt) / 2
        self._owners: dict[Address, int] = {}
        self._in_flight: list[Any] = []  # entries for an agenda, ours or another's

    def machine(self, name: str, **options: Any) -> Machine:
        machine = super().machine(name, **options)
        self._owners[machine.address] = len(self._owners) % (len(self._pipes) + 1)
        return machine

    def owns(self, machine: Machine) -> bool:
        return self._owners[machine.address] == self._index

    def _send(self, sender: Machine, outbox: list[tuple[bytes, Address]], now: float) -> None:
        agenda, self._agenda = self._agenda, self._in_flight
        super()._send(sender, outbox, now)
        self._agenda = agenda

    def _advance(self, end: float) -> None:
        while self.now < end:
            super()._advance(min(end, self.now + self._lookahead))
            self._swap()

    def _swap(self) -> None:
        mail: list[list[Any]] = [[] for _ in range(len(self._pipes) + 1)]
        for arrival, _, _, packet in self._in_flight:
            mail[self._owners[main_address(packet[2])]].append((arrival, packet))
        self._in_flight.clear()
        for other, pipe in sorted(self._pipes.items()):
            # One of each pair speaks first, or both could block on a full pipe.
            if self._index < other:
                pipe.send_bytes(marshal.dumps(mail[other], 2))
            received = pipe.recv_bytes()
            if self._index > other:
                pipe.send_bytes(marshal.dumps(mail[other], 2))
            mail[self._index] += marshal.loads(received)
        for arrival, packet in mail[self._index]:
            receiver = self._at_address[main_address(packet[2])]
            heappush(self._agenda, (arrival, next(self._order), receiver._arrive, packet))


def in_shards(
    count: int, seed: int, weather: Weather, play: Callable[[Shard], Iterator[T]]
) -> Iterator[list[T]]:
    """Runs `play` in that many processes, and yields what they yield, together."""
    context = multiprocessing.get_context("fork")
    pipes: list[dict[int, Connection]] = [{} for _ in range(count)]
    for one, other in combinations(range(count), 2):
        pipes[one][other], pipes[other][one] = context.Pipe()
    results = context.SimpleQueue()

    def work(index: int) -> None:
        try:
            for result in play(Shard(seed, weather, index, pipes[index])):
                results.put((index, result))
        except BaseException:
            results.put((index, RuntimeError(f"shard {index} failed")))
            raise
        results.put((index, StopIteration()))

    workers = [context.Process(target=work, args=(index,)) for index in range(count)]
    for worker in workers:
        worker.start()
    waiting: list[list[Any]] = [[] for _ in workers]
    try:
        while True:
            index, result = results.get()
            if isinstance(result, RuntimeError):
                workers[index].join()  # it has a traceback to print
                raise result
            waiting[index].append(result)
            if all(waiting):
                together = [each.pop(0) for each in waiting]
                if isinstance(together[0], StopIteration):
                    return
                yield together
    finally:
        for worker in workers:
            worker.kill()
            worker.join()
