# Performance of earlier commits

[docs/performance.md](../docs/performance.md) describes one release. This entry keeps every figure that was published
there before, from the first working version (79e9ced) up to [release 0.2.0](#release-020). Words such as "now" and "latest" refer to the
commit that each section names.

## Against the yardstick

Real processes on emulated links. No run had a violation.

    yardstick/judge.py run yardstick/workloads/NAME.json --seed N --command .venv/bin/lanternfish
    yardstick/judge.py crowd --seed N --command .venv/bin/lanternfish

A ratio is a download's time, from a cold start until every file is verified on disk, over the ideal time. It can be
below 1: the ideal allows ten seconds for setting up, and assumes that nobody passes on pieces before finishing.
Seeds are 1, 2 and 3 in that order, as far as they go. **Bold figures miss their target.** 79e9ced is the first version.

### The latest figures, at 2c8f69c

These ran on virtual machines of 8 cores, except where the row says 32. **A load above the number of cores spoils a
timing**, so those rows show only roughly where we stand, and must be measured again. c5145e2 ran in turn on the same
machines.

| workload | figure | target | 2c8f69c | c5145e2 | highest load |
|---|---|---|---|---|---|
| `single-public` | ratio | 1.02 | 0.99, 0.99, 1.00 | | 3 |
| `single-hidden` | ratio | 1.10 | 1.06, 1.07, 1.06 | | 2 |
| | seconds to the first piece | 6 | 4.4, 4.8, 4.8 | | |
| `worst-links` | ratio | 1.2 | 1.16, 1.15, 1.13 | | 2 |
| `duel-roomy` | ratio, p95 | 1.25 | 1.25, 1.21, 1.04 | | 5 |
| `mobile` | ratio, p95 | 1.2 | 1.20, **1.23, 1.25** | | 5 |
| `few-sources` | ratio, p95 | 1.4 | **1.41**, 1.32, 1.37 | | 10 |
| `storm` | ratio, p95 | 0.9 | 0.81, 0.75, 0.85 | | 16 |
| `swarm`, on 32 shared cores | ratio, p95 | 1.3 | 1.20, 1.30, **1.53** | | 32 |
| `peak`, on 32 cores | ratio, p50 | 1.5 | 1.48, 1.36, **1.53** | | 22 |
| | ratio, p95 | 1.95 | **2.23, 1.96, 2.32** | | |
| | relayed bytes | 6.0 | 5.76, 5.92, 5.94 | | |
| | seconds to the first piece, p95 | 12 | 7.0, 6.9, 6.7 | | |
| | largest client, MiB | 128 | **140, 131, 132** | | |
| `duel-busy` | ratio, p50 | 1.6 | **1.72, 1.67, 1.88** | | 10 |
| | ratio, p95 | 2.15 | 2.05, **2.30, 2.34** | | |
| `rekeyed` | ratio, p95; all were saved | 4 | **5.57**, 2.33, **5.45** | | 13 |
| | relays busy | 0.65 | 0.74, 0.76, 0.66 | | |
| `overload` | ratio, p50 | 2.1 | **2.52, 2.70, 2.73** | | 15 |
| | ratio, p95 | 2.55 | **3.04, 3.17, 3.20** | | |
| | relayed bytes | 8.3 | 8.0, 8.2, 8.1 | | |
| `steady-arrivals` | ratio, p95 | 20% lower | **4.50, 6.63, 3.86** | 4.29, 8.02, 4.55 | 21 |
| `slow-relays` | ratio, p95 | 12% lower | **3.37, 3.97, 4.37** | 3.40, 4.01, 4.63 | 26 |
| `slow-relays`, on 32 cores | ratio, p95 | 12% lower | **3.49, 3.60, 4.12** | 4.35, 3.38, 4.70 | 12 |
| | ratio, p50 | | 2.79, 2.86, 3.08 | 2.64, 2.75, 2.76 | |
| | longest wait between pieces, seconds | | 18, 18, 17 | 11, 12, 9 | |
| `brown-outs` | ratio, p95 | 12% lower | **2.58, 2.39, 2.57** | 2.65, 2.35, 2.43 | 12 |

On full relays, [the new ordering](ordering.md) has won back what [lanes](lanes.md) cost, and little more. The first
piece comes much sooner there: after 6-8 s at p95 in the last three workloads, against 14-27 s.
[journal/pauses.md](pauses.md) has 24 runs of the crowd.

### Earlier figures

The sections below are from before lanes, the fast start and the ordering of downloads. The last changes were made while
these ran. A dagger marks a trial build, which differed from 12f0cd7 in some of the small rules that
[journal/multipath.md](multipath.md) and [journal/rules-off.md](rules-off.md) weigh: chunks asked ahead, the spacing of
slow acknowledgements, copies of the first piece, try-outs and early reports of losses.

### At the peak

`peak` on an idle machine of 32 cores. The first two versions ran alternately.

| | target | 79e9ced | 5f108da | later† |
|---|---|---|---|---|
| ratio, p95 | 2.4 | 4.06, 3.41, 3.61 | 2.16, 2.07, 2.31 | 2.05, 1.90, 2.28 |
| ratio, p50 | 1.9 | 2.25, 2.20, 2.34 | 1.85, 1.76, 1.87 | 1.77, 1.64, 1.78 |
| relayed bytes for each one verified | 6.1 | 7.02, 6.91, 6.87 | 5.82, 5.93, 5.95 | 5.65, 5.75, 5.81 |
| seconds to the first piece, p95 | 15 | 28.6, 27.6, 28.8 | **18.9, 17.9, 18.7** | **19.5, 19.5, 18.3** |
| largest client, MiB | | 118, 106, 110 | 206, 192, 207 | 217, 191, 210 |

The first run of 79e9ced lost processor time to its host. We have not looked into why the largest client grew.

| on 32 shared cores† | target | |
|---|---|---|
| `peak-mirrored`: ratio, p95 | 1.8 | 1.69, 1.59, 1.69 |
| relayed bytes | 5.0 | **5.05**, 4.995, 4.90 |
| seconds until the large relay that returns is 70% full | 60 | 30, 33, 51 |
| `swarm`: ratio, p95 | 1.3 | 1.05, 1.26 (on an idle machine), **1.48** (at b43acd3; its slowest took 2.96) |

### Overload

On machines of 8 cores, which the start of 200 or 400 processes fills for a while. At 79e9ced, 2 of 200 downloads were
saved, at 121 relayed bytes for each one verified.

| `overload` | target | 12f0cd7 | earlier† |
|---|---|---|---|
| saved | all | all | all |
| ratio, p95 | 3.5 | 3.04, 3.30, 3.11 | 3.00, 3.16, 3.35 |
| relayed bytes | 10 | 8.4, 8.3, 8.3 | 8.2, 8.3, 8.3 |

With other numbers of downloaders, on seed 1, total goodput should stay within a tenth of its best at a lighter load.

| downloads† | 25 | 50 | 100 | 200 | 400 |
|---|---|---|---|---|---|
| Mbit/s, until the last is saved | 4.59 | 4.80 | 5.75 | 5.54 | **4.51, 4.92, 5.10** (three runs) |

Runs of 400 with other settings gave 4.3 to 5.4, and one gave about 3.

### Other workloads

On machines of 8 cores, one run to a machine.

| workload | figure | target | 79e9ced | 12f0cd7, or † |
|---|---|---|---|---|
| storm | ratio, p95 | 0.9 | 0.79 | 0.80, 0.82, 0.80† |
| single-public | ratio | 1.02 | 0.99 | 1.005, 1.003, 1.006 |
| single-hidden | ratio | 1.10 | 1.06 | 1.078, 1.089, 1.087 |
| worst-links | ratio | 1.2 | 1.19 | 1.167, 1.178, 1.166 |
| narrow-paths | ratio | 1.25 | never finishes | 1.09, 1.09, 1.09† |
| ten-gigabytes | ratio | 1.4 | 1.12, 1.20 | 1.13† |
| smoke | ratio | | 1.32 | 1.44, 1.57, 1.59† |
| mangled | ratio | finishes | 1.71 | 2.08† |
| sprint | Mbit/s | 250 | 401, on 32 cores | 316 and **226**, on two different machines† |

Short downloads are slower than they were. They pay for padded handshakes, smaller cells and a slow start.

### Beside Tor and Tribler

One 200 MB download. Every link has a 190 ms round trip and 3% loss each way, and uplinks are 20 Mbit/s. The peers'
figures were taken once on the [yardstick](../yardstick/README.md)'s emulator, over the first 120 s, and are the lowest
and highest of at least three seeds unless noted. They start with their circuits built; Lanternfish starts cold.

| Mbit/s | public seeder | hidden seeder |
|---|---|---|
| Tribler's tunnels with uTP | 0.01-0.04 | not run |
| Tor 0.4.9, links on CUBIC (the default), one stream | 0.26-0.30 | 0.22-0.24 |
| Tor, CUBIC, 32 circuits, with guards / without (one seed) | 0.3 / 3.3 | 0.3 / 2.7 |
| Tor, BBR, tuned, one stream | 3.5-4.5; 6.6-8.6 on two legs | 0.9-1.7 |
| Tor, BBR, tuned, 32 circuits, with guards (two seeds) | 14.7-14.8 | 14.5-14.6 |
| Tor, BBR, tuned, 32 circuits, no guards | 17.9-18.0 | 16.0-16.3 |
| I2P (i2pd 2.59), UDP, 16 streams | not run | 7.6-8.9 |
| I2P, TCP on BBR, 32 streams, and still rising | not run | 11.8-12.5 |
| Lanternfish | 14.4-14.5 | 13.3-13.5 |

Counting the time to open 32 streams, Tor's best is about 16.6 and 14.1, or 14.0 and 12.7 with guards. Parallel streams
are summed as if the file split perfectly. **So for a lone download, Tor at its best is level with Lanternfish or
ahead.** The lead is over its defaults, and in the crowd:

| 2,000 bulk circuits on three 50 Mbit/s relays | target | Lanternfish, at 4afbd0d | Tor on BBR |
|---|---|---|---|
| delay added to a quiet circuit, p99 | 50 ms | 29 and 28; 28; 35, 37 and 31 ms | 10-17 s |
| goodput, Mbit/s | 32 | 37.8-41.7 | 35 |
| fairness | 0.9 | 0.99 | |
| what bystanders keep when a quarter go bad | 1.1 | 1.13 and 1.13; **1.01**; **1.04**, **1.06** and 1.10 | |

Those are six runs of seeds 1, 2 and 3, on virtual machines of 8 cores. **The bound needs relays whose processors keep
up.** Of fourteen more runs of trial builds on such machines, six added 81-936 ms. Most of those were on the busiest
machines, and we could not repeat the two worst while we watched for pauses. For bulk circuits
(`python -m lab.benchmarks.crowd --circuits N`), the 99th percentile of the gap between cells was 27 ms among 50
circuits and 1.2 s among 2,000, and no worse beside an impaired quarter.† [journal/crowd.md](crowd.md) has floods, and
small fetches in a crowd.

### Workloads of our own

Written to find what the yardstick's do not show. Each file says what it is about. Figures are `ratio_p95`: the first
version's with five runs at a time on 32 cores, and today's on 8 cores each.

| workload | 9eb2baa | now† | what the slowest wait for |
|---|---|---|---|
| flash-crowd | 0.12, 0.12, 0.11 | 0.12 | the origin's first copy |
| uneven-links | 1.08, 1.04, 1.06 | 1.07 | loss on six links, where the ideal has four |
| tiny-files | 1.28, 1.21, 1.02 | 1.14 | a large manifest |
| mobile | 1.14, 1.21, 1.13 | 1.20 | new circuits after each outage |
| few-sources | 1.46, 1.20, 1.21 | 1.61 | going round dead and throttled relays |
| small-beside-large | 1.39, 1.47, 1.53 | 1.40 | relays: the large downloads fill them |
| sole-seeder | 1.58, 1.50, 1.58 | 1.54 | three or four seconds after each return of the seeder |
| fast-lines | 1.34, 1.50, 1.55 | 1.24 | the climb to 130 Mbit/s, and the seeder's three guards |
| three-swarms | 1.78, 2.42, 0.90 | 1.98 | relays |
| scarce-relays | 4.32, 2.90, 3.58 | 3.40, 3.32, 4.02 | relays |
| steady-arrivals, slow-relays, brown-outs | | 4.81, 4.04, 3.28 | relays, and processors: 8 cores are too few for these |

Scarce relays are still the weak case. A hidden seeder's bytes cross five relays where the ideal charges three, and
downloads that overlap then queue behind each other. `python -m lab.benchmarks.assorted` plays workloads drawn at
random.

### Tor on the judge's workloads

Tor 0.4.9 and c5145e2 ran the same workloads with the same seeds, on machines of eight cores. They ran in turn on the
same machine, except for the row marked with an asterisk. Each figure is the ratio's p50 / p95, for seeds 1, 2 and 3.
[The yardstick's README](../yardstick/README.md#comparing-with-tor) lists the ways in which the comparison favours each
side.

    yardstick/peer_tor_workload.py yardstick/workloads/duel-busy.json --seed 1 --tcp bbr --tuned --streams 8 [--guards 3]

| | `duel-roomy` | `duel-busy` |
|---|---|---|
| Lanternfish at c5145e2 | 1.04 / 1.13, 1.08 / 1.26, 1.00 / 1.16 | 1.76 / 2.49, 1.71 / 2.39, 2.00 / 2.56 |
| Tor on BBR, tuned, without guards; 16 and 8 circuits | 1.74 / 3.52, 1.86 / 4.77, 1.99 / 3.44 | 2.00 / 3.75, 1.70 / 3.59, 2.24 / 4.08 |
| the same, with 32 and 16 circuits\* | 1.58 / 3.18, 1.36 / 6.57, 1.53 / 3.19 | 1.95 / 3.81, 1.70 / 3.06, 2.26 / 4.04 |
| the same, with three guards; 16 and 8 circuits | 1.92 / 4.07, 2.23 / 5.31, 1.72 / 3.50 | 2.56 / 4.83, 2.03 / 3.78, 2.85 / 5.80 |
| Tor's defaults, on CUBIC; 8 circuits | no download finishes in 390 s | no download finishes in 390 s |

On `overload`, with seeds 71 and 72, **Tor was ahead**. On BBR with two circuits it took 2.27 / 2.54 and 2.33 / 2.61
(the second with guards), against our 2.57 / 3.17 and 2.51 / 2.90. The scripts that measured I2P and Tribler are not in
this repository.

## The whole population, in simulation

The table is from the first version. The relay list has since gained onion keys, and a new user now fetches about
275 KB.

These are production authorities, relays and users, datagram by datagram in virtual time, at a real network's periods.
Relays have 5-150 Mbit/s with a heavy tail, links have 80-300 ms and 1-5% loss, and 5% of the relays vanish each hour
without a word and are replaced. Users arrive cold at a steady rate, look up one collection of Zipf popularity, and stay
online. Every collection has just one seeder, an archive that holds a thousand, so announcements are as stale as they
get. A lookup succeeds if, within 30 s, it yields a descriptor with an introduction circuit that the seeder still keeps
at a living relay. No content moves. The nodes of one process share the work of checking a list, so CPU is given only
for authorities.

    python -m lab.benchmarks.population steady --relays 30     # at bb500d1
    python -m lab.benchmarks.population steady --relays 300    # at bb500d1
    python -m lab.benchmarks.population steady --seed 2        # at 25cc783, stopped half way
    python -m lab.benchmarks.population steady                 # at bb500d1
    python -m lab.benchmarks.population plot lab/benchmarks/population/results/steady-*.jsonl

The columns are these runs, in order. The last takes two and a half hours of one core and 6.5 GB, and so predates the
latest changes to authorities, the ring and the choice of relays. Their hourly output is in
`lab/benchmarks/population/results/`. Figures are averages from the start, or from a user's arrival. Rates in kbit/s add
both directions, except for authorities.

| relays | target | 30 | 300 | 3,000 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| hours simulated | 6 | 6 | 6 | 3 | 6 |
| users, all online at the end | 40,000 | 400 | 4,000 | 20,000 | 40,000 |
| collections | 10,000 | 1,000 | 1,000 | 10,000 | 10,000 |
| relays replaced |  | 8 | 89 | 449 | 899 |
| new user: KB before its first circuit, mean / most | 400 | 31 / 34 | 36 / 41 | 174 / 182 | 174 / 178 |
| new user: seconds to the list, p50 / p99 |  | 0.27 / 0.51 | 0.45 / 1.6 | 1 / 2.6 | 1 / 2.6 |
| idle user: KB received an hour, mean / p99 / most | 50 | 11 / 15 / 18 | 11 / 16 / 23 | 22 / 32 / 38 | 20 / 27 / 38 |
| idle user: kbit/s, most | 20 | 0.11 | 0.42 | 0.45 | 0.35 |
| busiest seeder of 1,000 collections: kbit/s | 200 | 176 | 177 | 219 | 192 |
| relay with no downloads: kbit/s, mean / most |  | 28 / 90 | 6.8 / 156 | 5.6 / 471 | 6.3 / 225 |
| authority: kbit/s sent / received / in its busiest minute | 10,000 | 12 / 11 / 182 | 115 / 98 / 346 | 1,889 / 944 / 3,350 | 1,912 / 974 / 3,544 |
| authority: cores | 1 | 9.6e-05 | 0.00094 | 0.015 | 0.016 |
| lookups: failed / made | 0.1% | 0 / 400 | 0 / 4,000 | 0 / 20,000 | 0 / 40,000 |
| lookups: seconds, p50 / p99 |  | 0.87 / 1.3 | 1 / 1.4 | 1 / 1.4 | 1 / 1.4 |

![Each kind of node's cost at 30, 300 and 3,000 relays](../docs/images/population.png)

The whole run met every target, at each hour's end too: the dearest idle user was at 49 KB an hour after two hours, when
the founding relays become stable. **The run with seed 2 did not.** Its dearest idle user was at 50.4 KB at that point,
and after three hours its busiest seeder of ten averaged 219 kbit/s. We did not find why, and it had later code, so a
seeder of 1,000 collections cannot be said to have any slack.

**A flash crowd** (`python -m lab.benchmarks.population crowd`, at 9eb2baa). On 3,000 relays, 5,000 users asked for one
new link within a minute. It had one hidden seeder, and a tenth of the users went on to offer it too. All 5,000 knew of
a seeder within 1.5 s, and had a connection to one within 9.7 s (median 3.6 s). The fullest relay, ring relays and
introduction points included, used 84% of its uplink in its busiest five seconds (42% at an earlier commit). Virtual
time does not charge for CPU, and the users held the relay list already.

**Overload**, with processors charged for handshakes and cells. [journal/overload-at-scale.md](overload-at-scale.md) has
the commands, and says what was scaled down.

- 40,000 users with no list, arriving in four minutes, all got one from three authorities of 100 Mbit/s and one core.
  The median waited 18 s, and the last 386 s. With 0.15 of a core each, that was 64 s and 541 s.
- On 3,000 relays at a fiftieth of their speed, half of the capacity was gone for 30 s. Goodput fell to a twentieth, and
  was back at 69% half a minute after the relays were, and at 86% after a minute (74% and 85% in a second run, at
  bec2e35). Uplinks were only 58% full beforehand.

## On many machines

These runs are of the first version, and have not been repeated.

Every node is a process with the production driver, a real UDP socket and a real disk, on virtual machines with a
1,500-byte MTU. Each has its own capped access link, and every pair has 80-300 ms and 1-5% loss, applied in user space
([lab.md](../docs/lab.md)). The machines' processors differed by up to a factor of two, and the tunnels between them
took about one of each machine's cores. Each column is one run, with seed 1.

    lab population --speed 0.25 --downloads 900 --megabytes 199 --spread 60 > population.json    # the last column
    lab machine population.json --hosts ... --index N --epoch T --warmup 102 --folder ... --homes ...
    lab digest ...
    lab report population.json *.digest --machines 100 --away 12-16@115 --away 17-21@129+7 --away 2-11@154+60

    lab population --speed 0.2                                                # the second column
    lab population --speed 0.2 --relays 900 --users 12000 --downloads 660    # the third

**Users' links are scaled down**, to a quarter or a fifth, so that the machines could carry them: at a quarter, 0.5-15
Mbit/s up and 4-38 down. Relays have the target's 5-150 Mbit/s, and 5% an hour lose their keys and come back new.
Collections have Zipf popularity. Downloaders start cold within a minute or two, and 70% of them seed. Idle users begin
with a recent relay list.

### Measured

| | target | 10 machines | 100 machines | 30 machines | **100 machines** |
| --- | --- | --- | --- | --- | --- |
| commit | | 7a6c1d4 | 7fb9676 + a20cd73 | 712d660 | 9eb2baa |
| cores | | 40 | 800 | 240 | 400 |
| relay processes | 3,000 | 120 | 3,000 | 900 | 3,000 |
| users online | 40,000 | 1,600 | 39,988 | 12,000 | 40,000 |
| downloads at once | 2,000 of 200 MB | 87 of 62 MB | 2,200 of 202 MB | 660 of 202 MB | **900** of 201 MB |
| users' speeds | | 1/4 | 1/5 | 1/5 | 1/4 |
| machines destroyed / power cut / partitioned for 60 s | 5% / some / a site | 0 / 1 / 1 | 5 / 5 / 10 | 2 / 2 / 4 | 5 / 5 / 10 |
| surviving downloads that finished | all | 88 of 88 | **2,068 of 2,090** | 616 of 616 | 855 of 855 |
| time ÷ ideal, p50 / p95 | p95 ≤ 2.5 | 0.57 / 1.11 | 0.80 / 1.21 | 0.65 / 0.97 | 0.76 / 1.04 |
| seconds, p50 / p95 | | 134 / 259 | 727 / 968 | 602 / 778 | 582 / 727 |
| seconds to the first verified piece, p95 | | 15 | 108 | 24 | 34 |
| GB verified; wrong files found by comparing with the originals | none | 5.4; 0 | 422; 0 | 126; 0 | 173; 0 |
| downloads resumed after a power cut; with less than before | none | 9; 0 | 103; 0 | 44; 0 | 45; 0 |
| largest relay, MiB | 256 | 50 | 180 | 68 | 79 |
| most circuits on one relay | | 356 | 2,282 | 537 | 344 |
| largest user, MiB | | 102 | 222 | 119 | 139 |
| bytes that relays sent for each one verified | | 7.2 | 7.0 | 6.7 | 6.9 |
| datagrams over 20 ms late | | 0.1% | 0.9% | 0.6% | 14% |

![The last run on 100 machines](../docs/images/machines.png)

**No single run has met every requirement.**

- The last met all but one: it had 900 downloads at once, not 2,000. Its slowest took 1.67 times its ideal.
- The second had 2,200, but 22 never finished, and count as infinitely slow. All had thin uplinks, which their own
  search for seeders had filled. That was fixed in 01e8ebd. Its authorities also had to be given priority by hand, and
  downloaders waited up to 89 s (p95) for a first list, where the last run's waited 2.7 s.
- **An attempt at 2,020 downloads on the last run's 400 cores collapsed** before any fault, and was stopped
  (`--speed 0.18 --downloads 2020`). The machines ran out of processor time, and refused circuits were then retried as
  fast as ever. [journal/many-machines.md](many-machines.md) has the details. 2,000 downloads probably need 800 cores.

In the last run the machines were about 85% busy, and a starved process rests up to 20 ms on purpose, which is most of
its lateness. The lab gave authorities priority over their neighbours. A test network of this size signs a list every
30 s, and lists relays at the capacity that they claim until it has measured them. Each machine's record ends when its
own downloads did, so the plots' last two minutes show only some machines. Memory figures include what each process
inherits from the lab, about 55 MiB. In the 10-machine run the last download finished within a minute after the digest
from which the other figures come, so its bytes were not compared.

### Extrapolated

In these runs users' links were the limit, and relays were at most 30% used. Ratios fall below 1 because downloaders
seed before they finish, which the ideal does not allow for. At the target's peak, with 10,000 downloads on links of
full speed, the relays' 91 Gbit/s would be the limit instead. At the measured 6.9 relayed bytes for each one verified,
where the ideal allows 3.5, that is 1.3 Mbit/s a download, and a ratio of about 2 if every relay were kept full. This
was not measured.

## Release 0.2.0

These are the tables of 78392f9, with the targets of that time. Most runs were made shortly before it, and shared the machine, each on its own cores. [Another entry](figures-of-0.2.md) lists every run, and
[lab/results/78392f9](../lab/results/78392f9) has the raw results. A dagger marks a run on an overloaded machine.

### Download times

`peak` is the workload that matters most: it is the target network's busiest hour, at a hundredth of its size. Each
workload's file begins with a description.

| workload | seeds | time ÷ ideal, p50 | time ÷ ideal, p95 | machine |
|---|---|---|---|---|
| [duel-busy](../yardstick/workloads/duel-busy.json) | 861, 862, 863 | 1.85, 1.63, 2.03 | 2.16, 1.87, 2.59 | 32 cores (load 20) |
| [no-udp](../yardstick/workloads/no-udp.json) | 861, 862, 863, 864, 865, 901, 902, 903, 904, 905 | 1.07, 1.09, 1.07, 1.08, 1.08, 1.09, 1.07, 1.09, 1.07, 1.08 | 1.07, 1.09, 1.07, 1.08, 1.08, 1.09, 1.07, 1.09, 1.07, 1.08 | 32 cores (load 25) |
| [overload](../yardstick/workloads/overload.json) | 861, 862, 863, 901 | 1.98, 1.80, 1.96, 1.69 | 2.93, 2.77, 2.85, 2.79 | 32 cores (load 27) |
| [peak](../yardstick/workloads/peak.json) | 861, 862, 901, 902, 903, 903 | 1.67, 1.55, 1.56, 1.41, 1.49, 1.48 | 2.27, 2.17, 2.17, 1.81, 2.06, 1.98 | 32 cores (load 29) |
| [peak-patient](../yardstick/workloads/peak-patient.json) | 901 | 1.27 | 1.82 | 32 cores (load 25) |
| [real-content](../yardstick/workloads/real-content.json) | 861, 862, 863 | 0.95, 0.96, 1.11 | 1.61, 1.41, 2.01 | 32 cores (load 20) |
| [single-hidden](../yardstick/workloads/single-hidden.json) | 861, 862, 863, 901, 902, 903, 904, 905, 906, 907, 908, 909 | 1.06, 1.06, 1.08, 1.07, 1.08, 1.08, 1.06, 1.07, 1.07, 1.07, 1.07, 1.07 | 1.06, 1.06, 1.08, 1.07, 1.08, 1.08, 1.06, 1.07, 1.07, 1.07, 1.07, 1.07 | 32 cores (load 28) |
| [single-public](../yardstick/workloads/single-public.json) | 861, 901, 902, 903 | 1.00, 1.00, 0.99, 0.99 | 1.00, 1.00, 0.99, 0.99 | 32 cores (load 25) |
| [single-tiff](../yardstick/workloads/single-tiff.json) | 861, 862, 863 | 0.47, 0.47, 0.47 | 0.47, 0.47, 0.47 | 32 cores (load 18) |
| [sprint](../yardstick/workloads/sprint.json) | 861, 862, 863, 901, 902, 903, 904, 905, 906 | 2.29, 2.40, 2.24, 2.87, 2.39, 2.17, 1.82, 1.92, 3.69 | 2.29, 2.40, 2.24, 2.87, 2.39, 2.17, 1.82, 1.92, 3.69 | 32 cores (load 10) |
| [swarm](../yardstick/workloads/swarm.json) | 901 | 0.99† | 1.37† | 32 cores (load 48) |
| [worst-links](../yardstick/workloads/worst-links.json) | 901, 902, 903 | 1.16, 1.17, 1.18 | 1.16, 1.17, 1.18 | 32 cores (load 25) |

### Targets

These are the targets that we set ourselves. **Bold figures miss them.** `duel-busy` has a nearer and a further one for p95.

| workload | figure | target | each run | runs that met it |
|---|---|---|---|---|
| peak | time ÷ ideal, p50 | ≤ 1.3 | **1.67**, **1.55**, **1.56**, **1.41**, **1.49**, **1.48** | 0 of 6 |
| peak | time ÷ ideal, p95 | ≤ 1.8 | **2.27**, **2.17**, **2.17**, **1.81**, **2.06**, **1.98** | 0 of 6 |
| peak | relayed bytes for each verified byte | ≤ 5.3 | **5.69**, **5.90**, **5.83**, **5.78**, **5.82**, **5.78** | 0 of 6 |
| peak | seconds to the first piece, p95 | ≤ 12 | 7.6, 6.5, 7.0, 6.6, 7.5, 6.4 | 6 of 6 |
| peak | largest client, MiB | ≤ 128 | **151**, **133**, **142**, **151**, **140**, **146** | 0 of 6 |
| peak | longest stall, seconds | ≤ 10 | **14**, **13**, **14**, **13**, **12**, **12** | 0 of 6 |
| peak | relays' processor seconds for each verified GB | ≤ 160 | **276**, **260**, **293**, **290**, **311**, **298** | 0 of 6 |
| peak-patient | time ÷ ideal, p50 | ≤ 1.1 | **1.27** | 0 of 1 |
| peak-patient | time ÷ ideal, p95 | ≤ 1.4 | **1.82** | 0 of 1 |
| peak-patient | time ÷ ideal, worst in the background | ≤ 6 | 4.21 | 1 of 1 |
| swarm | time ÷ ideal, p95 | ≤ 1.3 | **1.37**† | 0 of 1 |
| single-public | time ÷ ideal, p95 | ≤ 1.02 | 1.00, 1.00, 0.99, 0.99 | 4 of 4 |
| single-hidden | time ÷ ideal, p95 | ≤ 1.1 | 1.06, 1.06, 1.08, 1.07, 1.08, 1.08, 1.06, 1.07, 1.07, 1.07, 1.07, 1.07 | 12 of 12 |
| single-hidden | seconds to the first piece, p95 | ≤ 6 | 4.8, 5.1, 5.4, 5.2, 5.3, 5.1, 4.9, 4.9, 5.4, 5.1, 5.0, 5.1 | 12 of 12 |
| worst-links | time ÷ ideal, p95 | ≤ 1.2 | 1.16, 1.17, 1.18 | 3 of 3 |
| sprint | Mbit/s for each download, p50 | ≥ 550 | **185.2**, **176.8**, **189.2**, **147.4**, **176.9**, **195.2**, **233.0**, **220.1**, **114.8** | 0 of 9 |
| duel-busy | time ÷ ideal, p50 | ≤ 1.4 | **1.85**, **1.63**, **2.03** | 0 of 3 |
| duel-busy | time ÷ ideal, p95 | ≤ 2.15 | **2.16**, 1.87, **2.59** | 1 of 3 |
| duel-busy | time ÷ ideal, p95 | ≤ 1.8 | **2.16**, **1.87**, **2.59** | 0 of 3 |
| overload | time ÷ ideal, p50 | ≤ 1.5 | **1.98**, **1.80**, **1.96**, **1.69** | 0 of 4 |
| overload | time ÷ ideal, p95 | ≤ 2.3 | **2.93**, **2.77**, **2.85**, **2.79** | 0 of 4 |
| overload | relayed bytes for each verified byte | ≤ 7.2 | **8.97**, **8.91**, **8.89**, **8.37** | 0 of 4 |
| crowd | delay added to a quiet circuit, p99, ms | ≤ 50 | 25, 24, 27, 25 | 4 of 4 |
| crowd | total Mbit/s | ≥ 32 | 36.2, 35.9, 36.6, 36.1 | 4 of 4 |
| crowd | Jain's fairness index | ≥ 0.9 | 1.00, 1.00, 1.00, 1.00 | 4 of 4 |
| crowd | others' rate after a quarter turn lossy ÷ before | ≥ 1.1 | 1.19, 1.20, 1.17, 1.18 | 4 of 4 |
| no-udp | seconds to the first piece, p95 | ≤ 20 | 8.5, 8.8, 8.7, 8.9, 8.4, 8.6, 8.6, 8.8, 8.6, 8.5 | 10 of 10 |

On full relays, small downloads get too little priority: in a model, the slowest take [3.5 times their ideal
time](ordinary-days.md#on-fresh-seeds).

### Waits, relay traffic and memory

Each cell gives the lowest and the highest figure among the runs. In `overload`, the wait for the first piece includes the
time in a seeder's queue.

| workload | seconds to the first piece, p95 | longest stall, seconds | share of relay capacity used | relayed bytes for each verified byte | largest relay, MiB | largest client, MiB |
|---|---|---|---|---|---|---|
| duel-busy | 6.1-6.3 | 10-12 | 0.80-0.87 | 5.40-5.86 | 48-50 | 112-118 |
| no-udp | 8.4-8.9 | 4-6 | 0.34-0.36 | 5.99-6.48 | 51 | 86-88 |
| overload | 388.1-400.0 | 29-338 | 0.87-0.90 | 8.37-8.97 | 49-50 | 80-83 |
| peak | 6.4-7.6 | 12-14 | 0.83-0.89 | 5.69-5.90 | 56-61 | 133-151 |
| peak-patient | 6.6 | 13 | 0.88 | 5.87 | 58 | 139 |
| real-content | 5.7-6.0 | 11 | 0.80-0.87 | 3.30-3.46 | 48-49 | 154-163 |
| single-hidden | 4.8-5.4 | 4-6 | 0.34-0.37 | 5.93-6.57 | 44 | 85-87 |
| single-public | 4.0-4.3 | 3-4 | 0.23 | 3.85-3.87 | 44 | 84 |
| single-tiff | 3.8-3.9 | 1-2 | 0.22 | 1.75-1.77 | 44 | 128 |
| sprint | 1.9-2.1 | 1 | 0.14-0.28 | 3.56-3.63 | 44 | 96-110 |
| swarm | 5.3 | 11 | 0.69 | 5.94 | 57 | 136 |
| worst-links | 7.0-7.5 | 8 | 0.33-0.34 | 7.04-7.08 | 44 | 88-89 |

### Beside Tor

Tor 0.4.9 runs on the same emulated hosts and links, with the same arrivals and faults. It is given its best known
settings: BBR on its links, raised queue targets, and many circuits for each download.
[The yardstick's README](../yardstick/README.md#comparing-with-tor) has the commands, and lists the ways in which the
comparison favours each side. [Earlier measurements](#beside-tor-and-tribler) cover
Tor with its default settings, I2P and Tribler.

| workload | system | seeds | time ÷ ideal, p50 | time ÷ ideal, p95 | Mbit/s for each download, p50 | machine |
|---|---|---|---|---|---|---|
| duel-busy | Lanternfish | 861, 862, 863 | 1.85, 1.63, 2.03 | 2.16, 1.87, 2.59 | 1.7, 2.1, 2.1 | 32 cores (load 20) |
| duel-busy | Tor, BBR, tuned, 16 circuits | 861, 862, 863 | 2.31†, 1.19, 2.15 | 3.86†, 3.18, 3.79 | 1.4†, 2.4, 1.7 | 32 cores (load 41) |
| overload | Lanternfish | 861, 862, 863, 901 | 1.98, 1.80, 1.96, 1.69 | 2.93, 2.77, 2.85, 2.79 | 0.04, 0.04, 0.04, 0.05 | 32 cores (load 27) |
| overload | Tor, BBR, tuned, 2 circuits | 861, 863 | 2.07, 2.12 | 2.65, 2.67 | 0.04, 0.04 | 32 cores (load 27) |

### A quiet circuit in a crowd

This measures the third promise. Three relays of 50 Mbit/s carry 2,000 bulk circuits, and ten quiet circuits send one
small message a second through the same relays. In the last phase of a Lanternfish run, a quarter of the bulk
downloaders get 30% loss. The promised bound is 50 ms, provided that the relays' machines do not pause or run short of
processor time ([what such pauses do](pauses.md)).

    yardstick/judge.py crowd --seed N --command .venv/bin/lanternfish
    yardstick/peer_tor.py crowd --circuits 2000 --seed N

Tor's test has one quiet circuit, and retransmits lost messages where ours only counts them. In both, the added delay is
the 99th percentile under load minus that of the idle network.

|  | Lanternfish |
|---|---|
| delay added to a quiet circuit, p99, ms | 25, 24, 27, 25 |
| total Mbit/s | 36.2, 35.9, 36.6, 36.1 |
| Jain's fairness index | 1.00, 1.00, 1.00, 1.00 |
| others' rate after a quarter turn lossy ÷ before | 1.19, 1.20, 1.17, 1.18 |
| largest relay, MiB | 61, 63, 63, 63 |
| machine | 32 cores (load 21) |

### A home line that is shared, or that changes

One download of 100 MB, on seeds 861 and 862, whose bottleneck is the reader's downlink or the seeder's uplink of
10 Mbit/s. [`yardstick/lines.py`](../yardstick/lines.py) describes the scenes. A run is scored on what it has verified
after at most 200 s. Bold figures miss the target.

| on the line | target, time ÷ ideal | reader's line | seeder's line | the other traffic |
|---|---|---|---|---|
| a video of 5 Mbit/s, on 25 Mbit/s | 1.15 | 1.12, 1.12 | | keeps 5.0 Mbit/s |
| bursts of TCP that average 2.5 Mbit/s | 1.25 | | 1.17, **1.30** | keeps 2.4-2.5 Mbit/s |
| bulk CUBIC, against half of the line | 1.4 | 0.91, 0.93 | 1.08, 0.78 | gets 3.3-4.9 Mbit/s |
| bulk BBR, against half of the line | 1.4 | 1.01, 0.91 | 0.79, 0.90 | gets 3.5-4.9 Mbit/s |
| paths become 60 ms longer | 1.15 | 1.06, 1.05 | 1.06, 1.08 | |
| the rate swings tenfold every 3 s | 1.5 | **3.62**, **3.41** | **1.55**, 1.42 | |
| a call, behind a buffer of 20 ms | | 1.10, 1.07 | 1.15 (one run) | loses 0.6-1.8% |

### Without UDP

Seeds 901-905 of `no-udp`, beside the same seeds of `single-hidden`. The last column has the file cut to 8 MB, and runs
`python -m lab.experiments.stream_variants cubic` as the judge's command.

| | target | guards with BBR | guards with only CUBIC |
|---|---|---|---|
| Mbit/s, where UDP gives 13.4-13.6 | 80% of UDP's | 13.3-13.5 | **0.56-0.65** |
| seconds to the first piece | 20 | 8.5-8.8 | 8.5-10.9 |
| relayed bytes for each verified byte, where UDP costs 6.3-6.6 | 10% more | 6.3-6.5 | **11.1-12.1** |

### Viewing

Three trials of `python -m lab.benchmarks.viewing`, in Chromium on the playground's network. The target for traffic is
1.5 times what is viewed, plus 1 MB and a modest read-ahead. The first page of the PDF should take at most 10 s.

| | seconds | traffic both ways, MB |
|---|---|---|
| a photograph of 0.7 MB | 2.6-3.4 | 1.2-1.3 |
| a photograph of 13.6 MB | 10.2-13.0 | 17.1-17.2 |
| downloading that afterwards | 2.3-3.3 | 0.3-0.4 |
| page one of a linearised PDF of 94 MB | 2.0-3.6 | 1.0 |
| playing ten seconds of sound, which are 1.8 MB | 11.5-12.3 | 6.2-6.6, with the read-ahead |

### Packing

Each figure is the mean of the runs with packing, divided by that of runs with `LANTERNFISH_PACKING=off` on the same seeds.
[`yardstick/corpus.py`](../yardstick/corpus.py) assembles the real files.

| workload | pairs | figure | target | packed ÷ unpacked |
|---|---|---|---|---|
| real-content | 3 | relayed bytes; mean seconds | 0.72 | 0.64; 0.64 |
| single-tiff | 3 | seconds | 0.5 | 0.47 |
| peak, of random bytes | 2 | mean seconds; the seeders' processor time | 1.02 | 1.00; 1.02 |
| sprint, of random bytes | 9 | seconds; the seeder's processor time | 1.02 | **1.06**; **1.09** |

The times of single pairs of `sprint` range from 0.80 to 1.52, so this machine cannot resolve 2%.

`python -m lab.benchmarks.packing FOLDER` gave these gains for files from Debian's packages, on which no filter was chosen.
Packing a piece of them takes 2-8 ms, and unpacking at most 4.

| JSON | SQLite | text | DICOM | TrueType | a grid of floats | SoundFont | NetCDF-4 | bzip2 |
|---|---|---|---|---|---|---|---|---|
| 8.35 | 5.33 | 3.07 | 2.40 | 1.85 | 1.55 | 1.24 | 1.07 | 1.04 |

### What a relay and a seeder cost

Three runs of [`lab.benchmarks.relay_cost`](../lab/benchmarks/relay_cost/__main__.py), with one relay on one
core of an AMD EPYC virtual machine.

| load | microseconds a cell | the same, uncompiled | Mbit/s | target, Mbit/s |
|---|---|---|---|---|
| saturated, 4 neighbours | 6.7-6.9 | 14-16 | **1,460-1,495** | 2,000 |
| saturated, 200 neighbours | 11-13 | 24-25 | **785-930** | 1,000 |
| a home relay, 120 neighbours | 44-50 | 64-75 | 20 | |

With four downloads at about 165 Mbit/s in all, a relay spends **15-16 processor seconds on a GB**, and Tor's middle relay
23-25 (`yardstick/peer_tor.py cpu`). The target is half of Tor's.

One public seeder delivers **190-250 Mbit/s** to six readers, in three runs of the judge on
[`fan-out.json`](../lab/benchmarks/fan-out.json). The target is 800.

### A large archive

Each row has three runs, unless it says otherwise. The commands are modules of [lab/benchmarks](../lab/benchmarks/README.md). After a restart, four
cold readers start at once, and follow the catalogue unless the links are bare.

| step | command | target | measured |
|---|---|---|---|
| publish 5,000 small collections | `large_archive 5000` | 40 s | **47-53 s**, and 64 s in three runs on a busier machine |
| correct one title among them | `large_archive 5000 --correct` | 2 s | **12.5-13.4 s** |
| publish 10,000 | `large_archive 10000` | | 107-108 s |
| get one of 10,000 after a restart; the archive's traffic until then | the same | 15 s; 10 MB | 8.4-9.7 s; 2.3-2.7 MB |
| mirror 500 collections | `large_archive 500 --mirror` | 20 s; 12 MB | **29-34 s**; 7.8-8.7 MB |
| get one of 500 after a restart, with its mirror just killed | the same | 15 s | 5.9-14.9 s |
| get one of 3,000 bare links after a restart (one run, on [a later build and a busy machine](bugs/three_thousand_links_never_start.md)) | `large_archive 3000 --bare` | 60 s | 30 s, after 805 s for the first sharing |
| get one of 500 bare links after a restart (one run) | `large_archive 500 --bare` | | 16 s, after 133 s for the first sharing |
| share four files of 500 MB, [on a busy machine](large-holdings.md#measurements) | `holdings hashing --scale 0.25` | 4 GB/s | **2.1-3.5 s** |
| refuse a million files (one run) | `large_collection 1000000 1` | at once | 5 s, and 251 MiB |
| share 100,000 unchanged files again (five runs) | `large_collection 100000 1000` | 2 s | **4.9-6.5 s**, after 27-39 s the first time |
| Python's `open` among them, after the first | the same | 0.1 s | 0.01-0.08 s, and 0.7-1.2 s until a byte is read |
| fetch a header of 626 bytes, inserted into 201 MB (simulated) | `editions --header --gigabytes 0.201 --files 1` | 1% | 0.6%, both ways |
