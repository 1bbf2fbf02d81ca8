# A test's relay found its port taken

**Found by.** The project's own tests and measurements.

**How it showed.** On a busy machine, the network behind the tests of the commands failed to start, with "Address already in use".

**Cause.** The tests let the kernel choose free ports, and used them seconds later. Meanwhile the kernel could give one to any
client, and a client binds its port on every address.

**Fix.** `free_addresses` chooses ports below the ephemeral range, which no client is given.

**Test.** None, since the bug was in the tests' own setup.

**Cost.** None.

**Failed attempts.** None.
