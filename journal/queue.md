# The order of cells on an uplink

**The problem.** At 2,000 circuits a 50 Mbit/s relay needs 0.45 s to give each one cell. A quiet circuit must not wait
for that, and a flood must hurt nobody but itself.

    python -m lab.experiments.queues

This runs four queues under the production shaper, in the simulator. Bulk circuits offer 1.1 times their share at random
times, and ten quiet ones a cell a second. With floods, a tenth of the circuits offer twice the uplink. Each entry is
the quiet cells' 99th percentile wait, and how much of its fair share an honest bulk circuit got (commit d9a5208).

| queue | 50 circuits | 500 | 2,000 | 2,000 with floods |
|---|---|---|---|---|
| FIFO of 250 ms | 250 ms, 100% | 250 ms, 100% | 250 ms, 100% | 250 ms, 36% |
| round robin | 16 ms, 100% | 227 ms, 100% | 1,305 ms, 100% | 1,475 ms, 99% |
| sparse first, as in FQ-CoDel | 6 ms, 100% | 165 ms, 100% | 873 ms, 100% | 1,052 ms, 100% |
| **credit** | 2 ms, 100% | 2 ms, 100% | 2 ms, 100% | 2 ms, 100% |

Credit it is. The senders here ignore feedback, so the FIFO is always full; it also lost 13-15% of the quiet cells, and
93% with floods.

Our first version of this experiment sent quiet cells at even intervals, and "sparse first" tied with credit at 2-3 ms.
It fails only when two cells fall within one round, which real traffic does all the time.

## Details that mattered

- **Credit depends on habit,** from 8 cells to 16. [crowd](crowd.md) says why.
- **Endpoints are pulled.** A seeder makes a cell when its turn comes, so nothing goes stale in its own queue, and the
  local uplink never looks like a congested relay to its transport.
- **Cells may wait 1.5 s,** and the last eight any time. We began with 0.5 s and four, but feedback takes longer than
  that, and a dropped cell has already used the relays before this one.
- **A link's pings go first.** In an ordinary flow queue they waited for seconds on a saturated uplink, and 4 runs in
  160 gave up a live link. Weight alone was not enough: 130 new flow queues, each spending its credit, still held them
  back. So answers to pings are rationed, or a neighbour could live off that priority.
- **Handshakes bypass the flow queues but not the shaper,** so `--upload` holds. Each kind has a fixed part of the
  uplink.
- **Fairness is by circuit.** Whoever opens more circuits gets more, up to the relay's limits on one address.

## A crowd that starts all at once

A check of the promises found that 2,000 circuits that start together delayed a quiet circuit by 4.2 s, for 21 s. At
c5145e2 it had been 0.6 s, for 4 s. Our tests had always let the crowd arrive before they measured. Each new flow queue
had the full credit of 16 cells, so for ten seconds the uplink served nothing but credit, and virtual time stood still.
A quiet circuit then used up its own credit, and waited in turn with the crowd.

| change, in the simulator | added delay, p99 | why not |
|---|---|---|
| refill an old, slow flow queue's credit | 4,216 ms | It still only ties with the new ones. |
| new flow queues start with 8 cells, and gain one a second | 31-57 ms (four seeds) | A new quiet circuit then waits behind established light ones, by 325 ms in `tests/link/test_uplink.py`. |
| the same, starting with 10 | 32-81 ms (six seeds) | The same test fails. |
| full credit for new flow queues up to an eighth of the uplink's rate, and 8 cells after that | 32-33 ms (six seeds) | On slow uplinks even a few circuits exceeded the allowance, and three tests failed. |
| **full credit for 32 new flow queues a second, and 8 cells after that** | 31-32 ms (six seeds) | |

An attacker who opens circuits quickly can use up that allowance, and other new circuits then start with half the
credit. Nobody has yet examined whether the allowance can be used to detect another user's new circuit.

## Strict priority for quiet circuits

That allowance is gone, because [credit alone failed in six ways](bugs/sim_one_users_bursts_delay_quiet_circuits.md).
Every flow queue now starts with 8 cells of credit, and `link/quiet.py` puts quiet circuits ahead of the fair queue.

- **Quiet** means under about three cells a second in both directions, and no burst of four. A circuit that exceeds that
  is busy for ten seconds, or for as long as it keeps exceeding two cells a second. Both directions count, because the
  acknowledgements of 2,000 downloads are each quieter than a ping a second.
