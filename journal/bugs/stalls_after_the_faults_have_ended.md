# Downloads stood still after the faults had ended

**Found by.** An independent tester, in [the storm over whole machines](../storm-over-machines.md).

**How it showed.** Three downloads verified nothing for 32 to 37 s. They were not traced.

**Cause.** Not known for those. With a limit of 15 s, simulated storms 1 to 11 had 12 such stalls among 213 standstills, and the longest took 20 s. We traced three, on seeds
2, 3 and 5. Chunks arrived in every two seconds of each, after the first connection had opened. Up to seven pieces shared a slow rate, and those that the storm's liar had touched failed their check
and were fetched again. It was banned 14 to 20 s after the download had started. In 94 runs with faults and no liar, no download went more than 6 s without a chunk
once the last fault had ended.

**Fix.** Open. Keeping each piece to one peer would name a liar at its first piece, but slow connections share pieces so that those are completed soon. It was not built.

**Test.** `test_no_download_in_a_calm_goes_fifteen_seconds_without_a_piece` in `tests/promises/test_slow_pieces.py` is an expected failure, and prints each stall with the reasons
given. `test_every_download_is_receiving_soon_after_the_last_fault` in `tests/swarm/test_mayhem.py` holds the same limit for chunks.

**Cost.** None.
