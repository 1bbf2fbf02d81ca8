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

**What ships** (`transport/downlink.py`). The guards' links witness the queue and the loss, and the line estimator
(`link/line.py`) turns those into a budget. The user hands the budget out as an allowance in each acknowledgement, so the sum
is right by construction. The budget is dropped once it is twice what the line has ever delivered.

## Which estimator

The first budget took every queue for its own, and ignored loss. Two replacements were built behind one interface: a model of
the delivery rate, and a delay target with a competitive mode.

    python -m lab.experiments.rate_model downlink
    python -m lab.lines downlink

These are fair bytes over carried bytes in 80 s, on seed 1, for the first working version of each. Starting up accounts for 1.04.
The model had been tuned only on uplinks, and the delay target only on downlinks.

| 10 Mbit/s, 250 ms buffer | rate model | **delay target** |
|---|---|---|
| alone | 1.08 | 1.08 |
| a video takes a quarter | 1.30 | 1.23 |
| a 5 Mbit/s video on 25, with 8 from the seeder | 2.55 | 1.10 |
| CUBIC; BBR | 1.08; 1.84 | 1.10; 0.92 |
| paths 60 ms longer, and the time until back at speed | 1.19, 11 s | 1.11, 1 s |
| tenfold swings, and the share dropped | 1.90, 35% | 2.95, 27% |
| a mobile trace, and the share dropped | 1.35, 26% | 1.71, 13% |
| a call's loss behind 20 ms | 3.6% | 4.0% |
| a policer's drops | 14% | 11% |

The delay target also won on uplinks, so it is used in both directions.

## Making senders follow the budget

With either estimator, senders at first delivered as little as a tenth of the budget. Four changes made them follow it.

- **Acknowledgements carry the line's queue,** and a sender subtracts it from the queue that it measures. Otherwise a sender
  drains for ever behind TCP's 200 ms. The seeder does the same for its uplink. Shifting the reported arrival times instead needed
  no new field, but failed: a stale shift lowers the sender's base delay, which leaves a phantom queue for 90 s. Swings gave 5.4
  that way, and 2.5 with the field and the next change.
- **A sender resumes its earlier rate** as its allowance rises, and a large change is announced at once.
- **The loss cap stands down** while there is an allowance. It stays for short buffers at relays, which no end can see.
- **Allowances make up only for loss before the line.** Making up for all loss fed the overflow that caused it.

## What went wrong

- **A phantom queue is a disaster.** Stamps read late wrapped around, and a link that reconnected kept the baseline of its
  neighbour's old clock. [A throttled guard](going-round-trouble.md) is one too, and so is the loss of two throttled guards of three.
- **A video ratchets the rate down** if a repeated level counts as the capacity. A seeder stayed at an eighth of its line. A level
  now counts only after a climb has passed it.
- **Bursts of random loss set a budget** on a line with room, and cost up to 14% on the worst links. Loss without a queue now needs
  three times the evidence, until the line has shown that it drops early.
- **The least delay of a contest is no floor.** CUBIC's troughs then looked like an empty queue, and a background download took 37%.

## Costs

- **Fast, deep swings are not followed.** Feedback takes 1.4 s, which is half of a swing. A sender that reacted perfectly would reach
  about 1.4 with a quarter dropped, or about 2 with a seventh. Returning fast after such dips gave 2.6-3.2 with 38-43% dropped, so
  we return cautiously: 3.1-3.6 with 19-28%. Letting guards pace their links to the user would cut the feedback to 0.2 s.
- Beside a video that needs a quarter of a full line, the ratio is 1.2-1.4.
- The first seconds of a download overshoot a slow line, since nothing is known of it yet. Beside bulk TCP, a person's download
  overflows the line again every 90 s to measure it.
- A download that is held below the line's rate elsewhere never learns that rate, and may leave TCP less than a third.
- A quarter of the budget is shared equally, so connections that are slow for other reasons waste some of it.
- While the line is the limit, a seeder learns roughly its speed, and colluding seeders could match allowances and queues
  to link connections to one user. They could do the same, less easily, from the delays that they measure.
