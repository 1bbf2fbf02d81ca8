# Taking turns at the guards

## The problem

`overload` was lost at its start. Its 200 downloads each built about 45 circuits before they reached
[the seeders' lines](waiting-line.md). For 40 s relays were 90% busy, and sent 15-80 cells for each useful chunk, where 6.3 is usual.
With 400 downloads each built 130 circuits, and the whole run's goodput was four fifths of that with 100. A line can only
help if it is joined before anything is built, and the only relays that a user reaches without a circuit are its guards.

## The rule

While its guards have no free place, a download fetches only its manifest, and then waits until one calls. A guard has one
place for each 1.1 Mbit/s. [The protocol](../docs/protocol.md#turns) has the messages.

- **The manifest comes first,** because a link does not show a size: one file has a manifest of 163 bytes at 200 kB, and 164 at 1.5 MB.
  The download can then see for itself that it is small, and no guard is told. A dead link is reported at once, too.
- **Until the first guard answers,** a download builds one lookup and one rendezvous circuit.
- **One ticket serves all of a user's downloads,** and a turn holds for circuits through every guard.
- **The downloader does the waiting.** A guard refuses nothing, so `--circuits`, players and pings never meet the line.

## Results

Everything here is from the simulator, with relays that never pause, and each cell is one run. Ratios are time ÷ ideal, as
p50 / p95 / worst. "Before" is the seeders' line, which 8c7339a5 still has. Rows marked † also have the pool's new size rule and the
shaper's catch-up, and the others show this change by itself.

| | before | after | relayed bytes | circuits for each download |
|---|---|---|---|---|
| `overload`, seed 1 | 1.68 / 2.62 / 2.68 | 1.33 / 2.38 / 2.43 | 8.28 → 7.51 | 54 → 23 |
| seed 2 † | 1.75 / 2.64 / 2.71 | 1.42 / 2.42 / 2.49 | 8.23 → 7.46 | 55 → 23 |
| with 100 downloads † | 2.08 / 2.69 / 5.74 | 1.58 / 2.43 / 3.32 | 8.44 → 7.67 | 61 → 25 |
| with 400 † | 2.25 / 3.47 / 4.12 | 1.28 / 2.32 / 2.41 | 9.49 → 7.54 | 128 → 27 |
| `lab/budget/overload.json`, seed 1 † | 2.43 / 3.14 / 3.18 | 1.86 / 2.70 / **6.61** | 8.81 → 7.81 | 62 → 25 |
| seed 2 † | 2.42 / 3.14 / 3.18 | 1.97 / 2.96 / **5.64** | 8.66 → 8.26 | 63 → 41 |

The circuits include the seeders'. Seed 1's first row predates the rules against booking. With them, its first 90 s are as good.
Goodput with 400 downloads, to the end of the last, rose from 0.79 of that with 100 to 1.03.

Seconds in `overload-sizes`, as p50 / p95:

| | 200 kB | 1.5 MB | 12 MB | 200 MB |
|---|---|---|---|---|
| before, seed 1 | 6 / 25 | 218 / 294 | 280 / 328 | 605 |
| after, with 1.5 Mbit/s for a place, and small downloads held to four connections | 13 / 14 | 121 / 225 | 268 / 295 | 561 |
| after, and small downloads unrationed (stopped at 215 s) | **10** / 13 | 114 / | | |
| before, seed 2 | 6 / 29 | 183 / 252 | 296 / 337 | 586 |
| after † | **11** / 13 | 113 / 165 | 295 / **352** | 552 |

With room on the relays, the first piece of `single-hidden` comes after 4.59 s, against 4.50 (20 seeds). Five rendezvous circuits wait for
the first guard's answer.

## Options

| `overload`, seed 1 | saved after 120 s | |
|---|---|---|
| The usual nine circuits before the guards answer | 39 | The first 20 s gave 2,100 chunks, and each arrival cost the relays 430 cells |
| and one connection is measured before a download waits | 32 | No lie could then hold a download on roomy relays, but everybody is 13 s later |
| **Two circuits before the answer** | 42 | The first 20 s gave 6,100 chunks |
| and second copies of CREATEs and introductions | 47 | 2% fewer chunks in all, and 13% more circuits. That is within the noise here, but the budget's first 25 s gave a third fewer chunks |

Downloads finish in waves, so that count is rough. Over the whole run, 1.5 Mbit/s for a place and four connections gave 1.37 / 2.42 and 7.60 bytes, against
1.33 / 2.38 and 7.51 for **1.1 and three**. Two connections were as good as three on the budget's network. `lab/experiments/guard_turns.py` has these variants.

## Strangers

Fixed places invite booking. In the first version, tickets from 40 subnets, with no traffic behind them, held a reader in eight runs of
eight. By freeing one guard at a time, its seeder then named a true guard every time. So now:

- A subnet counts for at most two places. Its further users are called anyway, so that a carrier's customers do not shut each other out.
- A turn counts only while its link carries a cell a second, and a subnet whose last turn went unused counts for nothing until one is used.
- A guard that stays idle with a line doubles its places. It needs 10 s of that first, because a guard that is merely less busy than the others says
  nothing about the network.

Idle tickets from 80 subnets then held nobody, in four runs. Strangers who also draw that traffic from every guard still can.

## Wrong guesses

- **Three cells a second is no sign of an unused turn, nor are 30 s without data a sign of a dead link.** On the budget's 1.2 Mbit/s relays, both are
  normal in a crowd's first minute. Each rule then let more downloads run, which made all slower, until nobody waited: 9.8 relayed bytes, and three
  quarters of the earlier goodput. `overload` did not show it. The limits are now one cell, and 90 s.
- **A floor of two places** seemed harmless. With the secret error, which admits at its peaks and evicts nobody, it let half of that crowd run.
- **The allowance as a number of bytes for everybody** was not built. In `overload` it would be a third of all the work, done side by side.

## The first arrivals

The worst ratio on the budget's network had risen from 3.2 to about 6. It was always one of the first arrivals, whose ideal is short. Its first turn ended before it did, and it then let every newcomer pass for 190 s.

We first let a download with under 90 s left outstay its turn. That was not enough, and a trace showed why. A download that is called at once has no ration, and the size rule left it a single connection, since a second
would have had under 8 chunks a second. Those that had waited had three. The least size of two now outranks that limit.

| `lab/budget/overload.json`, p50 / p95 / worst | seed 1 | seed 2 |
|---|---|---|
| as above | 1.86 / 2.70 / 6.61 | 1.97 / 2.96 / 5.64 |
| a download that has almost finished outstays its turn | 2.09 / 2.89 / 6.33 | 1.84 / 2.65 / 2.69 |
| and always two connections | 1.60 / 2.58 / **2.91** | |

The last two rows also have [cheaper cells](waste.md#no-onion-layer-for-the-guard).

## The smallest downloads

Their median was 10.5 s in the simulator. The 6 s that we compared it with was the seeders' line. Under the judge, fc2e646a takes 8.2 to 8.5 s, with a p95 of about 40.

A trace showed two causes. **Three round trips went on learning the size:** one connection, then five more circuits, then their first requests. And on full relays **a connection gets about 8 chunks a second** whatever it asks for,
so six need 3.7 s for 200 kB. We had blamed only the first.

A seeder's descriptor now says among how many handshakes a small collection should be divided: one for each 16 chunks, from 2 to 12. A reader in line pays a parcel of its allowance, and asks for a share of the piece in each.
Only the manifest excuses it from a turn, so a lie wastes circuits, and jumps no line. A collection of a few kB now opens two connections, where it opened six.

These branch from one simulated moment of `overload-sizes`, with 17 downloads of 200 kB arriving two and a half times as often as in that workload. Each row is one run.

| | p50 / p95, s | chunks for everybody else, in thousands |
|---|---|---|
| before | 12.0 / over 12 | 26.9 |
| shares in the handshakes after the manifest, on 7 or 10 connections, with no change to the protocol | 10.1 or 9.4 / 14 or more | 26.6 or 25.4 |
| a flag in the descriptor, and six connections | 8.6 / 12.2 | 26.5 |
| and a share in the very first handshake | 7.5 / 10.9 | 27.6 |
| and three more connections, without shares | 7.7 / 8.6 | 26.4 |
| nine shares | 6.8 / 7.5 | 27.0 |
| **twelve shares, with a turn's thrift** | **6.3 / 6.9** | 26.7 |
| twelve, as if the relays had room | 6.3 / 7.6 | 25.2 |
| for comparison, six from the start, as if the link showed the size | 7.2 / 9.6 | 27.3 |

Giving the larger downloads less weight was no option, because relays heed no weights at such rates.

Under the judge, in seconds as p50 / p95. **None of these runs had a quiet machine:** they had three to seven cores of one whose load was over 100.

| `overload-sizes` | 200 kB | its mean | 1.5 MB | 12 MB | 200 MB |
|---|---|---|---|---|---|
| fc2e646a, seed 7430 | 8.5 / 37.7 | 13.2 | 241 / 335 | 332 / 385 | 665 |
| six shares | 8.9 / 11.1 | 9.2 | 125 / 174 | 287 / 348 | 565 |
| twelve shares. Another network and a test suite starved its first minute | 8.7 / 43.5 | 18.2 | 156 / 210 | 340 / 396 | 580 |
| fc2e646a, seed 7431, which was that other network | 8.2 / 43.0 | 14.7 | 216 / 307 | 354 / 412 | 634 |
| twelve shares, stopped early and timed by its files | 8.2 / 15.1 | 9.5 | 122 / 186 | 341 / 386 | |

So the median is now level with fc2e646a's, but not shown to be better. Three traced readers in the last network took 6.8 to 7.2 s. The old build's best are 0.5 s sooner, because it builds its circuits during the lookup,
which every arrival would have to do.

## Guards that all lie

They held a download for 16 minutes. That limit cannot simply be lowered, since honest waits reach 12 minutes with 400 downloads, and everybody would then run at once.

A waiting download now **probes** with one connection, and keeps its place meanwhile. If that gets 50 chunks a second, it runs freely for a turn. A probe costs the relays about 200 cells, so one for everybody after two minutes would add 2% to
`overload` (reasoned). But the connection that fetched the manifest has already brought two classes of load, which no guard can forge. If they showed room, the probe comes after two minutes, and otherwise after five. In a simulated `overload`, 1 of 173 waiting readers chose two.

The classes alone cannot decide, because honest guards may be the only full relays. Guards that also slow the probe still get their 16 minutes, but those could as well drop everything.

A download in line now wakes once a second, and not ten times. That was 201 of its 247 timers in 20 s.

## A hundred downloads, and four hundred

These ran under the judge with the changes above, once each, on seven cores of a busy machine. The relays, seeders and directories had two of those cores, and the readers five.

| downloads | arriving over, s | Mbit/s, to the end of the last | between the first and last tenth | p50 / p95 / worst | relayed bytes | relays stood still |
|---|---|---|---|---|---|---|
| 100, seed 7433 | 50 | 5.95 | 7.01 | 2.59 / 3.92 / 4.75 | 7.66 | 2% |
| 400, seed 7433 | 50 | 5.87 | 6.03 | 1.45 / 2.73 / 2.84 | 7.67 | 19% |
| `overload` itself, seed 7432 | 20 | 6.33 | 7.25 | 1.44 / 2.44 / 2.49 | 7.45 | 4% |

**Goodput with 400 is 0.99 of that with 100,** where 0.95 is the aim. Without the start and the end it is 0.86, but test suites shared the larger run's cores. The first row's ratios are high because so few, arriving so slowly, have short ideals.
`overload` came just above its 1.4 / 2.4, with relays 85% busy. Probes should not be the cause, since only about fifteen readers wait for five minutes.

**Two earlier runs with 400 saved nothing in two minutes, and we stopped them.** All their processes shared the seven cores. Starting them starved the guards, which then got 7% of a core each, and the readers' repeated handshakes
kept the cores full. Readers do not share a relay's processor in real life. But a guard that is that slow did not work its way out of 240 newcomers either.

## Two later pairs, and a collapse

These ran fc2e646a and 6f61e42e side by side, on ten cores each of a machine that was busy and slow.

| `overload` | fc2e646a | 6f61e42e |
|---|---|---|
| seed 7404, where the judge distrusts both for lateness | 1.84 / 2.93, and 8.42 bytes | 1.45 / 2.43, and 7.39 bytes |
| seed 7405, at a load of 170 to 500, stopped after nine minutes | 61 of 200 saved | **none saved** |

**The second is the same collapse as with 400 readers, and it did not end by itself.** Starting the readers took 47 s instead of 20. Eight minutes later, one guard had stood still for 340 of 564 s, and its loop was 98% busy. It held 1,446 links
for at most 200 users, had 7,795 cells queued, and used none of its uplink. It had counted 87,000 handshakes without a cookie, and refused 45,000 circuits for want of processor time. Readers were trying TCP too, the directories signed no list,
and seeders could not announce. Most readers never got a manifest, and so never joined a line.

Our guess is that readers' retries keep the shared cores full, and that the guard spends what it gets on handshakes whose links are abandoned before it answers. We have not shown that, nor whether fc2e646a would do the same on those cores. It never happened when the relays had cores of their own.
To reproduce it, run `overload` with 400 readers on seven cores.

## The same seed, with cores to spare

Seed 7405 then ran four more times, and all 200 were saved each time.

| build | load | relays stood still | p50 / p95 / worst | relays busy | relayed bytes |
|---|---|---|---|---|---|
| e26cf4b3, beside other timed runs | 21-31 | 1.5% | 1.41 / 2.42 / 2.48 | 86% | 7.45 |
| 1af04216, before the changes for small downloads | 4-21 | 0.3% | 1.32 / 2.28 / 2.35 | 90% | 7.40 |
| e26cf4b3 again | 4 | 0 | 1.31 / 2.28 / 2.34 | 90% | 7.34 |
| fc2e646a, beside that | 4 | | 1.73 / 2.78 / 2.99 | 87% | 8.33 |

After the first two we suspected the changes. The third shows that the difference came with the machine's load, which costs about 6% here.

## What is left

- That collapse. Admission begins only after a link is open, so it does not protect a guard that is short of processor time.
- The median for 200 kB needs a pair of runs on a quiet machine.
- Relays are 86-90% busy, and the floor needs all of them.
