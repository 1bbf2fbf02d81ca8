# Finding a seeder in few round trips

**The problem.** A cold download needs a lookup, a rendezvous circuit, an introduction and the seeder's circuit before
its first byte. Each is about a second on our links, and a cell that crosses six of them is lost up to one time in four.
In a swarm, fifty seeders come and go, and each should be in use within seconds of having something to give.

All figures are virtual seconds, with production code on 30 relays, 80-300 ms and 1-5% loss a link.

    python -m lab.benchmarks.rendezvous steps | faults | crowd | budget

## Everything rides in a CREATE

An announcement, a lookup and an introduction are each the request of a circuit of their own, and the answer is its
reply. So they take one round trip, and get the circuit's repeats for nothing. The connection's handshake rides along
too: its first message is the introduction, and its second is in the seeder's CREATE. A seeder announces its
introduction circuits while it is still building them.

| step | p50 | p95 | max |
|---|---|---|---|
| cold start to relay list | 0.27 | 0.45 | 0.57 |
| relay list to first peer | 0.90 | 1.20 | 1.33 |
| rendezvous circuit (built alongside the lookup) | 0.91 | 1.31 | 1.38 |
| invitation to connection, public seeder | 1.04 | 1.47 | 2.61 |
| invitation to connection, hidden seeder | 1.68 | 2.29 | 4.89 |
| a public seeder's offer, until a running search has it | 0.61 | 1.03 | 1.29 |
| a hidden seeder's | 0.90 | 1.23 | 1.56 |

None of the 120 rendezvous circuits failed.

The other way is to keep circuits open to ring relays and send requests down them. That is cheaper for a seeder of many
collections, but it tells a ring relay which topics share a seeder, and needs retries of its own. It was not built.

## Telling readers, not only polling

At first three readers each polled every 2.5 s. A new hidden seeder was then found after 3.3 s at the median and 6.0 s
at the 95th percentile, though its announcement was stored after 1.0. The readers polled in step, and after five seconds
of empty answers two of them moved to stand-in relays that no seeder had any reason to use. Now a ring relay sends its
readers each change, and only one reader roams: 0.9 and 1.2 s, with fewer polls. The two changes were measured together.

A reader keeps a serial number, so fifty seeders cost eleven cells once, and a poll with no news costs one each way.

## Faults

From the fault, through a downloader's cold start, to an open connection (about 3.7 s without a fault):

| ten seeds each | p50 | max |
|---|---|---|
| one introduction point dies | 4.0 | 10.0 |
| all three die | 14.1 | 16.8 |
| one ring relay dies | 4.1 | 5.2 |
| all four die | 12.7 | 19.9 |
| all four restart | 11.3 | 29.0 |
| the seeder restarts | 4.2 | 14.4 |

The 14.4 s is an invitation that went to the old introduction circuits and waited out its ten seconds. A download avoids
that with `RendezvousCircuit.follow`, which this benchmark does not use.

Ring relays keep nothing on disk. Seeders repeat themselves every 30 s, which bounds the wait when all four replicas
restart at once. Introduction circuits are pinged after 5 s of silence.

## A crowd at one introduction circuit

An introduction circuit may get two cells a second, so its relay packs about ten introductions into each cell and sends
four cells a second. Further connections to the same seeder are introduced over the first, and skip the introduction
circuit. Even without that, 40 users who open 2,000 connections in 30 s through the two introduction circuits of a
three-relay network get all of them, the last 4 s after it began. While the pricing and the relays' rations were
changing, three runs got 1,986, 1,989 and 1,999. These connections carry no data.

**A wrong first version.** A full introduction circuit quoted its *highest* bid, and users doubled that. Scores have a
long tail, so an honest crowd bid itself up to the limit within seconds. The run above had not got past its 400th
connection after three minutes of processor time; it now takes half a minute. The price is now the best bid that a cell
had no room for, and nobody bids for a second copy.

## A hot link

A topic with more than five lookups a second answers with three random descriptors and sends its readers on to 28
further relays, where seeders follow. With 5,000 users asking within a minute for a link that has one hidden seeder, and
one in ten then seeding:

    python -m lab.benchmarks.population crowd [--relays 300 --users 5000]

| relays | first seeder known, p50 / max | connection open, p50 / p99 / max | without a connection | fullest uplink |
|---|---|---|---|---|
| 3,000 | 0.9 / 1.5 | 3.7 / 5.0 / 8.4 | 0 | 42% |
| 300 | 0.7 / 1.3 | 3.0 / 5.0 / 7.2 | 0 | 45% |

One seed each; the first row is from before topics were cut from 96 slots to 64. Each user's first lookups still go to
the four replicas, 62 a second at each. Several times as many users would fill a slow one.

## At rest

| hidden seeder | all findable after | up, kbit/s | down |
|---|---|---|---|
| 1 collection | 2 s | 23 | 18 |
| 1,000 collections, over the next 90 minutes | 84 s | 66 | 54 |

Both include asking for the relay list every 3 s, as a testing network does.

A large seeder spaces its repeats out. At one a second it cost 165 kbit/s on a steady network, but 203 over six hours of
churn in `lab.benchmarks.population steady`, which is over the budget of 200. Hence 0.75. The price is that a restarted
ring relay may wait nearly two hours for such a seeder, so relays [now save those slots](bugs/restarted_ring_relays_hide_an_archive.md).

## Where a cold start's nine seconds go

    python -m lab.benchmarks.cold_start yardstick/workloads/single-hidden.json --seeds 12

With 190 ms and 3% loss on every link, the means were: the list at 0.4 s, a peer and an invitation at 1.4, a connection
at 2.9, the manifest at 3.4, a hundred chunks at 4.9, and a verified piece at 8.9. So finding the seeder is a third of
it. The last four seconds are not idle. The path loses one chunk in six, so a piece of 210 needs three or four rounds of
repair, and by then some 5,000 chunks have come. Asking several connections for the first piece would show progress
sooner, and finish no sooner.

Reviewing the connection pool every 0.1 s until its first invitation gained 0.04 s at most, and was dropped.

A manifest of up to 501 bytes, which is about five files, now rides in the greeting in place of its padding. That
brought the hundredth chunk from 4.9 to 4.4 s and the first piece from 8.9 to 8.1 (3.7 to 3.5 s and 6.4 to 6.1 from a
public seeder; 7.9 to 7.2 and 14.4 to 13.5 on `worst-links.json`). Those runs included the quicker review. A larger
manifest still costs a round trip.
