# Threads that read one open Python file each got the same bytes

**Found by.** An independent tester of the clients.

**How it showed.** Six threads read 24 MB in all from one `RemoteFile` of 4 MB.

**Cause.** A read stored the new position only after it had waited for the network, with no lock.

**Fix.** Reads and seeks take turns.

**Test.** `test_threads_that_share_a_remote_file_read_each_byte_once`.

**Cost.** `seek` and `tell` wait for another thread's read.

**Failed attempts.** None.
