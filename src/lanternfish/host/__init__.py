"""The boundary between protocol code and the operating system.

Protocol objects never use a socket, clock or disk directly. They receive the time as an argument, and queue
their requests for I/O on their `Host`. A driver performs those requests: `runtime` on a real machine, or
`lab` in simulated time.
"""

from lanternfish.host.bounds import TokenBucket, trim
from lanternfish.host.coroutines import Semaphore, Signal, Task, TaskGroup
from lanternfish.host.host import Closable, Event, Host, Job, Node, ignore
from lanternfish.host.timers import Timer, Timers

__all__ = [
    "Closable",
    "Event",
    "Host",
    "Job",
    "Node",
    "Semaphore",
    "Signal",
    "Task",
    "TaskGroup",
    "Timer",
    "Timers",
    "TokenBucket",
    "ignore",
    "trim",
]
