# The figures of version 0.2

Seven sittings, each on a fresh AMD EPYC virtual machine of 32 cores, with cached bytecode. Runs went side by side, each
pinned to its own cores. [lab/results/78392f9](../lab/results/78392f9) has the main fields of each finished workload, to
four digits, and [the comparison with 3331745e](../lab/results/78392f9/earlier.md). The other runs are below.

| commit | side by side, with cores | mean busy cores |
|---|---|---|
| 31185487 | `duel-busy` (10) and `single-hidden` (4), in turn with 3331745e; `real-content` and `single-tiff` (9), packing off and on in turn; three home lines (3 each) | 10-13 |
| 15dfb2bc | `sprint` on 3331745e, with packing and without, all at once (9 each); `relay_cost` (4) | 7-8 |
| 15dfb2bc | `overload` on both commits (10 each) and on Tor (8); Tor's `duel-busy` (4) | 10-11 |
| 15dfb2bc | five of `no-udp` (4 each); four home lines (3 each) | 11 |
| 829668ee | `peak` (17); `overload` (9); Tor's `overload` (6) | 15-16 |
| 829668ee | the crowd (18); large archives and `single-public` (7 each) | 5 |
| 820e43f4 | `peak` (20), packing off and on in turn; three of lone downloads, large archives and viewing (4 each) | 12-14 |
| 820e43f4 | `relay_cost`, beside three archives of bare links | 3 |
| 820e43f4, e0c16db7 | `sprint` alone, packing off and on in turn | 2-3 |
| e0c16db7 | `fan-out` (18), in turn with 3331745e; Tor's and our relays at one rate (10); 100,000 files (4) | 5-7 |
| a2d4e73a | `peak` or `peak-patient` (20); four of lone downloads, large archives and large collections (3 each) | 14-19 |
| a2d4e73a | `swarm` alone; then three crowds (10-11 each) | 15; 8 |
| 78392f98 | `peak` (18), on seed 903 again; `overload` (8); large files and `single-hidden` (6) | 14 |

## Runs that failed, or that deserve doubt

- **Eight of the first nine runs of `overload` were cut off** by a limit of 500 s (480 s for Tor) on the whole command,
  set-up included. That was a mistake in planning, since the workload allows 900 s. They were seeds 861-863 of 3331745e
  and of Tor, and 861 and 863 of 15dfb2bc. Seeds 861 and 863 ran again with 580 s, on 829668ee and on Tor, and needed
  490-514 s. So 3331745e has no figure, and was not run on `peak` either.
- Five runs of `no-udp` and four of longer paths stopped because nftables was missing. All ran again on the same seeds.
- The machine's processors waited 250 s in all for their host during seed 861 of `peak` and of both `overload`s, and
  302 s during seed 861 of Tor's `duel-busy`. They waited 154 s during seed 901 of `peak` with packing, and 58 s around the one
  without; 61 s and 522 s during the pairs of `sprint` on seeds 901 and 906; and 89 s during seed 904 of `fan-out`.
  They waited 115 s during seed 903 of `peak` on a2d4e73a, and 1,455 s during `swarm`, whose figure is therefore doubtful.
  They waited 55 s in the last sitting. In all other runs they waited at most 31 s.
- **Three runs of `large_archive 3000 --bare` were cut off** after 900 s, on seeds 901-903, and their output was lost. At the
  rate of 500 links, the first sharing alone needs 800 s. That left no time for seed 903 of `peak` with packing on 820e43f4.
- **Packing seemed to cost `sprint` a quarter of its speed** on 820e43f4: 147, 177 and 195 Mbit/s against 224, 222 and 232. On
  e0c16db7 it gave 233, 220 and 115 against 218, 249 and 92. The relays, which never pack, also cost more in the slow runs,
  which points to the machine. But the seeder used more time with packing in seven of all nine pairs.
- **`peak` is slower here than [when it ran alone](peak-with-the-dialler.md),** at a p95 of 2.17-2.27 against 1.90-1.99.
  The seeds, the commit and the sharing of the machine all differ, and no run tells them apart.
- **`sprint` gained nothing measurable,** at 177-189 Mbit/s against 167-193, although its relays need 0.6 of the
  processor time. With lighter neighbours, 028f5fb7 had given 222-232 on seeds 851-853.
- Tor's `duel-busy` had four cores, where ours had ten, and ran in the next sitting.

Not run: `swarm` and the crowd on 3331745e, `duel-roomy`, archives of ten times the size, a relay's home line, a policer,
Tor beside a household's traffic, and b966598.

## Home lines

These used the script that `yardstick/lines.py` was made from. Each cell has seeds 861 and 862. None had a violation.

