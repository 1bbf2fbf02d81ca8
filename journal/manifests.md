# Manifests: pieces that prove themselves

**The problem.** A BEP 52 info dictionary holds only each file's root. BitTorrent fetches the hashes below the
roots in a phase of their own, which here would cost a round trip of 0.3-1.8 s before any piece could be checked,
and would need its own retries and its own defence against liars. Also, BEP 52 gives every file its own pieces,
so 100,000 small files would be 100,000 things to request, announce and record.

**Options.** The first two were worked out on paper, and not built.

| | cost for 10 GB | before the first piece can be checked |
|---|---|---|
| fetch every piece's hash first | 1.2 MB once | the manifest, then 1.2 MB; a bad piece is 256 KiB from several suspects |
| fetch hashes on demand | the same, and leaves after a failure | the manifest, then a round trip for each new region |
| **send the proof and leaves with each piece** | 37.8 MB, 0.38% (measured) | the manifest |

We pay the 0.38%. There is one kind of thing to fetch, checking it is a pure function, any peer that has a piece
can prove it, and a wrong 16 KiB block is named at once.

Consecutive small files share a piece. That is only how they travel: the hashes are still BEP 52's, and
`tests/manifest/test_against_libtorrent.py` shows that libtorrent writes the same info dictionary, byte for byte.
100,000 files of 2,000 bytes make 764 pieces, and need no hashes beyond their roots.

**No bencode library.** A general decoder builds whatever it is given before we can object, and we would still
have to show that the encoding is canonical. The parser accepts the one form that we write, in about 50 lines.
Links, attributes and unknown keys are then refused without having to be thought of.

**Names** that are merely awkward on Windows (`Notes: who?`) are allowed, since archives are full of them.
Those that could escape, collide or deceive are refused when sharing as well as when fetching, so the publisher
hears of it and not the reader. A collection's own name may not start with a dot: `get --to ~` must not make `~/.ssh`.

**What it costs** (`python -m lab.benchmarks.store FOLDER 100000 2000`). The manifest of 100,000 files is 8.0 MB and is
parsed in 0.46 s, off the network loop.

**The limits** were first 32 MiB, 250,000 entries and 1 TiB, and two hostile manifests broke the client's 300 MiB. One
had 249,900 files, 32 deep, with an emoji in each name, so that Python keeps four bytes for every letter: 180 MiB
parsed, and 257 meanwhile. The other was 146 bytes long and claimed one file of 1 TiB: sets of its four million pieces
took a downloader to 807 MiB.

They are now 16 MiB, 150,000 entries, 24 MiB of paths and 256 GiB. 100,000 files with names of 76 letters, seven deep,
still fit. The heaviest that we can make takes 75 MiB parsed and 89 meanwhile (`pytest -s tests/manifest -k heaviest`).
A downloader that had opened one file of 256 GiB weighed 164 MiB, and with 149,700 files as well, 252. Most of that was
Python's sets of pieces, which are now a byte for each piece (`store/pieceset.py`). In a second measurement, of a
`UserNode` with no sockets, those two peaks fell from 151 to 57 MiB and from 263 to 171 MiB. What is left is mostly the
parsed list of files, which an honest collection of that size needs too.

**What is still short.** The list of files has one hash, so all of it must arrive before any data: 8 MB for
100,000 files. Splitting it would have meant giving up the link being the BitTorrent info hash.

**Where we differ from libtorrent.** BEP 52 writes the file `a` and the folder `a` that holds only `a` alike.
In that one case we add a key, so that the reader gets the folder.
