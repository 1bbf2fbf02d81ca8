# A peer's turn adds a circuit to a download with `--circuits`

**Found by.** The independent check of the promises.

**How it showed.** With three slow seeders, two or three circuits carried a `--circuits 1` download in 13 of 25 samples. With one
seeder it was always one, as it was in e2e0ed49 with any number.

**Cause.** [Every known peer gets a turn](sim_two_slow_seeders_keep_a_download.md), and its connection is extra for ten seconds, until
it can be compared with the others.

**Fix.** Open. A download with one circuit can learn whether another peer is better only by adding a circuit, or by giving up its own.

**Test.** `test_turns_do_not_exceed_a_fixed_number_of_circuits`, a strict expected failure.

**Cost.** None.

**Failed attempts.** With `--circuits`, a turn's connection was made to replace the slowest one at once. That passed the test. But three slow
seeders then kept taking the only circuit from a good one, and a download of 12 MB took 195 s instead of 63 s, on both of two seeds.
Anybody who has the link could do that, so it was not kept. Leaving out the turns would let a slow seeder hold such a download again.
