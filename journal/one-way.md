# One way to run a request

**The problem.** After [one client](one-client.md), every route ran the same tasks, but each had its own code to submit a
request, follow it and decide that it was over: the daemon's API, the command's own node, and the Python interface.
`verify` without a daemon was a fourth, which called the steps of a check by itself and started a node for each repair. The
simulated daemon exercised only the first. The bugs show it: [a schedule that exits once a daemon has
started](bugs/scheduled_verify_still_exits_once_a_daemon_has_started.md), [a node kept for each
repair](bugs/periodic_verify_keeps_each_repairs_node.md), and [a mirror that undoes an
unsubscription](bugs/standalone_mirror_undoes_an_unsubscription.md). Python could neither mirror, verify nor exclude a file.
Three places found out what an error meant by searching its English.

**Now** every request that runs on a node goes to `daemon/api.py`, over the socket or in memory, and is followed by a stream
of `daemon/followers.py`. The routes differ only in how long a transfer lasts.

## The choices

These were made by reasoning, unless a figure is given.

| question | chosen | not chosen |
|---|---|---|
| Does a command load the daemon's whole API? | Only the part that every node answers. The daemon's is a subclass. | All of it: 81 more modules and 60 ms of processor time before each download, and a search index and a scheduler in every command. |
| Which thread runs a command's node? | A second one, as in a Python program. The command reads events with the same loop as from a daemon, and a full pipe no longer stops the node. | The main one, with the command as a callback. A command could then not change from its own node to another's in the middle, as one node for each home requires. |
| How does a command start and follow its own transfer? | One stream, which does both. | `get` and then `follow`, as with a daemon. `follow` replays only the latest event of each kind, so a script would have lost events that it gets today. |
| When does a command's node go online? | Once an accepted request needs the network. | At once. A refused request would send packets, and `verify` would need a network file. |
| How does a signal stop a command's own node? | The node ends each stream, with a success if there is one. | An exception in the reading thread. One that came just after `saved` was printed would give the status 1, and a `set_aside` in the same batch would be lost. |
| Where is a task's reason kept? | In memory, beside the message that is stored. Only the question that the page must show after a restart is stored too. | In every stored result, which no caller needs. |
| Does `verify --every` use the daemon's scheduler? | No. It is a timer that sends each check through the API. | The scheduler, in memory. It could not hand its checks to a daemon that starts later, and a repair would then wait for ever for the daemon's lock. This can go once a home has one node. |

## What it costs

The machine was shared and overloaded throughout, so trials alternate between the two versions, and processor time is given
where it can be.

| | before | after |
|---|---|---|
| Processor time from launching `get` to its first datagram, median of 21 | 390 ms | 384 ms |
| Its memory then | 51.4 MiB | 51.4 MiB |
| Peak memory of a `get` of 2,001 files and 140 MB, three runs | 77, 78, 86 MiB | 83, 78, 83 MiB |
| Its processor time | 3.44, 3.41, 3.66 s | 3.44, 3.51, 3.62 s |
| Modules that `status` imports | 352 | 352 |
| `verify` of 1,000 folders of one tiny file, without a daemon, on one core | 6.6 s, 53 MiB | 9.4 s, 55 MiB |

The last row is the price: a check passes between threads about a dozen times, which costs 2 to 3 ms a path. On four overloaded
cores, where each of those wake-ups waits, it was 7 ms. The source grew by about 900 lines, although 1,350 were deleted or
moved. About a third of the growth is Python's new calls.

## The three routes

`python -m lab.benchmarks.routes`, in seconds, before and after. Both versions ran at the same time on one busy core, each
with its own network, so compare only within a cell. The small input is one file of 100 kB, and its figures are medians of
three. The large one has 2,001 files and 80 MB, and was run once.

| | command | daemon | Python |
|---|---|---|---|
| `share`, small | 0.85, 1.12 | 1.05, 0.91 | 0.15, 0.16 |
| `get`, small | 2.27, 1.98 | 2.62, 2.26 | 1.26, 1.24 |
| `verify`, small | 0.80, 0.90 | 0.93, 0.88 | none, 0.06 |
| a mirror's start, small | 2.75, 3.09 | 3.03, 2.70 | none, 2.18 |
| `share`, large | 1.6, 1.2 | 2.4, 2.3 | 1.3, 0.7 |
| `get`, large | 19.0, 18.1 | 20.6, 20.8 | 13.8, 15.6 |
| `verify`, large | 2.3, 2.0 | 1.8, 1.6 | none, 2.3 |
| a mirror's start, large | 25.5, 24.3 | 16.9, 12.3 | none, 13.9 |
| `verify` of 99 small folders | 4.1, 3.9 | **15.0, 3.1** | none, 4.3 |

Only the last row differs by more than the noise. The daemon slept for a tenth of a second after each batch of events, even if
the request had ended meanwhile. It now gathers events for that long only while the request goes on. An earlier pair of runs,
one after the other on four cores, had the new version slower in most rows, by up to a third on the large downloads and up to
three times on a small check. The machine's load was about twice as high during it.

## What failed

- A node that had not yet gone online still made `claims.lock`, so a refused `share` left a file in the home. A test of refusals
  found that. The file is now made on going online.
- `verify` of 1,000 paths first took 78 MiB, as it always had in a daemon, because each path left an idle thread for ten seconds.
  That thread now ends at once. We guessed that the threads also caused the extra time, but ending them saved none. Ending every
  idle thread sooner saved as much memory, and was dropped, since it would change when [busy queues take turns](many-threads.md).
- A worker that the system paused just after it had posted its result still held the node, so the test that `verify --every`
  frees its nodes failed twice on an overloaded machine. Closing a driver now waits for such a worker.

**Left as it was.** Python's `open` and `files` read pieces and manifests from the client, as the page's player does.
`daemon/page/wording.py` still rewords advice by pattern, but decides nothing by it.
