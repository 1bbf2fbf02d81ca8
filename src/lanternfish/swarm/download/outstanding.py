"""The chunks that one connection has requested and not yet received. Every arriving chunk updates them."""


class OutstandingChunks:
    """The part of a `DownloadConnection` that belongs to the cell plane."""

    def __init__(self, now: float) -> None:
        # The bitset of outstanding chunks for each requested parcel, oldest request first.
        self.asked: dict[int, int] = {}
        self.asked_at: dict[int, float] = {}
        # For each requested parcel, the time at which the seeder is expected to start sending it.
        self.due_at: dict[int, float] = {}
        # The request time of the newest parcel of which a chunk has arrived. Seeders serve requests in order,
        # so any outstanding chunk that was requested earlier was sent and lost.
        self.served_up_to = now
        self.outstanding = 0
        self.delivered = 0

    def take_arrived_chunk(self, number: int, bit: int) -> bool:
        """Removes one chunk from the outstanding requests, and returns whether it was among them."""
        asked = self.asked.get(number, 0)
        if not asked & bit:
            return False
        self.outstanding -= 1
        if left := asked ^ bit:
            self.asked[number] = left
        else:
            del self.asked[number], self.asked_at[number], self.due_at[number]
        return True

    def remove_outstanding(self, number: int, chunks: int) -> int:
        """Removes chunks from the outstanding requests. Returns those that were outstanding."""
        asked = self.asked.get(number, 0)
        if chunks := chunks & asked:
            count = chunks.bit_count()
            self.outstanding -= count
            if asked == chunks:
                del self.asked[number], self.asked_at[number], self.due_at[number]
            else:
                self.asked[number] = asked ^ chunks
        return chunks
