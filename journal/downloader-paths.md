# What is a downloader's middle worth?

**The problem.** A hidden seeder's byte crosses five relays, and at the peak [relays are what runs
out](cheaper-bytes.md). One of the five is the downloader's middle, which is drawn afresh for each circuit. Since a
download [keeps replacing its slowest connection](multipath.md), it builds about 580 rendezvous circuits and 240 to 360
introductions an hour. A seeder that never answers raises that to 680 and 3,400. Each is a chance for the seeder's own
relay to be the middle, and to see the guard. So the middle may cost much and protect little.

| name | a downloader's circuits |
|---|---|
| `fresh` | As shipped |
| `none` | To a hidden seeder, the guard connects straight to the rendezvous point: four relays. Other circuits keep their fresh middle |
| `lasting` | Every middle is one of eight, which are kept as a seeder keeps its own |
| `lasting-padded` | The same, and the guard [pads](side-channels.md#round-trips) every circuit, not only introductions |

**The first decision was to change nothing.** [A limit on new middles](#a-limit-on-new-middles) came later. Four relays are faster, and give the guard away. Lasting middles hide the guard
for weeks instead of hours, and cost little, but they give each reader a mark that any seeder can read in seconds. [The
recommendation](#recommendation) is to build them without that mark.

## Speed

Time over ideal time in the simulator, at 2ff91e9. No run had a violation.

    python -m lab.experiments.downloader_paths.speed yardstick/workloads/peak.json --scale 0.5 --seeds 1 2 3 4

| workload and scale | | p95, by seed from 1 | their mean | mean of all downloads | relayed bytes for each verified one |
|---|---|---|---|---|---|
| `peak`, 0.5 | `fresh` | 2.33, 2.17, 2.49, 2.43 | 2.36 | 1.87 | 6.13 |
| | `none` | 1.97, 1.86, 2.11, 2.09 | 2.01 (-15%) | 1.62 (-13%) | 5.33 |
| | `lasting` | 2.33, 2.16, 2.40, 2.45 | 2.33 (-1%) | 1.83 (-2%) | 6.09 |
| `swarm`, 0.25 | `fresh` | 1.16, 1.42, 1.82, 1.15 | 1.39 | 0.92 | 6.05 |
| | `lasting` | 1.27, 1.43, 1.73, 1.14 | 1.39 (0%) | 0.93 (+1%) | 6.03 |
| `peak`, 0.15 | `fresh` | 3.43, 3.40, 3.74 | 3.52 | 2.47 | 7.20 |
| | `lasting-padded` | 3.29, 3.47, 3.47 | 3.41 (-3%) | 2.43 (-2%) | 7.12 |
| `swarm`, 0.1 | `fresh` | 1.58, 1.62, 2.02 | 1.74 | 1.12 | 6.53 |
| | `none`, against seed 1 alone | 1.53 | 1.53 (-3%) | 1.04 (-2%) | 6.13 |
| | `lasting-padded` | 1.46, 1.67, 2.09 | 1.74 (0%) | 1.14 (+2%) | 6.47 |

The other runs of `none` on `swarm` were stopped when their machines ran short of memory. On the slow links of a small
scale, padding probably costs less than at full speed.

| one download, mean of seeds 1 to 8 | `fresh` | `none` | `lasting` | `lasting-padded` |
|---|---|---|---|---|
| `single-hidden`, 200 MB | 1.086 | 1.060 (-2.4%) | 1.089 (+0.3%) | 1.089 (+0.3%) |
| `lab/benchmarks/workloads/short.json`, 15 MB | 0.972 | 0.904 (-7%) | 0.963 (-1%) | 0.985 (+1.3%) |

Single seeds of `lasting` lie between 5% faster and 9% slower at p95, so four of them cannot show a difference of one or
two percent.

## A seeder with one relay

It waits until a circuit comes to its relay from a guard. This is a model: production code chooses the paths of 300
downloaders among 3,000 relays, of which 5% leave each hour, and the attacker always recognises its victim's circuit.
The table has the share whose guard it has seen, after so long a time of downloading from it.

    python -m lab.experiments.downloader_paths.exposure relay --mbit 20

| its relay | | 2 minutes | an hour | a day | a week | 30 days | median |
|---|---|---|---|---|---|---|---|
| 20 Mbit/s | `fresh` | 1% | 24% | 100% | | | 2.7 hours |
| | `none` | 1% | 27% | 100% | | | 2.4 hours |
| | `lasting` | 0% | 0% | 1% | 2% | 8% | |
| 150 Mbit/s | `fresh` | 2% | 43% | 100% | | | 1.2 hours |
| | `none` | 1% | 23% | 100% | | | 2.4 hours |
| | `lasting` | 1% | 1% | 1% | 6% | 23% | |

Against this attacker a fresh middle is worth nothing: without it, the attacker waits as long to be the rendezvous
point. (The fast relay waits longer under `none` because guard duty is then a quarter of all bytes, and leaves it less
weight for other places.) With a tenth of the churn, `lasting` gives 1% and 6% in 30 days, and the others are as before.

## A seeder who can compel relays

It has no relay, but can have one after another watched from then on, and wants the downloader's address. It begins with
the fastest relay, and makes that its introduction point. The victim never stops downloading.

    python -m lab.experiments.downloader_paths.exposure orders --order-hours 24 --churn 0.005

| an order takes | relays leaving each hour | `fresh` | `none` | `lasting` |
|---|---|---|---|---|
| an hour | 0.5% or 5% | 3 hours | 3 hours | 3 hours |
| a day | 0.5% | 3 days | 3 days | 3 days |
| a day | 5%, never to return | 22 days; 80% within 30 | 23 days; 71% | 23 days; 72% |

These are medians, and the first two rows took three orders. No choice of middle helps here. A lasting middle can be
named and ordered, and fresh ones come to the watched relay by themselves. If relays kept records, one finished
connection could be followed back instead. By counting, that takes three orders with a middle and two without, or two in
any case for a seeder whose own relay is its introduction point.

## Two attacks that only the alternatives allow

Both run in the simulator, with 3,000 relays.

    python -m lab.experiments.downloader_paths.under none tests.attackers.side_channels.downloaders round_trips --seeds 10
    python -m lab.experiments.downloader_paths.under lasting tests.attackers.side_channels.downloaders same_reader --seeds 20

| | `fresh` | `none` | `lasting` | `lasting-padded` |
|---|---|---|---|---|
| `round_trips`: true guards named, of 30, after half an hour. Chance gives 0.1 | 1 | **30** | **5** | 0 |
| `same_reader`: runs of 20 in which two downloads by one reader had two or more middles in common | 0 | 0 | **20** | **20** |
| the same, for two readers | 0 | 0 | 0 | 0 |

**Round trips.** A seeder is told each rendezvous point, and can time each connection; the attack is given the
downloader's own estimate. With no middle, that is the distance from the guard to a known relay, so the seeder needs no
relay at all. Ten minutes were enough for 59 guards of 60. This is what a fresh middle really buys: an unknown detour.
Known middles lose most of that, which is why they need padding. Padding might mend `none` too, and was not tried there.

**The same reader.** A seeder chooses its introduction points, so one slow relay shows it the middles of six
introductions within eight seconds. Eight relays of 3,000 are as good as a name. Whoever seeds many collections could
list what each reader fetches, across changes of address, until the middles change. Tor's clients avoid this with one
more, fresh, hop towards an introduction point. Our cells have room for three.

## The test suite's attackers

    python -m lab.experiments.downloader_paths.under lasting pytest tests/attackers tests/directory/test_attackers.py tests/swarm/download/test_liars.py

| | passed, of 109 | the others |
|---|---|---|
| `none` | 102 | Four insist on three hops. In both audits no relay was next to both ends. In three, the guard that fails circuits does not recognise a two-hop one, so that attack is untested |
| `lasting`, `lasting-padded` | 108 | A control: with its defence switched off, the guard that fails circuits got 29-33% of them, where the test expects over 45% |

So the suite saw neither of the two attacks above.

## Recommendation

**Do not ship four relays.** With today's paths, finding a guard takes a relay and an hour or more. With four it takes a
link and ten minutes.

**Do not ship lasting middles as they are here,** although they protect the guard and their cost appears to be within
3%. A usual download takes minutes. For that, they lower a 1-2% risk of showing the guard, and make it certain that a
seeder who cares can link it to the reader's other downloads.

**Build this instead:** lasting, padded middles for rendezvous circuits, whose last hop the downloader draws itself; and
a separate few for each collection, for lookups and introductions, whose last hop a stranger can choose. A seeder would
then see only middles that belong to its own collection, and get a few draws for each collection instead of 800 an hour.
The bytes would take the paths of `lasting-padded`. The authorities' trials would have to be padded too, so as to go on
looking like downloads. None of this is built or measured. Until it is, a long download from a hostile seeder with one
relay shows it a guard, as [the threat model](../docs/threat-model.md#a-peer-who-also-runs-a-relay) says.

## A limit on new middles

What was built is simpler than that recommendation. A download draws middles as before until it has had 32 different ones, and then gets a new one every twenty minutes.
Any other draw is replaced by one of those that it has had. Connections have one such set, and lookups and introductions another, since an introduction point sees those.
Short downloads and networks of a few dozen relays are therefore unchanged, and a reader has no mark that outlasts one collection and one process.

| guards seen, of 150 downloaders | 2 minutes | an hour | a day |
|---|---|---|---|
| 150 Mbit/s, `fresh` | 5% | 77% | 100% |
| 150 Mbit/s, `limited` | 5% | 9% | 29% |
| 20 Mbit/s, `fresh` | 0% | 17% | 99% |
| 20 Mbit/s, `limited` | 0% | 1% | 7% |

    python -m lab.experiments.downloader_paths.exposure relay --mbit 150 --victims 150 --hours 24 --middles fresh limited

The first row is worse than in the older table. We did not trace which change of the weights caused that.

Reused middles would bring back the attack on round trips. A guard can hold only about 1,400 cells, so the reader pads such a connection itself, to 600 ms beyond the guard.
That costs a long download 220 ms of round trip on average, and more where relays are close together. With it, `round_trips` named 1 true guard of 30, as it had with fresh middles.

At first only connections and introductions were limited. A download with no connection then still reached 24 middles in four minutes, where the test allowed six, because its
introductions follow its lookups' paths. Watches of catalogues are not limited, since a ring relay could follow one watcher by its middles.

## Wrong guesses

- That lasting middles would hamper the balancing of relays at the peak. It did not show. But eight are a quarter of
  `peak`'s relays, and among 3,000 a reader could be left for days with eight slow ones. That is not measured.
- That a middle which is no use against one relay is no use at all. We thought of the round trips only afterwards, which
  is also why the padded runs are smaller than the others.
