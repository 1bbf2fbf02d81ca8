# The first seconds

**The problem.** A reader waited 11-12 s for a recording to play, and 6-9 s for each photo. From a cold start, with a
hidden seeder, the first chunk came after 5 s and the first verified piece after 10 s. A piece has 238 chunks, of which
17% are lost on six links, so it waited for about three rounds of repair at 1.3 s each.

## Each step

    python -m lab.benchmarks.start

Seconds, median / p95 of 32 seeds in the simulator, on links of 190 ms and 3% loss. The downloader has no relay list,
and the relays are idle. Each row includes those above it.

| commit | step | 200 KB saved | ten files of 100 KB | first piece of 15 MB | first list of 3,000 relays |
|---|---|---|---|---|---|
| 37292d8 | before | 6.55 / 6.84 | 9.66 / 10.47 | 9.22 / 10.83 | 2.08 / 3.46 |
| ad124a7 | The seeder remembers its line's rate | 6.37 / 6.64 | 8.59 / 9.85 | 9.29 / 10.60 | 2.08 / 3.46 |
| c410b93 | The list is fetched in growing windows | 6.37 / 6.67 | 8.60 / 9.59 | 9.31 / 10.60 | 1.39 / 1.61 |
| d1374e0 | Parity chunks in the endgame | 6.15 / 6.49 | 7.42 / 7.93 | 9.31 / 10.60 | 1.39 / 1.61 |
| 111626e | The hellos ask for a piece, with its parity | 4.55 / 4.72 | 6.45 / 6.97 | 4.60 / 4.76 | 1.39 / 1.61 |
| 4a03934 | Introductions travel as a bundle, on the lookups' links | 4.26 / 4.42 | 6.11 / 6.75 | 4.29 / 4.49 | 1.39 / 1.61 |
| 2aec019 | One rule for spare chunks, and the fixes below | 4.25 / **4.42** | 5.92 / **6.25** | 4.30 / **4.48** | 1.39 / **1.61** |
| | the target, at p95 | 4.2, **missed** | 7.5 | 5.0 | 2.0 |

With the judge, at 2aec019, on eight cores with a load of at most 4:

| seeds 1, 2 and 3 | before | now | target |
|---|---|---|---|
| `single-hidden`, seconds to the first piece | 8.5 | 4.5, 4.7, 5.0 | 6 |
| `smoke`, times the ideal | 1.56 | 1.15, 0.95, 0.93 | 1.3 |

`smoke` kills the downloader after 24 s, and the download now ends at about that time. A run that is a second slower
pays for a restart, as seed 1 did. One run on the way here, with an earlier controller and endgame, took 1.53 on that
seed. Nine later runs, at 93706b3, gave 1.29, 1.23 and 0.92 on seed 1; 1.40, 0.90 and 0.92 on seed 2; and 1.39, 1.50 and
1.34 on seed 3. Their mean is 1.21.

**On a crowded network** the first piece is a matter of bandwidth.
`python -m lab simulate yardstick/workloads/peak.json --scale 0.15` gave a p95 of 54 and 48 s on two seeds (a04dc93).
That scale shrinks the links but not the piece. The slowest downloads had their first chunk within about 5 s, and then
received five chunks a second.

## Why there is no full mesh

What is left of a cold start is a chain of round trips. In a typical run the relay list has come after 0.4 s, the
guard's link after 0.6 s, and the descriptor after 1.8 s. The introduction reaches the seeder at 2.7 s, its circuit is
open at 3.5 s, the first chunk arrives at 4.1 s, and the piece is whole at 4.3 s. Four link handshakes between relays
lie on that chain.

    python -m lab.experiments.full_mesh

| 200 KB saved | median | p95 |
|---|---|---|
| **Handshakes on demand** | 4.24 s | 4.42 s |
| Every relay keeps every link, and middles skip the handshake | 3.70 s | 3.87 s |
| Guards skip their handshake for each user too | 3.40 s | 3.58 s |

A mesh would meet the target, but it does not hold at 30,000 relays. By estimate, each relay would send 230 MB of
handshakes at every start and every daily change of keys, which takes six minutes on 5 Mbit/s. It would hold 10-240 MB
of idle links, against a limit of 256 MiB for the whole process. So we miss the target by 0.2 s. A client that already
has a relay list saves 0.4 s.

Two other ways to save a round trip were rejected without a trial, because each gives up forward secrecy: sending a
CREATE inside a link's first handshake message, and sending data directly behind the seeder's CREATE.

## The erasure code

The condition for keeping a code was that it replace the endgame's duplicates, with no more code than before. The first
version did not. It added 137 lines beside the duplicates (d1374e0), and better seeks added 55 more (8f9f758). We then
deleted the seeder's copies, sprints and hurried acknowledgements, and wrote the downloader's three rules as one
(35f554d): **keep so many chunks of a parcel on their way that the expected losses, and three standard deviations more,
leave enough.** That and eac32c4 removed 190 lines, so the code costs 2 lines in all. The hello's first request is
counted separately.

    python -m lab.experiments.endgame [--without-library]

Seconds, median / p95 of 24 seeds, on links of 80-300 ms and 1-5% loss. In brackets are the bytes that relays sent for
each byte verified. The first column is also without the hello's request and the bundles.

