"""What the parts of a directory client know of the consensus that it holds."""

from typing import Protocol

from lanternfish.directory.client.clock import NetworkClock
from lanternfish.directory.consensus import Consensus
from lanternfish.directory.network import Network
from lanternfish.directory.periods import DirectoryTimings
from lanternfish.directory.relays import RelayList


class ListHolder(Protocol):
    """The part of `DirectoryClient` that its rounds read, and to which they bring their answers."""

    consensus: Consensus
    current: RelayList | None
    caught_up: bool
    periods: DirectoryTimings
    clock: NetworkClock

    @property
    def network(self) -> Network: ...

    def receive_document(self, document: bytes, now: float) -> None: ...

    def note_confirmation(self, source_key: bytes, now: float) -> None: ...

    def note_caught_up(self) -> None: ...
