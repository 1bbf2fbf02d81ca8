# Congestion control: predict the backlog, and let it tell the rate

**The problem.** A path loses 4-26% of its cells at random, feedback is 0.3-2 s old, and a connection's share of
a relay changes every few seconds as other circuits come and go. Relay capacity is what the network is short
of, so a cell dropped at the third relay has wasted two others, and an acknowledgement costs as much as data.

**What ships** (`transport/backlog.py`). Relays are fair to circuits, so a connection with cells waiting at one
gets exactly its share, and sees it in the arrival times. The sender predicts its backlog: the queue that the
last acknowledged cell met, plus what it has sent since, draining at the measured rate. Below 200 ms it sends
at twice the rate, and above at half. If the backlog proves to be gone, the refill is a short burst whose
arrival speed is the new rate, so capacity is claimed by doubling each round trip while a wrong guess costs
only 200 ms of queue. Start-up is the same rule with a longer burst, capped by the relays' hint. A rate is
lowered only by a standing queue or by clearly excessive loss, so it survives a dry supply and a slow uplink.
The prediction is a Smith predictor, much as in Keshav's packet-pair flow control for fair-queueing networks.

## Options

All run with the production sender and receiver on a packet-level model, as means of seeds 1-3 (02501de):

    python -m lab.experiments.congestion --controllers ours hybrid bbr bbr-compensated ledbat ledbat-fearless

Ours was tuned on other seeds of the same scenarios. The others are simplified and untuned, and get
acknowledgements as rarely as ours. *Hybrid* is the design that the project began with: a rate corrected by the
measured queue, without prediction (and here without its backstop for short buffers). `mid4` is four links of
190 ms and 3% loss, `mid6` six, and `worst6` six of 300 ms and 5% in runs of three.

| | **ours** | hybrid | BBR-like | BBR + loss | RFC 6817 | LEDBAT, loss ignored |
|---|---|---|---|---|---|---|
| mesh: % of max-min fair goodput | **95.6** | 92.9 | 90.8 | 86.5 | 7.2 | 92.2 |
| mesh: % dropped at relays | **0.5** | 2.1 | 17.6 | 29.6 | 0 | 4.2 |
| mesh, supply in batches: goodput % | **91.5** | 88.9 | 87.6 | 85.2 | 7.1 | 77.3 |
| alone for 40 s, mid4: % of limit | **94.5** | 90.9 | 83.1 | 91.3 | 0.5 | 88.0 |
| the same, mid6 | **92.3** | 87.6 | 77.0 | 88.0 | 0.5 | 80.4 |
| the same, worst6 | **79.8** | 75.9 | 65.3 | 76.6 | 0.8 | 29.2 |
| worst6, last 20 s | **99.7** | 93.4 | 81.3 | 93.5 | 0.1 | 42.4 |
| seconds to 80%, mid4 / worst6 | **2.2 / 8.2** | 3.8 / 9.9 | 4.0 / 12.8 | 3.6 / 9.7 | never | 5.8 / 36 |
| share falls fourfold, mid4: cells dropped | 539 | 734 | 5,190 | 9,970 | 0 | 3,060 |
| and returns: seconds to 80% | 2.6 | 6.7 | 0.2 | 0.2 | never | 0.2 |
| 2.2 cells/s each: goodput % / drops per 100 delivered | **95.5 / 0.5** | 95.2 / 1.5 | 94.7 / 34 | 94.9 / 46 | 93.9 / 9 | 92.3 / 78 |
| a share of 2 cells/s becomes 200: seconds | **34** | 65 | over 100 | 35 | over 100 | over 100 |
| a 20 ms buffer: goodput % / dropped % | 92 / 13 | 61 / 97 | 83 / 9 | 94 / 32 | 0.7 / 0 | 88 / 62 |

The mesh is the case that matters: 16 saturated relays of 3-60 Mbit/s, and 36 connections of three or five relays
that live 20-60 s. Of our missing 4.4 points, 1.6 are acknowledgements. The controllers that regain a share in
0.2 s do so because they never gave it up, and dropped the difference.