| | duplicates (c410b93) | **parity** (2aec019) | 2aec019 without the library |
|---|---|---|---|
| 200 KB saved | 5.6 / 6.2 (31.4) | 3.9 / 4.3 (18.2) | 5.6 / 7.1 (18.3) |
| 1 MB saved | 7.6 / 8.6 (14.1) | 5.4 / 6.0 (11.2) | 7.4 / 8.8 (11.8) |
| 15 MB saved | 15.9 / 17.1 (7.6) | 13.8 / 14.5 (7.2) | 15.7 / 16.3 (7.7) |
| 2 pieces after a seek | 3.5 / 4.2 (6.9) | 2.1 / 2.5 (7.8) | 5.6 / 7.8 (8.7) |
| 60 pieces after a seek | 19.8 / 23.1 (6.7) | 18.8 / 21.7 (7.4) | 19.4 / 23.1 (6.9) |
| 2 pieces after a click | | 4.6 / 5.0 | 8.1 / 9.1 |

A reader who outruns the download costs relays a tenth more than before.

**The library is the weak point.** `reed-solomon-leopard` has wheels only up to Python 3.12. The Windows bundle has it.
On a later Python, or from a seeder of an earlier release, the same rule asks three connections for copies of a parcel's
last 48 chunks. Downloads are then about as fast as before, and a seek is two seconds slower. We found no better
library. `zfec` is under the GPL and allows only 256 chunks of both kinds together, and we could get no wheel of
`raptorq` for Windows or for ARM.

## In a browser

    python -m lab.benchmarks.browser

Medians of ten, in Chromium on the playground's network, on 32 cores with a load of 9-13.

| | first run | second run (2aec019) | slowest of the twenty | target |
|---|---|---|---|---|
| a click plays | 4.8 s | 4.7 s | 5.8 s | 5 s |
| a seek plays | 2.4 s | 2.6 s | 6.1 s | 3 s |
| the next photo, after looking at one for 3 s | 0.04 s | 0.03 s | | 2 s |
| the next photo, asked for at once | 1.6 s | 1.5 s | 1.8 s | 2 s |

The first run had the same protocol code, on a slightly earlier base. Chromium waits for two pieces of an uncompressed
recording before it plays. A click spends 2.2 s on finding the seeder and the manifest. The photos rely on connections
that are kept for a minute (415e4d7).

## What went wrong

- **Rushing a player's pieces only once.** A viewer names its pieces when often just one connection is open, and the
  others got no share. A click took 5.9 s in the browser, and 9.3 s in the simulator. The scheduler now rushes them
  until they have come (eac32c4).
- **How much a seek takes back.** Seeders work in the order of asking, so a seek cancels other requests. Keeping a round
  trip of them gave a median of 2.5 s, half of one 2.1 s, and none 1.85 s for 60% more bytes. Doing so for every awaited
  piece made a fast reader cost 8.9 relayed bytes for each byte, so only a piece that has mostly yet to come makes way.
- **Naming the wanted piece in the hello.** A hello has no forward secrecy, so a recorded introduction could later show
  which photo was viewed. Only a new download of a whole collection now asks in its hellos, and the others pay a round
  trip (1c30a4a).
- **A malformed bundle** discarded the honest introductions in the same cell. Sixteen a second shut a seeder off, with
  no proof of work (ca9c82d).
- **A rate remembered from a faster line** kept a modem full for over a minute, since each cut could only halve it
  (1e27ce7).
- **Wrong parity** makes a parcel fail its check, and the rest of it is then asked of one connection. A liar could be
  that connection, and claim a long round trip. The endgame now moves such a parcel whole. Over 24 seeds the slowest
  download took 17 s instead of 21.5 s (ddc81eb).
- **Two copies of a bundle** were both lost in about one start in a hundred, so a large bundle goes to all three
  introduction points (556e53f).

## Two rounds of attack

The first reviewer found the malformed bundle, the piece in the hello and the remembered rate, which are all above, and
finished before the endgame was rewritten. A second reviewer found that those fixes held, and then attacked the new
endgame in the simulator. In 180 runs among seeders that spoilt, withheld or invented parity, no wrong byte got through
and no honest seeder was banned. But a single fast seeder could stall a reader in two ways, both by claiming a round
trip of a minute.

- **A parcel that failed its check** gets no spare chunks, and only the endgame of a whole download moved it, so a
  viewer had no defence. A liar that spoilt chunks and withheld others made a seek of 1.2 s take 60 to 79 s. Peers now
  take turns with such a parcel, by the downloader's own clock, and the same seeks take 10 to 20 s. Our first attempt
  timed each request, and the liar's several connections restarted that clock. The time is now counted for each peer,
  and the peer that finishes a parcel keeps it if the check fails again. Limiting the claimed round trip instead would
  also have changed how honest, crowded paths are treated.
- **A fast seeder displaced the slower honest one,** and then withheld. The search after a stall took that for a crowded
  network, and never asked an earlier peer again, so some runs had not ended after five minutes. It now asks one earlier
  peer every twelve seconds.

Against the second attack, the slowest of twelve seeks still took 66 s. The figures are from throwaway scripts, with six
seeds for each kind of lie. After these fixes, six crowds of 30 readers all got the right bytes from among three liars,
while a relay restarted or moved every two seconds. The rules have tests in `tests/swarm/download/test_scheduler.py` and
`test_stall_recovery.py`.
