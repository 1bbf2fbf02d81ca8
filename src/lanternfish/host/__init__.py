"""The boundary between protocol code and the world.

Protocol objects never touch a socket, clock or disk. They are told the time, and leave what they want done on
their `Host`. A driver carries it out: `runtime` on a real machine, `lab` in virtual time.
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
