# Links: handshakes, floods and silence

Links follow WireGuard, with three differences. Initiators are anonymous, so the pattern is NK (since [made
hybrid](hybrid-handshake.md)). Every datagram has one size and no constant byte, so a mac, not a type field, tells
handshakes apart. And a dead neighbour must be noticed in seconds, on links that lose 5% of packets in runs.

**Noise is ours,** in a hundred lines on `cryptography`'s primitives. The one library, `noiseprotocol`, was last
released in 2020. `tests/crypto/test_noise.py` shakes hands with it in both roles. Our state is immutable, so a forged
reply cannot end a handshake.

## Noticing a death

| option | why not |
|---|---|
| a keepalive a second on every link | 2,000 links would take 22 Mbit/s |
| a fixed timeout on unanswered cells | a slow circuit is acknowledged every 8 s, so it would be either chatty or slow for all |
| **timeout that adapts** | half a second, doubled by each false alarm, and reset by a CREATE or by lively traffic |

It takes 24 pings to give a link up, because loss comes in runs of packets: with runs averaging three, eight in a row
are lost once in 25 runs. `tests/link/test_links.py` shows a busy link ending within 4 s of its neighbour, and a link of
two cells a second adding under a tenth to its acknowledgements. At first only a sender noticed, and a relay whose user
had died in mid-upload kept the link; now a busy link that falls silent is doubted too. A relay that has restarted says
so in one round trip, with a token like QUIC's stateless reset.

## Floods

    python -m lab.benchmarks.link_flood hellos --mbit 50

A relay with 20 Mbit/s up carries a download, and is flooded for a minute; half-way, a newcomer starts cold and fetches
100 KB. Real processes, one run each.

| flood | download, Mbit/s | newcomer | relay's memory, MiB | bytes sent to the forged address, per byte |
|---|---|---|---|---|
| forged HELLOs, 50 Mbit/s (half its downlink) | 14.9 to 12.1 | 4.3 s | 39 to 46 | 0.09 |
| forged HELLOs, 500 Mbit/s | 15.1 to 12.3 | 4.7 s (8.6 in an earlier run) | 39 to 47 | 0.009 |
| forged junk, 50 Mbit/s | 15.1 to 15.6 | 4.6 s | 38 to 39 | 0.008 |
| whole handshakes from 200 real ports | 14.6 to 9.4 | 4.6 s | 39 to 95 | |

A cookie is as long as a cell, so answering every HELLO would fill the uplink. Cookies get a fifth of it, which is what
the download loses, and a newcomer's 28 copies see that one of its HELLOs is answered. A shorter cookie would be
cheaper, but would break the rule of one size. The table of links first held 8,192, and the relay reached 105 MiB; it
now holds 5,120.

Without a flood these defences cost one keyed hash for each handshake, and no round trip.
