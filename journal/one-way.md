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

**What failed.** A node that had not yet gone online still made `claims.lock`, so a refused `share` left a file in the home. A
test of refusals found that. The file is now made on going online.

**Left as it was.** Python's `open` and `files` read pieces and manifests from the client, as the page's player does.
`daemon/page/wording.py` still rewords advice by pattern, but decides nothing by it.
