"""Seeders that pack differently from ours, or wrongly, for `hostile_seeders`."""

from functools import lru_cache

from lanternfish.swarm.messages import PARITY_PARCEL_OFFSET, SeederMessage
from lanternfish.swarm.packed_parcel import LabelledChunks, label_chunks
from lanternfish.swarm.upload.connection import UploadConnection
from lanternfish.wire import packing
from lanternfish.wire.filters import Filter


class NeverPacks(UploadConnection):
    """An honest seeder that has no time to pack."""

    def _serve(self, number, now):
        self._plain_only[number] = None
        super()._serve(number, now)


class OtherVersion(UploadConnection):
    """An honest seeder whose compressor gives other bytes."""

    @staticmethod
    def pack(parcel: bytes) -> bytes:
        return packing.pack_with(Filter(5), 2, parcel)

    @classmethod
    @lru_cache(maxsize=64)
    def _packed(cls, parcel: bytes, is_parity: bool) -> LabelledChunks:
        packed = label_chunks(cls.pack(parcel))
        return packed.parity() if is_parity else packed

    def _queue_chunks(self, number, parcel):
        if isinstance(parcel, LabelledChunks):
            plain = self._piece_reader.cached_parcel(number % PARITY_PARCEL_OFFSET)
            parcel = self._packed(plain, number >= PARITY_PARCEL_OFFSET)
        super()._queue_chunks(number, parcel)


class PacksOtherBytes(OtherVersion):
    @staticmethod
    def pack(parcel: bytes) -> bytes:
        return OtherVersion.pack(parcel[:-1] + bytes([parcel[-1] ^ 1]))


class SendsBombs(OtherVersion):
    @staticmethod
    def pack(parcel: bytes) -> bytes:
        return packing.pack_with(Filter(), 1, bytes(40 * len(parcel)))


class Rewriting(UploadConnection):
    """Rewrites each packed chunk's message, or withholds it."""

    def rewrite(self, message: bytes) -> bytes | None:
        raise NotImplementedError

    def _supply(self, now):
        while (message := super()._supply(now)) and message[0] == SeederMessage.PACKED:
            if rewritten := self.rewrite(message):
                return rewritten
        return message


class ForgesChunks(Rewriting):
    """Sends wrong chunks under the honest label, so that they are combined with honest ones."""

    def rewrite(self, message):
        return message[:11] + message[:10:-1]


class InventsLabels(Rewriting):
    def rewrite(self, message):
        return message[:5] + self._host.random.randbytes(6) + message[11:]


class ClaimsAndStalls(Rewriting):
    """Claims each piece for a packing that nobody else has, and sends little of it."""

    def rewrite(self, message):
        return None if message[4] % 8 else message[:6] + b"claim" + message[11:]


class IgnoresPlainOnly(OtherVersion):
    def _serve(self, number, now):
        self._plain_only.clear()
        super()._serve(number, now)


HONEST_PACKERS = NeverPacks, OtherVersion
LYING_PACKERS = PacksOtherBytes, SendsBombs, ForgesChunks
WASTEFUL_PACKERS = InventsLabels, ClaimsAndStalls, IgnoresPlainOnly
