# The first seconds of a crowd fill a symmetric line

**Found by.** A developer, who traced the 15 seconds that the test of an arriving crowd leaves out.

**How it showed.** In the simulator, when a crowd began to fetch from eight fast seeders through idle relays, their downlinks held a queue for one or
two seconds. It did not come back while the load lasted. Lines of 5 Mbit/s up and 10 or 20 down added at most 17 ms.
On real processes at 50 Mbit/s each way, `yardstick/symmetric.py arriving` added 92 to 365 ms, where release 0.2.0 added 505 to 543.

**Cause.** Each seeder's link starts at a tenth of the relay's rate, and several start together. A relay limits other relays, and holds users below
their starting rate, only once it has seen its downlink full.

**Fix.** A relay [measures its downlink with trains](../measuring-the-downlink.md), and limits its neighbours before a narrow line is full. In the simulator that leaves 11 to 17 ms at
50/50, and 4 to 40 at 5/5, except for 76 on one seed of eight. Dozens of users who start in the same second still fill a guard's line of 10 Mbit/s with CREATE cells.

**Test.** `test_the_first_seconds_of_a_crowd_on_symmetric_lines` in `tests/promises/test_provoked_crowds.py`.

**Cost.** A lone download through symmetric relays takes 2 to 6% longer, since they keep their headroom from the start.

**Failed attempts.** The table has the added milliseconds (p99 of the first 15 s, on four to seven seeds), and the seconds that a lone download of 10 MB takes
through relays of 5 Mbit/s whose downlinks are ample. A line is unproven until it has delivered 1.5 times the uplink's rate.

| rule | 5/5 | 10/10 | 20/20 | 50/50 | lone download |
|---|---|---|---|---|---|
| as it is | 92 to 591 | 205 to 284 | 90 to 381 | 93 to 163 | 25 |
| links start at 48 cells a second, not 80 | 119 to 423 | | | | |
| at 24 | 101 to 306 | | | | |
| an unproven line is tight from 30% of load (`lab/experiments/unproven_downlinks.patch`) | 22 to 233 | 20 to 39 | 11 to 106 | 8 to 15, in an earlier form | **38** |
| from 15% | 15 to 203 | 14 to 28 | 15 to 101 | | |
| from 30%, with headroom that fades in 8 s | 78 to 415 | 67 to 247 | 81 to 255 | 66 to 178 | 32 |
| that fades in 16 s | 44 to 506 | 36 to 97 | 32 to 181 | 16 to 80 | 31 |
| with 12% of headroom | 84 to 412 | 56 to 145 | 28 to 265 | 7 to 26 | 31 |
| with none | 51 to 433 | 58 to 211 | 89 to 333 | 23 to 93 | 28 |

No rule keeps the bound on every line, and each slows ample lines for as long as they are busy: a relay whose neighbour is no faster than itself
never sees the proof. A relay could instead remember for hours that its line was full. That was not tried, because a peer could then test
which candidate its download had filled.
