# Shifted files

Inserting a 626-byte header into a 201 MB recording moved every piece, so an update fetched all of it again. Links may not
change, so the manifest cannot gain rolling hashes, and a downloader may send no hashes of its own data.

| option | fetched for that header | what the new manifest's author can test | decision |
|---|---|---|---|
| Compare at the same offsets only | all 767 pieces | One guess for each piece. The last may be a few bytes long. | It was the rule. |
| Also compare as if both files ended together | the first and the last piece, under 0.3% | One more guess for each whole piece of 256 KiB, all at one offset. | **Chosen.** |
| Try every offset, with rolling hashes from the seeder | about the same, plus the hashes | Whether any known block lies anywhere in the file. Overlapping guesses then reveal unknown bytes one at a time. | Rejected, and not built. |

The chosen rule needs no new message. It hashes the saved file a second time at the offset by which the size has changed,
and walks that tree against the new one's proofs, as it does the first. Every copied piece is verified against the new link.

The author chooses the offset, through the new size, and so can place one unknown byte at the edge of 256 KiB that it knows.
That tests one value of one byte, and costs an update that the user must ask for, or a new edition for a mirror. An aligned
guess already did as much for the first unknown bytes of a piece. A short last piece is never matched at the new offset,
since it would let the author test a file's last byte while knowing nothing else. A saved file that no longer matches its
own manifest is not used at all.

An unfinished file is compared at the second offset too, but only where both of the pieces under a new piece have arrived. A hole
reads as zeros, so a piece that overlapped one would let the author test a single byte at each hole's edge. That costs one piece for
each run of pieces that had arrived.

Two changes of length, such as a new header and a new trailer, still cost everything between them. A file whose size has
changed is read twice. `tests/store/test_editions.py` has the cases.
