# Overload at 3,000 relays

[On many machines](many-machines.md) two things collapsed that the simulator had passed: authorities under a rush of
newcomers, and relays whose processors were full of handshakes. The simulator did any amount of work in no time. This is
how it learnt better, and what it then showed. Every run has seed 1, and was made once, on a machine whose load was
between half and twice its cores.

## A processor

A `CpuLimitedMachine` (`lab/processor.py`) works in turns, as the driver does: up to 192 datagrams, then its timers. What it
sends leaves when the turn is paid for. Meanwhile datagrams queue in a socket that drops, and the driver's own
`LoopPacer` keeps `host.load` up. Other machines run the code that they ran before, and pay nothing.

| work | us | from |
|---|---|---|
| a datagram, in or out | 18 | half of a relayed cell with real sockets, less the lab's part ([thin-flows.md](thin-flows.md)) |
| an X25519 key; an exchange with Noise's hashing | 24; 40 | processor time, the best of five loops of 300 |
| an ML-KEM key; encapsulating; expanding a key and decapsulating | 87; 32; 113 | the same |
| a signature | 22 | the same |

So a link costs its responder 136 us and its initiator 304, and a hop costs a relay 104, each before its cells. Loops
have warm caches, so these are the least that it could be. Checking signatures and merging votes are free, and a
`CpuLimitedMachine` is never starved by a neighbour, so `host.lag` stays 0. Charging the real time of each turn would have
covered everything, but no seed would repeat.

We had counted on 40,000 cells a second from one core. Among thousands of nodes it is 8,000 to 18,000, and the profile
is flat: every cell finds its node cold. So `lab/shards.py` spreads the machines over processes, which swap datagrams
every 40 ms, the shortest route. Huge pages did not help.

## Newcomers

    python -m lab.benchmarks.population.newcomers --shards 1 [--cores 0.15] [--mbit 25]

40,000 users with no list arrive in four minutes, at 167 a second. The list was 151 KB when we began, and is 250 KB with
onion keys. Three lines of 100 Mbit/s can then carry 139 a second.

| each authority has | list | before: served a second | after: served a second | after: seconds to a list, p50 / p95 / most |
|---|---|---|---|---|
| 100 Mbit/s, one core | 250 KB | 110, then 105 when stopped at 140 s | 115 | 18 / 233 / 386, all 40,000 |
| 100 Mbit/s, 0.15 of a core | 151 KB before | 60, and **0** from 140 s on | 80-90 | 64 / 356 / 541, all 40,000 |
| 25 Mbit/s, one core | 151 KB before | 6-19 of a possible 55, with the downlink full | 28 of a possible 35 | stopped at 60 s |

In the two whole runs everybody who had waited 20 s had been told that the network is busy, a user sent 23 datagrams on
average, the authority that we watched vouched for all 3,000 relays throughout, and the list that fell due was signed.

| cause | change |
|---|---|
| A HELLO with a cookie was answered however full the processor was. Answers then left after their askers had gone. | Above 90% load the gate admits only relays. |
| The gate shut at 0.25 s of queue, but BUSY began at 0.15 and held the queue there. So everybody was let in, at six cells and a key exchange, to be turned away. | The gate shuts at 0.1 s, and BUSY begins at 0.2. At 25 Mbit/s this alone made 27 a second of 12-19. |
| A refused dial sent up to nine HELLOs, an open link four pings to calibrate, and ASKs piled up while it opened. | Two HELLOs, no pings, and one ASK at a time. At 25 Mbit/s the downlink was 37% full after a minute, against 57% with five HELLOs. |
| Silence was retried every 8 s, where a refusal was retried every two minutes. So the worse the overload, the more was asked. | Both back off to two minutes. |
| Each failure of a guard hurried a stranded user to all three authorities. | It backs off from them too. |

**The price.** A user who starts for the first time with no network may notice its return only after two minutes. An
authority's uplink is 92% full and not 98%, though more of it is lists. Three HELLOs get through a flood less often than
seven did. And turns are still drawn, not queued: the last thousand wait out their pauses at idle authorities. Tickets
with a time in them would cure that, but need a new datagram, and a reason why a stranger cannot book them all.

