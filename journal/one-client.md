# One client

**The problem.** Four places built a user's node: the daemon's library, `get` and `share` when they worked alone, the
commands for catalogues and repairs, and `ping`. So `verify` and `catalogue` ran beside a daemon, each with a full copy
of its rate limits, and a mirror was gone after a restart. A command that handed its work to the daemon polled for a
summary five times a second, and made events up from it. Those differed from the real ones: `manifest` lacked two
fields, and `repairing` and `damaged` never came. None of it could be simulated, since the library held the real loop.

**Now** there is one `Client`, without I/O, and a command either runs one or listens to the daemon's.
These choices were made by reasoning, and not by measurement, unless a figure is given.

| question | chosen | not chosen |
|---|---|---|
| How does a command hear the daemon? | A stream on the control socket, which begins with the latest event of each kind. A restart, a late start and a full daemon are all "connect again". | A numbered log with a cursor: it needs a second rule for a cursor that a restart has made meaningless. |
| Whose event is it? | A download labels its reports with its task. | The link. A repair fetches the same link as the download that it repairs, which would have taken the side copy's `saved` for its own. |
| One link seeded twice, by a mirror and a share? | The second gets a listener with other keys, and looks like another seeder. | One shared seeding: it would have to choose between two stores, and outlive either owner. |
| What does a restarted publication sign? | The edition that it had. | Whatever is in the folders, which would publish an edit that nobody had approved. |
| What stops a home mixing public and hidden shares? | A lock for each seeding process, and the client's own list. | A mark that lasts for the home's life. It would also cover one kind following the other, but a home could never change its mind. |

Protocol code still reports plain dictionaries to its `Host`, as relays and authorities do. They become typed once, in
`Client.hear`. A kind that the client does not know passes through as a `NodeNotice`.

**A wrong guess.** To keep a seeder away from download-side guards, it seemed enough to stop standing by and to fetch
the consensus elsewhere. A simulated seeder still spoke to them six minutes after its download, because an idle link
lasts five, and each answer to a guard's ping renews that. So those links are now closed. The price is that the first
download after a quiet minute finds no circuits ready; [daemon](daemon.md) has what they were worth.

**Left outside.** `ping` and `doctor` measure the network, so they keep circuits of their own. `verify` reads the disk
on a thread of the daemon, or in its own process, and only the fetching of sound copies is the client's: see
[library](library.md).
