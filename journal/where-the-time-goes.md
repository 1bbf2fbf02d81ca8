# Where the time goes

## The question

At real speeds and sizes, what does a download wait for, how far is it from what the relays' lines allow, and why are the
last ones last? One machine cannot say. `peak` already fills 32 cores with 30 relays and collections at a quarter of their
size, and 120 downloads have no slowest hundredth to speak of.

## The run

    lab population 1 --network-part 0.15 > population.json
    lab machine population.json --seed 7101 --warmup 110 --linger 30 ...
    lab report population.json */machine.digest --seed 7101 --machines 60

The product was fc2e646a, compiled: 450 relays, 6,000 users, and 1,500 downloads of 217 MB that start within two minutes. It ran
once, on 60 virtual machines of 8 cores with a 1,500-byte MTU, and took 268 core-hours. Such machines differ in speed by up to
a factor of two. Measured from outside in the eighth minute, the median one was 72% busy, and the busiest 91%.

**This is 15% of the full size.** The whole needs about 3,200 cores, and 2,048 can be had at once. About a half could have run
once, on all of the 1,000 core-hours that were available. We kept 730 of them for the runs that must judge the cures.

All 325 GB were saved and identical to the originals. Time ÷ ideal was **1.88 at p50, 2.36 at p95,** 2.75 at p99 and 3.67 at worst. A
third of this size had given 1.80 and 2.33, so size itself costs little. The report is `lab/results/fc2e646/many-machines.jsonl`.

## The table

| | | | | |
|---|---|---|---|---|
| **The whole job** | **took** | **limit** | **ratio** | |
| Until the last download was saved | 1,505 s | 1,053 s | 1.43 | |
| **Seconds from a download's start until** | **half** | **90%** | **99%** | **the last** |
| the relay list | 0.7 | 1.1 | 1.5 | 2.3 |
| the manifest | 3.9 | 4.6 | 5.1 | 6.0 |
| the first verified piece | 5.1 | 6.1 | 7.5 | 10.4 |
| half of the bytes | 731 | 1,149 | 1,360 | 1,405 |
| the last piece | 1,095 | 1,338 | 1,418 | 1,452 |
| saved | 1,096 | 1,339 | 1,419 | 1,453 |
| the ideal, for comparison | 588 | 615 | 628 | 630 |
| **Seconds from the run's start until saved** | **half** | **90%** | **99%** | **the last** |
| downloads | 1,159 | 1,411 | 1,467 | 1,505 |
| all of one machine's downloads | 1,458 | 1,479 | | 1,505 |
| **Share of the time until 90% were saved** | **computing** | **awaiting a core** | **disk job running** | |
| relays | 17.8% | 8.5% | 0.6% | |
| seeders | 3.1% | 2.4% | 0.2% | |
| downloaders | 4.2% | 2.9% | 0.3% | |
| **Downloads waited for** | **relays** | **seeders' lines** | **finding a seeder** | **all else** |
| | 96.7% | 2.9% | 0.2% | 0.2% |
| **Relays' capacity was** | **sent** | **idle: no cells came** | **idle: shaper behind** | **idle: grants** |
| all relays | 81.0% | 13.7% | 3.5% | 1.9% |
| the 20 machines whose relays least awaited a core (3.8%) | 82.5% | 15.4% | 1.7% | 0.3% |
| the 20 whose relays most did (14.4%) | 77.7% | 13.4% | 4.8% | 4.1% |
| **Uplinks used, in seconds 300-600** | **under 20 Mbit/s** | **20-50** | **80-150** | |
| `seed` relays | 94% | 90% | 82% | |
| `download` relays | 72% | 78% | 83% | |
| **Why the last were last** | **connections** | **kbit/s on each** | **have a public seeder** | **awaiting a core** |
| the last tenth to be saved | 3.9 | 333 | 8% | 2.6% |
| all | 6.5 | 284 | 44% | 2.8% |

