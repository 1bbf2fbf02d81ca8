"""Seeders that misbehave on their connections, for tests in the simulator."""

from collections.abc import Iterator
from contextlib import contextmanager
from unittest.mock import patch

from lab.world import HASHES, SHARED, Original, User, World
from lanternfish.store import SharedPath
from lanternfish.swarm import messages
from lanternfish.swarm.messages import PARITY_PARCEL_OFFSET, SeederMessage
from lanternfish.swarm.upload import seeding
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.transport import sender


class HostileSeeders(dict):
    """For each altered seeder's host, the class of its connections."""

    def add(self, world: World, original: Original, kind: type, keys: int = 1, public: bool = True) -> User:
        """Adds one machine that seeds `original` under several keys."""
        user = world.seeder()
        self[user.machine.host] = kind
        user.disk.put(SHARED / original.name, original.files)
        for _ in range(keys):
            source = SharedPath.open(SHARED / original.name, HASHES, disk=user.disk)
            user.seedings.append(user.machine.node.start_seeding(source, world.sim.now, public=public))
        return user


@contextmanager
def hostile_seeders() -> Iterator[HostileSeeders]:
    kinds = HostileSeeders()

    def connect(host, *args, **options):
        return kinds.get(host, UploadConnection)(host, *args, **options)

    with patch.object(seeding, "UploadConnection", connect):
        yield kinds


def news(kind: int, parcels: int) -> bytes:
    """A HAVE or LACK message."""
    return bytes([kind]) + messages.encode_bitset(parcels, messages.MAX_BITSET_WORDS_PER_MESSAGE)[0]


def rewrite_headers(connection: UploadConnection, *, rtt: float | None = None, confirmed: int | None = None):
    """Makes a seeder's connection claim this round trip, or this count of requests received."""
    sealer = connection._sender._sealer

    class Rewriting:
        def __getattr__(self, name):
            return getattr(sealer, name)

        def seal(self, frame):
            claim = sender.encode_frame_header(0, 1, 1, rtt, 0)[2] if rtt else frame[2]
            count = frame[3] if confirmed is None else confirmed
            return sealer.seal(frame[:2] + bytes([claim, count]) + frame[4:])

    connection._sender._sealer = Rewriting()


class Hostile(UploadConnection):
    """A connection with any mix of faults. `having` makes a subclass with some of them."""

    gap_s = 0.0  # The pause after each chunk.
    claimed_rtt: float | None = None
    chatters = False  # Whether it sends news, so that it never falls silent.
    flap_s = 0.0  # It has every piece for this long, and then none, in opposite phase to its other key.
    withheld_one_in = 0  # It withholds all parity, and one chunk in so many, which differs by key.
    wrong = range(0)  # The chunks of each parcel that it replaces with zeros.
    spoils_manifest = False
    withholds_end = False  # Whether it withholds the parity and the first chunk of the last piece.
    hangs_up_after_s: float | None = None
    keys: dict

    @classmethod
    def having(cls, **faults) -> type:
        return type(cls.__name__, (cls,), {"keys": {}, **faults})

    def __init__(self, *args, **options):
        self._say, self._next_at = [], 0.0
        super().__init__(*args, **options)
        self._key = self.keys.setdefault(self._piece_reader, len(self.keys))
        rewrite_headers(self, rtt=self.claimed_rtt)
        if self.hangs_up_after_s:
            self._host.timer(self.close, self._opened_at + self.hangs_up_after_s)

    def announce_holdings_changes(self, now):
        if self.flap_s:
            kind = SeederMessage.HAVE if now // self.flap_s % 2 == self._key % 2 else SeederMessage.LACK
            self._say = [news(kind, self._piece_reader.everything)]
            self._sender.cancel_messages(lambda message: message[0] != SeederMessage.CHUNK)
        else:
            super().announce_holdings_changes(now)
            self._say = [news(SeederMessage.HAVE, 1)] * self.chatters
        self._sender.notify_data_ready(now)

    def _supply(self, now):
        if self._say:
            return self._say.pop()
        while now >= self._next_at and (message := super()._supply(now)):
            if message[0] != SeederMessage.CHUNK:
                return message
            one_in, number, index = self.withheld_one_in, int.from_bytes(message[1:4]), message[4]
            is_parity = number >= PARITY_PARCEL_OFFSET
            if one_in and (is_parity or index % one_in == self._key % one_in):
                continue
            is_last = number % PARITY_PARCEL_OFFSET == self._piece_reader.everything.bit_length() - 1
            if self.withholds_end and is_last and (is_parity or not index):
                continue
            self._next_at = now + self.gap_s
            is_manifest = number < self._piece_reader.parts
            is_wrong = self.spoils_manifest if is_manifest else index in self.wrong
            return message[:5] + bytes(len(message) - 5) if is_wrong else message
        return None
