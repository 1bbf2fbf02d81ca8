# Readers and small mirrors

**The problem.** A prototype's small mirrors idled at 41% while the download side's relays were full, and in a model many of them made the target worse. Since then all
full public seeders count as one, and readers avoid loaded relays. Is anything left to mend? The target is a p95 at 0.8 of `peak`'s, with mirrors as for 5% of the users.

    yardstick/judge.py run yardstick/workloads/peak-lent.json --seed N           # beside peak.json
    yardstick/judge.py run yardstick/workloads/peak-fast-mirror.json --seed N
    python -m lab.benchmarks.lent lab/benchmarks/workloads/small-lent.json [--without-mirrors]

`peak-mirrored` cannot say whether a mirror makes anybody slower. Its mirror is one more seeder, so the ideal counts it, and a seed draws other readers than in `peak`.

## With packets

`small-lent`, simulated on seed 1, with mirrors that were filled beforehand. The ideal never counts them.

| mirrors | time ÷ ideal, p50 / p95 | p95 against none | relayed bytes | mirrors' share of bytes | mirrors busy | seed side, download side | connections |
|---|---|---|---|---|---|---|---|
| none | 1.40 / 1.72 | | 5.76 | | | 88%, 89% | 10.4 |
| four of 3-11 Mbit/s | 1.19 / 1.40 | 0.81 | 4.67 | 49% | 88% | 87%, 89% | 12.3 |
| forty of 1-3 Mbit/s | 1.16 / 1.34 | 0.78 | 4.35 | 68% | 48% | 87%, 90% | 12.2 |
| one of 20 Mbit/s | 1.21 / 1.44 | 0.84 | 5.02 | 33% | 83% | 89%, 87% | 11.8 |

The fault has gone. The two sides are equally busy, and many small mirrors neither multiply the connections nor harm anybody. The forty idle
because the largest collection fits none of them, and short downloads end first.

## What limits the whole peak

The flow model, with `peak-lent`'s ten mirrors, as means of eight seeds (`lab/experiments/mirrors_model.patch`). Without mirrors it gives 1.40 / 1.98.

| design | p50 / p95 | p95 against none |
|---|---|---|
| All ten hold the same two collections | 1.21 / 1.82 | 0.92 |
| Each has chosen with the earlier ones' copies in view | 1.12 / 1.67 | **0.85** |
| Each draws by lot | 1.11 / 1.67 | 0.84 |
| The second row, with paths to public seeders weighted for three relays | 1.10 / 1.66 | 0.84 |
| The second row, where readers still prefer a public seeder once it is full, 2.5 times | 1.04 / 2.34 | 1.18 |
| The same, 8 times | 1.07 / 3.04 | 1.54 |
| Twenty mirrors | 0.97 / 1.50 | 0.76 |
| One mirror of 100 Mbit/s instead, as in `peak-fast-mirror` | 1.19 / 1.64 | 0.83 |

- **Weights for three relays** gain 0-3% with mirrors. They would also change every network that has a public archive, where the worst download was 5% slower. Not shipped.
- **Keeping readers at full mirrors** was meant to leave the relays to the large downloads. It strands the readers of a collection that has one thin mirror.
- **Lots** place no better than the policy does, once mirrors can see each other, and [lose elsewhere](mirror-lottery.md).

The median reaches 0.8, and the p95 does not. `peak`'s two largest collections are a third of its bytes, and fit no mirror's disk. Their readers gain only the relays' room
that the others leave. Mirrors that hold parts of a collection are the design that is left, and were not built.

## The judge's set-up

In a cut-down copy, three of four mirrors took the same two collections, which is the model's first row. A new mirror's estimates begin at nought, so the most
wanted collection is the first to rise above the noise, and every mirror with room takes it. Real mirrors then trade such copies away, over days. The judge's cannot: they have 90 s of
history, start in the same second, and their publisher has left.

So `peak-lent`'s mirrors now `settle`. They watch the demand with no room, and then get their disks one after another. They still choose by their own policy. This
changed the workload before it was ever judged, and made it easier: 0.85 against 0.92 in the model. So **mirrors that really start together on a young network still make the same first choice.** A fixed gap of 12 s between
them was too short on a busy machine, so each now waits until the ring lists the last one's copies.

Three [judged runs](../lab/results/ca03bbe/cut-down-mirrors/runs.jsonl) of the cut-down copies broke no promise, and in the last the four mirrors held two copies of each of
three collections. Their times mean nothing, because the relays stood still for 24-47% of each run on three shared cores. A fourth was stopped for that reason.

**Not measured:** either workload at its size, when this was written, and readers of a topic with hundreds of public seeders. The table above has forty mirrors in all.
In [the simulation of many mirrors](many-mirrors.md#a-thousand-in-the-simulator), each newcomer did fetch from topics with up to 300, in about ten seconds, but only 5 kB.

## Under the judge

On seed 7404 at 6f61e42e, `peak-lent` gave 1.05 / 1.65, and `peak` 1.30 / 1.86. So p95 is at **0.89,** against an aim of 0.8, and the median at 0.81. Relayed bytes fell from 5.75 to 4.95 for each verified one.
`peak-fast-mirror` has not been judged at its full size.