**The limit.** Relays' uplinks add up to 13,624 Mbit/s, or 1,703 MB/s. A cell carries 1,110 bytes in 1,260, and each link loses
3% on average, which the ends resend. So a verified byte costs relays at least 6.22 from a hidden seeder, and 3.62 from a public one.
Public seeders' 857 Mbit/s can give 83.5 MB/s. With all of those lines full from the first second, and nothing spent on
acknowledgements or circuits, 325 GB take 1,053 s. A crowd that ended together then would be at about 1.7 times the ideal.

**The 452 s above it.** Relays sent 2,006 GB where the limit has 1,793, which is 125 s. The other 327 s are idle uplinks, with the
arrivals and the tail included.

**The method.** Each node notes about once a second what holds it back (`lab/activities.py`). "Relays" is what remains when
nothing at either end does, so it is inferred. A relay's unused capacity since the last note goes to the state that it is in then.
The kernel counts the processor's time and the wait for a core.

## What it says

- **Machines mostly wait, and for one thing.** Starting, hashing and disks are under 1% of a download's time. Only relays'
  uplinks matter, so the cure is in how circuits are placed, and not in any one node's speed.
- **The long tail is short:** 94 s, or 6% of the run. The 95th percentile ends with the crowd, and so follows goodput.
- **The last are held to few connections.** Each of theirs is faster than the mean, their machines are no slower, and they
  are spread over 52 of the 60. They take nine tenths of their time to reach half of their bytes, because short downloads go first.
- **The worst ratios are early arrivals.** All of the worst 15 started in the first 11 s, when the ideal gives them an empty
  network. Their ideal was 163-501 s, and they took 503-1,442.
- **The sides are uneven.** Small `seed` relays are full while small `download` relays idle for a quarter of the time. Every
  path crosses both sides, so the full ones set the pace. Large `seed` relays also fall from 82% to 75% over ten minutes, and middling `download`
  relays from 78% to 73%. That is a lead on why use falls in a long run, and is not traced.
- **Processor time costs about five points,** through the shaper and through false verdicts on downlinks. Both grow with the
  wait for a core. The uplink's estimator cost nothing.
- Relays dropped 4.0 million stale cells and 3.9 million for circuits that had closed. Together that is 0.5% of what they sent.

So the order is: placement (14 points of capacity), bytes beyond the floor (11%), and pauses and grants (5 points).

## Baselines on one machine

The judge ran these on 32 cores that did nothing else, with no violation. `wide` and `evening` ran side by side on 20 and 12 cores,
and `peak` alone. `peak` is of the build with [`link` divided](parts-of-link.md), which sends the same datagrams, and that entry has
`duel-busy`, `single-hidden` and `sprint`. Each cell has seeds 7121, 7122 and 7123. In the runs of the last two seeds, the host withheld
37-59 processor seconds, which is under 1% of those used.

| fc2e646a | time ÷ ideal, p50 | p95 | worst | relays busy | relayed bytes for each verified one |
|---|---|---|---|---|---|
| `wide` | 1.24, 1.60, 1.10 | 2.22, 3.76, 2.71 | 3.09, 3.98, 3.01 | 68%, 63%, 66% | 6.8, 6.7, 6.7 |
| `evening` | 2.50, 2.67, 3.09 | 6.21, 6.37, 6.55 | 10.97, 7.62, 7.77 | 77%, 71%, 75% | 6.4, 7.1, 7.0 |
| `peak` | 1.58, 1.33, 1.41 | 2.06, 1.81, 2.03 | 2.41, 2.17, 2.39 | 88%, 89%, 91% | 5.8, 5.8, 5.6 |

Seeds differ by more than most cures will gain: on 7122, `peak` is already at 1.33 and 1.81. So compare builds only on the same
seeds. A pair of `wide` and `evening` takes seven to nine minutes, and so does `peak`.

## After the rules for publishing

