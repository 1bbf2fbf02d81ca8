# A `get --seed` that was stopped during a repair exited with 0

**Found by.** An independent tester of the clients, by reading the code. A developer then reproduced it.

**How it showed.** Without a daemon, `get --seed` found a rotten piece, and took its file out of the folder to repair it. It was
stopped before a seeder came. It exited with 0, and the file was missing.

**Cause.** The command remembered for good that the download had once been saved.

**Fix.** A seeding download must also be saved at the moment that it is stopped. Otherwise the command exits with 1, and says how to resume.

**Test.** `test_a_seeding_download_that_is_stopped_during_a_repair_has_failed`.

**Cost.** None.
