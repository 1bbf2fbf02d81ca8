"""Runs one simulation on several cores.

Every process creates the same machines, and runs the nodes on its own share of them. No datagram arrives
sooner than the shortest route's delay, so the processes can run independently for that long before they
exchange the datagrams that were sent. A seed reproduces a run only with the same number of shards.
"""

import marshal
import multiprocessing
from collections.abc import Callable, Iterator
from functools import partial
from heapq import heappush
from itertools import combinations
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from lab.internet import Weather
from lab.simulator import Machine, Simulator, main_address
from lanternfish.wire import Address

T = TypeVar("T")


class Shard(Simulator):
    """One process's part of a parallel simulation.

    All shards must call `run` with the same durations, unless one of them `lead`s. No machine may change its
    address, and a node starts only in the shard that owns its machine.
    """

    def __init__(self, seed: int, weather: Weather, index: int, pipes: dict[int, Connection]) -> None:
        super().__init__(seed, weather, public=True)
        self._chance.seed(f"{seed} routes {index}")
        self._index, self._pipes = index, pipes
        self._lookahead = (weather.rtt[0] if isinstance(weather.rtt, tuple) else weather.rtt) / 2
        self._owners: dict[Address, int] = {}
        # The scheduled arrivals of datagrams sent since the last exchange, for this shard or for others.
        self._in_flight: list[Any] = []
        self._is_leading = False

    def machine(self, name: str, **options: Any) -> Machine:
        machine = super().machine(name, **options)
        self._owners[machine.address] = len(self._owners) % (len(self._pipes) + 1)
        machine.is_elsewhere = not self.owns(machine)
        return machine

    def owns(self, machine: Machine) -> bool:
        return self._owners[machine.address] == self._index

    def lead(self, machine: Machine, action: Callable[[], T]) -> T:
        """The machine's shard performs the action, while the others keep its pace. All get the result."""
        if self._is_leading:
            return action()
        if self.owns(machine):
            self._is_leading = True
            result = action()
            self._is_leading = False
            self._tell_others(None, result)
            return result
        while True:
            end, result = self._pipes[self._owners[machine.address]].recv()
            if end is None:
                return result
            self._collect()
            self._advance(end)

    def run_until(self, condition: Callable[[], object], timeout: float = 60, step: float = 0.01) -> float:
        """Unless another shard leads, only the first tests the condition."""
        first = next(iter(self.machines.values()))
        return self.lead(first, partial(super().run_until, condition, timeout, step))

    def _tell_others(self, end: float | None, result: object = None) -> None:
        for pipe in self._pipes.values():
            pipe.send((end, result))

    def _send(self, sender: Machine, outbox: list[tuple[bytes, Address]], now: float) -> None:
        agenda, self._agenda = self._agenda, self._in_flight
        super()._send(sender, outbox, now)
        self._agenda = agenda

    def _advance(self, end: float) -> None:
        if self._is_leading:
            self._tell_others(end)
        while self.now < end:
            super()._advance(min(end, self.now + self._lookahead))
            self._swap()

    def _swap(self) -> None:
        mail: list[list[Any]] = [[] for _ in range(len(self._pipes) + 1)]
        for arrival, _, _, packet in self._in_flight:
            mail[self._owners[main_address(packet[2])]].append((arrival, packet))
        self._in_flight.clear()
        for other, pipe in sorted(self._pipes.items()):
            # In each pair of shards, the one with the lower index sends first, so that both cannot block on a
            # full pipe.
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
    """Runs `play` in `count` processes, and yields a list of what each of them yields at every step."""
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
                workers[index].join()  # Wait for the failed worker, so that it can print its traceback.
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