Those rules also changed lookups, a home's first draw of guards, and sockets. So 5e65be5c ran in turn with fc2e646a, as in [the
entry on `link`](parts-of-link.md#the-compiled-path), on seeds 7131 and 7132. No run had a violation. Nothing got slower, and two
pairs are too few to show a gain.

| | fc2e646a | 5e65be5c |
|---|---|---|
| `duel-busy`, time ÷ ideal, p50 / p95 | 1.78 / 2.05, 1.75 / 2.36 | 1.67 / 1.90, 1.77 / 2.22 |
| `single-hidden`, time ÷ ideal | 1.07, 1.07 | 1.06, 1.07 |
| `sprint`, Mbit/s | 214, 218 | 244, 241 |

The pair on seed 7133 is set aside, since the host withheld 2,382 and 673 processor seconds. It gave 2.64 / 4.52 against 1.79 / 2.49,
1.13 against 1.08, and 66 against 144.

## After turns, redraws and faster cells

Each design ran by itself under the judge, on seeds 7221, 7222 and 7223, in turn with its base. Three runs shared 32 cores, on ten
or eleven each. The base has the kernel's stamps, and none of the other changes. No run had a violation. The host withheld
4-100 processor seconds from each round, except for 324 of 4,900 in the second of those marked with a star.

| time ÷ ideal | p50 | p95 | worst | relays busy | relayed bytes for each verified one |
|---|---|---|---|---|---|
| `overload`, base | 1.77, 1.71, 1.73 | 2.73, 2.60, 2.71 | 2.99, 2.67, 2.98 | 87%, 90%, 87% | 8.29, 8.23, 8.23 |
| with turns at the guards* | 1.40, 1.36, 1.36 | 2.39, 2.40, 2.40 | 2.45, 2.48, 2.45 | 87%, 87%, 89% | 7.54, 7.53, 7.47 |
| `evening`, base | 3.37, 2.69, 3.56 | 8.64, 5.03, 7.48 | 11.6, 6.1, 8.4 | 75%, 76%, 74% | 6.99, 6.38, 6.93 |
| with [redrawn free hops](free-hops.md) | 3.27, 2.69, 3.29 | 7.44, 5.34, 6.60 | 10.1, 7.9, 9.0 | 78%, 75%, 75% | 7.05, 6.46, 6.92 |
| and [the new number of connections](who-goes-first.md)* | 3.07, 2.46, 2.83 | 8.91, 4.01, 8.16 | 11.5, 6.9, 9.4 | 75%, 73%, 77% | 7.04, 6.40, 6.94 |

| | fc2e646a | with faster cells* |
|---|---|---|
| `sprint`, Mbit/s | 187, 215, 221 | 312, 266, 356 |
| `fan-out`, the median reader's Mbit/s | 26.2, 25.2, 30.3 | 56.0, 56.1, 61.6 |

With trains alone*, `symmetric.py` added 45, 35 and 39 ms while a crowd was `arriving`, and 40, 39 and 31 ms `at-once`.

**Turns and faster cells gain clearly. `evening`'s p95 has not moved,** although its median fell by 13%. In one trace of it, guards
and lanes held back 55% of the connections, and free hops only 23%. So that day's loss lies in the hops that a user may not redraw.

These builds differ from what was merged. Redraws then went on up to class 10, and now stop at 6. Turns and trains each had a
later fix for slow or tiny networks, and the faster cells had two for the estimators.

The cost budget was recorded again only where that made a limit tighter. Over its eight seeds, a download on `full` now builds 94
circuits and not 81, and its goodput is 8% higher. That figure's limit stays at 97.7, which the two checked seeds pass narrowly.

## All of them together

The merged code ran in turn with fc2e646a. `wide` had 20 cores, and was cut off at 440 s, which was too soon to give its p95.
The host withheld 798 of 8,000 processor seconds from the old run on seed 7232, and 870 from the new one on 7233. So those
pairs are set aside, and only the first counts. No saved byte was wrong.

| fc2e646a, and then the new code | seed 7231 | 7232 | 7233 |
|---|---|---|---|
| `wide`: relays busy | 68%, 77% | 65%, 80% | 68%, 71% |
| `wide`: downloads of 28 left unfinished | 2, 1 | 4, 2 | 2, 2 |
| `duel-busy`: time ÷ ideal, p50 / p95 | 1.86 / 2.35, 1.58 / 1.94 | 1.78 / 2.14, 1.48 / 1.84 | 1.88 / 2.23, 1.76 / 2.46 |
| `single-hidden` | 1.071, 1.081 | 1.056, 1.077 | 1.077, 1.075 |
| `single-public` | 0.996, 0.996 | 0.993, 0.996 | 0.995, 1.000 |
| `worst-links` | 1.157, 1.173 | 1.183, 1.172 | 1.169, 1.159 |

At 7f66f73b, with no old run beside it, `overload` on seed 7251 gave 1.33 / 2.39, and 7.52 relayed bytes. On seeds 7251 to 7255,
`symmetric.py` added 32, 5, 34, 1 and 39 ms when `arriving`, and 38, 48, 26, 24 and 34 ms `at-once`. Shortly before that commit, the
crowd on seed 7241 added 21 ms, at a goodput of 36.2 Mbit/s.

## After pooling, newcomers and cheaper cells

Old and new ran at the same time, each on 10 or 11 cores of one machine, on seeds 7301, 7302 and 7303. No run had a violation. A star marks a round from
which the host withheld over 5% of the processor time, and which is therefore set aside. Cells are time ÷ ideal, p50 / p95, and then relays busy.

| | seed 7301 | 7302 | 7303 |
|---|---|---|---|
| *the first machine* | | | |
| `duel-busy`, fc2e646a | 1.81 / 2.85, 87% | 1.77 / 2.41, 83% | 1.93 / 2.58, 83%* |
| 12384000 | 1.54 / 2.35, 90% | 1.70 / 2.22, 84% | 1.68 / 2.13, 87%* |
| `overload`, fc2e646a | 1.97 / 2.95, 82%* | 1.80 / 2.75, 87% | 1.76 / 2.73, 86% |
| 12384000 | 1.29 / 2.33, 92%* | 1.31 / 2.35, 90% | 1.53 / 2.49, 85% |
| `single-hidden`, b966598 | 1.069 | 1.071 | 1.060* |
| fc2e646a | 1.086 | 1.072 | 1.068* |
| 12384000 | 1.081 | 1.063 | 1.073* |
| *the second* | | | |
| `evening`, fc2e646a | 3.27 / 7.68, 69%* | 3.92 / 9.70, 69%* | 2.35 / 4.27, 73% |
| b5c2b7d2 | 2.97 / 6.88, 75%* | 2.85 / 7.73, 72%* | 2.12 / 3.78, 79% |
| `duel-busy`, b5c2b7d2 | 1.57 / 2.06, 90%* | 1.60 / 2.29, 87%* | 1.72 / 2.10, 88% |
| `single-hidden`, b5c2b7d2 | 1.065* | 1.072* | 1.049 |

`evening`'s p95 is 0.88 of fc2e646a's in the round that counts, and 0.90 and 0.80 in the others. The target is 0.65. On `single-hidden` the first working version is as fast
as today's, since the line is the limit. Its relays spent twice the processor time, and its first piece took 8-10 s and not 5.

Tor ran beside the first machine's rounds, and all nine results were lost: the judge asked its relays for their pauses, and failed on the answer.

## Beside Tor

With that mended, Tor 0.4.9 ran the same seeds on a third machine, tuned and with BBR. The host withheld at most 0.3%. Only `overload` had our code beside it, so
compare the other two with the table above. Cells are time ÷ ideal, p50 / p95.

| | seed 7301 | 7302 | 7303 |
|---|---|---|---|
| `overload`, b5c2b7d2 | 1.37 / 2.29 | 1.28 / 2.28 | 1.31 / 2.32 |
| its worst ratio; relayed bytes | 2.36; 7.42 | 2.33; 7.35 | 2.40; 7.35 |
| `overload`, Tor with 2 circuits | 2.24 / 2.75 | 2.14 / 2.75 | 2.12 / 2.75 |
| `duel-busy`, Tor with 16 | 1.39 / 5.84 | 1.49 / 6.07 | 2.48 / 3.80 |
| `single-hidden`, Tor with 32 | 1.164 | 1.130 | 1.124 |

So `overload` meets its targets of 1.4 / 2.4 and 7.5 bytes on all three seeds. On `duel-busy` our p95 is 0.35, 0.38 and 0.55 of Tor's, and Tor has the better median on two seeds.