| scene | time ÷ ideal | share verified in 200 s | longest stall, s | share dropped by the line | TCP's Mbit/s, or the call's loss |
|---|---|---|---|---|---|
| reader, video | 1.12, 1.12 | 1, 1 | 5, 6 | 0, 0 | 5.00, 5.00 |
| seeder, bursts | 1.17, 1.30 | 1, 1 | 8, 7 | 0.03, 0.02 | 2.44, 2.51 |
| reader, CUBIC | 0.91, 0.93 | 1, 1 | 8, 4 | 0.02, 0.01 | 4.39, 4.49 |
| seeder, CUBIC | 1.08, 0.78 | 0.87, 1 | 6, 8 | 0.01, 0.01 | 4.90, 3.28 |
| reader, BBR | 1.01, 0.91 | 1, 1 | 6, 5 | 0.02, 0.02 | 4.85, 4.36 |
| seeder, BBR | 0.79, 0.90 | 1, 1 | 8, 6 | 0.01, 0.01 | 3.47, 4.14 |
| reader, longer paths | 1.06, 1.05 | 1, 1 | 4, 5 | 0.02, 0.02 | |
| seeder, longer paths | 1.06, 1.08 | 1, 1 | 5, 6 | 0, 0 | |
| reader, swing | 3.62, 3.41 | 0.30, 0.28 | 9, 9 | not counted | |
| seeder, swing | 1.55, 1.42 | 0.66, 0.69 | 11, 8 | not counted | |
| reader, call | 1.10, 1.07 | 1, 1 | 8, 8 | 0.04, 0.04 | 1.8%, 1.6% |
| seeder, call (861 only) | 1.15 | 1 | 5 | 0.02 | 0.6% |

## Processor time

| figure | 3331745e | 15dfb2bc |
|---|---|---|
| relay, us a cell: saturated, 4 neighbours | 14.62, 14.75, 14.70 | 7.15, 6.58, 7.25 |
| saturated, 200 neighbours | 27.03, 22.92, 25.22 | 19.73, 15.68, 30.13 |
| 20 Mbit/s | 77.57, 71.87, 78.69 | 51.83, 52.94, 53.71 |
| six steady seconds of one download, on clean links of 2 Gbit/s, Mbit/s | 222, 225, 209 | 279, 281, 280 |
| its reader's loop, us a chunk | 34.8, 32.5, 36.3 | 21.5, 25.0, 24.6 |
| its seeder's loop | 32.4, 29.8, 33.5 | 21.1, 25.7, 24.6 |
| the seeder of `sprint`, seconds, with packing | | 35.58, 36.43, 35.63 |
| without | | 33.64, 35.70, 35.64 |

On a quieter machine, with the builds in turn:

| figure | 3331745e | 820e43f4 | ratio; target | uncompiled |
|---|---|---|---|---|
| relay, us a cell: saturated, 4 neighbours | 13.32, 13.62, 15.23 | 6.90, 6.77, 6.74 | 0.50; 0.42 | 14.29, 16.42, 14.33 |
| saturated, 200 neighbours | 20.17, 22.58, 26.12 | 10.86, 12.42, 12.84 | 0.54 | 24.28, 24.45, 24.66 |
| 20 Mbit/s | 62.70, 67.44, 63.53 | 43.81, 50.43, 44.05 | 0.70; 0.42 | 66.22, 74.77, 63.97 |

Uncompiled, the relay of 20 Mbit/s costs 1.06 of what it did, and was to cost no more.

| seeds 904-906 | compared with | e0c16db7 |
|---|---|---|
| one public seeder to six readers, Mbit/s from their start | 3331745e: 197, 171, 183 | 190, 216, 250 |
| a relay's seconds for a GB | Tor's middle: 24.9, 24.5, 22.7 | the mean of three relays: 15.0, 16.3, 15.1 |
| Mbit/s during that | 161, 166, 170 | 151, 146, 157 with the start, and 150-183 once steady |

For the last two rows, `sprint` had four readers, and its seeder's uplink was 1.25 times the rate that Tor had just reached.

## Large collections

| seconds | 3331745e | a2d4e73a |
|---|---|---|
| share ten files of 500 MB, with 12 cores that other runs also used | 5.9 | **23.6, 25.2, 24.8** |
| share 100,000 files of 1 kB | 26.8, 21.5 | **38.9, 38.0** |
| share those again | 28.2, 21.6 | 5.2, 6.3 |
| open one of them from Python, after the first | 3.1-3.2 | 0.02-0.06 |

**A first share has become slower,** of large files and of small ones. We suspected that hashing now keeps the interpreter's
lock, but the cause is older. In turn on six cores, the ten files took 14.7 and 17.4 s on 820e43f4, before that change, and 18.2
and 16.8 s on 78392f98. It has not been traced.
