# What is left when relays are full

Every target for full relays is still missed. This entry gives each one's figure and floor, where the capacity goes, and what
else was tried. Times are multiples of the ideal, as p50 / p95. Seeds from 101 on were never tuned on.

## The targets

The floor is a linear programme's least p95 for any schedule that abandons nobody, with all relays as one, no set-up and no faults.
The bound is the flow model with perfect balance and relays that know each download's ideal time (`"known-deadlines one_relay=1"`).
It aims at p95, so a lower median is possible. Judged figures are from [version 0.2](figures-of-0.2.md), and `peak`'s from
[its runs alone](peak-with-the-dialler.md#the-peak-again-and-packing). Beside other runs, `peak` gave 1.61 / 2.22.

| | target | figure | floor | bound | why the gap remains |
|---|---|---|---|---|---|
| `peak`, judged | 1.3 / 1.8 | 1.42 / 1.95 | 1.32 | 1.14 / 1.68 | The model gives 1.46 / 2.00. It takes perfect balance (1.39 / 1.79), or connections that cost nothing (1.34 / 1.81), to come near. |
| `duel-busy`, judged | 1.4 / 1.8 | 1.84 / 2.21 | 1.24 | 1.36 / 1.62 | Perfect balance alone gives a median of 1.54, and so does that order alone. The target needs both. |
| `overload`, judged | 1.5 / 2.3 | 1.91 / 2.85 | 1.77 | | The first 50 s carry 9 s of work, and slow connections have high fixed costs. |
| relayed bytes, `peak` | 5.3 | 5.76 | 5.14 | | The target is 3% above the floor, and acknowledgements alone take that. |
| relayed bytes, `overload` | 7.2 | 8.92 | 6.3 | | As for its time. |
| longest stall, `peak` | 10 s | 12-17 s | | | [A piece takes the largest downloads 8 s](one-dialler.md#long-stalls), and replacing their connections 5 s. |
| generated days, modelled p95 | 2.5 | 4.82 | 1.3 | 2.78 | [Not even the bound halves it](ordinary-days.md#on-fresh-seeds). |
| `real-85`, modelled p95 | 2.3 | 2.49 | 1.05 | | The miss is within the standard error of 0.26. |

`peak-patient` (1.1 / 1.4) was not measured here. The two floors of relayed bytes are calculated from headers, loss and the fewest acknowledgements.

## The ledger

Each cell was labelled where it was made, and followed to its end, in an instrumented simulator at 820e43f4, with seed 101. The figures are
percentages of the running relays' capacity, while at least half of the most downloads ran. The two whole runs agree with the judge:
`duel-busy` gave 1.83 / 2.31, and `overload` 1.81 / 2.85 and 8.92 bytes.

| | `peak`, first 45 s | `duel-busy` | `overload` |
|---|---|---|---|
| useful cells | 65.4 | 69.2 | 52.6 |
| lost on a later link | 5.9 | 6.7 | 5.6 |
| **idle** | **14.5** | **13.5** | 6.4 |
| acknowledgements, keepalives and their answers | 3.5 | 3.8 | **10.8** |
| building and closing circuits | 1.7 | 1.2 | **6.6** |
| duplicates and unneeded parity | 2.4 | 1.3 | **5.0** |
| lookups and introductions | 0.5 | 0.3 | 2.9 |
| dropped, or sent into a closed circuit | 1.0 | 0.7 | 2.2 |
| the shaper's margin, and its turns for a relay's link to itself | 2.9 | 2.5 | 3.1 |
| pings, lists of pieces, the directory and link handshakes | 2.3 | 0.7 | 4.7 |

- **`peak`** idles mostly in its first 10 s. After that, relays are 90% busy, and duplicates take 1%.
- **`duel-busy`** is 90-93% busy from 20 s until its busiest relay dies, and 70-78% for the minute after. Why was not traced. Each download
  opens 28 connections, and they hardly go in order: the median takes 112 s, and the 95th percentile 131.
- **`overload`** spends 10% of its first 50 s on useful cells, and about 60% of the rest. Duplicates then take a steady 6%.

## A steeper order

Downloads are ordered by their numbers of connections. On full relays a connection must have 1,200 chunks left to repay it, which holds
back just those that should go first. `fewer-connections` lowers that to 750, and the reference size from 10 to 7. `short-first` has a
reference size of 5, and an exponent of 1.5 for remaining work. A new search over ten values, with a connection costing 80 chunks, stayed near the former.
Each cell is p50 / p95 / worst.

| | today | `fewer-connections` | `short-first` |
|---|---|---|---|
| flow model: `duel-busy`, 12 seeds | 1.75 / 2.22 / 2.75 | 1.56 / 2.07 / 2.53 | 1.45 / 2.01 / 2.36 |
| `peak`, 12 | 1.46 / 2.00 / 2.40 | 1.39 / 2.01 / 2.45 | 1.51 / 2.09 / 2.55 |
| generated days, 24 | 2.45 / 4.82 / 6.83 | 2.12 / 4.81 / 7.86 | 1.77 / 6.22 / 9.84 |
| `real-85`, 6 | 1.30 / 2.49 / 3.26 | 1.37 / 3.13 / 3.49 | 2.18 / 4.78 / 6.25 |
| packets: `duel-busy`, seed 101 | 1.83 / 2.31 / 3.29 | 1.79 / 2.09 / 3.05 | 1.57 / 2.40 / 4.83 |
| seed 102 | 1.67 / 2.31 / 2.72 | 1.63 / 2.44 / 2.69 | |

    python -m lab.experiments.flow_model today fewer-connections short-first --workloads duel-busy,peak --first-seed 101 --seeds 12 --also worst
    python -m lab.experiments.tuning duel-busy --seed 102 reference_size=7 min_chunks_per_connection_when_full=750

**The model's 11% at the median was 2.5% with packets.** Both settings take their gain from large downloads, so neither is in the product.

## Frugal turns

In a turn a piece takes about 15 s, so nearly every piece is [hurried, and gets parity](one-dialler.md#long-stalls). That shortens one download's
stall at the cost of everybody in the line. These runs are of `overload`, in the simulator, with trial builds. Paired figures are seeds 101 and 102.

| while a download takes turns | p50 | p95 | worst | mean seconds | relayed bytes | first piece, p95, s |
|---|---|---|---|---|---|---|
| 820e43f4 | 1.81, 1.88 | 2.85, 3.01 | 2.9, 3.3 | 271, 284 | 8.92, 8.90 | 383, 431 |
| **frugal:** no hurrying, and early acknowledgements only for the last pieces | 1.71 | 2.65 | 3.6 | 252 | 8.32 | 365 |
| frugal, and lookups save traffic | 1.75, 1.83 | 2.65, 2.86 | 2.7, 3.3 | 255, 264 | 8.23, 8.27 | 362, 404 |
| the same, with three connections in a turn | 1.70 | 2.70 | 3.6 | 257 | 8.46 | 378 |
| frugal, and no download waits before its first piece | 2.28 | 2.99 | 4.2 | 329 | 9.28 | 136 |

On the cost budget's `overload`, eight seeds of frugal turns cost 8.52-8.94 bytes against 9.02-9.40. Their goodput is 2% higher, which is within the spread.
On seed 1, leaving out the hurrying alone took 9.25 bytes to 8.93, and the acknowledgements then to 8.82. `full` and `roomy` do not change in any digit,
since nobody takes turns there.

Frugal turns are in the product. By themselves they had one whole run, in which the worst ratio rose. The figures at the top predate them.

Lookups that save traffic rebuild their circuits, which takes back about half of what they save. Three connections fill a little of the idle capacity with waste.

**The late first piece is the price of the line.** A first piece is a sixth of each of these downloads. Fetching it before waiting restores the 130 s of
3331745e, but the wait only moves behind that piece, and the median is a third later. The switch `early-line` of `rules_off` has that rule.

## Not tried

- **The shaper's turns for a relay's link to itself** are 0.5-1.1%. Without them, such a hop would be faster than others, which a peer could time.
- **Better balance** is the largest item. [Only reports of load and more lanes have helped](ordinary-days.md#what-did-not-improve-the-balance), and both cost anonymity.
  The idle minute after a relay's death is the part that may have a cheaper cure.
