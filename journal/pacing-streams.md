# Pacing streams

**The problem.** A relay's shaper decides when a datagram leaves, but the kernel decides when a stream's bytes do. After a reader's line has
stopped, they leave late and twice, and [everybody's cells wait in the modem](bugs/tcp_readers_hiccup_delays_quiet_circuits.md).

## The design

Two rules are both needed, and `runtime/streams/pacer.py` applies them every 4 ms to the sockets that hold unacknowledged bytes.

- **The kernel paces them together at four fifths of the uplink.** Whatever they hold, even megabytes, cannot then fill the line.
- **The shaper stands back for what has left beyond what it has just paid for.** The fifth that remains goes to quiet circuits first.

These were considered, and rejected without being built:

| option | why not |
|---|---|
| Only cap each socket at its share | The shaper would still send at its full rate on top of the late bytes. |
| Only bound all unacknowledged bytes | A bound of 50 ms would hold all readers at 200 ms to a quarter of the line, and stalled ones could use it up. |
| Charge the shaper only at departure | Nothing would limit what enters the idle sockets between two measurements. |
| Equal caps | Idle streams would waste their shares, and each of 64 quiet readers would wait tens of milliseconds for its own pace. |

So shares follow recent rates, and the emptiest sockets are not paced. A stream whose overhead is in debt is paced at one circuit's share, so a
reader who feigns loss gains little from the shaper's standing back.

## The runs

    python -m lab.benchmarks.hiccups --seed 1 --scene apart

The guard has 20 Mbit/s. The four cores were shared with other work and mostly full, which the control shows. Each row is one run.

| build | scene | seed | added to p99, ms | late echoes | Mbit/s by TCP and UDP |
|---|---|---|---|---|---|
| control: ten readers, all with UDP | | 1 | 42 | 0.2% | 0, 15.7 |
| before | apart | 1 | **277** | 42% | 7.5, 1.3 |
| before | together | 1 | **437** | 48% | 5.5, 1.4 |
| measured every 10 ms | apart | 1 | **78**, **65** | 3%, 6% | 7.2, 2.0; 6.9, 1.8 |
| every 4 ms | apart | 1 | 45, 37 | 0.4%, 0 | 6.1, 2.4; 6.1, 2.3 |
| every 4 ms | together | 1 | 38 | 0 | 5.4, 2.2 |
| before | apart | 2 | **230** | 15% | 6.9, 1.1 |
| every 4 ms | apart | 2 | 32 | 0 | 6.0, 2.5 |
| before | steady | 2 | 42 | 0 | 13.4, 1.4 |
| every 4 ms | steady | 2 | 28 | 0 | 13.3, 1.4 |
| before | steady, one reader alone | 1 | **54** | 1.1% | 15.2, 0 |
| every 4 ms | steady, one reader alone | 1 | 25 | 0 | 13.5, 0 |
| every 4 ms | together, 50 readers | 3 | **52** | 1.3% | 5.6, 0.7 |

The siege on sockets, with 1,000 bad requests and 64 streams that stop reading, took a relay to 170 MiB.

## What remains

- Only Linux paces a socket and reports what it has sent.
- Each socket may send a packet or two at once. With all 64 streams colluding, that is 30 to 60 ms at 20 Mbit/s, by calculation. Linux allows
  larger bursts to a peer that is under 3 ms away.
