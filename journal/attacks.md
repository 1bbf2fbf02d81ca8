# The record of attacks

These are the experiments behind [the threat model](../docs/threat-model.md), which has the conclusions. They ran in the
simulator, on links with round trips of 80-300 ms and 1-5% loss. Tests are named by their path under `tests/`.

## Any one relay

`lab/rigs/one_relay.py` checks this by making every relay log what it decrypts. An auditor follows each circuit through
those logs, and searches the plaintext of every layer for users' addresses. All users both download and seed. Every two
seconds, a relay dies, loses its disk or destroys circuits, or a user changes address.

    python -m lab.rigs.one_relay 1 40
    python -m lab.rigs.one_relay 1 2 --without-sides

| | transfers | circuits | connections | a relay was next to both ends of a connection | or of a lookup, announcement or introduction | addresses found in plaintexts |
|---|---|---|---|---|---|---|
| as built | 10,000 | 261,653 | 16,213 | 0 | 0 | none, in 17 GB |
| without the rule on sides | 500 | 12,464 | 801 | 56 | 704 | none |

`attackers/test_one_relay.py` runs a smaller version. It also shows that the audit fails without the rule on sides, or
when a user does send its address.

## Side channels, with and without their defences

    python -m tests.attackers.side_channels NAME --relays 3000 --seeds 20 --seconds S [--downloader] [--without-fix]

In these experiments, the attacker is given the true round trips and loss rates between all relays, and names its three
best guesses among about 680 candidates. The table counts the runs in which one guess was a true guard, as built at commit
b9bbc16, and without the fix at 82730cb. Random guessing succeeds in one run of 75.

"Without the fix" means that a seeder uses eight middles instead of lanes, that a downloader's lookups are not padded,
and that any defence specific to the attack is off. For `stray_answers`, it means lanes with the earlier rate limit on
answers. Against the actual design of c5145e2, which chose middles slightly differently, `lost_handshakes` succeeded in
8 runs of 10.

| attack | method | victim | S | **as built** | without the fix |
|---|---|---|---|---|---|
| `round_trips` | matches the victim's round trips with those between relays | seeder | 200 | **1 of 20** | 20 of 20 |
| `long_links` | the same, where three links in ten are longer than any padding | seeder | 200 | **0 of 20** | 14 of 20 |
| `lost_handshakes` | floods the middles until guards repeat their HELLOs, which defeats padding | seeder | 600 | **0 of 20** | 5 of 20 |
| `loss_rates` | matches the loss on the victim's circuits with that between relays | seeder | 200 | **0 of 20** | 20 of 20 |
| `stray_cells` | times a guard's answer to a cell for a circuit that the guard has forgotten | seeder | 200 | **1 of 20** | 18 of 20 |
| `stray_answers` | detects which link has used up its share of a middle's rate limit on such answers | seeder | 400 | **0 of 20** | 16 of 20 |
| `warm_links` | detects by timing which guards already have links to the middles | seeder | 450 | **0 of 20** | 20 of 20 |
| `ring_round_trips` | varies a collection until the attacker's relay is a replica, and times the lookups | downloader | 180 | **0 of 20** | 20 of 20 |

The last column for `warm_links` is from commit 7290eac. Its attacker had earlier opened only a fifth of its links in time, and
had then succeeded in 1 run of 20 as built, and in 14 without the fix.

`attackers/test_side_channels.py` runs each attack with and without its fix. It also runs `round_trips` and `warm_links`
against a downloader, and three attacks that [earlier fixes](side-channels.md) prevent: `load_reports`,
`rations` and `slow_handshakes`.

## Attacks found in reviews

