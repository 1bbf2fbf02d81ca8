# Relays on home and mobile lines

Relay capacity is what downloads wait for at the peak, and many volunteers cannot be called: in I2P that was 44% of
peers (Hoang and others, IMC 2018). Such relays were worse than useless here. The authority probed from the port that
the relay had just knocked at, so a firewall passed the probe as a reply. The relay was listed, was told that it was
ready, and then failed every circuit that chose it.

## Testing reachability

| option | why not |
|---|---|
| A second socket for all probes | A router keeps a flow that it has once let in, so a relay whose port was later closed would stay listed. Changing the port would cost a handshake with every relay. |
| The short PROBE datagram of `doctor` | It would be the only routine datagram that is not a cell, and it does not show that a cell fits. |
| **A cell of noise from a fresh port** | Chosen. Every release answers it with a RESET, so older relays need no change. |

RESETs are rationed, so a flood of junk could have made a relay miss its calls, where an established link had been
immune. A call therefore carries a mac, and has its own ration. Older relays do not have that protection.

A NAT that filters by address alone, and keeps the port, still passes a call from an address that the relay has knocked
at. Only a second address at each authority would show that, and we have not built it.

## What such a relay can do

It can be a middle behind a guard to which it has a link already. Nothing else is safe or useful: guards, introduction
points and rendezvous points are called by strangers, and a seeder's middle must not have a public list of neighbours.

| question | chosen | and not |
|---|---|---|
| How does the guard reach it? | Over the relay's own link, once the relay has proved its key there. The link follows a change of address as a user's does. | A second link, called back to the observed address: twice the handshakes, and lost at each move. Hole punching fails between symmetric NATs, and shows a third party which links open. |
| Which guards? | Those for which a fixed hash of the two ids is below a threshold. | The best 64 by hash: a reader would have to rank every guard for every such relay, half a million hashes for each list. A daily reshuffle: readers with an older list would miss, and one hostile relay would see every guard in time. |
| What keeps a link open? | One PONG every 25 s, which gets no answer. | A PING and its PONG, which cost a capped line twice as much. |
| How is it listed? | At a reserved address for its side, with its subnet as a verdict. | At its real address. The merge, which old and new authorities must compute alike, would then have dropped it whenever it moved into a subnet of the other side. |
| Who decides? | The list. The relay always applies for its own address, and applies as outbound-only when that is refused. | A mode that the relay negotiates, which would need its own way back. |

A reader gives these relays a share of its middles that should just fill them: their share of all capacity, times five.
It works that share out for each guard, from the relays that are anchored there. Reachable relays keep at least a tenth.

## A wrong guess: the checksums

The first version worked in the simulator and behind router namespaces, but the judge's symmetric relays never became
ready. We looked for a fault in the enrolment. The relays had not even got a list, and the authority's `InCsumErrors`
counted the reason. When Linux translates a segmented UDP send itself, on the way to a tunnel device, the segments leave
with wrong checksums, and the sender is not told. A reader behind a VPN with a masquerading rule would have been cut off
in the same way. Now only authorities and reachable relays segment. That costs the others about 1.5 microseconds a cell
([cell-cost](cell-cost.md)).

## What they add

**With the judge,** a fifth of the capacity behind NAT serves about as well as the same capacity with open ports. No run
had a violation.

    yardstick/judge.py run yardstick/workloads/home-relays.json --seed N --command .venv/bin/lanternfish    # and home-relays-open.json

| seeds 1, 2 and 3 | `seconds_p95` behind NAT | with open ports | `nat_relays_busy` (the goal is 0.7) |
|---|---|---|---|
| 15b7a45, on 32 cores at a load of 13 or less | 149, 151, 186 | 151, 147, 174 | 0.92, 0.93, **0.68** |
| 1a6a541, on 8 cores at a load of 11 to 15 | not timed | not timed | 0.90, 0.91, 0.76 |
| f4aa937, side by side on 32 cores at a load of 18 or less | 154, 150, 185 | 150, 144, 182 | 0.92, 0.92, 0.76 |

Seed 3 kills the fastest seed-side relay for good, and the rest of that side then limits all traffic. Outbound-only
relays should have had nine in ten of readers' middles, and had about eight. A reader in a congested network doubts many
relays at once. Among reachable relays that only moves weight from one to another, but all that a doubted outbound-only
relay lost went to the reachable ones. The reader now draws again. On the overloaded machine, seed 3 gave 0.68 before
that change too (82730cb).

**In the simulator,** the goal was 20% more goodput from 30% more capacity behind symmetric NAT, among 3,000 relays.
**That goal is missed.**

    python -m lab.benchmarks.population.outbound goodput --seed N [--hidden 0] [--relays 300 --scale 0.1 --downloads 180 --shards 2]

| reachable relays | commit | seed | Mbit/s without, and with | gain | how busy the reachable relays were, without and with |
|---|---|---|---|---|---|
| 3,000 | 15b7a45 | 1 | 206, 200 | -3% | 58%, 47% |
| 3,000 | 15b7a45 | 2 | 225, 236 | 5% | 59%, 50% |
| 3,000 | 1a6a541 | 1 | 199, 212 | 7% | 55%, 44% |
| 300 | 82730cb | 1 | 140, 165 | 18% | 84%, 77% |
| 300 | 1a6a541 | 1 | 142, 164 | 16% | 84%, 76% |
| 300 | 1a6a541 | 2 | 146, 169 | 16% | 83%, 76% |
| 300 | 1a6a541 | 3 | 141, 158 | 12% | 85%, 75% |
| 60, at `--scale 0.5` | 82730cb | 1 | 178, 206 | 16% | 94%, 86% |

