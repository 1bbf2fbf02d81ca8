# Provoked crowds on real processes

Does a quiet circuit gain at most 50 ms (p99) beside 2,000 busy ones, when the crowd is also starting, lossy, vanishing or lied
about? Each run is

    python -m lab.benchmarks.pauses --seed N --scene SCENE

on ten cores of a virtual machine with 32, three runs at a time, at a load of at most 17. No run had a violation. The figures
are milliseconds: the delay added in each phase, and then the busy circuits' gaps, whose 99th percentile is bounded by 3,000.
Misses are bold. The link layer changed between caa98c39 and dc9b1fd3.

| commit | scene | seed | starting | settling | loaded | impaired | gaps, p99 | longest gap |
|---|---|---|---|---|---|---|---|---|
| ed1ce007 | `plain` | 1 | 27 | 22 | 24 | 22 | 1,396 | 4,399 |
| ed1ce007 | `plain` | 2 | 29 | 28 | 28 | 26 | 1,171 | 3,958 |
| ed1ce007 | `plain` | 3 | 30 | 32 | 24 | 23 | 1,163 | 4,018 |
| ed1ce007 | `plain` | 4 | 30 | 26 | 22 | 22 | 1,194 | 3,582 |
| caa98c39 | `plain` | 5 | 50 | 24 | 21 | 28 | 1,232 | 4,614 |
| caa98c39 | `plain` | 6 | 28 | 22 | 21 | 21 | 1,288 | 4,194 |
| caa98c39 | `plain` | 7 | 32 | 19 | 24 | 22 | 1,238 | 4,646 |
| caa98c39 | `plain` | 8 | 31 | 23 | 20 | 20 | 1,275 | 5,199 |
| ed1ce007 | `lossy` | 1 | 32 | 26 | 23 | 25 | 1,278 | 4,388 |
| caa98c39 | `lossy` | 5 | 42 | 29 | 22 | 28 | 1,245 | 4,567 |
| ed1ce007 | `liar` | 1 | 32 | 22 | 20 | 26 | 1,220 | 4,135 |
| caa98c39 | `liar` | 5 | 42 | 24 | 20 | 26 | 1,166 | 3,335 |
| ed1ce007 | `vanishing` | 2 | 38 | 28 | 22 | 25 | 1,219 | 5,235 |
| caa98c39 | `vanishing` | 6 | 31 | 22 | 23 | 26 | 1,206 | 4,479 |
| ed1ce007 | `sudden` | 3 | 35 | 23 | 22 | 25 | 1,550 | 5,198 |
| caa98c39 | `sudden` | 7 | **82** | 24 | 24 | 21 | 1,228 | 3,679 |
| ed1ce007 | `symmetric` | 2 | **270** | 36 | 29 | 24 | **3,158** | 7,899 |
| caa98c39 | `symmetric` | 6 | **312** | 32 | 25 | 26 | 2,751 | 9,456 |
| dc9b1fd3 | `plain` | 1 | 34 | 27 | 20 | 22 | 1,490 | 5,283 |
| dc9b1fd3 | `plain` | 2 | 30 | 22 | 21 | 24 | 1,138 | 4,602 |
| dc9b1fd3 | `plain` | 3 | 27 | 23 | 25 | 23 | 1,155 | 4,806 |
| dc9b1fd3 | `plain` | 4 | 30 | 23 | 23 | 27 | 1,257 | 4,259 |
| dc9b1fd3 | `plain`†† | 5 | **217** | **444** | **53** | 21 | 1,897 | 5,597 |
| dc9b1fd3 | `plain`† | 6 | **58** | **64** | 27 | 24 | 1,392 | 4,813 |
| dc9b1fd3 | `plain`† | 7 | **77** | 26 | 21 | 22 | 1,587 | 5,171 |
| dc9b1fd3 | `plain` | 8 | 48 | 24 | 23 | 26 | 1,186 | 4,491 |
| dc9b1fd3 | `plain` | 9 | **63** | 28 | 26 | 26 | 1,255 | 4,288 |
| dc9b1fd3 | `plain` | 10 | 34 | 22 | 26 | 25 | 1,398 | 4,684 |
| dc9b1fd3 | `lossy` | 1 | 39 | 27 | 24 | 24 | 1,483 | 4,224 |
| dc9b1fd3 | `lossy`† | 6 | **57** | 30 | 29 | 23 | 1,297 | 4,732 |
| dc9b1fd3 | `liar`†† | 6 | **150** | **244** | 33 | 23 | 2,068 | 6,618 |
| dc9b1fd3 | `liar` | 11 | 30 | 24 | 22 | 27 | 1,161 | 4,567 |
| dc9b1fd3 | `vanishing` | 8 | 40 | 23 | 22 | 21 | 1,234 | 4,010 |
| dc9b1fd3 | `sudden`†† | 5 | **333** | **234** | 23 | 19 | 2,677 | 9,340 |
| dc9b1fd3 | `sudden` | 10 | 43 | 26 | 21 | 25 | 1,212 | 5,459 |
| dc9b1fd3 | `symmetric` | 3 | **278** | 33 | 24 | 22 | 2,771 | 9,618 |

