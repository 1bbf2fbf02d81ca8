# Calling mirrors, and switching off

**The problem.** Twenty readers who do not seed took 23 minutes over 60 MB from a publisher with 10 Mbit/s. Mirrors learn of demand
four hours late. And they told the publisher nothing, so it could not know when to shut its laptop.

    yardstick/judge.py run yardstick/workloads/called-mirrors.json --seed N [--without-mirrors]

## How a call travels

| option | verdict |
|---|---|
| A bit in the announcement, which mirrors find by surveying | The prototype. Anybody can set it, and sixteen mirrors need a quarter of an hour to come across one topic among 10,000. |
| Mirrors keep a connection to the publisher | A thousand connections to a laptop. |
| **A signed notice beside the pointer** | Chosen. Every mirror watches that topic already, relays need to know nothing, and only the publisher can sign. |

Mirrors cannot count each other in time: a thousand hear within 20 s, and the first shows in a tally after 10. So the publisher states a chance, from its
count of mirrors, and doubles it every 30 s while too few have come.

## Making room

A mirror used to fetch every piece from the publisher before deleting a copy. For sixteen full mirrors that is 960 MB through the very uplink that has filled.

| option | verdict |
|---|---|
| Keep a part of each disk free | A tenth of 20 GB takes no large collection, and stands empty otherwise. |
| Copies for calls are loans, deleted without proof | A loan is the last copy once the publisher has gone. |
| Prove in advance | The proof would be hours old. |
| The publisher hashes its copy with a nonce | The mirror could not check that against an unfinished or damaged copy. |
| **The publisher reads and verifies its copy, and says so** | Chosen. It catches the same lost and rotten files. Only a lying publisher gains, and that one could always delete its copy a minute later. |

The mirror also used to stop serving first, and then search for two minutes for a publisher who might be off. It now withdraws its copy only once it has found one.

## Results

Real processes, on a machine that other work kept at three to six times its cores, so that relays stood still for 30% of the first run and 47% of the second.
The ideal never counts a mirror. The runs without mirrors are of the commit before, with larger old collections that nobody fetches, and are bound by the publisher's uplink.

| seed | p95 without mirrors | with sixteen | ratio |
|---|---|---|---|
| 7370 | 1,389 s | 263 s | 0.19 |
| 7371 | 1,369 s | 333 s | 0.24 |

In the first run all sixteen mirrors answered, and gave up 64 copies. But they began only after 63 to 87 s, having deleted four copies one after another.
In the second they deleted up to four at once, and began after 40 to 50 s. A testing network's period is 15 s, so the ordinary policy also reacts within these runs. The simulator's test has a real period.

## The desk

The publisher seeds one more tiny collection, which nobody else does, so that a mirror need not search for it among a thousand seeders of the edition.
Reports are not stored. A restarted publisher posts a new summons, and knows again within seconds. Named mirrors report each minute, since an open connection
would be evicted as idle in just the crowd that matters. A mirror retracts a copy before it deletes it, or "safe" could be wrong for that minute.

## What went wrong

- A seeder's messages are padded to their cell, and may arrive twice. A repeated challenge was read as the verdict, and the mirror slept for seven hours. Remarks are now numbered.
- The seeder's own sign of a full uplink, 95% over 0.7 s, flickers on a slow line, which called after 24 s and not 10. A crowd needs only 85%.
- At 0.6 Mbit/s, with fifty connections, called mirrors got an eighth of the uplink each and not a third. Why was not found.

## Left open

- [small-mirrors.md](small-mirrors.md) has `peak-lent`, and the weights of paths to public seeders.
- The runs on many machines ignore a workload's mirrors.
- An earlier link that the publisher still serves reaches mirrors only with `--allow-edition`. One whose files are all in the new edition could be allowed by default.
