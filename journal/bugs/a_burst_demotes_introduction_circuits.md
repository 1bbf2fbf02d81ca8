# A stranger's burst demotes a seeder's introduction circuits

**Found by.** A developer, by reading [the rule that demotes them](slowed_downloads_pass_for_quiet_circuits.md).

**How it showed.** In the simulator, somebody with a link sent five introductions a second for ten seconds. Ten minutes later, all nine
hops of the seeder's three introduction circuits still ranked them with slowed downloads. That matters only while a circuit sends more than
its fair share of a full relay. The table gives the longest added delay at 5 Mbit/s, beside 300 busy circuits. Circuits that were not
demoted gained nothing, except for a second in the last case.

| slowed downloads | only pings, 0.2 cells a second | 0.5 a second | 1 a second |
|---|---|---|---|
| 300 | none | none | 9 s |
| 1,200 | none | 15 s | 9 s |
| 2,400 | none | 18 s | 9 s |

**Cause.** A relay ranks a circuit by what it has sent, and cannot see who caused the cells. An honest crowd has the same effect.

**Fix.** [A circuit's noise](../queue.md#one-rule-least-noise-first) fades, so any burst is forgotten in about a minute. A stranger who goes on
sending still makes the circuit a busy one for that long, and it then has its fair share.

**Test.** `tests/link/test_demoted_circuits.py`. The minute after a burst is open, and `test_an_introduction_circuit_is_not_delayed_soon_after_a_burst` is its strict expected failure.

**Cost.** None.

**Failed attempts.** A relay was made to forgive a circuit after twelve cells that were over four seconds apart. That restored only
circuits that were not delayed anyway, and the test still failed. Forgiving faster ones is what had let slowed downloads go first.

Introduction points were limited to 0.9 cells a second instead of four, so that nobody could demote the circuit. At four, 40 users opened 1,000
connections within 40 s. At 0.9, the same simulation was stopped unfinished, when the two had taken nine minutes of processor time. The likely cause is that the honest crowd
had to bid for its introductions.

Replacing the circuit three seconds after each burst was tried at one relay of 5 Mbit/s, with 300 busy circuits
(`python -m lab.experiments.replaced_introduction_circuit`, one run each). The table gives the longest added delay.

| slowed downloads | a burst every | the circuit is kept | it is replaced | a new circuit's fair rate, in cells a second |
|---|---|---|---|---|
| 300 | 60 s | 10.9 s | none | 0.62 |
| 300 | 10 s | 10.0 s | 14.3 s | 0.50 |
| 1,200 | 60 s | 17.9 s | 5.3 s | 0.25 |
| 1,200 | 10 s | 9.4 s | 32.3 s | 0.25 |

It helps against a single burst, but two cells a second then do more harm than before, because a new circuit has earned no credit. A relay also refuses new circuits below
a fair rate of 0.5, so the worst relays would not admit the replacement. It was not built into the seeder.
