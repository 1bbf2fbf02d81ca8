# Arrival stamps: telling a queue in the line from a wait in the socket

**The problem.** A node timed a cell when it read it. If its process had paused or fallen behind, every neighbour's cells seemed delayed
together, which is exactly how a full downlink looks. In the first 130 s of `overload` on eight starved cores, relays found their downlinks full 47 times,
and a fifth to a third of them then granted less than their uplinks could forward. On `wide`, one relay granted 22 Mbit/s of a downlink of 245. A fast
reader did the same while its final audit held the interpreter's lock: it cut its budget to 211-299 Mbit/s, and ran the last third of a gigabyte at 60%.

**The rule.** A cell's delay is measured to the moment at which the kernel received it.

- `_batches.c` asks for `SO_TIMESTAMPNS`, and turns each stamp into monotonic time. It reads the wall clock first, so that a pause between its two readings can only make a cell seem late.
  Datagrams that the kernel has joined share one stamp and one Python object.
- The driver puts the time in `host.arrived_at`. Only cells that carry a delay report or belong to a train read it. Timers and queues still use `now`, which must never go back.
- Without stamps (other systems, IPv6, no compiler), the driver gives the time since it last emptied a socket, and that much of a delay is not held against the line.
  A lone datagram is exempt, or a slow line's gaps would hide its queue.
- The connection's own congestion control still sees the wait in the socket. A reader that cannot keep up is a real bottleneck, and its senders should slow down.

| option | result |
|---|---|
| No verdict while the loop's average lag exceeds 2 ms | 2 verdicts instead of 47 in the starved run. But one false verdict on `wide` came at a lag of zero, from a single pause |
| and none for 0.5 s after a gap in the arrivals, and a verdict lapses after 30 s | `wide` 68% to 69% busy. The lapse queued 250 ms in a line that really was symmetric |
| Passing the stamp as `now` | Not built: time would run backwards between a turn's timers and the next turn's cells |
| Guessing the earliest arrival where there are no stamps | Not built: a guess that is too early lowers the link's base delay, and every later cell then seems queued |
| **Stamps, or a bound on the wait** | With every datagram read 150 ms late, neither a relay nor a user sees a queue (`tests/link/test_late_reading.py`) |

The correction for the loop's average lag stays, because senders on the same overloaded machine are late too.

Stamps cannot see a pause before the kernel, such as a hypervisor's or the emulator's. [Measuring the downlink](measuring-the-downlink.md) makes such a verdict rare, and brief.
