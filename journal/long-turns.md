# Long turns for slow users

Users take over half of the peak's processor time, and a slow one spends most of that on waking up and on cold caches.
A user whose traffic is slow and steady therefore takes turns of up to 20 ms instead of 5 (`node/tolerance.py`).

## Figures

The processor times are from seconds 20 to 45 of 1/300 of the peak (`python -m lab.benchmarks.cell_cost slice`), on seeds 1-3 and 12 cores.
The lone downloads are `lab/benchmarks/workloads/short.json` under the judge, as means of the same 15 seeds. The first two
rows alternated on one machine, and the third ran on another like it.

| | downloaders, s/GB | seeders | all users | of the first row | Mbit/s | lone: time / ideal | first piece, s |
|---|---|---|---|---|---|---|---|
| 3331745e | 327, 343, 364 | 118, 117, 142 | 456, 471, 519 | 1 | 47.7, 44.8, 41.7 | 0.859 | 4.68 |
| long turns except in a download's first 6 s; compiled sender and lab | 181, 173, 186 | 88, 82, 93 | 281, 266, 291 | 0.58 | 47.7, 44.0, 42.8 | 0.894 | 4.85 |
| **long turns only when slow and steady; the first cell plane** | 149, 173, 160 | 73, 75, 75 | 233, 260, 247 | **0.51** | 47.2, 45.4, 44.2 | **0.870** | 4.81 |

The aim was 0.45. In the second row a downloader woke 53 times a second instead of 214, and a seeder 60 instead of 200.
But a lone download took 4% longer, since its seeder took long turns from the first cell, and both ends kept them at
12 Mbit/s. The present rule costs it 1.3%.

## Why not simply the turns of an overloaded machine?

An overloaded node reports its longer turns as lag, and four times the lag is subtracted from every measured delay. That
would hide 60 ms of queue in the user's modem. A deliberate long turn is therefore not lag, and it is taken only where
it needs no allowance: the shaper must be able to send a turn's cells in one burst, and the downlink must not be full.
The delays that such a user measures still carry up to 20 ms of noise. No relay cut its rate in any of the runs above.

## Longer still, for a reader that only receives

We added up the loop's processor time by step, on a third of `peak` under the judge. A reader of 1 Mbit/s woke 50 times a second, for three cells each time, and each cell cost 110 us, against 14 in a fast download.
Waking and cold caches were most of its cost, so fewer turns are the only large lever.

Longer turns had two obstacles. The reported arrival times would carry the rest as noise, and the seeder's controller would take that for a queue. The kernel's stamps remove it: a cell is now reported at the time when a loop that never rests would have read it.
A loop that falls behind still shows. And a sender's pacing makes up for only 20 ms, so a user who is seeding keeps the old limit. Everybody else rests for up to 80 ms after 26 s of slow, steady traffic.

Old and new readers shared one judged network (10 relays, 24 readers, seed 7353, seconds 45 to 90), six of each kind:

| | s/GB before | now | MB each, before | now |
|---|---|---|---|---|
| readers that do not seed | 240 | **130** | 6.4 | 6.7 |
| readers that seed what they have | 313 | 275 | 6.6 | 7.0 |

**The lab's emulated links broke this at first.** They hold a datagram inside the receiving process, so the kernel's stamp says nothing of its arrival. Readers there rested for 80 ms all the same, and reported that noise
to their seeders. That is probably why the lab's lateness rose from 0.008 to 0.077 in [a twentieth of the network](twentieth.md), and it may be why large download relays fell from 93% to 80% busy in that run. Neither was tested.
Those links now say that they have no stamps, so the lab's readers rest for 20 ms, and only the judge shows the gain.

## What is left

Of a slow downloader's time in the second row, 47% went on arriving cells (with the lab's emulation), 15% on waking, 17% on sending,
and 9% on the scheduler's ten rounds a second. At 160 chunks a second, most of those rounds have nothing to request.
