# Altered bytes with the same CRC-32 were saved

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `saved_with_same_crc`, five bytes of a draft changed in a way that kept their CRC-32, and `get`
exited with 0.

**Cause.** To save time, the last reading of pieces that the same process had written compared only a CRC-32.

**Fix.** Every piece is read back against the manifest's hashes, and the checksums are deleted.

**Test.** In `tests/store/test_place.py`: `test_a_change_that_keeps_the_crc_is_found_before_saving`.

**Cost.** Hashing 20 GB took 13.6 to 14.0 s of processor time in three runs, on a busy machine, scaled from 0.5 GB in
memory. The CRC took 3.4 to 3.9 s, and was computed twice, so the net cost is about 7 s. Pieces are also read one at a
time again, which [an earlier trial](../store.md) found slower where the processor limits a download. That was not
measured again.
