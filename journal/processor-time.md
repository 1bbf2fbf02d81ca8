# What still costs processor time and memory

**The question.** The targets, against fc2e646a, are 0.8 of the processor seconds for each verified GB on `peak`, no client above 128 MiB, 2.4 times the rate on `fan-out`, and 1.5 times on `sprint`. **All four are missed.**

## Under the judge

These ran on an idle machine of 32 cores, two or three networks at a time. *Before* is a0d19d2b. *Now* adds [short slices and a smaller margin](catching-up.md#short-slices-and-a-smaller-margin), and [readers' longer rests](long-turns.md#longer-still-for-a-reader-that-only-receives).

`peak` ran for its first 160 s, on seed 7367 and 16 cores. That starved it: the fastest relays stood still for 18 to 31% of the time. So the figures include every start, and many turns were long anyway.

| `peak`, one run each | the host withheld | relays, s/GB | users | both | busy | largest client, MiB |
|---|---|---|---|---|---|---|
| fc2e646a | 5% | 357 | 472 | 829 | 76% | 131 |
| now, beside it | 5% | 400 | 427 | 826 | 81% | 150 |
| before | 1.4% | 338 | 430 | 768 | 86% | 152 |
| now without short slices, beside it | 1.4% | 342 | 386 | 729 | 86% | 155 |

So the longer rests take a tenth off the users' time. The first pair suggests that short slices cost a starved relay a tenth, since it no longer lengthens its turns as much. The smaller margin showed no gain here.

| Mbit/s, and the largest client's MiB | fc2e646a | before | now | without short slices | with commits of at most 80 pieces |
|---|---|---|---|---|---|
| `sprint` on 12 cores, while two other networks ran | 244; 100 | | 327; 117 | 341; 115 | |
| `sprint`, once only one did | | 374; 129 | 381; 139 | 383; 129 | 383 and 373; 123 and 136 |
| `fan-out` on 16 cores, each of six readers | 34.2; 137 | | 75.7; 113 | | |

That is 1.3 to 1.4 times on `sprint`, and 2.2 times on `fan-out`. **We had blamed the commits for a fast download's memory,** but limiting them changed nothing, so that was not kept.

## Where a slow node's time goes

We added up the loop's processor time by step, on a third of `peak` and six cores of a busy machine, before the changes above.

| | a relay of 20 Mbit/s | a hidden seeder | a reader of 1 Mbit/s |
|---|---|---|---|
| part of a core | 14% | 12% | 4.6% |
| turns a second | 185 | 125 | 50 |
| waking | 13% | 10% | 14% |
| handling datagrams | 44% | 13% | 39% |
| the uplink, and making cells | 13% | 34% | 6% |
| lanes' delays | | 13% | 3% |
| sending | 14% | 12% | 4% |
| delay reports and estimators | 8% | within the datagrams | 6%, and some within the datagrams |
| assigning requests | | 2% | 11% |

## What separates each figure from its roofline

| figure | roofline | what is in the way |
|---|---|---|
| A home relay: 55-75 us a cell on that machine | 16-18, for a bare forwarder in C | A turn has nine cells, and starts with cold caches. The kernel takes 23%, `cryptography` 12%, and Python's objects and interpreter 41%, in which no function exceeds 8%. Longer turns would spend the third promise's margin. [Slots in place of objects](cell-plane.md) remain the next step. |
| A slow reader: 130 s/GB, or 275 if it seeds | about 13, a fast reader's cost | Waking, and its two ticks of ten a second. A seeding reader could rest for longer too, if its pacing made up for the rest. |
| `sprint` and `fan-out` | 600 Mbit/s; 1,800 for one seeder | Unchanged: see [Fast lines](fast-lines.md#what-still-separates-each-figure-from-its-roofline). |
| The largest client: 143 MiB | 47 after its imports | See [below](#the-largest-client). In a smaller scene, by our estimate, chunks that are read ahead take 24 MiB, copies of those in flight 15, the cache of parcels 12, and 270 connections' objects 15. |
| A full relay's uplink | 100% | The margin takes 0.5%, and pauses about 1% by design. |

## The largest client

We ran `peak`'s public seeder alone, with 50 readers and eight relays, for 70 to 95 s under the judge. It had 250 to 290 connections, and came to the same size as on `peak`. Each row is one run, and adds to the one above.

| | MiB |
|---|---|
| before, with a thread that counted its objects, which takes a few MiB itself | 149 |
| chunks that are read ahead are copied in runs of 12, and not 96, so that they are freed as they go | 139 |
| one heap for all threads. Each collection's reading thread had kept its own, of 4 to 9 MiB | **128.3** |

Neither changes a datagram. **On the whole of `peak` the largest client still took 143 MiB,** so the aim is missed. We did not record which node that was. If it is this seeder, it probably had more connections there, since 512 are allowed
and each costs about 0.2 MiB. Reading half as far ahead would save about 7 MiB more, but 270 connections share a cache of 48 parcels, so nearly every further read would hash a whole piece.

## The whole peak, on an idle machine

One pair in turn on 32 cores, seed 7404, from start to end:

| | relays, s/GB | users | both | largest client, MiB |
|---|---|---|---|---|
| fc2e646a | 278 | 279 | 558 | 139 |
| 6f61e42e | 262 | 243 | 506, or **0.91** | 143 |

That is nearer to 0.8 than the starved runs above, but still a miss. A fresh profile of the busy seeder, and of readers that seed, found nothing local: Python's runtime took 46 and 51%, the kernel 17 and 18%, and `cryptography` about a tenth. Apart
from the interpreter's loop and switching between processes, no function had over about 3%. The designs so far are [the compiled cell plane](cell-plane.md), [longer turns for slow users](long-turns.md), and [the free list and longer turns at relays](fast-lines.md#relays-and-the-peak).

`sprint` and `fan-out` were not run again, so the single heap's effect on a very fast transfer is not measured.
