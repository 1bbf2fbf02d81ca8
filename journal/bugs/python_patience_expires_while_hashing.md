# Python's `patience` ran out while files were being hashed

**Found by.** The independent review of e2e0ed49.

**How it showed.** `Lanternfish.share` of a 20 GB file raised "nothing has arrived" at every run.

**Cause.** Only a download's `progress` events counted as progress.

**Fix.** Time does not count while a task waits for work on this computer (`Task.is_working_locally`). That includes
hashing a share and checking a download, but not the pauses between attempts at a full or missing disk.

**Test.** `test_reading_files_for_longer_than_the_patience_is_no_timeout`.

**Cost.** A read that hangs in the kernel holds up the call, whatever its patience.

**Failed attempts.** None.
