# The page as a library

**The problem.** Tried as a newcomer would try it, the page knew nothing of catalogues, and an archivist needed three
commands that each held a terminal. `share` gave out `.env` and `.git/config` without a word. Only search was measured;
the rest was reasoned.

## Search

`python -m lab.benchmarks.search`: 10,000 collections, each with 50 words of description and 20 file names, asked over
HTTP of a real daemon, 20 times each. The machine's 32 cores had a load of 37.

| query | found | median | worst |
|---|---|---|---|
| a rare word | 7 | 4 ms | 7 ms |
| one letter | 10,000 | 25 ms | 36 ms |
| three common words | 9,678 | 29 ms | 36 ms |
| sixteen single letters | 5,338 | 50 ms | 88 ms |

The index is SQLite's FTS5, in memory [unless it is very large](bugs/several_large_catalogues_add_up.md). Building it takes 1.5 s. The first search used to pay that, and took 1,416 ms.
Now a thread builds it when the daemon starts and when an edition arrives, and the first search takes 33 ms. One that is
asked in that second and a half still waits for it, and `catalogue search`, a process of its own, builds it each time.
On disk it would be paid once, but there would be a stored format to keep, and words left behind after unsubscribing.
Words now match at their start and no longer in their middle, except in scripts that have no spaces.

File names travel in the catalogue. Fetching each manifest instead would take 10,000 downloads, and fetching only those
of likely results would tell their seeders what was looked for.

## Other choices

| question | chosen | not chosen |
|---|---|---|
| What can be bookmarked? | A private file, which each start points at the new address. | A fixed port, with a lasting token or a key in the browser's storage. Whoever takes the port while the daemon is down is that origin, and gets the use of either. |
| Does `--exclude` last? | Yes, for each path. | Flags that hold for one run. Publishing again is routine, and one forgotten flag would give out what had been kept in. |
| A link that was given out with hidden files? | It is still served, with a warning, until one of them is excluded. | Ending it, which breaks links without being asked to. |
| A bag with hidden files in its payload? | Refused without `--hidden`. | Leaving them out makes the bag invalid, and taking them in is the leak again. |
| When are seeders counted? | By the mirrors' survey: what the home seeds while the page is open, and a whole catalogue on request. | Counting the results on the screen, which sends the search to the ring. |
| Where does the daemon verify? | On one thread, with the same blocking code that the command uses alone. | A task of the client. `verify` must also work with no network, so there would have been two. The price is that a stuck repair holds up other checks until its timeout. |
| Who repairs, `verify` or the download? | `verify`. The client stops the download meanwhile, and it reads everything back when it starts again. | Leaving it to the download, which may be paused or may not have noticed. A mirror stops whole for one collection's repair. |

A stalled download used to promise "33 days", because its rate decays by halves and was never quite nothing. Now no time
is given while it waits, or when the last three seconds brought less than a quarter of the mean.
