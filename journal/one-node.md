# One node for each home

**The problem.** Without a daemon, each command ran a node of its own, and so did each Python program, even beside a daemon.
They agreed on guards by compare-and-save in SQLite, on relays by byte-range locks, and on roles by lock files. Every rule about
guards therefore existed twice, once within a node and once between nodes, and the second kept failing:
[parallel draws](bugs/parallel_commands_each_draw_guards.md), [a meeting at one's own
guard](bugs/own_guard_meets_public_seeder.md), and [at another command's
stand-in](bugs/running_program_meets_at_a_stand_in_guard.md). [An outline](upgrades.md#not-done-one-process-for-a-homes-node) of
the alternative had never been tried.

**Now** the first command locks the home and serves the others. [The architecture](../docs/architecture.md#one-node-for-each-home)
describes it.

## The choices

These were made by reasoning, and only the chosen design was built.

| question | chosen | not chosen |
|---|---|---|
| What do the commands share? | The `UserNode`. Each has its own `Client` and `Library`, in the owner's process. | One `Client` too, with a lifetime on each transfer. Two commands could then no longer fetch one link to two folders, and every branch on `for_daemon` would have moved into the transfer. |
| How does a command go on after a takeover? | From its accepted transfers, as a daemon does after a restart. | By sending its request again, as the outline had it. **That leaks.** A repeated `share --lift-exclusions` lifts an exclusion that was made since, `--all-new-files` gives out files that were added since, `publish` signs another edition, and `get --seed` ends a stop for a takedown. |
| Who keeps those transfers? | The command, in memory, from changes that come with each reply. | The database. A cold `get` would have to write there, it would leave a trace of what was read, and somebody would have to decide which rows belong to dead commands. |
| What if that memory is stale? | It is then at an earlier step, which the library checks again as it does after a crash. A publication that was signed in the owner's last 50 ms fails, and says so. | An acknowledgement before each commit, which would let a suspended guest stop its transfer. |
| What if the owner is suspended or hangs? | The others wait, and say so after five seconds. Exclusions are still committed directly. | Taking its lock. It may wake and send, so there would be two nodes, and the agreement between them would have to stay. Killing it: it is the user's process. |
| What is locked? | The folder `run`. That needs no room, and survives a backup that is copied over the home. | A file, as on Windows. |
| Whose limits apply? | The strictest of the sessions that are online. | Each one's own. The uplink's shaper and the meter belong to the node. |
| Does a finished owner stay for its guests? | No. Scripts wait for `get` to exit, and expect a kill to stop its traffic. | A detached process. |
| What of `doctor`? | It runs beside the node, saves nothing, draws no guard, and enters only at seeding guards that are recorded as used. | A session. It could not examine a node that hangs, and would make a relay's home a user's. |
| Do `catalogue list`, `browse` and `search` use the node? | No. They only read the home, and would otherwise wait for a suspended owner. `join`, `export`, `backup`, `home redraw` and Python's `open`, `files` and `search` now do. | |

## The fifth promise across a takeover

Two things must outlast a node. **The guards that it has used** are on the disk before the first packet. The first guard was
once exempt, because a claim covered it while the disk failed. That claim would now die with its node, so the exemption has gone.

**Its rendezvous points** are the other. We first thought that they could be forgotten, as they were when a `get` was killed. But
the download goes on, and a share that had been kept from those relays would enter at them at once. They are now part of every
session's memory, and a starting daemon gets them when it asks for the node. A command that is new, and wins the lock, learns
of them when the first earlier session attaches, which it tries to do every 20 ms. With the inheritance switched off,
`tests/cli/test_one_node.py` found a relay next to both ends in each of three runs.

## What it costs

The machine had three to four times as many runnable processes as cores, so the versions ran in turn or side by side, and
processor time is the better guide. Each `get` had a new home, eight relays on loopback and a public seeder. Figures are medians.

| | before | after |
|---|---|---|
| `get` of 300 kB, 24 pairs: to the first verified byte | 2.64 s | 2.43 s |
| To its list of files, less the time spent waiting for a core | 1.03 s | 1.05 s |
| Its processor time | 0.63 s | 0.67 s |
| `get` of 20 MB, 9 pairs: to the first verified byte | 2.67 s | 3.17 s |
| To `saved` | 5.83 s | 6.16 s |
| Its processor time | 1.12 s | 1.07 s |
| From killing the owner to a guest's next `pong`, five times | | 0.92 to 1.03 s |

The two sets differ in opposite directions, and single runs by far more, so no change is shown. It has not been judged on a quiet machine.

**`verify`** of 1,000 folders of one tiny file, uncompiled and without a daemon, in seconds of processor time:

| | first check | second check |
|---|---|---|
| Before [one way to run a request](one-way.md) | 17.8 | 11.1 |
| With it | 22.6 | 15.0 |
| Now | 17.0 | 10.1 |

We expected fewer changes of thread to regain it all. A path now takes two jobs instead of seven, and one message instead of about four.
By itself, on 300 folders, that gave 6.1 and 4.0 s against 7.3 and 4.1 s, where the oldest version took 4.6 and 2.9 s. The rest
came from a profile: `as_spelled_on_disk` listed the parent of each path four times, which every version had done.

**The source grew,** by 617 lines, where the plan expected it to shrink by 150. The agreement between processes has gone, as
planned. But the plan had a takeover send the requests again, and had Python's `open` and `search` already in the API.
The memory of sessions, a connection that carries both directions, and those requests are the difference.

## What failed

- A `run` folder that is locked, and a connection, are inherited by a program's forked children, who would keep a killed
  program's shares going. `system/forks.py` replaces both in the child.
- Python's direct withdrawal was at first unknown to its own session until the next poll, so a takedown went unmentioned.
- The control socket's threads kept each node of `verify --every` in memory for a second too long.
- A daemon that waited for room asked for the node at each attempt, every five seconds. It now asks again only once there is room.

## Left

- `catalogue.lock` stays a file, because `rekey` needs it and has no node.
- Nothing replaced the boundaries between the commands' processes. [A later entry](boundaries.md) does.
- `verify --every` still has its own timer, and the traffic meter still adds to its database as if it had rivals.
