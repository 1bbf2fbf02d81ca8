"""A relay's one memory budget. Every table that strangers can fill takes its limit from its share here.

An entry's weight is its size in bytes in the worst case that a stranger can cause, with the allocator's
rounding. journal/relay-memory.md has the measurements. In case a weight is wrong, or the allocator keeps more
than its share, the driver measures the process's size, and `room` shrinks the large tables to suit.
"""

from typing import NamedTuple

KIB, MIB = 1 << 10, 1 << 20

BUDGET = 256 * MIB


class Share(NamedTuple):
    size: int
    weight: int  # bytes for one entry

    @property
    def entries(self) -> int:
        return self.size // self.weight


PROGRAM = 42 * MIB  # the interpreter, our code and a list of 3,000 relays

# Two sockets have a buffer each way, and Linux lets each hold twice what was asked for.
SOCKET_BUFFERS = Share(32 * MIB, 2 * 2 * 2)  # here an entry is one byte of the size that we ask for

TABLES = (
    INCOMING_LINKS := Share(37 * MIB, 8 * KIB),
    OUTGOING_LINKS := Share(21 * MIB, 7 * KIB),  # smaller, since only incoming links hold pending keys
    HALF_OPEN_LINKS := Share(5376 * KIB, 2688),  # with its REPLY, and two addresses' token buckets
    # A hop may also be an introduction circuit, a reader or a rendezvous, and needs two sources in admission.
    HOPS := Share(36 * MIB, 6 * KIB),
    QUEUED_CELLS := Share(22 * MIB, 1408),  # enough for eight cells on each of 2,000 circuits
    DELAYED_CELLS := Share(2 * MIB, 1472),
    REMEMBERED_HANDSHAKES := Share(1 * MIB, 256),
    HELD_CELLS := Share(2816 * KIB, 1408),
    REPLAY_MARKS := Share(6 * MIB, 96),
    ANNOUNCEMENTS := Share(19 * MIB, 1216),  # at worst, each has a topic of its own
    INTRODUCTIONS := Share(6 * MIB, 768),
    SPENT_PROOFS := Share(4 * MIB, 256),
    LIST_BYTES := Share(4 * MIB, 2),  # of cached documents, and as much again for their consensuses
)

# FULL is the process's size with every table full, and CEILING its limit. The gap is slack for the allocator.
FULL = PROGRAM + sum(share.size for share in TABLES)
CEILING = BUDGET - SOCKET_BUFFERS.size

ROOM_STEPS = 8


def room(resident: int) -> float:
    """The part of their limits that the large tables may use in a process of this size.

    It depends on the size alone. An allocator seldom gives memory back, so a relay that shed load until
    it was small again would never stop. What is freed is used again, and the process stops growing.
    """
    steps = ROOM_STEPS * (CEILING - resident) // (CEILING - FULL)
    return min(max(steps, 1), ROOM_STEPS) / ROOM_STEPS
