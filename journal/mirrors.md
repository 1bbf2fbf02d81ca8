# Mirrors that follow demand

**The problem.** A byte from a public seeder [costs the relays two fifths less](cheaper-bytes.md), and a few hundred
collections make up half of all bytes. But a mirror had to take a whole catalogue, which at the target is 43 TB. One
with a few hundred gigabytes must choose, knowing nothing of the other mirrors, and learning nothing about any reader.

    python -m lab.benchmarks.mirrors [NAME=VALUE ...] [--seed N]
    python -m lab.benchmarks.survey
    python -m tests.promises.mirroring

## How a mirror learns of demand

| | why not |
|---|---|
| Count its own requests | It knows only of what it has already |
| Seeders publish their load | That is a hidden seeder's traffic, shown to anybody |
| Count the descriptors of downloads that seed | Most do not seed. It shows each one as it arrives, and takes a lookup for each collection |
| The ring's `hot` flag | It needs 200 readers at once, which few collections ever have |
| Ring relays count open readers | One reader then adds as much as it stays, so no noise of a fixed size hides it |
| **Ring relays count downloads as they begin** | Chosen. Downloads are also the bytes wanted for each byte of disk |

These were reasoned, not measured. The count is told after its four hours have ended, with Laplace noise. Rounding alone
lets a spy pad the count to the edge of a step. A day's count would be less noisy, but topics move daily and relays
leave.

A survey asks all four replicas, 30 topics to a circuit. For 10,000 collections that is 3,091 circuits of 26 kB in 13
minutes: about one for each relay, and 44 kbit/s for each mirror out of the network's 90 Gbit/s.

## What the policy serves

`lab/mirror_model.py` has 10,000 collections of 200 MB to 20 GB and ten mirrors of 200 GB and 1 Gbit/s. Each day 2% of
the collections trade ranks. The mirrors start empty, and days 11 to 30 are measured. They act in pairs, neither seeing
the other's choice. The yardstick is the best fixed choice, made with hindsight for one disk of 2 TB.

| | of the best fixed choice | of all bytes | copies of each | disk deleted daily |
|---|---|---|---|---|
| **Zipf 0.8**, seeds 1-3 | **91%, 90%, 86%** | 41%, 41%, 33% | 1.05-1.06 | 3-5% |
| **Zipf 1.0**, seeds 1-3 | **91%, 92%, 90%** | 58%, 63%, 50% | 1.09-1.10 | 4% |
| `shift=0.1`, Zipf 0.8 and 1.0 | 85%, 87% | 34%, 53% | 1.04, 1.08 | 6% |
| *Zipf 0.8 and seed 1, with one change:* | | | | |
| `DISK_FRACTION_FOR_RARE_COLLECTIONS=1`: all that is scarce comes first | 6% | 3% | 1.00 | 2% |
| `DISK_FRACTION_FOR_RARE_COLLECTIONS=0` | 93% | 42% | 1.06 | 5% |
| `RIVALRY=1`: other mirrors are ignored | 41% | 19% | 2.06 | 2% |
| `RIVALRY=2` | 78% | 35% | 1.30 | 2% |
| `faked=100`: a hundred false favourites a day | 57% | 26% | 1.00 | 6% |
| the same, with `DELETE_FRACTION_PER_PERIOD=1 MAX_ACCRUED_DELETE_FRACTION=1` | 49% | 22% | 1.21 | 55% |

So the scarce get a fifth of the disk and no more, unless nothing else wants it. Most of a catalogue has one seeder, and
would fill every disk. That fifth costs two points, and doubles the rescued collections, from 160 to 322.

**Where it is weak.** Faked demand cannot make a mirror thrash, but does take the place of real demand. And the noise is
the same on a small network, where less rises above it: with 1,000 readers and 1,000 collections, one mirror gets 83% of
the best and three get 79%. With 100 readers and 300 collections one gets 55%.

## With real processes

Eight relays of 20 Mbit/s on loopback, and a collection of 12 MB with two hidden seeders. The mirror took it up after
some twenty downloads. It was killed with its disk full, again while fetching, and again while serving, and lost no
verified byte. What the relays sent for each verified byte fell from 6.30 to 4.21, and to 4.38 in a second run. Before
downloads preferred public seeders, it fell only from 6.23 to 5.60, and from 5.85 to 5.57.

## What went wrong

- **The first version served 53%.** Mirrors with the same figures took the same collections, saw each other, and both
  let go. Dividing a copy's worth by 16 for each rival, and not 6, gave 51%. Fetching the wishes in random order gave
  93%, with no other change.
- **It deleted all that it was allowed to, even when popularity stood still.** We blamed the rescues, and then the
  packing of large collections, and mended both to no effect on that. A log showed copies wanted 0.4 times a period
  being traded for ones wanted 0.8 times, which is only noise. A newcomer must now beat a copy by the noise too.
  Deleting fell from 5.9% a day to 3.4%, and the service by two points.

## Deleting

The count of seeders can be faked, so it never justifies a deletion. The mirror stops seeding its copy, and then fetches
every piece from one other seeder. The order matters: if the copy stays on offer, the test of two mirrors that give up
one collection together fails. A seeder that passes can still leave a minute later, so [only the publisher now counts](bugs/mirror_deletes_on_a_strangers_word.md). At
first 16 random pieces were thought enough; [deleting.md](deleting.md) says why they were not.
The publisher now [reads its copy through](calls.md#making-room), and sends none of it.

## Being found

A topic has 64 slots at a relay, which a large swarm takes in turns, so a mirror would hold one for only a part of the
time. A second topic for public seeders would double each download's lookups. Preferring all who claim to be public
would let fakes bury everybody. So the eight newest claims are spared their turns, and one of them is in every first
reply. Among 200 other seeders, each of five newcomers had the mirror in its first answer
(`tests/rendezvous/client/test_finding_mirrors.py`).

On the way, a test with twelve slots showed origins' token bids shutting out everybody else for minutes. The price was
the median of all the slots, seniors included, so it rose only when nearly every other slot was taken. It is now the
median of those that can be had.
