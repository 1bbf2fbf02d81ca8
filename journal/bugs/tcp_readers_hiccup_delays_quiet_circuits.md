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

**Failed attempts.** Measuring every 10 ms left 65 to 78 ms.
