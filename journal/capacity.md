# Measuring relays

**The problem.** Paths are drawn by capacity, so a relay that claims ten times its bandwidth sees ten times the circuits,
and slows them all. But relay capacity is what a swarm runs out of, so under-rating an honest relay wastes it. A
directory has 10 Mbit/s to spend on 3,000 relays, and may be slower than the relays that it measures.

Tor's scanners download through each relay for seconds, which measures what is left over, and needs a fast machine.
We ask for a tenth of a second of cells, and time their arrival.

    python -m benchmarks.directory ratings
    python -m experiments.directory_options

The listed capacity divided by the real one, least to most, of 32 simulated relays. Directories have 100 Mbit/s.

| | honest | honest, 200 bulk circuits | honest, 150-300 Mbit/s | claims tenfold | the same, has 70-100 Mbit/s |
|---|---|---|---|---|---|
| the train queues like any circuit | 1.00 | **0.04-0.14** | 1.00 | 1.41-1.49 | 3.68-3.87 |
| one attempt | **0.75**-1.00 | **0.49**-1.00 | 1.00 | 0.85-1.49 | 3.51-3.88 |
| no allowance for the directory's link | 1.00 | 1.00 | **0.51-0.98** | 1.42-1.49 | 1.42-1.47 |
| chosen | 1.00 | 1.00 | 1.00 | 1.42-1.49 | **3.69-3.88** |

The last two rows are a real trade. A directory cannot tell a relay that just fills its link from one that is far
faster, so it believes up to four times what it saw. A directory on a faster link, run with `--bandwidth`, moves that
threshold up. Under the judge, with real processes, the last lists of 21 runs with 3 to 60 relays rated every relay
at its claim; in three runs with faster relays still, they got about 400 Mbit/s each.

The cost is three trains every 12 hours, or 0.0007% of a relay's uplink. Quiet circuits still go ahead of a train.

**A wrong guess.** Three attempts, half a second apart at most, seemed plenty. But all three directories meet a new
relay at the same moment, their trains halve each other, and they all retried into each other again: 2 of 80 saturated
relays on the worst links came out 4% low. With four attempts and a doubling pause, none of 160 did.

**What it does not stop.** A relay can borrow a fast machine to send its trains, or serve directories well and users
badly. Users steer away from relays that serve them badly, which limits the harm to speed, but not what it sees.
