# One budget for a user's downlink

**The problem.** A downloader's own line is a FIFO with up to a second of buffer, shared by a dozen connections
and the rest of the household. A ping from that home may gain 100 ms, and a TCP download must keep half its
speed. A connection cannot see this queue alone: a newcomer takes whatever stands there for its baseline and adds
its own backlog on top, and connections are replaced every few seconds.

## Options

    python -m lab.experiments.congestion downlink     # model: 8 channels, 10 Mbit/s, 800 ms, one replaced every 5 s
    python -m lab.benchmarks.own_downlink             # whole system, simulated: 8 Mbit/s, 800 ms
    python -m lab.benchmarks.household downloader     # real processes: 20 Mbit/s, 250 ms, beside CUBIC

| | model: ping gains, median / p95 | simulated: median of each half minute | real: ping gains; TCP keeps |
|---|---|---|---|
| nothing | 800 / 801 ms, and 46% dropped | | |
| each sender aims at 50 ms of reported downlink queue (8fabdcf to e7f19d6) | 89 / 289 ms | 175-416 ms | 156 ms; 28% |
| **the user shares out a budget** | 33 / 142 ms | 15-40 ms | 27 ms; 69% |

The second row passed in the model and failed in the whole system, where there are more connections and they start
and stall more often. Holding a 50 ms queue through a 1.3 s loop needs the sum of the rates right to 4%, and
every new connection is 8% or more.

**What ships** (`transport/downlink.py`). The link layer measures the queue: it is the delay that all links
to guards have in common, against baselines older than any connection. While it stands, the arrival rate is the line's
rate. The user hands out slightly less than that, as an allowance in each acknowledgement, so the sum is right
by construction, and the line stays 97-99% used. The budget then creeps up, and is dropped after six loops
without a queue. A queue that outlasts our draining is someone else's, and we give way to it.

## What went wrong

- **A phantom queue is a disaster**: the budget follows the arrivals down for as long as it lasts. After a pause,
  `mobile.json` had one download at 2.25 times its ideal. The causes were in the link's gauge: stamps read late
  wrapped around, and a link that reconnected kept the baseline of its neighbour's old clock.
- **Letting go after 14 loops** left a line that had been throttled underused for half a minute. Six costs
  little: the model's p95 rose from 149 to 163 ms.
- **A floor of a fifth of the line** while giving way did nothing, because senders back off from the same queue
  by themselves. It was removed.

With those mended, `yardstick/judge.py run yardstick/workloads/mobile.json` gives a p95 ratio of 1.20, 1.25 and
1.19 on seeds 1-3 (6848a6a).

Two more were found later, in [going-round-trouble.md](going-round-trouble.md):

- **A throttled guard is a phantom queue too,** when it is the only one that we hear from. It held one download to
  1 Mbit/s for 15 s. Now a queue makes us ping a guard that has been quiet, and a budget ends when the traffic does.
- **After a dip in the line, six loops are 12 s,** since the dip has stretched the loop. While the line gives under half
  of what lately arrived, we now come back three times as fast. The price is more probing: in the 25 s after a fall to
  an eighth, the model's median queue is 140 ms instead of 70. The gain is small and noisy: see the `dip` row there.
  Remembering the old rate for 30 s instead of 20 kept the queue above 100 ms for too long.

## Costs

- Beside a TCP download that keeps the buffer full, we fall to a few percent of the line, and need 10-15 s to
  come back.
- The first seconds of a download overshoot a slow line, since nothing is known of it yet: 326 cells dropped and
  a p95 of 518 ms in the first half minute above.
- A quarter of the budget is shared equally, so connections that are slow for other reasons waste some of it: the
  line is 92% used when three of five are.
- While the line is the limit, a seeder learns roughly its speed, and colluding seeders could match allowances
  to link connections to one user. They could do the same, less easily, from the delays that they measure.
