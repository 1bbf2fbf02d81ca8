# A reader who has only port 443 may have no guard there

**Found by.** The developer of [TCP for readers](../readers-without-udp.md), by calculation.

**How it showed.** If a ninth of the guards listen there, half of such readers wait until their guards are replaced. They are
told why.

**Cause.** Guards are drawn without regard to TCP, and nobody tests a relay's TCP port.

**Fix.** Open.

**Test.** An expected failure in `tests/directory/test_tcp_fallback.py`.

**Cost.** None.

**Failed attempts.** Three ways of drawing guards from the relays that listen on 443 were run with the real sampler, for 1,000 users
(`python -m lab.experiments.guards_on_https_port`). The attacker has 5% of the relays, and all of them listen there. Each cell gives the
share of users who are shut out, who have a hostile guard among their six, and whom a block leads to a hostile guard.

| relays on 443 | today | two of six | one of six | one, if none was drawn |
|---|---|---|---|---|
| only the attacker's | 74, 26, 26% | 0, 100, 100% | 0, 100, 100% | 0, 100, 100% |
| a ninth | 50, 26, 22% | 0, 74, 43% | 0, 56, 43% | 0, 47, 43% |
| a third | 8, 26, 14% | 0, 41, 14% | 0, 33, 15% | 0, 27, 15% |

Each ends the bug, and each lets a provider steer readers to whoever listens on 443. In a young network that can be the attacker alone.
Drawing only once a third of the relays listen there would be nearly harmless, but helps only the 8%, and still needs the authorities to
test TCP, and a flag in the list. None was kept, because hiding the reader outranks reaching it.