Three reviews of the lane design each found new ways to identify a guard without
flooding any candidate. A fourth review would probably find more. The first review found `stray_answers` and
`anchor_round_trips`, the second found the next five attacks below, and the third found the last two. Each was run
against production code with 3,000 relays. [The entry on lanes](lanes.md#what-reviewers-achieved) explains them.

| the attacker | result | status |
|---|---|---|
| fills a middle's circuit table, and sees through which candidate its own circuits are refused | a seeder's guard in two minutes, in 7 runs of 7 | fixed |
| times when a guard's idle link to a middle closes | a downloader's guard in seven minutes (5 of 5), and a seeder's in 33 (4 of 4) | fixed |
| watches a middle's rate limit on answers to stray cells | a lane's round trip without its secret delay (5 of 5) | fixed |
| knocks a few stable relays off one list, in a network with few stable relays | most of every seeder's guards and middles are chosen again (7 of 7) | fixed |
| is a guard, and times the ring relays behind the middle | in half an hour, its user's collection is among the best three guesses of 2,000 listed ones: for 10 of 15 seeders' guards, and 4 of 15 downloaders' guards | **open**, and [we know of no remedy](../docs/threat-model.md#a-guard-that-has-the-link) |
| seeds, runs no relay, and times a downloader whose middles are behind NAT (`anchor_round_trips`) | a downloader's guard in ten minutes, in 9 runs of 10 | [the reader pads those circuits](../docs/threat-model.md#a-relay-behind-nat) |
| fills a middle's link table, and times which candidate's link survived | a seeder's guard in eleven minutes, in 9 runs of 9 | fixed, within [limits](../docs/threat-model.md#other-remaining-leaks) |
| watches a middle's rate limit on retransmitted CREATEs | a lane's round trip without its secret delay (6 of 6) | fixed |

## Successive middles

The table
shows, in a model, the share of runs in which the guard is among the attacker's best three guesses:

    python -m tests.attackers.side_channels.successive_middles

| the attacker measures | through 1 middle | 2 | 3 | 5 | 10 |
|---|---|---|---|---|---|
| round trips, if lanes had no secret delay | 1% | 70% | 100% | 100% | 100% |
| round trips | 1% | 1% | 2% | 7% | 44% |
| round trips and loss | 1% | 8% | 47% | 96% | 100% |

## Flooding the guards

Among 3,000 relays, `choke` identified a guard in 3 runs of 3, and all three guards in two of those runs.
Among 120 relays, `spare_handshakes` identified one in 2 runs of 3. Random guessing succeeds there in one run of three,
so that sample shows little. Before lanes, the result was 4 of 5. Both attacks use the command above.

## Spare guards

These shares are for the first row of [the table on becoming a guard](../docs/threat-model.md#becoming-a-guard). Each is
for 1,200 seeders, except the last, which is for 400:

    python -m tests.attackers.becoming_a_guard --seeders 1200 --churns 0 --attack floods|blocks [--without-spares]

| the attacker's relay becomes a guard within 30 days, if it also | without spares | as built |
|---|---|---|
| floods every middle | 7.9% ± 0.8 | 7.2% ± 0.7 |
| is the seeder's provider, and blocks every relay but its own | 7.9% ± 0.8 | **12.7% ± 1.7** |

The first row's difference is noise. By calculation, two more draws add about one and a half points.

## Becoming a guard

[The threat model's table](../docs/threat-model.md#becoming-a-guard) is from commit 1072316.

## Replayed CREATEs

With this defence, the attacker ranked the right collection among 200 at a median of 113 for a seeder and 94 for a
downloader, where chance gives 100 (20 runs each, at commit 82730cb). Without it, the right collection came first in all
20 runs for both.

    python -m tests.attackers.side_channels.replayed_create 20 3000

## Relays behind NAT

The table is for 3,000 reachable relays with 30% more capacity behind
NAT, at commit 1a6a541:

    python -m lab.experiments.outbound_exposure --readers 500 [--hidden 0 | --hidden 0.01]

| a hostile middle of 20 to 50 Mbit/s | circuits that it carries, of a million | downloaders whose guard it has seen, after 200 circuits each |
|---|---|---|
| ordinary, in a network without outbound-only relays | 298 | 5.8% |
| outbound-only | 1,152 | 9.9% |
| ordinary, in the same network | 28 | 0.6% |
| outbound-only, where such relays add only 1% of capacity | 1,748 | 10.9% |

## Floods against a relay

Ten real addresses use half of the downlink of a relay (10 Mbit/s up, 40 down) that every
circuit crosses.

    python -m tests.attackers.flooded_relay SEED

| flood of | share of its rate that a running download keeps (seeds 1, 2, 3) | time for a new download of 300 KB |
|---|---|---|
| announcements | 88%, 72%, 88% | 5-6 s |
| lookups | 86%, 84%, 90% | 5-6 s |
| polls of a full topic | 98%, 90%, 100% | 5-6 s |
| introductions | 76%, 70%, 77% | 5-6 s |
| repeated circuit requests | 62%, 70%, 79% | 5-6 s |

These shares are relative to the same period of a run without the flood. The command and the test now use the period
before the flood instead, if that was faster. For seed 1, this stricter comparison gave 65%, 65%, 77%, 58% and 54%.

## Floods against a collection

In these runs, the attacker has the link, ten addresses and ten cores. The seeder and a new downloader have one core
each. The time runs from the downloader's cold start until it has saved 300 KB. "Early" means that the attacker held
every slot before the seeder arrived. "Siege" means that the downloader arrives minutes after that, when the seeder has
stopped bidding. Hashing is modelled at 11,500 attempts a second, which we measured on one core.

    python -m lab.rigs.floods 5

| attack | median of five seeds | worst |
|---|---|---|
| none | 6 s | 6 s |
| fake announcements, after the seeder arrived | 9 s | 15 s |
| early, by fake seeders that never answer | 36 s | 37 s |
| early, by fake seeders that answer but send nothing | 25 s | 27 s |
| early, and one replica of four is the attacker's | 29 s | 34 s |
| early, and lookups make the topic hot | 35 s | 37 s |
| siege, by fake seeders that never answer | 36 s | 37 s |
| siege, by fake seeders that answer but send nothing | 27 s | 29 s |
| siege, and one replica is the attacker's | 40 s | 41 s |
| siege, and lookups make the topic hot | 19 s | 19 s |
| siege, after reserving 60 more slots for fakes (two seeds) | 48 s | 48 s |
| 20 new fake seeders a second, with low bids, imitating an honest crowd | 47 s | 56 s |
| introductions, 48 a second at each introduction circuit, with high bids | 7 s | 8 s |
| introductions, 120 a second at each | 7 s | 8 s |
| lookups, 50 a second at each replica | 6 s | 6 s |
| one replica returns no seeders | 6 s | 6 s |
| one replica invents seeders without end | 8 s | 8 s |

That table predates the current stall recovery, which starts more slowly. A siege by fake seeders that answer now takes
30-56 s, over sixteen seeds.

## What each defence costs a download

The table shows download time divided by ideal time in `storm.json`, simulated at a tenth of its speeds and sizes, with
one defence removed at a time. These runs predate lanes, [whose cost is in the journal](lanes.md#cost).

    python -m lab.benchmarks.defences yardstick/workloads/storm.json --seeds 1 2

| | p50, seeds 1 and 2 | p95 |
|---|---|---|
| as built | 0.76, 0.80 | 0.83, 0.86 |
| without sides | 0.79, 0.83 | 0.84, 0.90 |
| without long-lived guards | 0.74, 0.77 | 0.81, 0.83 |
| without the shared handshake budget | 0.76, 0.80 | 0.83, 0.86 |

Long-lived guards cost 2-3% at the 95th percentile. Two seeds show no cost for the other defences. The restrictions on
paths cost more where relays are scarcer than in this workload.
