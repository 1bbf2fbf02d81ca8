# The peak, with the dialler and the cell plane

`peak` ran under the judge on 32 cores, at 3331745e and at 9bedda42 in turn. The latter was compiled, and had the dialler, the
seeders' line, the priority rule and the first line estimator. No run had a violation. Each cell has seeds 821, 822 and 823.

| | 3331745e | 9bedda42 |
|---|---|---|
| time ÷ ideal, p50 | 2.02, 1.91, 1.88 | 1.91, 1.96, 1.55 |
| time ÷ ideal, p95 | 2.74, 2.69, 2.64 | 2.46, 2.62, 2.07 |
| time ÷ ideal, worst | 3.52, 4.21, 3.32 | 2.90, 3.05, 2.39 |
| relayed bytes for each verified one | 6.41, 6.41, 6.34 | 6.50, 6.42, 5.95 |
| longest stall, s | 26, 22, 24 | 12, 13, 24 |
| first piece, p95, s | 7.8, 6.8, 7.2 | 14.1, 15.9, 16.8 |
| relays' processor seconds for a GB | 492, 449, 503 | 292, 281, 267 |
| users' processor seconds for a GB | 531, 470, 522 | 334, 315, 301 |
| largest client, MiB | 122, 121, 136 | 117, 112, 147 |

The host was contended during seed 823.

**Together, the changes lost ground.** [One queue of peers](one-queue-of-peers.md#under-the-judge) alone had given a p95 of 2.16
to 2.22 and 5.9 relayed bytes, on other seeds. Each change had gained in small simulations, which therefore miss something. The
cause has not been traced. The suspects, in order:

1. Long turns and batched reports add delay that the estimator may take for a queue. The simulator has neither by default.
2. The seeders' line may act at the peak, where it was never measured.
3. The retuned controller opens more connections.

Later fixes to the dialler, the line and the estimator have not been timed on `peak`.
