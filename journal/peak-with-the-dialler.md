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
to 2.22 and 5.9 relayed bytes, on other seeds. Each change had gained in small simulations, which therefore miss something.

## The causes

1. **A seeder hardly climbed from its first rate.** A user counted 2 ms of each 5 ms turn as a wait for the shaper, so the estimator seldom
   saw demand for more (fixed in 62056905). The fault hides on a busy machine, and in a simulator whose machines never rest.
2. **[The seeders' line](waiting-line.md#wrong-guesses) acted on relays that were merely full.** What that cost was not measured apart.

## After the fixes

Each row is one run under the judge on 32 cores, with a lateness of zero. Where a row has two figures, the build without the dialler comes first.
That is b7eba615 for `peak`, 406d7938 for seed 812, and a3da0ba0 for seed 841, where both ran side by side. Seed 841 ran at 31ef2e0a, and the others
before the estimator's last corrections.

| | time ÷ ideal, p50 | p95 | relayed bytes | longest stall, s | first piece, p95, s |
|---|---|---|---|---|---|
| `peak`, seed 811 | 1.45, 1.33 | 2.22, 2.15 | 5.93, 5.87 | 28, 12 | 6.2, 6.4 |
| `duel-roomy`, 841 | 1.02, 1.00 | 1.18, 1.16 | 5.89, 5.76 | 7, 5 | 5.0, 5.3 |
| `duel-busy`, 812 | 1.97, 1.86 | 2.55, 2.55 | 5.81, 5.53 | 17, 14 | 6.3, 5.9 |
| `duel-busy`, 841 | 1.86, 1.80 | 3.50, 2.65 | 6.79, 5.52 | 37, 10 | 6.4, 6.3 |
| `overload`, 841 | 1.81 | 2.90 | 8.93 | 275 | 399 |

`duel-busy` was stopped at 240 s on seed 841, when the older build had one download left. On eight cores and other seeds, 406d7938 gave `overload`
3.1 / 3.5-3.8, with stalls of 110-127 s and first pieces after 151-167 s. So the line finishes downloads sooner, but some see nothing for far longer.
The largest client of `peak` still reaches 135 MiB.

## Runs that were short of processors

When other runs or the host's other tenants took processor time, relays stood idle, although the lateness could be as low as 0.001.

| | p50 / p95 | relays busy | when undisturbed |
|---|---|---|---|
| `peak`, 811, twice | 1.67 / 2.44, 1.73 / 2.46 | 79%, 78% | 91% |
| `peak`, 811, with the controller's earlier values | 2.13, and unfinished at 470 s | 70% | |
| `duel-roomy`, 821, twice | 1.10 / 1.31, 1.51 / 2.34 | 38%, 41% | |
| `duel-busy`, 811 | 1.97 / 2.96 | 80% | 87%, on other seeds |
| `overload`, 811, on seven cores | 2.82, and unfinished at 500 s | 66% | 89% |

## What is not known

What the retuned controller gains by itself. In the first 60 s of `peak` it verified 803 MB, and the earlier values 814, so it costs little
capacity. Its purpose is the order of downloads, and the one whole run without it was spoiled. `peak-patient` has not been judged.

## Where relays have room

3331745e and 028f5fb7 ran in turn on a quiet machine of 32 cores, with these workloads side by side. Each cell has seeds 851, 852 and 853.
No run had a violation, or any lateness.

| | 3331745e | 028f5fb7 |
|---|---|---|
| `single-hidden`, time ÷ ideal | 1.07, 1.07, 1.07 | 1.07, 1.06, 1.07 |
| `single-public` | 0.99, 1.00, 0.99 | 0.99, 0.99, 1.00 |
| `worst-links` | 1.17, 1.16, 1.15 | 1.16, 1.15, 1.15 |
| `no-udp` | | 1.08, 1.08, 1.09 |
| `duel-roomy`, p50 | 1.10, 1.08, 1.03 | 1.10, 1.08, 1.01 |
| `duel-roomy`, p95 | 1.38, 1.25, 1.08 | 1.50, 1.27, 1.07 |
| `sprint`, Mbit/s | 177, 167, 182 | 226, 222, 232 |
| `sprint`, relays' processor seconds for a GB | 75, 79, 73 | 36, 37, 37 |

The first piece comes 0.1-0.5 s later than it did on most runs. Without UDP it takes 8.4-8.6 s, and relays carry 1.5% more bytes.

## The peak again, and packing

3331745e and 70ea21fb ran in turn on that machine. Each cell has seeds 851 and 852. The host was contended during the first run of 3331745e.

| `peak` | 3331745e | 70ea21fb |
|---|---|---|
| time ÷ ideal, p50 | 2.01, 1.89 | 1.42, 1.41 |
| time ÷ ideal, p95 | 2.95, 2.56 | 1.99, 1.90 |
| relayed bytes for each verified one | 6.40, 6.36 | 5.83, 5.69 |
| longest stall, s | 24, 22 | 17, 12 |
| relays' processor seconds for a GB | 489, 463 | 254, 267 |
| largest client, MiB | 120, 130 | 147, 142 |

On seed 851, packing took the median download of `real-content` from 92 to 64 s, and its relayed bytes from 4.94 to 3.34. It took `single-tiff`
from 108 to 52 s. It added 32-44 MiB to the largest client.
