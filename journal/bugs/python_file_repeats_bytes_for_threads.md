# Threads that read one open Python file each got the same bytes

**Found by.** An independent tester of the clients.

**How it showed.** Six threads read 24 MB in all from one `RemoteFile` of 4 MB.

**Cause.** A read stored the new position only after it had waited for the network, with no lock.

**Fix.** Reads and seeks take turns. A call that makes many reads keeps its turn until it returns.

**Test.** `test_threads_that_share_a_remote_file_read_each_byte_once` and
`test_a_call_that_makes_many_reads_is_not_interleaved_with_another_threads`.

**Cost.** `seek` and `tell` wait for another thread's read.

**Failed attempts.** At first only `readinto` held the lock. A tester of that fix got spliced bytes from `read()` and `readline()`
(`python_read_to_the_end_is_spliced_for_threads`).
