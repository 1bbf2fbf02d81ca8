# Packing

Relays' bytes are the scarce thing, and archives hold much that is not compressed: scans, sound, maps and tables. A seeder
therefore filters and compresses each piece that shrinks. Hashes and links stay those of the original bytes.
[The protocol](../docs/protocol.md#packing) has the format, and [the threat model](../docs/threat-model.md#packed-pieces)
what it leaks.

## What it gains

    python yardstick/corpus.py CORPUS --clones CLONES
    python -m lab.benchmarks.packing CORPUS

A gain is chunks before over chunks after, labels and padding included. Times are processor milliseconds for 256 KiB, on
a machine with a load of 60, where they varied by half. The filters were chosen on the first group.

| kind | gain | to pack | to unpack |
|---|---|---|---|
| plain TIFF, photographs | 2.37 | 9 | 5 |
| plain GeoTIFF, one Landsat image | 1.50 | 12 | 3 |
| WAV: sounds; speech | 1.96; 1.41 | 7; 11 | 4; 3 |
| shapefiles | 2.13 | 18 | 3 |
| CSV; DBF | 3.63; 23.6 | 7; 6 | 1; 0.5 |
| PDF: scans; text | 1.17; 1.00 | 3; 0 | 0.2; 0 |
| JPEG | 1.00 | 0.2 | 0 |
| **not tuned on** | | | |
| plain TIFF, library scans | 2.41 at first sight, and 2.42 after the mistake below | 7 | 4 |
| WAV music: 16 bits; 24 bits | 1.68; 1.33 | 5; 7 | 5; 3 |
| TEI | 4.74 | 11 | 1 |
| LZW TIFF; JPEG scans | 1.00; 1.00 | 4; 0 | 0.3; 0 |

The look that rules out compressed data takes 0.08 ms, once for each piece. It lets much LZW through, which is then tried
once in vain.

Whole downloads, with `LANTERNFISH_PACKING=off` and without. Each is one pair of runs, made before the last changes to the
choice of filters, which moved these kinds' gains by 2% at most.

| | mean seconds, off / on | relayed bytes for a verified one |
|---|---|---|
| simulated: `single-tiff`, seed 2 | 107.1 / 50.8, **2.11 times as fast** | 3.78 / 1.69 |
| simulated: 60 MB of it, seed 1 | 36.4 / 19.0 | 3.88 / 1.79 |
| simulated: `real-content` with 10 readers, 12 slower relays and one fault, seed 1 | 98.5 / 69.7, **0.71** | 6.06 / 4.29, **0.71** |
| the judge: 60 MB of TIFF, lateness 0.08-0.12 | 58.1 / 39.5 | 4.30 / 2.62 |

The simulator charges 1 ms for packing a piece, so it shows what the protocol gains, and not what the processor costs. The
judge's machine lost a third to a half of its processor time to others, and a job took 30-150 ms. So **no sound run under the
judge exists yet**, and none of `peak` or `sprint`. With random bytes, two seeds of the mayhem test sent every datagram at the
same time, and to the same address, as before.

## Filters on long integers

Plain Zstandard gains 1.25 on photographs and 1.15 on sound. The rest comes from subtracting neighbouring samples. The
obvious tool is numpy, but every reader would install and import it, and its filters must find where samples begin.

Instead the piece is one Python integer. Subtracting a shifted copy takes the differences of samples of any width at any
alignment, because borrows cross bytes by themselves. Adding 128 to every byte stops them from crossing samples. One long
division undoes it, and one long multiplication finds a picture's width. The price is the interpreter's lock, which each
such operation holds. The costliest filter that the format allows takes 24 ms to undo.

| a piece of the largest photograph | gain |
|---|---|
| the pixel to the left | 1.98 |
| and the previous colour | 2.19 |
| and the row above | 2.46 |
| and no search for repeats | 2.53 |

The filter is chosen from the piece alone. Remembering the last piece's choice would save part of the time, but seeders
would then disagree.

## Chunks of one packing

These were weighed, and only the last was built.

| design | why not, or its price |
|---|---|
| Pack each requested run of chunks by itself | Nothing could be mixed wrongly. But slow connections ask for a few chunks at a time, which packs worse, pads more, and cannot be cached. |
| Ask for the packed size first | A round trip for every piece, and new bytes for incompressible ones. |
| A fixed coder of our own | No labels and no versions, but far too slow in Python. |
| **The seeder answers an ordinary request with labelled chunks** | Six bytes a chunk. The reader has to guess how many chunks to ask for. |

Where seeders agree, a piece is spread over them all, as before. At the first disagreement that piece is fetched plain, and
later ones are each asked of one seeder. The endgame still asks anybody, and so may fall back too.

## Wrong guesses

- **A budget of time alone** let a slow processor stall every connection for half of the time. A piece is now packed only
  if the wait is shorter than what it saves.
- **Waiting only as long as the read-ahead lasts** was too strict. On the busy machine it passed over 78 of 240 pieces,
  against 37 when the saving counts too. The rest were due to the budget, which then went from a half to three quarters.
- **Never searching for repeats after a filter** gained 2% on photographs, and took library scans from 2.41 to 2.25. A grey
  scan stored in colour repeats whole planes, which no short sample shows. Both ways are now tried.

## Not done

- Manifests are not packed.
- The cache holds 32 MiB, so readers far apart in a large collection each cause a piece to be packed.
- One thread packs about 100 pieces a second, or 200 Mbit/s of original bytes. Beyond that, the gain falls.
- Big-endian samples, and the difference between two channels of sound, have no filter.
