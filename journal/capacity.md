# Measuring relays

**The problem.** Paths are drawn by capacity, so a relay that claims ten times its bandwidth sees ten times the
circuits, and slows them all. But relay capacity is what a swarm runs out of, so under-rating an honest relay wastes it.
An authority has 10 Mbit/s to spend on 3,000 relays, and may be slower than the relays that it measures.

Tor's scanners download through each relay for seconds, which measures what is left over, and needs a fast machine.
We ask for a tenth of a second of cells, and time their arrival.

    python -m lab.benchmarks.directory ratings
    python -m lab.experiments.directory_options

The listed capacity divided by the real one, least to most, of 32 simulated relays. Authorities have 100 Mbit/s.

| | honest | honest, 200 bulk circuits | honest, 150-300 Mbit/s | claims tenfold | the same, has 70-100 Mbit/s |
|---|---|---|---|---|---|
| the train queues like any circuit | 1.00 | **0.04-0.14** | 1.00 | 1.41-1.49 | 3.68-3.87 |
| one attempt | **0.75**-1.00 | **0.49**-1.00 | 1.00 | 0.85-1.49 | 3.51-3.88 |
| no allowance for the authority's link | 1.00 | 1.00 | **0.51-0.98** | 1.42-1.49 | 1.42-1.47 |
| chosen | 1.00 | 1.00 | 1.00 | 1.42-1.49 | **3.69-3.88** |

The last two rows are a real trade. An authority cannot tell a relay that just fills its link from one that is far
faster, so it believes up to four times what it saw. An authority on a faster link, run with `--bandwidth`, moves that
threshold up. Under the judge, with real processes, the last lists of 21 runs with 3 to 60 relays rated every relay at
its claim; in three runs with faster relays still, they got about 400 Mbit/s each. Weights have since been capped
at 250.

The cost is three trains every 12 hours, or 0.0007% of a relay's uplink. Quiet circuits still go ahead of a train.

**A wrong guess.** Three attempts, half a second apart at most, seemed plenty. But all three authorities meet a new
relay at the same moment, their trains halve each other, and they all retried into each other again: 2 of 80 saturated
relays on the worst links came out 4% low. With four attempts and a doubling pause, none of 160 did.

## A relay that is fast only when tested

A relay knows a train for a test. One of 1 Mbit/s that borrowed a fast line for each was a 396 Mbit/s guard after 2.3
hours. So trains are now only an upper limit, which lists a relay within seconds and rates a busy one correctly. A
second limit comes from trials: the authority downloads from itself, through a guard, the relay and a rendezvous point.

Weighed on paper, and not built:

- *Echo pings through the relay.* As many cells go each way, which no download does.
- *A service at the last hop that sends cells on request.* A new amplifier on every relay, and a pace that no real
  sender has.
- *Take the rate of a trial as the weight.* On a busy relay that is one circuit's share, so the busiest would get least,
  and then most.

A trial uses the real transport and the real requests, so relays need no code for it. What counts is its rate against
what was asked, or against a control where that is lower. On a busy network this moves weight from relays that give a
circuit less than half of what others do.

    python -m lab.measurements.weights cheat [--without-scanner] SEED

Twelve honest relays of 5-20 Mbit/s, and two cheats of 1 Mbit/s that claim 1,000. One is a founder, and one comes at
hour 12. Their weights, in Mbit/s:

| | hour 6 | 9 | 12 | 15 | 18 | 24 |
|---|---|---|---|---|---|---|
| trains and the cap alone | 250 | 250 | 250 | 250, 20 | 250, 20 | 250, 250 |
| first version, seed 1 | 250 | 80 | 34 | 34, 20 | **68, 38** | **133, 75** |
| chosen, seed 1 | 250 | 95 | 7.4 | 4.2, 20 | 4.2, 7.9 | 3.9, 3.9 |
| seed 2 | 250 | 33 | 11 | 3.4, 20 | 3.5, 20 | 3.8, 4.2 |
| seed 3 | 99 | 25 | 5.3 | 4.4, 20 | 4.2, 20 | 3.8, 4.4 |

Every honest relay kept its full weight throughout. In a network older than eight days, every cheat starts as the second
does.

**A wrong guess.** The first version drew a trial's other hops from the fastest relays, by weight. Those were the
cheats. Each made the other's control as slow as the trial, so both passed, and doubled. A control now counts only if it
does half as well as the median of recent trials.

**The cost.** All that an honest relay sent in those runs was 0.24% to 1.02% of its uplink, most of it as a helper in
the cheats' many trials. These relays were idle, and a busy one gives a trial only one circuit's share. With helpers
drawn evenly, the slowest paid up to 1.44%. An authority spends at most a tenth of its link. By calculation that scans
3,000 relays about once a day at 100 Mbit/s, or less often if many need controls.

**Busy relays** (`... weights busy`): with every uplink full, of 3 to 6 circuits for each Mbit/s, the limits came out at
1.5 to 2 times the uplinks. In one run of `scarce-relays.json` with trials made to follow each other without a pause,
five of eight were void, two passed, and one fell short and was due to be repeated. No weight was cut. We have not run
trials against a large network under real demand, where they could make weights oscillate.

**What it does not stop.** A cheat keeps four times what it sustains, since half is asked and half of that is enough. A
trial asks at most a third of the authority's link, so on an idle network a relay that sustains 17 Mbit/s can hold the
cap, until the load that it attracts shows it up.

## Coming back

An authority used to forget a relay that left the list, and measured it again before listing it. It now keeps its
ratings and its service, also on disk. Seconds from the end of a 30 s outage until the relay is in the list again, least
to most of ten seeds, with `--testing`:

    python -m lab.measurements.weights outage

| | killed | paused | cut off |
|---|---|---|---|
| before | 4.2-6.7 | 5.4-7.6 | 7.3-10.2 |
| now | 2.9-5.7 | 3.2-5.9 | 3.2-9.8 |

Under load, in one run of `scarce-relays.json` with its outage cut to 30 s, the busiest relay was back in 4.0 s at its
old weight. One vote takes 2 to 5 s of that. A relay that was cut off also has to notice that it is back, and knocks
ever more seldom so as not to swamp the authorities.
