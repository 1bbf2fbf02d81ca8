# The figures of version 0.2

Three sittings, each on a fresh AMD EPYC virtual machine of 32 cores, with cached bytecode. Runs went side by side, each
pinned to its own cores. [lab/results/829668e](../lab/results/829668e) has the main fields of each finished workload, to
four digits, and [the comparison with 3331745e](../lab/results/829668e/earlier.md). The other runs are below.

| commit | side by side, with cores | mean busy cores |
|---|---|---|
| 31185487 | `duel-busy` (10) and `single-hidden` (4), in turn with 3331745e; `real-content` and `single-tiff` (9), packing off and on in turn; three home lines (3 each) | 10-13 |
| 15dfb2bc | `sprint` on 3331745e, with packing and without, all at once (9 each); `relay_cost` (4) | 7-8 |
| 15dfb2bc | `overload` on both commits (10 each) and on Tor (8); Tor's `duel-busy` (4) | 10-11 |
| 15dfb2bc | five of `no-udp` (4 each); four home lines (3 each) | 11 |
| 829668ee | `peak` (17); `overload` (9); Tor's `overload` (6) | 15-16 |
| 829668ee | the crowd (18); large archives and `single-public` (7 each) | 5 |

## Runs that failed, or that deserve doubt

- **Eight of the first nine runs of `overload` were cut off** by a limit of 500 s (480 s for Tor) on the whole command,
  set-up included. That was a mistake in planning, since the workload allows 900 s. They were seeds 861-863 of 3331745e
  and of Tor, and 861 and 863 of 15dfb2bc. Seeds 861 and 863 ran again with 580 s, on 829668ee and on Tor, and needed
  490-514 s. So 3331745e has no figure, and was not run on `peak` either.
- Five runs of `no-udp` and four of longer paths stopped because nftables was missing. All ran again on the same seeds.
- The machine's processors waited 250 s in all for their host during seed 861 of `peak` and of both `overload`s, and
  302 s during seed 861 of Tor's `duel-busy`. In all other runs they waited at most 31 s.
- **`peak` is slower here than [when it ran alone](peak-with-the-dialler.md),** at a p95 of 2.17-2.27 against 1.90-1.99.
  The seeds, the commit and the sharing of the machine all differ, and no run tells them apart.
- **`sprint` gained nothing measurable,** at 177-189 Mbit/s against 167-193, although its relays need 0.6 of the
  processor time. With lighter neighbours, 028f5fb7 had given 222-232 on seeds 851-853.
- Tor's `duel-busy` had four cores, where ours had ten, and ran in the next sitting.

Not run: `swarm`, `peak-patient`, `duel-roomy`, a policer, Tor beside a household's traffic, and b966598.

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