- **The order** is first in, first out up to about one cell a second. Circuits in their first five seconds come next,
  and then the rest by their rate, with [those that once sent more](bugs/slowed_downloads_pass_for_quiet_circuits.md)
  counted as sending a cell and a half a second at least. Cells that carry no data have only their credit.
- **A quiet cell also waits in the fair queue,** and leaves by whichever turn comes first, so none starves.
- **The bounds.** After a lead of 128 cells, quiet cells alternate with the others. Those that rank ahead of the slowed
  downloads may lead by 256, and then go four at a time. At its guard, a user has at most
  four cells in the first two ranks. Later relays make no such distinction between their neighbours, because the delay
  would show from which relay a circuit comes.

Many quiet circuits that send in the same instant still delay each other, by the time that it takes to send their cells.

## One rule: least noise first

The ranks, the probation, the demotion for life and the adaptive credit above became one number for each
circuit, and the credit is always eight cells. The old rules measured a circuit's rate, and a
slowed download has the rate of a quiet circuit, so they had to remember its past for ever. But a download that meets no queue speeds up,
so its cells come close together at any average rate. Noise counts only that, and can therefore fade.

- **The fourth power** of a cell's closeness leaves 1.5 cells a second in the first rank (a noise of 0.6), and two a second ahead of the fair
  queue (3.8). A download's four a second reach the limit.
- **Thirty seconds** of memory keep a burst of fourteen behind the first rank for 50 s, and let a keepalive every 30 s add at most 1.6.
- **The cost.** An idle circuit may put three cells at once into the first rank, where it had one. It can do that about once a minute.

[Introduction circuits](bugs/a_burst_demotes_introduction_circuits.md) are no longer demoted for life. The first constants put two pings a
second behind a starting crowd's first cells. The table gives the delay that this added in `tests/promises/crowding.py`, on seeds 1 to 3.

| a cell's noise | a new circuit's | lead, cells | p99, ms | why not |
|---|---|---|---|---|
| (1 - gap)³ | 3 | 64 | 109 on seed 1 | |
| the same | 3 | 128 | 34, 59, 131 | |
| the same | 4 | 128 | 32, 44, 62 | |
| the same | 6 | 128 | 36, 38, 30 | New quiet circuits waited behind bursts. |
| (1 - gap / 0.8)³ | 4 | 128 | 31, 38, 36 | Circuits of two cells a second took two thirds of the uplink. Rounding the ranks cured that, and failed four other scenes. |
| **(1 - gap)⁴**, busy from 8 instead of 10 | 3 | 128 | 42, 38, 30 | |

The first rank has twice that lead. While it shared one with the slow downloads, which keep theirs spent, one user's bursts on a hundred
idle circuits added 107 ms.

## Noise and surplus

One number was too few. [The present rule](../docs/architecture.md#the-priority-rule) answers four faults of it.

| fault | change |
|---|---|
| Each idle circuit put three cells of a burst into the first rank, and their echoes as many. | A cell within 0.25 s of the last ranks just behind. |
| A burst of four every five seconds was no noisier than a keepalive that closely follows a ping. | From its third cell, a burst counts threefold. |
| A stall of ten seconds kept a quiet circuit out of the first rank for 50 s. | Noise fades in 17 s and stops at 10. The cube replaces the fourth power, so steady rates keep their noise. |
| A fair queue spaces a crawling download's cells evenly. Its noise faded, and it went ahead of the other downloads. | A surplus of cells demotes a circuit, and keeps a busy one busy. |

An idle relay's shaper also let 12 ms of cells into its modem at once, and an echo crosses six modems. It now lets in 2 ms.

The table gives the delay added in the simulator, in ms: the 99th percentile, and in brackets the longest.

| scene | noise alone | the first change, 17 s, and a surplus that counts as a noise of 4 | every change |
|---|---|---|---|
| one user's bursts on a hundred circuits, seed 1 | 38 (73) when sampled like the others, and 54 in the test | 32 (158) | 20 (66) |
| `crowding.py`, seed 3, starting; running | | 42; 26 | 35; 11 |

The middle design let slowed downloads into the second rank, and a full crowd's gaps reached 3.9 s.
