# Switching off each of the scheduler's rules

**The problem.** The fair queue, the priority rule and the grants gained their rules one failed scene at a time, and later rules may have made earlier ones useless.
[`scheduler_rules`](../lab/experiments/scheduler_rules.py) switches each off under any tests.

## Rules that a quick test needs

| rule | what fails without it, in `tests/link` |
|---|---|
| `credit`, `head-start` | A user's acknowledgements wait for its own seeding |
| `debt` | Circuits that look quiet take more than half of the uplink |
| `bunched` | An idle circuit's whole burst ranks first |
| `new-circuit` | One user's many circuits go ahead of another user's |
| `demotion`, `opening-cells` | A circuit ranks wrongly after its opening |
| `first-rank-lead`, `oldest-first`, `further-turn` | Downloads that a crowd has slowed delay a quiet circuit |
| `ungranted-gain` | A user stays slow if no grant comes |
| `opening-headroom` | A full downlink keeps too little room while circuits open |
| `backlogged-rate` | A crowded uplink does not refuse new circuits (`tests/relay`) |
| `create-cost` | CREATE cells are lost in a burst (`tests/relay`) |

`varied-waits`, `persistent` and `other-datagrams` have their figures in [Grants](grants.md), and `rise` and `probing-room` in [Measuring the downlink](measuring-the-downlink.md). No quick test of links needs them.

## Rules that no test needs

We ran two simulated crowds of forty downloaders on seeds 1 to 3. Each entry is the milliseconds added to a quiet circuit at the 99th percentile, and the mean of the cells that arrived for each hundred that seeders sent.

| without | at once, 10/20, 25 s | arriving, 5/5, 35 s |
|---|---|---|
| nothing | 16, 20, 20; 49 | 37, 26, 29; 47 |
| `useful-uplinks` | **47**, 23, 17; 49 | the same as with it |
| `fair-part` | 17, 19, 15; 50 | 27, 35, 35; 50 |
| `unpaced` | 18, 18, 15; 51 | 24, 36, 42; 47 |
| `paced-creates` | 16, 17, 20; 49 | the same as with it |
| `newest` | 14, 18, 20; 51 | 41, 30, 32; 46 |
| `stale` | 21, 20, 17; **56** | 37, 36, 34; **51** |

`unpaced`, `paced-creates` and `newest` were also off together for all the provoked crowds and the rendezvous floods, which passed. So did one user's bursts without `burst`.

**We deleted none.** `unpaced`, `paced-creates`, `newest`, `fair-part` and `burst` showed no gain, and should go next. But each acts in a crowd's first seconds, where real processes have
little margin and the simulator has plenty, so each deletion needs ten runs of `symmetric.py` first. `fair-part` also needs a scene in which a user joins others who have used up the grants.

**Dropping stale cells may do harm.** Without it, a starting crowd's seeders sent 6 to 8% less, and as much or more arrived. On real processes, relays in half of `evening` dropped 0.8% of their cells as stale,
and another 0.6% because their circuit had closed. The rule bounds a closed circuit's memory, so we tried a longer limit, on the cost budget's networks and seeds 7426 to 7429. These are the means.

| cells are stale after | `full`: relayed bytes | Mbit/s | `overload`: relayed bytes | Mbit/s |
|---|---|---|---|---|
| 1.5 s | 5.05 | 1.46 | 7.93 | 0.048 |
| 4 s | 5.04 | 1.46 | 8.00 | 0.047 |

**That guess was wrong.** Whole downloads gain nothing, and under overload all four seeds cost a little more. The limit stays.

The five rules without a gain also stay. Real crowds kept their 50 ms in only six runs of ten with all of them, on a host that withheld processor time, so no run there could have shown that a deletion was harmless.
