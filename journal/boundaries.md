# Boundaries within a shared node

**The problem.** [One node for each home](one-node.md) put all of a home's commands into one process, and nothing took the place of the boundaries
between them. Testers showed twenty scenes on real processes: [a stopped check that accepted damage](bugs/stopped_verify_accepts_damage_all_the_same.md),
[another container's files](bugs/second_container_gets_the_first_ones_files.md), [one error that ended everybody](bugs/unreadable_mirror_disk_kills_the_daemon.md),
and [one disk that held everybody](bugs/hung_disk_of_one_command_holds_the_others.md). [The architecture](../docs/architecture.md#one-node-for-each-home) has
the six rules that came of them.

## Can one process do everybody's disk work?

Not if it is a command's. A thread that waits for a frozen or dying disk cannot be killed, its process cannot be reaped until it returns, and a script
waits for that. No care inside the process helps. So such work has to be in another process than any that somebody waits for.

| option | a command that is alone | beside others | verdict |
|---|---|---|---|
| Each command does its own disk work | As now | It would also give each its own view for nothing. But a job is a closure over the node's objects, and SQLite opens each download's ledger itself, so every store would need a proxy, and every piece would cross a socket. | Not built |
| The node always has a process of its own | A cold `get` takes about 0.35 s longer, and 110 MiB instead of 63. A program that embeds Python has no interpreter to start. | No takeovers | Its cost was measured with the keeper, below |
| The command with the unusual disk takes the node | As now | Fails with two such disks | Not built |
| **A keeper, once commands share the node and use another disk than the home's** | As now | One takeover, and one more process | Chosen |

If the home's own disk hangs, every command waits anyway, so work on that disk stays where it is. The keeper is started by the command that has the node, and so
has its view. It asks for the node as a daemon does, and ends with its last session.

A takeover makes hashing and checks begin again, which may cost hours. But a `verify` that has not needed the network needs no node either. Asked for the node, it gives
up the lock and its guests, and reads on by itself. During any other hashing, check or repair, the node does not move to a keeper.

**A killed holder.** The system closes a descriptor only when the last thread that shares it has gone, so a command that was killed while its own disk hung kept the
home's lock. Looking for a dead holder in `/proc` would have needed a second lock, and fails across containers. A thread can instead take a table of descriptors
of its own with `close_range`, which containers allow, unlike `unshare`. The lock lives in such a thread (`system/lone_lock.py`), on Linux 5.9 and later. A guest
whose node is silent tries the lock, since its connection stays open.

**Ctrl-Z.** Ending the node at each Ctrl-Z would have restarted a long check at every `bg`. A node without guests therefore only lets go of its lock and socket,
and stands still. When it wakes, it goes on if the lock is free and the saved guards are as it left them. Otherwise it saves nothing more, ends, and joins the next node.
A Python program does the same, unless it has its own handler. A suspended command is then on no node, so each that shares marks the `run` folder, and while
any does, pruning spares every path that has a link.

## Honour a view, or refuse it?

| difference | what happens | why |
|---|---|---|
| umask | Honoured | It is common, and needs only a number. |
| Mounts, root, groups | Honoured if each path of the request leads both processes to the same inode, with the same rights | Services with `PrivateTmp` differ in every namespace, but seldom at the paths that they use. |
| Network namespace | Refused, unless the request cannot send | One node has one socket, and two nodes would undo the fifth promise. |
| Release | Refused | The node would ignore what a newer request means. |

A caller that would be refused first asks what the node's running requests need. If it could serve them all itself, it takes the node, unless that is a daemon's.

## What it costs

The two releases ran side by side, on two cores each, while the machine had twice as many runnable processes as cores. Each `get` had a new home, eight relays on loopback and
a public seeder. Figures are medians, with the worst in brackets.

| | 0.4.0 | now |
|---|---|---|
| `get` of 300 kB, alone, 5 runs | 2.10 s (2.57), 63 MiB | 1.76 s (2.18), 63 MiB |
| `get` of 20 MB, alone, 5 runs | 3.25 s (3.97), 70 MiB | 2.90 s (4.02), 69 MiB |
| `get` of 300 kB to another disk, beside a `ping`, 3 runs | 1.98 s (2.54), 49 MiB | 2.33 s (2.63), 49 MiB |
| The keeper that it starts | | 0.6 s of processor time, 61 MiB |
| `verify` of 300 tiny folders, first and second check | 6.4 s, 3.8 s | 6.2 s, 3.3 s |
| `verify` of 2 GiB, likewise | 7.8 s, 1.8 s | 8.1 s, 1.6 s |

Nothing here makes a lone command faster, so those differences are the cores', and the keeper may cost up to 0.7 s.

## The test of every way

`tests/cli/test_every_way.py` plays 13 commands and 7 Python calls alone, as a guest, through a daemon, with a keeper, across a takeover at each stage, and interrupted
at each. A stage is reached by a gate in whichever process does the work, so nothing depends on timing. It takes nine minutes of processor time. Besides the known scenes, it showed that:

- `saved` and `sharing` came twice when a daemon took over.
- A `get --seed` that was stopped just after a takeover exited with 1, because its check of the files passed for a repair, and because the caller heard of its success before its memory did.
- A publisher or a mirror that was alone reported `sharing` for the catalogue's own file, and a guest did not.
- A daemon logged a stopped repair as a failed one, and a command did not.

## What a tester then found

Half an hour on real processes gave eleven scenes. Six came from these changes.

| scene | mistake |
|---|---|
| A daemon accepted damage for a `verify` that SIGTERM had ended | Only Ctrl-C told it. It now watches the connection. |
| `prune` deleted what a suspended `share` was sharing | We took the node's table for the whole home, just after letting commands leave it. |
| Parallel downloads into a new folder were refused | The folder appeared between the caller's look and the node's. |
| A keeper kept the view of a service that had ended, and `fg` ended a share | Whoever had the node kept it, however unfit. |
| Ctrl-Z, or a second command, made a check begin again; a guest's hung disk kept one from exiting | A check was tied to a node that it did not use. |
| A suspended program held every command | We had left a program's signals alone, even those that it does not handle. |
| A download's lock and ledger had the wrong modes, in two scenes | They are not made by `write`. |

## Left

- After SIGSTOP, the others wait and say so. So they do after Ctrl-Z of a program that has its own handler, or that opened the home outside its main thread.
- While a command hashes a share or repairs, another's disk can still keep it from ending. If Ctrl-Z or a daemon takes its node, that work begins again.
- A process that is killed while a disk hangs keeps the locks of its downloads until that disk answers.
- A daemon that was started elsewhere takes the node all the same, and commands that it cannot serve then fail.
- The home's lock keeps out no second computer on a network drive.
- Mirrors still have their own rule for darkness, beside the permit, and a changed exclusion still restarts a mirror's or a publisher's task.
