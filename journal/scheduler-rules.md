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
