# The dialler, the line estimator and the cell plane were held back

Commit 0f97baba, in this history, has one dialler, one line estimator, one priority rule, a compiled cell plane, background
downloads, a line at the seeders and spare guards, with their journal entries. The commit after it takes them all out again.
They returned once [the slowdown had been traced](peak-with-the-dialler.md#the-causes). What follows was written before that, and its
suspect was wrong.

## Why

- **The third promise has no margin there.** One user's bursts on a hundred idle circuits add 53.6 ms, where 50 are allowed. A full
  crowd's gaps exceed 3 s on one seed of three, and of eight variants none held on all three.
- **Downloads on relays with room are far slower,** as the second table shows.
- **The peak is probably slower.** [One queue of peers](one-queue-of-peers.md#under-the-judge) had given a p95 of 2.16 to 2.22, on
  other seeds and with a change to guards that was later undone.
- Seven cases that pass here fail there, and several long tests were never seen to finish.

`peak` ran under the judge on 32 cores, in turn at 3331745e and at 9bedda42, which lacks the last fixes of 0f97baba. Each cell has
seeds 821, 822 and 823.

| | 3331745e | 9bedda42 |
|---|---|---|
| time ÷ ideal, p50 | 2.02, 1.91, 1.88 | 1.91, 1.96, 1.55 |
| time ÷ ideal, p95 | 2.74, 2.69, 2.64 | 2.46, 2.62, 2.07 |
| longest stall, s | 26, 22, 24 | 12, 13, 24 |
| relays' processor seconds for a GB | 492, 449, 503 | 292, 281, 267 |

The other workloads ran on eight cores, on the same seeds. Each figure is the p95 of time ÷ ideal.

| | 3331745e | c4b037ce |
|---|---|---|
| `single-hidden` | 1.08, 1.06, 1.07 | 1.16, 1.17, 1.17 |
| `single-public` | 1.00, 0.99, 0.99 | 1.15, 1.13, 1.11 |
| `worst-links` | 1.18, 1.16, 1.14 | 1.65, 1.44, 1.38 |
| `duel-roomy` | 1.15, 1.11, 1.41 | 5.07, 4.67, 4.16 |
| `duel-busy`, seed 821 | 3.15 | 3.10 |

The cause has not been traced. The first suspect is that long turns add up to 20 ms to the delays that users report, while the
estimator aims at 12 ms. Ordinary simulations have no such turns, and the cost budget showed only gains.

## The wrong guess

We expected changes that each gained in small simulations to gain together. They were merged within an hour of each other, so the
loss cannot be assigned to one. The compiled plane's first stage sent the same bytes as the code before it, and should return first.
