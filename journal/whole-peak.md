# The whole peak on real machines

**Neither question below was answered in full.** The whole peak did not run, and the two runs with enough cores left
records of only their first six minutes. There is no p50 or p95. [A later run](disaster.md) took the quarter to its end.

## The questions

A tenth of the network at its real speeds moves about 9 Gbit/s through 4,300 processes, which we expected to need 120 cores.
One machine of 32 cannot run it, and the simulator has no processors, sockets or disks.

1. **A tenth.** Is the p95 at most 2.0 times the ideal when relays of real speeds are full? After a disaster, is goodput
   back at 90% of what the survivors can carry within 60 s? How many cores does the whole need?
2. **The whole.** Do the directories, the ring, the hottest seeders and the fastest guards hold when all 3,000 relays
   carry their real load?

The tenth overloaded 120 cores, so the whole cannot be had. The second question goes to a quarter of the network, on 800
cores, and the first to a tenth on 320.

## The runs

    lab population 1 --network-part 0.1 > tenth.json
    lab population 1 --network-part 0.25 > quarter.json
    lab machine quarter.json --hosts ... --index N --epoch T --warmup 90 --folder ... --homes ...
    lab report quarter.json *.digest --machines 100 --away 2-31@296 --away 32-41@295+11 --away 42-51@294+63

All ran 2705af0, compiled, with seed 1, on virtual machines with a 1,500-byte MTU. That commit is older than protocol 3.
Such machines differ in speed by up to a factor of two, and the tunnels between them use their cores.
[The raw results](../lab/results/2705af0/many-machines.jsonl) count every download that was still running as unfinished.

| | a tenth | a tenth, beside it | a tenth | a quarter, with the disaster |
|---|---|---|---|---|
| machines × cores | 30 × 4 | 30 × 4 | 40 × 8 | 100 × 8 |
| the record ends at about | 380 s | 380 s | 360 s | 360 s |
| relays | 300 | 300 | 300 | 750 |
| users online | 4,000 | 4,000 | 4,000 | 10,000 |
| most downloads at once | 1,000 | 1,000 | 1,000 | 2,499 |
| GB verified | 19 | 18 | 55 | 116 |
| downloads saved and compared | 0 | 0 | 18 | 9 |
| share of relay capacity used at the peak | 0.38 | 0.39 | 0.88 | 0.84 |
| relayed bytes for each verified byte | 8.39 | 8.46 | 6.17 | 6.34 |
| seconds to the first piece, p95 | 47.0 | 50.6 | 5.7 | 6.9 |
| longest stall, seconds, p95 | 45 | 44 | 9 | 65 |
| longest stall of all, seconds | 81 | 112 | 12 | 72 |
| share of processor time used | 0.89 | 0.89 | 0.56 | 0.58 |
| share of datagrams over 20 ms late | 0.271 | 0.264 | 0.006 | 0.008 |
| largest relay, MiB | 70 | 74 | 75 | 89 |
| periods without a relay list | 0 | 0 | 0 | 0 |

Measured from outside, the median machine was 99% busy in the first two runs, and 69% in the last two.

### 120 cores are too few for a tenth

Goodput fell from 520-550 Mbit/s to 270-290 as the last downloads arrived, and had crept back to about 400 when we
stopped both runs. The fastest relays sent a fifth of their capacity. The second run was to rehearse the disaster, which
was therefore never rehearsed.

In the quarter, relays used 121 cores, downloaders 91, seeders 46 and idle users 6. The machines were busy for 467, so
about 200 went to work outside the nodes, such as the tunnels. At 320 cores for each tenth, the whole needs 3,200, and we
could have 2,048. No size between 120 and 320 was tried.

### The quarter, before the disaster

Goodput was 3.1-3.3 Gbit/s. At that rate its 2,500 downloads need about 1,350 s, and the tenth's median ideal is 592 s.
**So a p95 of 2.0 is unlikely,** although that is an estimate.

| relays' uplinks, Mbit/s | used on the seed side | used on the download side |
|---|---|---|
| 80-150 | 89% | 90% |
| 20-50 | 92% | 78% |
| 5-15 | 96% | 71% |

The median public seeder used 90% of its uplink, and the median hidden one 4%. Over the whole record, the busiest seeder
had 510 connections, and the busiest relay 1,084 circuits. No node used more than 0.8 of a core.

### The disaster

At 294-296 s, ten machines were cut off for 63 s, ten lost their power for 11 s, and thirty were destroyed. Those thirty
held one directory and about 36% of the relays' capacity, because the fastest relays are dealt to the first machines.

| seconds after the first fault | 6-16 | 16-26 | 26-36 | 36-46 | 46-56 | 56-66 |
|---|---|---|---|---|---|---|
| goodput ÷ what the live relays can carry | 0.41 | 0.52 | 0.63 | 0.71 | 0.89 | 0.86, incomplete |

The live relays are taken to carry as much for each Mbit/s as all did in the minute before. **The record ends too early
to show 90% within 60 s.** All 250 downloads that lost their power resumed with every verified byte. The directory that we
examined listed 429 relays within 36 s, against 748 before. Of the 1,750 surviving downloads, 57 had lost every complete
source.

At 2,850 s we looked at nine of the machines that had been cut off. They had saved 222 of their 225 downloads. We do not
know whether the other three had a source, and those files were never compared with their originals.

### How the records were lost

Collecting the records and ending the run were separate steps, which nothing started automatically. They were started
too late, after the machines' allowance had run out, and the disks were gone. Next time, schedule both with the start.

## A day-long download

`python -m lab.benchmarks.day_long` downloads 2 GB over a line of 0.22 Mbit/s in the simulator, through 24 relays with a
real network's periods. A relay is replaced every 50 minutes, and a seeder is away for one hour in four. The downloader
is killed, cut off and paused, and a directory is away for two hours.

With seed 1, at 3118548, it had verified 1,715 MB after 28 hours, and had lost no verified byte. That is 61 MB an hour,
against 65 in the first hour. **It did not finish:** our limit of 110 real minutes ended it, before the comparison of the
files. A first attempt, with a testing network's three-second lists, cost ten minutes for each hour, and was stopped.
