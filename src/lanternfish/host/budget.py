"""A relay's memory budget, which sets the size limit of every table that untrusted peers can fill.

Each table has an allocation of bytes, and a worst-case size for one entry that includes the allocator's
rounding. journal/relay-memory.md has the measurements. An entry size may be underestimated, or the allocator
may retain freed memory. As a safeguard, the driver measures the process's resident size, and
`allowed_table_fraction` lowers the limits of the large tables as that size approaches the budget.
"""

from typing import NamedTuple

KIB, MIB = 1 << 10, 1 << 20

MEMORY_BUDGET_BYTES = 256 * MIB


class TableMemoryShare(NamedTuple):
    """One table's share of the memory budget, from which its limit on entries is derived."""

    size: int  # The bytes allocated to the whole table.
    entry_size: int  # The worst-case size of one entry, in bytes.

    @property
    def max_entries(self) -> int:
        return self.size // self.entry_size


BASE_PROCESS_MEMORY_BYTES = (
    42 * MIB
)  # The memory used by the interpreter, the program's code and a list of 3,000 relays.

# Each of two sockets has a send buffer and a receive buffer, and Linux doubles the requested size of each. An
# entry here is one byte of the requested size, which therefore costs eight bytes.
SOCKET_BUFFER_MEMORY_SHARE = TableMemoryShare(32 * MIB, 2 * 2 * 2)

TABLE_MEMORY_SHARES = (
    INCOMING_LINKS := TableMemoryShare(37632 * KIB, 8 * KIB),
    # An outgoing link is smaller than an incoming link, because only incoming links hold pending keys.
    OUTGOING_LINKS := TableMemoryShare(21 * MIB, 7 * KIB),
    # A half-open link's size includes its REPLY datagram and the token buckets of two addresses.
    HALF_OPEN_LINKS := TableMemoryShare(5376 * KIB, 2688),
    # A hop's size covers its possible role in an introduction, a descriptor lookup or a rendezvous, and two
    # source records and one IPv6 household's record in admission control.
    HOPS := TableMemoryShare(36 * MIB, 6 * KIB),
    QUEUED_CELLS := TableMemoryShare(
        22_000 * KIB, 1408
    ),  # This share holds eight queued cells for each of 2,000 circuits.
    DELAYED_CELLS := TableMemoryShare(2 * MIB, 1472),
    REMEMBERED_HANDSHAKES := TableMemoryShare(1 * MIB, 256),
    # A ticket's size includes four records of a source.
    TURN_TICKETS := TableMemoryShare(896 * KIB, 896),
    CLOSED_HOPS := TableMemoryShare(256 * KIB, 256),
    HELD_CELLS := TableMemoryShare(2816 * KIB, 1408),
    WAITING_CREATES := TableMemoryShare(528 * KIB, 1408),
    # A mark takes only 8 bytes, but more marks would not fit in the reserved room on the disk.
    REPLAY_MARKS := TableMemoryShare(5 * MIB, 80),
    ANNOUNCEMENTS := TableMemoryShare(
        19 * MIB, 1408
    ),  # In the worst case, each announcement has its own topic.
    INTRODUCTIONS := TableMemoryShare(6 * MIB, 768),
    SPENT_PROOFS := TableMemoryShare(4 * MIB, 256),
    # Each byte of cached directory documents costs a second byte for the consensus that is made from them.
    LIST_BYTES := TableMemoryShare(4 * MIB, 2),
)

# The expected size of the process with every table full, and the largest size that is allowed.
# The difference is headroom for the allocator.
MEMORY_WITH_FULL_TABLES_BYTES = BASE_PROCESS_MEMORY_BYTES + sum(share.size for share in TABLE_MEMORY_SHARES)
MAX_RESIDENT_BYTES = MEMORY_BUDGET_BYTES - SOCKET_BUFFER_MEMORY_SHARE.size

TABLE_SHRINK_STEPS = 8


def allowed_table_fraction(resident: int) -> float:
    """Returns the fraction of their limits that the large tables may use, given the resident size in bytes.

    The fraction depends only on the current size. The allocator seldom returns memory to the operating
    system, so a relay that shed load until its size fell would never stop shedding. Instead, the freed memory
    is reused and the process stops growing. operator/memory_usage.py later restores the limits.
    """
    steps = (
        TABLE_SHRINK_STEPS
        * (MAX_RESIDENT_BYTES - resident)
        // (MAX_RESIDENT_BYTES - MEMORY_WITH_FULL_TABLES_BYTES)
    )
    return min(max(steps, 1), TABLE_SHRINK_STEPS) / TABLE_SHRINK_STEPS
