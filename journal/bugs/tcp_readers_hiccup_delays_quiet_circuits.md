# Readers over TCP delay quiet circuits

**Found by.** The independent review of a58953ad.

**How it showed.** Twenty honest readers on poor Wi-Fi delayed a stranger's echoes by up to 194 ms. In the scene as it was rebuilt,
`python -m lab.benchmarks.hiccups`, 42% of the echoes were late, and the 99th percentile rose by 277 ms.

**Cause.** A stream's bytes were counted when they entered its socket, and not when they left the machine. After a hiccup the kernel sent what it
held on top of the shaper's full rate, and only the shaper's margin of 2% drained the modem.

**Fix.** `runtime/streams/pacer.py` has the kernel pace all sockets together below the uplink's rate, and stops the shaper for every byte
that leaves without having just been paid for. [Pacing streams](../pacing-streams.md) has the design and the runs.

**Test.** In `tests/runtime/test_streams.py`: `test_sockets_that_hold_cells_are_together_paced_below_the_uplinks_rate` and
`test_the_shaper_stands_back_while_the_kernel_sends_again_what_was_paid_for_earlier`. The benchmark shows it with a real kernel.

**Cost.** Readers over TCP together get at most four fifths of a relay's uplink. Retransmissions are paid for twice.

**Open.** Only Linux paces a socket and says what it has sent. Relays on other systems behave as before.

**The reviewer's own scene** has twenty readers whose line drops out together, at a guard of 50 Mbit/s, and fails if over 5% of the echoes are late. Its thirty-odd processes
share the cores, and all wake when the line returns. On a 32-core machine with a load of 35 to 65 from other work, each row is one run on four cores, unless it says otherwise.
Where a row gives the modem's queue, the scene had a sampler added.

| run | late echoes | slowest, ms | longest queue in the modem, ms |
|---|---|---|---|
| on all cores beside eleven other scenes, and on four | **7%**, **19%** | 80, 98 | |
| with the sampler | 4% | 143 | 23 |
| readers at the lowest priority | 5% | 83 | 28 |
| control: the readers have UDP | **6%** | 192 | 11 |
| all at a higher priority than the other work | 2%, 5% | 77, 75 | 24 |
| the same, and the guard has a core of its own | 0 | 41 | 21 |

The modem no longer holds the delay. It goes once the relays need not wait behind the readers for a processor. Our first guess, that Linux sends large
bursts to so near a peer, was wrong.

**Failed attempts.** Measuring every 10 ms left 65 to 78 ms.
