# Other systems

**The problem.** Most readers are on Windows, where the program failed at `import fcntl`. The five promises rest on what
a disk does, so making it start was the smaller part. [docs/systems.md](../docs/systems.md) has the result. There was no
Windows and no Mac to try it on, only Wine 8. The choices below were made by argument, and then tested there.

## Names that Windows cannot hold

| option | why not |
|---|---|
| Refuse them in manifests | Archives are full of `?` and `:`, and links that were given out would stop working. |
| `%3F` | Three times as long, so a name of 255 bytes no longer fits. Real names have `%20` in them, too. |
| Full-width forms, as rclone does | The most readable. But Chinese and Japanese names really use `：` and `？`, and would get another link when shared from Windows. |
| A table in the staging folder | A copy of the folder loses it. |
| **The private area, as WSL does** | Ugly in Explorer. It keeps the length, and almost never meets a real name. |

WSL's scheme is not reversible when a name holds one of the substitutes already. Quoting them as Windows quotes `"` on a
command line, by doubling the marks before them, makes it one to one in both directions. Hypothesis checks both.

The mapping is applied where a manifest's name becomes a path, not inside the disk. So every path that is reported is
one that another program can open.

## The control channel

Python on Windows has no Unix sockets. A port on loopback with a secret would have kept the socket code, but any user of
the machine could then fill its 64 places, and it would need a handshake of our own. A named pipe has the system check
who calls. Pipe names can be listed, and taken over after a crash, so the caller checks the pipe's owner before it sends
a link.

## What was not expected

- `time.monotonic` moves in steps of 16 ms there, which is as much as the queueing delay that congestion control looks
  for. The loop reads `perf_counter`.
- An overlong datagram is an error on Windows, and so is an ICMP reply to an earlier one. The loop took any error for an
  empty socket, so a stranger could have slowed it to one datagram a turn.
- A bad sector, a file in use and a missing permission are all `EACCES` to Python. The store treats the three
  differently, so files are read and written through the system's own calls.
- NTFS fills the gap before a far write with zeros, so drafts are made sparse.
- Removing the staging folder while holding the lock in it fails where a removed file keeps its name until it is closed.
- `verify` called a file missing, and its twin added, on a disk that lists names in another spelling.

## The address of the page

It holds a key, and on Linux every user can read a browser's arguments. A key that works once would only turn that into
a race. As in Jupyter, the browser is sent to a private file that redirects it.

## One failure that is not fully explained

In the first run of the test that kills a busy daemon, one `list` ended with status 1 and said nothing. It did not come
back in 20 more kills, nor in 148 more `list`s. Wine itself ends in just that way when its heap happens to cover
0x7FFE0000, and its complaint was switched off. That happened once in 24,000 starts of Wine, and never in 24,000 under
`setarch -R`, which the tests now use. It is rare enough to leave doubt, so the complaint is now shown.

## What Wine cannot show

That a flush reaches the platter. That another account is kept out: the tests read permissions back, and Wine derives
them from Unix modes. Symbolic links and junctions, which it only pretends to make. Virus scanners, and timing.