- The simulator can carry only a fiftieth of the peak's traffic, so each of 3,000 relays has about three circuits.
  Nearly half of the capacity is then idle already, and more capacity helps little. The smaller networks have about 20
  and 100 circuits at each relay, and are short of capacity.
- These relays take nine in ten of one place among four and a half, so no network can gain more than 25%. To gain 20%,
  the reachable relays must stay almost as full as before, and they lose about eight points. The probable reason is that
  readers' middles were the place that evened out the load, while guards and lanes are fixed for weeks. We have not
  tested that.
- Drawing again after a doubt makes no clear difference here. Among 300 relays, one pair of runs gave 164 Mbit/s with it
  and 158 without. An earlier pair, which also differed in the share for each guard, gave 156 with it and 165 without.

**Keeping the links** costs each of 931 such relays 24 kbit/s up and 3 down on average, and at most 34 and 4, where the
goal was under 40 (`python -m lab.benchmarks.population.outbound upkeep --seed 1 --shards 3`, at 3768338). The
authorities' measurements, twice a day, are counted apart.

**Behind the kernel's NAT,** at 1a6a541, the relays behind a firewall, a cone and a symmetric NAT were all listed as
outbound-only.

    python -m lab.benchmarks.home_lines [--real-periods | --older COMMAND]

| | goal | real periods | testing periods, with c5145e2 as an authority, two relays, the seeder and a reader |
|---|---|---|---|
| An outbound-only relay carries cells after a change of address | 60 s | 12 to 29 s | 7 to 18 s |
| A reachable relay is relisted | 1,200 s with real periods | 537 and 557 s | 19 and 26 s, which is six to nine periods of 3 s |
| A reader with only IPv6 has saved 4 MB | | 15 s | 15 s |
| A reader without UDP is told so | 20 s | 12 s | 12 s |

## What they give away

The [threat model](../docs/threat-model.md#a-relay-behind-nat) has what such a relay learns of readers' guards. The
audit of the fifth promise found no relay next to both ends in 1,293 connections, of which 1,035 had such a middle
(`python -m lab.rigs.one_relay 1 4 --outbound`, at 8d4896f).

The six attacks on seeders in the threat model's table named a guard in 1 run of 30, where chance gives 1.2. That was at
3768338:

    python -m tests.attackers.side_channels NAME --relays 1000 --outbound 300 --seeds 5 --seconds S

## What the first version got wrong

The first of two rounds of attack found seven defects. Each now has a test in `tests/directory/test_calls.py` or
`test_outbound.py`.

| defect | the rule now |
|---|---|
| A stranger could have its own address called in a relay's name, and replay that call until the relay missed the real ones. | The mac covers the address. Each authority has its own ration, and a call is answered only twice. A timestamp would have needed no memory, but would have made calls recognisable. |
| A broken description counted as an answer and skipped the check of the address, so one machine could hold many relays. | An answer must parse, and must repeat the probe's nonce. Without the nonce a relay could answer from elsewhere, without hearing. |
| Somebody who was briefly on a relay's path could stay in front of it for good. | A relay that was told its address goes on asking, and reports each move. |
| A slow relay that was alone at an anchor got that guard's whole share. | The share is worked out for each guard. |
| Newcomers pushed standing links out of a full table. | A listed relay's standing link stays. |
| A relay whose port was closed trusted its old list for an hour. The short periods of tests hid this. | A majority's refusal outranks the list. The relay serves again after 10 to 27 minutes. |
| Four floods used up a relay's admissions for the day. | A return after silence is not counted. Exempting every known key would have let a relay leave whenever it was being measured. |

## What the fixes got wrong

A second reviewer attacked those fixes in the simulator. The first round's attacks no longer worked, but four others
did. Each now has a test in `tests/directory/test_outbound.py`.

| defect | the rule now |
|---|---|
| A relay heard a probe's nonce at its real address, and repeated it blindly over a link from an address that it had given up. Eight relays stayed listed on one machine, with four false subnets. | A nonce is sent to one link and address, and counts only from there. A new nonce for every repeat would have refused answers that are merely slow. |
| Sparing standing links had no limit. Once they filled an authority's table, its colleagues could not reach it, and no more lists were made. That takes 4,736 listed relays, and a list may have 12,000. | They are spared in three quarters of the table. Closing one whenever a search found nothing idle would have let a flood of newcomers push them out again. |
| An authority that also listens on IPv6 listed relays that had no IPv4. Each /48 counts as a machine, so one allocation could have filled the list, and the table above. | A relay must apply in the address family of the authorities' first addresses. |
| A relay without an agreed subnet was passed over, but still counted towards its anchors' share. Fifty such relays brought a slow one nineteen times its circuits. | Such relays are left out before the share is worked out. |

Moving a relay away and back nine times did not use up its admissions, and 40 runs of random faults with real periods
listed nobody wrongly. What remains is in the [threat model](../docs/threat-model.md#a-relay-behind-nat).