The result hardly depends on the constants. While tuning, targets of 120-300 ms, bursts of 1.5-2 times and
measuring spans of a quarter to a whole round trip all gave 93.3-93.9% in the mesh. Two things did matter.
Relays that drop cells at 0.5 s instead of 1.5 s raised drops from 0.9% to 5.7%, since feedback takes longer
than that. And each point of acknowledgements is about a point of goodput, so they went from 3.1% to 1.6%.

## With real processes

On c9c3494, seeds 1, 2 and 3, with no violations:

    yardstick/judge.py run yardstick/workloads/NAME.json --seed N
    python -m lab.benchmarks.one_circuit NAME --seed N

| workload | time / ideal (required) | first verified piece, s | one circuit, Mbit/s | % of its path's limit |
|---|---|---|---|---|
| single-public | 0.99, 1.00, 1.00 (1.3) | 6.3, 7.2, 6.8 | 15.5, 15.6, 15.5 | 98, 99, 98 |
| single-hidden | 1.07, 1.08, 1.08 (1.5) | 9.7, 10.1, 10.6 | 7.9*, 14.5, 7.6* | 98, 98, 98 |
| worst-links | 1.17, 1.18, 1.18 (1.9) | 16.1, 15.8, 15.8 | 7.3*, 7.0*, 7.0* | 96, 96, 97 |

The starred paths crossed one relay twice, which is common among twelve relays since the two ends choose
blindly. Their limit is about half as high; against a path of five different relays they reach 51-56%. One
circuit is timed from its first verified piece, and from a cold start the figures are 89-93%.

With the seeder's uplink full from the first instant, the three ratios would be 0.92, 0.98 and 1.02. What
remains is mostly finding and meeting the seeder, and the last repairs.

A data cell costs the sender 3.5 us and the receiver 3.5 us (`python -m lab.benchmarks.transport_cost`).

## What went wrong on the way

- **A queue of 40 ms counted as a backlog.** Jitter that keeps the order adds about that much over six links, so
  worst6 took 14 s to reach 80% and held 88%. The threshold is now half the target.
- **Bursts measured over 8-24 cells** were fooled by the eight cells that a relay lets a quiet circuit jump the
  queue with. Spans of 16-48 cut drops from 2.9 to 0.8 per 100 in the slow crowd, and slow the start a little.
- **A bitmap of 1,536 cells** was outrun by long runs of lost acknowledgements, which then looked like
  congestion loss. It now has 4,096, and gives way only to messages.
- **Capping the rate after one lossy round** once held a connection at a tenth of its path for 30 s, for a run of
  bad luck. It now takes two rounds in a row, which raised drops behind a 20 ms buffer from 11% to 13%.
- **Starting at 300 cells/s instead of 100** gained nothing on `fast-lines.json` (ratios of 1.28 and 1.12 against
  1.25 and 1.12, simulated, seeds 1 and 2), and doubled the drops in the modems of `mobile.json`.
- **An outage was measured as a very slow path**, and the connection crawled afterwards. A test found it.
- **A delay target for the downloader's own line** failed in the whole system: see [downlink.md](downlink.md).

## Clocks and liars

The first design drained all queues at fixed times of the wall clock, to keep the baseline delay honest. That
shows a host's clock on every circuit. With fair relays no agreement is needed: a connection that has not seen its
baseline for 30 s drains its own backlog once. Arrival times count from the connection's start, on a clock given a
random error in speed for each connection.

A receiver that hides losses soon acknowledges a skipped number and loses the connection. One that lies about time
can claim at most three times the rate really sent, and the loss that it cannot hide then caps the rate: in
the test it is sent less than three times what its path carries. Relays confine that to its own queue.

## Still weak

- At 2 cells/s feedback comes only every 6-10 s, so a hundredfold rise in share takes about half a minute to use.
- Behind a very short buffer 13% is dropped, as each cap is outgrown and found again.
- If a route lengthens by more than 200 ms, the connection takes it for a queue for up to 90 s.
- A FIFO shared by many connections anywhere but in the user's own downlink is filled: 46% dropped in the
  `downlink-unrationed` scenario, where the hybrid drops 15%. A relay whose downlink is slower than its
  `--upload` would be such a place.
