# Python's `patience` said that nothing had arrived while data was arriving

**Found by.** An independent tester of the commands.

**How it showed.** With a download limit of 10 kB/s and `patience=15`, `get` raised `TimeoutError` after 16 s of steady transfer.

**Cause.** Only a whole verified piece counted as progress.

**Fix.** Any chunk that arrives counts, for `get`, `open` and `read`.

**Test.** `test_a_piece_that_takes_longer_than_the_patience_is_no_timeout`.

**Cost.** Chunks cannot be verified singly, so a seeder that trickles false data now also postpones the timeout. `open` and `read`
look once in each `patience`, and so may raise up to twice that long after the last chunk.