† The machine's processors waited 150 s in all for its host during these runs, and †† 797 s. During the others it was 4 to 55 s.

**Once the crowd was running, the bound on delay held in all 30 unmarked runs.** The misses are of three kinds:

- **Symmetric lines** missed while the crowd started, every time. That is [an open bug](bugs/bursts_fill_a_relays_downlink.md),
  and so are [their long gaps](bugs/long_gaps_on_symmetric_lines.md).
- **The six marked runs** all missed. Idle processes recorded up to 2,063 pauses in one phase, of up to 182 ms. Subtracting the
  longest pause that each echo may have met clears only `plain` 7 and `lossy` 6, so the other four are not excused.
- **Two more missed while the crowd started.** In `plain` 9 a relay's loop spent 62 ms on one batch of datagrams. [A burst
  of handshakes](bugs/a_burst_of_handshakes_stalls_a_relay.md) does that in the simulator, and has since been spread out. In
  `sudden` 7 a relay was descheduled for 49 ms, as forty Pythons started on its ten cores. These runs have not been repeated.

## With the final scheduler

The scheduler last changed at c212257d. These runs were made as above, on an otherwise idle machine whose processors waited 2 to 60 s for its
host. None had a violation. The gaps are those of the worst phase.

| commit | scene | seed | starting | settling | loaded | impaired | gaps, p99 | longest gap |
|---|---|---|---|---|---|---|---|---|
| b4449f90 | `plain` | 31 | 41 | 31 | 28 | 26 | 1,163 | 4,123 |
| b4449f90 | `plain` | 32 | 48 | 26 | 24 | 27 | 1,168 | 4,447 |
| b4449f90 | `plain` | 33 | 36 | 25 | 24 | 25 | 1,184 | 3,961 |
| b4449f90 | `plain` | 34 | 33 | 40 | 25 | 29 | 1,161 | 4,305 |
| b4449f90 | `plain` | 35 | 32 | 40 | 27 | 25 | 1,218 | 4,034 |
| b4449f90 | `lossy` | 31 | 46 | 33 | 28 | 29 | 1,252 | 4,038 |
| b4449f90 | `liar` | 32 | **53** | 23 | 22 | 24 | 1,357 | 5,330 |
| b4449f90 | `vanishing` | 33 | 36 | 26 | 24 | 25 | 1,207 | 4,443 |
| b4449f90 | `sudden` | 34 | **62** | 24 | 24 | 26 | 1,216 | 3,444 |
| babf283f | `plain` | 31 | 32 | 23 | 26 | 26 | 1,161 | 4,131 |
| babf283f | `plain` | 32 | 29 | 22 | 21 | 23 | 1,267 | 4,528 |
| babf283f | `plain` | 33 | 27 | 21 | 23 | 22 | 1,174 | 4,241 |
| babf283f | `plain` | 34 | 30 | 26 | 24 | 26 | 1,190 | 4,246 |
| babf283f | `plain` | 35 | 39 | 36 | 28 | 24 | 1,183 | 4,156 |
| babf283f | `lossy` | 31 | 35 | 28 | 24 | 23 | 1,166 | 3,804 |
| babf283f | `liar` | 32 | 32 | 24 | 24 | 22 | 1,163 | 4,445 |
| babf283f | `sudden` | 34 | 45 | 27 | 21 | 23 | 1,344 | 3,530 |
| babf283f | `symmetric` | 33 | **165** | 38 | 22 | 21 | 2,658 | 7,274 |

**All ten plain runs met the bound in every phase, and every run met it once its crowd had started.** Three missed it while the crowd
started, and no pause excuses them. That is [the same open bug](bugs/bursts_fill_a_relays_downlink.md) on the symmetric line. The causes of the two
smaller misses were not traced, and the liar had not yet begun.

One earlier run of `plain`, with seed 21 at 89b0d1f8, had only
four cores, at a load of up to 110 on the machine. Those cores were over 90% busy once the crowd ran, and idle processes recorded
up to 1,062 pauses in a phase, of up to 124 ms. It had no violation and no cut, and its gaps were 2,689 ms (p99). But it missed the bound
on delay in every phase, with **746**, **494**, **568** and **357** ms, and its pauses do not excuse that. The run needs its ten cores.
