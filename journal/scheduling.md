# Asking for chunks: who sends what, and when

## The problem

A connection's round trip is 0.6-2 s and its rate is anything from 2 to 30,000 cells a second, changing as other
circuits come and go. A download has up to 24 of them. It must keep each busy, never wait for the slowest, and
finish pieces promptly, because only a finished piece survives a crash or can be passed on.

## Decisions

**The downloader asks for chunks, and the seeder repairs its own losses.** The other way, a downloader that
asks again for each gap on whichever connection is best, needs no state at the seeder. We did not build it: it
scatters one piece over every seeder, and a seeder must read and check all 256 KiB to send any chunk of it.

**The manifest is just more parcels.** Its parts take the first numbers, so one scheduler serves both, and a
10 MB manifest comes over many connections. A small one is asked for in the invitation, which saves a round trip.

**Each connection holds `rate × (2.2 rtt + 0.3 s + 16 cells)` of work.** Nobody ranks the connections: a fast one simply
comes back for more. A connection that slows down has the tail of its backlog cancelled, which wastes nearly nothing
since it has not been sent. A silent connection keeps its requests, but others are asked too.

## What went wrong first

Measured in the simulator with six seeding downloaders, a 25 MB collection (96 pieces) and a 4 Mbit/s origin:
`test_a_crowd_costs_the_origin_little_more_than_one_copy`. One copy takes the origin 64 s.

| version | all saved after | the origin sent |
|---|---|---|
| first | not after 200 s; no piece was whole after 24 s | 162 pieces by 112 s |
| return untouched pieces, finish the nearest to done first, few connections to one peer | 112 s | 1.65 copies |
| and the origin tells which pieces others have *asked for* (TAKEN) | 112 s | 1.68 copies |
| and TAKEN counts a piece only once it is *being sent*; the origin's connections are not dropped as slow | between 86 and 92 s | 1.25 copies by 86 s |

- New connections assumed 200 chunks a second and asked for four pieces each. With 24 connections, each downloader
  opened 80 of the 96 pieces, then cancelled most of each, and crept through all of them at once. Rarest-first was
  thereby frozen at the moment when nothing was rare.
- The connection pool was full of connections to the origin, so it never tried the other downloaders at all.
- We guessed that TAKEN would remove the duplicates by itself. It did nothing, because the first, cancelled
  requests marked 70% of the pieces within five seconds.
- Peers that have one new piece deliver it in a fast burst, which made the origin's connections look like
  laggards. They were replaced again and again, each time with a fresh over-large request.

## Blame

A parcel carries its own block hashes, so a wrong block is known at once. Slow connections share blocks, and then the
sender of the wrong bytes is not. Keeping blocks to one sender would have made the smallest request 14 chunks, seven
seconds at a crowded relay. Instead the suspect chunks are kept, the block is fetched again from a single connection,
and the comparison names the liar. `tests/swarm/download/test_liars.py` checks that an honest seeder who shared those
blocks is not dropped.
