# A Python `read()` that timed out lost the bytes that it had read

**Found by.** A tester of clients and connectors.

**How it showed.** Called again, it returned only the last 5.4 of 8 MB, without an error.

**Cause.** `readall` and `readline` make many reads, each of which moved the position.

**Fix.** Any call that raises leaves the position where it was.

**Test.** `test_a_read_that_times_out_can_be_repeated` in `tests/cli/test_failed_reads.py`.

**Cost.** The repeated call fetches those bytes again.

**Failed attempts.** None.
