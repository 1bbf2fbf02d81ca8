"""The boundary between protocol code and the operating system.

Protocol objects never use a socket, clock or disk directly. They receive the time as an argument, and queue
their requests for I/O on their `Host`. A driver performs those requests: `runtime` on a real machine, or
`lab` in simulated time.
"""

from lanternfish.host.bounds import TokenBucket, evict_oldest_entries
from lanternfish.host.coroutines import ConditionVariable, Semaphore, Task, TaskGroup
from lanternfish.host.host import (
    MAX_REPLAY_PAGES_BYTES,
    REPLAY_PAGE_KEY_PREFIX,
    RESERVE_CONSENSUS_KEY,
    SAVED_CONSENSUS_KEY,
    SAVED_ONION_KEYS_KEY,
    UNSYNCED_VALUE_KEY,
    BlockingJob,
    Closable,
    Event,
    Host,
    Node,
    no_op_callback,
)
from lanternfish.host.timers import Timer, TimerQueue
from lanternfish.host.watchdog import OneOffQueue, PathQueue, SilentDiskError

__all__ = [
    "MAX_REPLAY_PAGES_BYTES",
    "REPLAY_PAGE_KEY_PREFIX",
    "RESERVE_CONSENSUS_KEY",
    "SAVED_CONSENSUS_KEY",
    "SAVED_ONION_KEYS_KEY",
    "UNSYNCED_VALUE_KEY",
    "BlockingJob",
    "Closable",
    "ConditionVariable",
    "Event",
    "Host",
    "Node",
    "OneOffQueue",
    "PathQueue",
    "Semaphore",
    "SilentDiskError",
    "Task",
    "TaskGroup",
    "Timer",
    "TimerQueue",
    "TokenBucket",
    "evict_oldest_entries",
    "no_op_callback",
]
