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

## What is left

- **The smallest downloads' median is 4-5 s later,** though their p95 is halved. They open one connection, learn their size, and only then open five more.
  We tried a flag for a small collection in the seeder's descriptor, which tells them after the lookup (`lab/experiments/small_flag.patch`). In the first 110 s of `overload-sizes`, seed 1, their median fell
  from 10.5 s to 9.0 s, but all downloads together verified 2.5% less. The rest is the price of not building six circuits at once, which is what every arrival would have to do. So it is not in the product.
- **Guards that all lie hold a download on roomy relays** for 16 minutes. The seeders' line held only downloads that had measured themselves slow.
  A waiting download could probe the network, or read other relays' classes of load. We built neither, because every probe passes through those same guards, which could slow it or drop it. Three hostile guards
  can stop a download for good in any case.
- Relays are 86-90% busy, and the floor needs all of them.
