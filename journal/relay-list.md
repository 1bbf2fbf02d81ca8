# One relay list from three authorities

**The problem.** Everybody must hold the same list, or partial views tell users apart and the ring splits. One
authority may be down or hostile, everything travels in datagrams that get lost, and a new user waits for the list
before it can do anything else.

All figures are from production code in the simulator, unless they say otherwise:

    python -m lab.benchmarks.directory cold
    python -m lab.benchmarks.directory liveness
    python -m lab.experiments.directory_options

## Agreeing

These options were weighed on paper; only the last was built.

- *Each authority signs its own list, and clients merge.* Three times the download, and users who reach different
  authorities hold different lists.
- *Exchange votes once, merge, sign.* A cheat sends its vote to one honest authority only. The two then merge different
  votes, and no list gets a majority, period after period, with nothing to prove against anybody.
- *A rotating leader proposes a set of votes.* The others must either sign a set that leaves an honest vote out, or
  refuse when they hold a vote that the leader lacks, which brings the stall back.
- **Votes are passed on, and a late vote counts only if it was passed on.** One more step, no leader, and it also
  delivers the proof when somebody signs twice. Take away either half of the rule and
  `tests/directory/test_attackers.py` fails.

The merge needed one idea: an absent authority is taken to repeat the previous list. Then every rule is a majority or
a median over all seats, and a cheat that faces one honest authority can only keep things as they are. Votes are
differences, so they are nearly always one cell, and are simply sent four times. On the worst links (300 ms, 5% loss in
runs of two) that signed 1,200 lists of 1,200 in an hour, in each of two runs; two copies signed 1,198 and 1,200.

With more than three authorities, the contents are still safe from any minority, but two cheats can stall the signing.

## A user at rest

Among 3,000 relays an idle user received 40 KB an hour on average, and the worst 68, against a budget of 50. Tracing one
showed that 22 KB of that is not the list at all: every quarter of an hour the link to the guard has lapsed, and a
handshake and its ping come first. An old list harms only someone who builds circuits. So a user who chooses no paths
now asks half as often, and asks at once when it next does. In the first hour of
`python -m lab.benchmarks.population steady`, which is the dearest because all the founding relays become stable then,
the mean fell from 38 to 29 KB and the worst from 72 to 46. A daemon that keeps circuits ready is not at rest in this
sense.

## A new user's first list

Seconds to a list of 60 relays, p50 / p95 / p99 of 500 starts. Two round trips are the least possible.

| | 80-300 ms, 1-5% loss | the same, one authority down | worst links | worst, one down |
|---|---|---|---|---|
| one authority, the next after 1 s | 0.38 / 0.60 / 0.62 | 0.53 / 1.57 / 1.62 | 0.62 / 0.63 / 1.32 | 0.63 / 1.63 / 2.32 |
| all at once | 0.28 / 0.48 / 0.55 | 0.32 / 0.56 / 0.62 | 0.62 / 0.63 / 0.63 | 0.63 / 0.63 / 0.98 |
| **all at once, twice** | 0.27 / 0.47 / 0.53 | 0.31 / 0.54 / 0.57 | 0.62 / 0.63 / 0.63 | 0.62 / 0.63 / 0.64 |

The second copy buys only the last percentile, for 17 KB. Three whole lists of 3,000 relays would break the budget of
400 KB, so only the first four cells come from everybody, and the rest from whoever answered first.

## Dead, or only busy

A relay is dropped after 16 unanswered probes in a row. On the worst links a dead one left the list in 10.6 to 15.3 s
under `--testing`, and no live one was dropped in an hour. With 4 probes it was 4.5 to 9.2 s, but in one of two such
hours three lists lacked a live relay. Users route round a dead relay long before either, so we keep the patience. All
this costs a relay 15.5 kbit/s under `--testing`; [performance-history.md](performance-history.md) has a real network's
costs.

## Places on the ring

This has since been replaced by [a daily shuffle](ring.md).

If a relay's place followed from its key, some 750 key pairs would buy one of any collection's four replicas among 3,000
relays. Tor reshuffles its ring daily, which makes every seeder announce twice over. Here the collections already move
daily, so relays stay put: a newcomer's place is drawn once, from values that the authorities committed to before and
reveal in their votes. A cheat that reveals last can choose between two places, by revealing or not. An address gets
eight draws a day, so it needs about three months for one chosen replica, and by then the collection has moved on.

## What many fake relays can still do

An attacker with many addresses gets a share of the ring equal to its share of the relays, and a share of paths equal to
its share of the rated bandwidth. Tomorrow's positions are known to whoever has the link, so with about a hundred
addresses it can redraw its way to one chosen replica a day. It need not declare a family, and with relays on both sides
it is at both ends of some transfers. Nothing here prevents that; the authorities' operators can only see it coming.

## What went wrong

- **One behind for ever.** An authority that missed a list voted on the old one, fetched the new one while the others
  signed the next, and so missed that too. The fault tests had hidden it by killing a second authority, which made the
  others wait. A run with 3,000 real relays showed 38 such periods in a row. It now fetches again before the next vote.
- **Blaming the relays.** Flooded by 165 new users a second, real authorities lost most answers to their probes, retried
  faster, and stopped vouching for 2,060 of 3,000 live relays. They now slow their probes down when most fail at once.
- **Crying wolf.** Relays asked whichever authority said that it had a newer list. One that said so constantly would
  have been the only one asked. Found by reading; such hints are now rationed.
- **Founding twice.** Two authorities that lost their disks while the third was away would have signed an empty list.
  An authority with no list now waits for all the others, or for twelve periods.
- Before a real network's first list, relays asked for one every second: most of the 480,000 datagrams that 60 relays
  and their authorities sent in the first 100 minutes. They now ask every 30 s.

Left as it is: an authority forgets a *delisted* relay's side when it restarts. Users check sides themselves, so such a
relay gains nothing that a new key would not give it. A listed relay can also name somebody else's IPv6 address as its
second one, and so aim one unanswered handshake a minute from each authority at it.