We first had a silent round ask only one authority, as a refused one does. But when two are down, the third would then
be found several long pauses later. A cookie is evidence of a crowd, and silence is not.

## Half of the relays vanish

    python -m lab.benchmarks.population.recovery

The target's peak is 8 million cells a second, so something has to be scaled. **Relays' links, processors and socket
buffers are a fiftieth of the target's**, and there are 350 downloads and 350 seeders, a quarter of them public. The
3,000 relays, the routes, the cells and all timers and limits are whole. That is 1.75 times the target's downloads for
the capacity, so handshakes weigh more than in life, and the slowest relay sends 10 cells a second. Relays that hold
half of the capacity are killed for 30 s, and restart with no links. They stay in the list. The run took 12.5 minutes on
five busy cores.

| seconds after their return | before the outage | -10 | 10 | 20 | 30 | 40 | 50 | 60 | 70 |
|---|---|---|---|---|---|---|---|---|---|
| goodput, Mbit/s | 224 | 12 | 70 | 127 | 154 | 179 | 184 | 193 | 191 |
| uplinks in use | 58% | 69% | 37% | 44% | 48% | 51% | 52% | 53% | 55% |
| downloads that report a wait | 0 | 176 | 26 | 10 | 2 | 1 | 0 | 0 | 2 |
| circuits refused, a second | 49 | 1,900 | 395 | 432 | 263 | 221 | 181 | 182 | 141 |

**It comes back by itself, but a minute later it is at 86%, and we had asked for 90.** Nor is this the peak that we
wanted: uplinks were 58% full, not 80. A relay here carries three circuits where a real one carries dozens, so most have
no circuit of which they are the bottleneck. More downloads did not fill them with content: with three times the
target's, uplinks settled at 50-65%. No more than two processors were ever overloaded, so with a core for each relay it
is the uplink that handshakes exhaust. There was no run without the outage, so some of the missing 14% may be drift.

A second run, at bec2e35 with later changes to the controller, had 242 Mbit/s before the outage, and 74%, 85% and 91% of
that 30, 60 and 70 s after it. By 60 s no user's retry budget was strained, so that is not what remains. Users were
still building 1.7 times as many circuits as before, and five times as many found their last hop unreachable. We did not
trace why.

During the outage goodput is 5-14%, not a half. One path of five relays in 32 is whole, and nothing but the next list
tells a user which relays are dead.

We looked for causes among 300 relays, with 60 downloads (`--relays 300 --downloads 60 --why`). One run's five-second
figures vary by a tenth.

| at `--scale 0.02`, gone for 40 s | Mbit/s before | at the outage's end | 30 s later | 60 s later |
|---|---|---|---|---|
| the download rules before the [multipath controller](multipath.md) | 1.7 | 0.0 | 0.1 | 0.9 |
| the controller and the retry budget | 22 | 0.1 | 12 | 20 |
| and relays send 7 HELLOs to a silent relay, not 28 | 18 | 5.4 | 18 | 18 |
| instead, late HELLOs rationed (a later controller) | 14 | 3.7 | 16 | 20 |

The last three rows were still climbing when the outage came, which flatters them. The old rules had
collapsed before any relay died, with 2,000 circuits refused a second. We did not spend a full run on them.

**Dials to the dead filled the uplinks of the living.** Each sent 28 HELLOs, ahead of every circuit. Seven would do
among relays, but the 28 are what gets a dial through a flood or a run of losses. So the first four are free, and the
rest share a twentieth of the uplink.

**The retry budget outlasted the outage.** A dead middle counted as a refusal, so nearly every user reached the most
strikes. A strained download opens no more circuits, so no success took them back.

| at `--scale 0.0333`, gone for 30 s | goodput 30 s later | 60 s later | of 60 users, still strained then |
|---|---|---|---|
| a strike is forgiven in 15 s | 66% | 73% | 22 |
| a dead middle counts as silence, which one success clears | 82% | 81% | 2 |
| a strike is forgiven in 4 s | 82% | 94% | 0 |

The full run above has some of each: a dead middle is a quarter of a refusal, and a strike is forgiven in 6 s.
