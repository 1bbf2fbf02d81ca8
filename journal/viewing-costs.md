# What viewing costs, and the gateway

## Figures

`python -m lab.benchmarks.viewing`, on the playground's network. Traffic is both ways, from the reader's own meter. The
network, the seeder, the reader and Chromium shared two cores of a machine with a load of 40 to 145, so the times are
upper bounds, and the second trial, at the highest load, also paid for needless retransmissions.

| | before, at a3da0ba0 | after, first trial | after, second trial |
|---|---|---|---|
| A photograph of 0.7 MB, followed in its folder by one of 13.6 MB | 27.7 MB | 1.2 MB | 1.2 MB |
| Page one of a linearised PDF of 94 MB | 171 s, 137 MB | 8.6 s, 1.2 MB | 22.4 s, 1.9 MB |
| A photograph of 13.6 MB | 29.3 MB | 19.9 MB | 21.8 MB |
| Downloading that afterwards | 33.9 MB | 0.5 MB | 0.4 MB |
| Ten seconds of sound, which are 1.8 MB | 60.5 MB | 14.2 MB | 19.7 MB |

Those two trials had no limit on the growth of a recording's lead. With that limit and the dialler, the sound cost 13.1 MB in
one run on loopback. We had expected 9: Chromium asks for 4.7 MB in that time, and the lead adds under 2. The rest is not
explained, though redundant requests while the browser fills its buffer are the first suspect.

## Redundant requests

Every piece that a reader waited for was asked for with parity, on all circuits. Our first remedy was to do so only for a
reader who lacked at most four pieces. That was wrong, since a crowd consists of such readers. Redundancy saves a round
trip on an idle path, and only lengthens the queue on a busy one. It is now used only while the whole node awaits at most
four pieces.

| traffic for each byte viewed | each reader decides | **the node decides** | never redundant |
|---|---|---|---|
| 12 photographs of 3 collections at once, simulated, 50 Mbit/s | 2.05, in 8.5 s | 1.47, in 7.9 s | not run |
| The same at 1 Mbit/s, counting what the line drops | 7.14, in 63 s | 2.22, in 44 s | 1.94, in 44 s |
| 50 browsers and 20 MB, real processes (`tests/cli/test_gateway.py`) | 4.84 | 1.45 | not run |

Each is one run. The last row also gained from remembering which links are listed, since searching the catalogues for each
request took a quarter of the gateway's processor time.

## Circuits

Each collection's viewer opened six circuits, whose handshakes and acknowledgements cost as much on a slow line as on a fast
one. Viewers beyond the fourth now start with two. For the 12 photographs from a seeder of 0.7 Mbit/s, two circuits cost 1.63
times the bytes instead of 1.90, in the same time. With the dialler, the 50 browsers' 20 MB cost 29.1 MB instead of 37.8, and
34.6 instead of 47.7 when the seeder is killed on the way. Those are single runs on a machine whose load varied. We first
suspected the requests for overdue parcels, but turning them off changed nothing.

## Recordings

An open-ended response fills the sockets' buffers, and the lead grew by a piece for each piece sent. The page's player now
gets half a megabyte at a time, and the lead follows what it took in the last six seconds. Since a player first fills its own buffer
at full speed, the lead of sound also grows by only a quarter of a piece for each piece. Chromium still keeps about 3 MB
ahead of what it plays. Only Media Source Extensions could change that, and they cannot play WAV. Firefox and Safari were
not measured.

## Where viewed pieces are kept

In memory, in one cache for the node. A cache on disk would outlive a restart, but would be a record of what was read. A
gateway's operator who wants copies on disk can mirror the catalogue.

## PDFs

PDF.js checks the last page before it shows the first, and to find any page of a flat page tree it fetches every page's
dictionary. Those are spread over the whole file, linearised or not. `pdf.html` therefore patches the library as it loads it, and
[checks the page's number more cheaply](bugs/uneven_pdf_shows_the_wrong_page.md). Text is not stored apart from scans, so a search costs the pages that it passes.

A search used to await each batch of pages before asking for the next, so the end of every batch was fetched redundantly.
After its first megabyte, it now stays at least 2 MB ahead. Searching all of 8.1 MB cost 12.1 MB before, 11.8 and 11.9 with
larger batches alone, and 11.3 now. Those are single runs, and the last had the lowest load (30 against 45 to 50). Beside the
whole test suite the old way cost 13.6 and 14.0 MB, and the new one once cost 13.2.

A hurried request was given up after five round trips, which on loopback is less than a busy seeder needs to answer. It now gets at least
0.4 s, which changes nothing for circuits of 80 ms or more. Side by side on a busy machine, two runs each cost 12.3-12.5 MB without that floor,
11.2 with it, and 9.9-10.1 with no hurrying at all. Six more with it cost 11.0-11.8.

## TIFF and JPEG 2000

| option | for | against |
|---|---|---|
| Pillow, in a process with limits (not built) | It reads the most variants, and a phone would get small pictures. | Native parsers would run with the rights of the user who holds the keys. Visitors could use up a gateway's processor. |
| **UTIF and the OpenJPEG of PDF.js, in a sandboxed frame** | It adds no dependency to any installer. | A phone receives the whole scan. BigTIFF is not read, and colour profiles are ignored. |

## The gateway

The owner's tab uses one WebSocket, which is never reopened, and the daemon remembers its routes. Both would be wrong for
visitors: phones drop connections, and the routes would be shared. So visitors make plain requests, and keep their routes
in session storage. The gateway has its own shell and its own table of routes, so that nothing which is added to the
owner's page reaches visitors by default.
