# An interrupted `verify --accept` had accepted a file, and logged nothing

**Found by.** A tester of the shared node, on real processes.

**How it showed.** After a Ctrl-C, a truncated file counted as correct for good. The command had said that it had done nothing, and no line
of the log ever named the file.

**Cause.** The inventory was stored in the first moments of the check, and the entry hours later. In between, the accepted names were only
in memory.

**Fix.** The inventory is stored after all the reading, together with the names that it has accepted. Those are cleared only once the entry
is in the log, so after a crash the next check logs them. A repair that is stopped logs the files that it has replaced already.

**Test.** `test_a_stopped_acceptance_accepts_nothing` and `test_an_acceptance_whose_entry_was_lost_is_logged_by_the_next_check` in
`tests/daemon/test_stopped_requests.py`.

**Cost.** An acceptance commits twice. It keeps updates and repairs off the path until its check has ended, and not only while it hashes the
edits. A first check that is interrupted records no inventory.

**Failed attempts.** None.
