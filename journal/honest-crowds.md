# When the crowd is honest

Two things went wrong [on many machines](many-machines.md) with nobody attacking: seeders outbid each other for ever,
and authorities drowned in their own users. All figures are from the simulator, with seed 1, unless they say otherwise.

## Seeders that outbid each other

An origin kept its bid above a full topic's median. Once origins held half of the slots, they were the median.

    python -m lab.benchmarks.origins [--alarm]

| origins, beside 60 downloaders that seed | hashes an hour each, before | after | origins + downloaders known to a reader after a minute, before | after |
|---|---|---|---|---|
| 8 | 15,000 | 15,000 | 8 + 60 | 8 + 60 |
| 40 | 19,000,000 | 7,100 | 40 + 60 | 40 + 60 |
| 130 | 32,000,000 | 2,900 | 128 + 8 | 130 + 59 |
| 400 | 31,000,000 | 700 | 336 + 1 | 399 + 60 |

One core makes 41 million. The rates are those of minutes 5 to 8. The 400, who arrive within 20 s, also spend 3% of a
core in their first. The bidding had a second cost that nobody had seen: it shut out the downloaders that seed, who are
most of a large swarm's supply.

**No rule that looks only at prices can work.** To one origin, 400 honest rivals look like an attacker with 399
inventions. If it does nothing among the first, the second hides it for nothing. So the evidence has to come from
somewhere else. These were weighed on paper:

- *It is still being invited.* The attacker has the link, and invites it.
- *It probes the listed seeders for a piece.* The attacker serves every piece but one.
- *It gives up when the price is more than ten cores could cause.* Then a two-minute burst buys hours of silence, and an
  honest crowd has to fight first to find out.
- **The downloader says so.** It is the only one who knows whether the topic works, and an attacker can keep it quiet
  only by serving it.

A downloader raises the *alarm* when nothing has come for 12 s and 48 peers were tried in vain. Time alone would not do:
in a large swarm somebody is always behind a cut. The ring relay repeats the alarm in its receipts, and origins bid
while two relays do. Otherwise they take turns with everybody. A token bid spares them that while fewer than half of the
slots are bid for, which is feedback of the right sign. In an honest swarm of 41 origins and 120 downloaders on busy
relays, nobody raised the alarm.

**What it costs.** The seeder now starts bidding some 20 s after the newcomer starts. That is mostly hidden, because the
newcomer needs 30 s to try the fakes that it already knows. The old attacks bring the newcomer just after the seeder's
first bids, so they would not have shown the delay. `siege` and `false crowd` were added for that:

    python -m lab.rigs.floods 5 siege "siege, lying replica" "false crowd"

| seconds until saved, median / worst of five | before | after |
|---|---|---|
| siege | 28 / 30 | 36 / 37 |
| siege, and one replica is the attacker's | 26 / 28 | 40 / 41 |
| false crowd | 17 / 22 | 47 / 56 |

So the minute holds with less to spare. And anybody with the link can raise a false alarm, which brings the old
behaviour back while it lasts. One of 30 s cost each of 130 origins 43% of a core for two minutes, and then they
stopped.

**What failed.**

- `false crowd` was never saved in two seeds of four. Each page of news put off the reader's next poll, so the alarm
  lapsed, and new fakes used up the relay's allowance ahead of the origin's older descriptor. Polls now keep their time,
  and the oldest descriptors go first.
- One siege took 59.9 s. A first bid now aims at the lowest bid, not the median.
- With 400 origins, a reader knew 198 after a minute. Whenever the token bids lapsed, so many were made before the price
  showed them that they took every slot. An origin that is refused now leaves token bids to others.
- We guessed that a false alarm's cost outlasts it because origins that were shut out bid their way back in, and made
  them wait 20 minutes first. That changed next to nothing (44% before). The rule stayed, as it is the simpler one.

## Authorities

    python -m lab.benchmarks.rush --stalls

This starts 3,000 relays in 25 s, with each authority stopped for a third of the time. Then the authorities' uplinks
fall to a quarter, and 3,100 new users come in two minutes.

| | before | after |
|---|---|---|
| all relays listed, from the first one's start | 75 s | 30 s |
| 99% of them hold a list that says so | 97 s | 43 s |
| a user's first list, p50 / p95 / most | 3.5 / 13.6 / 197 s | 2.7 / 6.0 / 84 s |
| following the list, at a user | 10.3 kbit/s | 1.3 kbit/s |
| into an authority at rest | 28 Mbit/s | 5 Mbit/s |

With the uplinks at a quarter from the start (`--mbit 25 25`), the old code had listed nobody after 100 s, when we
stopped it. An early version of the new code listed all in 72 s, though relays and users then queued for the list for
minutes.

| cause | change |
|---|---|
| A failed dial sends 28 HELLOs, and a late answer draws 24 pings. A crowd of those filled the authority's downlink. | Links to an authority are gentle: 7 and 2. A cookie with no reply counts as BUSY. |
| Each handshake that was admitted brought more requests, and the queue grew to ten seconds. | An authority that is 0.25 s behind admits no strangers, and probes less. |
| Listed relays were never turned away, and each wants every record. | They are, and then ask other relays. |
| A vote has room for 480 changes, taken in the order of their keys. An authority whose rating is outvoted repeats it for ever, so such ratings can crowd out newcomers. | Arrivals go first, in a new order each period. This was found by reading, and affects real networks too. |
| A vote was one flow queue among thousands. | It has the weight of a thousand. |
| Measuring 3,000 relays takes over four minutes of a third of the downlink. | With a long queue, a testing network lists a relay at its claim, and measures at a real network's pace. |
| A list came every 3 s and a relay fetched one in three. A user's guard mostly lacked the user's list, and sent a whole one. | With 3,000 relays there is a list every 30 s, or at once when 1% come or go. |
| Somebody turned away five times waited minutes, at an idle authority. | BUSY says how long the queue is. |

The changes were measured together. Gentle HELLOs alone did not end the collapse; counting the datagrams by kind showed
the pings. Estimating the queue from the uplink's rate made a small overloaded authority worse, because most of its
uplink went on probes. It now uses the pace at which transfers really begin.

Turning strangers away by the length of the queue gave them a lever: an ASK brings 32 cells, so a few Mbit/s from one
address kept every new user and relay out. An authority now ignores an ASK while that many cells wait for the asker's
address. The figures here are from before that.

**Larger rushes.** 40,000 new users in four minutes, with whole uplinks and no stalls
(`--users 40000 --over 240 --mbit 100 100`, before the last row above), waited 1.8 s at the median and 10.5 s at most.
That is within a tenth of the uplinks' limit. At more than three times the limit
(`--users 12000 --over 30 --mbit 100 50`), 11,000 were waiting at once. The authorities signed every list and served 100
a second, of a possible 120, and the waits were 73 / 169 / 229 s. Turns are drawn, not queued, so the last thousand came
slowly.

**With real processes**, 700 relays that started within 12 s on four busy cores were all ready 26 s after the first. The
simulator has no processor, and nothing here was run on many machines. The lab now also gives authorities a higher
priority than their neighbours.

Left as it is: on a starved machine an authority's uplink estimator still mistakes lateness for a queue, and falls to a
quarter.
