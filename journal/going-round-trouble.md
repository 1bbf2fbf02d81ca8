# Going round a relay that has died, stalled or slowed

## The problem

`few-sources.json` has six lone downloads, and kills, pauses and throttles the busiest relays. Its median was
1.15, but its slowest download reached 1.9. A trace of each feed's rate, second by second, showed that noticing
was not the trouble: dead channels were gone in three seconds. Replacing them was.

1. A throttled relay still answers, so nobody shuns it. Having lost its circuits, it even looks like the least
   busy choice, and hints could lower a relay's weight only tenfold. Seeders chose it again and again.
2. An invitation that got stuck there held its place in the fleet for ten seconds.
3. Its failure was put down to the seeder, who was then invited once at a time, although other channels to it
   were flowing.

One download ran at a fifth of its speed for 14 s, and another stood still for 18 s.

## What we did

Nothing waits for a verdict any more. Suspicion is cheap, and fades.

- An invitation unanswered after 3.5 s, or a feed that has gone quiet, is replaced at once, and may still succeed.
- A seeder whose circuit to a meeting has not opened in 1.5 s tries a second route beside it.
- When a channel dies or crawls, those of our hops that carry no sound channel are doubted, and spare circuits
  through them are thrown away. Doubt only moves circuits among the three entry relays in use. It never brings
  in a new one, so it is no way to herd a user.
- Load hints count relative to the typical hint, down to 0.3% of a relay's capacity, and up to four times typical.

The slowest download of each run, `python -m benchmarks.swarm yardstick/workloads/few-sources.json --seed N`:

| seed | 1 | 2 | 3 | 4 | 5 | 6 | mean |
|---|---|---|---|---|---|---|---|
| before | 1.61 | 1.26 | 1.76 | 1.53 | 1.88 | 1.37 | 1.57 |
| **after** | 1.34 | 1.26 | 1.35 | 1.21 | 1.36 | 1.60 | 1.35 |
| after, with nine channels instead of six | 1.32 | 1.23 | 1.65 | 1.35 | 1.29 | 1.52 | 1.39 |

We expected the relative hints to fill scarce relays more evenly too. They did not: `scarce-relays.json` stayed
at 3.1-4.2, and trusting hints more (ten times typical, remembered twice as long) gave 3.5-4.3.

## Paths that merely lose more

A cell lost on the way has used the seeder's uplink for nothing, and paths differ: six links at 1-5% lose
17% ± 3. So a channel that loses two points more than its siblings is retired, that is, it finishes what it was
asked for and closes. We reckoned on 4%, and got 1% on a 200 MB download, which has time for few trials.

| `uneven-links.json`, seed | 1 | 2 | 3 |
|---|---|---|---|
| never | 1.084 | 1.057 | 1.061 |
| **two points** | 1.078 | 1.047 | 1.042 |
| half a point | 1.075 | 1.047 | 1.049 |
