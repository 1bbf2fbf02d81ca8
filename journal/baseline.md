# The baseline

Commit `b966598a0a8b4c969b231ab6abe23398df502b73` is the first in which a collection went from one machine to
another through onion circuits. Later versions are measured against it.

`yardstick/judge.py run yardstick/workloads/NAME.json --seed 1`, one run each, on a 32-core machine that was
busy with other work (the emulator's lateness was 0.0 throughout). No run had violations.

| workload | ratio p50 / p95 / p100 | seconds p50 | first verified, s | relay bytes per byte | relay CPU, s/GB |
|---|---|---|---|---|---|
| smoke | 1.32 | 34.8 | 7.9 | 9.22 | 643 |
| single-public | 0.99 | 108.9 | 6.7 | 3.79 | 314 |
| single-hidden | 1.06 | 117.4 | 8.8 | 6.28 | 482 |
| swarm | 0.80 / 1.16 / 1.39 | 212.0 | 10.6 (p95) | 6.08 | 253 |

A ratio below 1 is not a mistake. The ideal allows ten seconds for setting up, where we need about five, and
it assumes that nobody passes on pieces before finishing.
