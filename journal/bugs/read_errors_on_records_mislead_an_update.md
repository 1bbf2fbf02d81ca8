# A few read errors on a record made an update strand added files, or refuse with a false reason

**Found by.** An independent tester of the core.

**How it showed.** With two EIOs on its marker, `get --update` said that another edition had been saved meanwhile. With four on the earlier
edition's manifest, just after the swap, it succeeded, but left the user's added files in `.lanternfish/replaced`.

**Cause.** An update took a record for empty after two failed reads in immediate succession.

**Fix.** A download's update reads through a `RetryingReader`, as its pieces are read, so the job is repeated, and a record counts as damaged only
after three attempts over about six seconds. The update also remembers what its marker and the earlier manifest said before the swap, so it gives the
added files back even if they never can be read again.

An update that is resumed after a crash has no such memory. If it cannot read the earlier manifest in three attempts, it takes the record for damaged,
names the folder that keeps the files, and keeps its marker, so that the next `get` tries again. An update that could not read the records when it was
requested replaces nothing, and its refusal now names that cause too.

**Test.** `test_an_update_waits_out_read_errors_on_its_records`.

**Cost.** Each file with a bad sector that an update reads delays it by about six seconds.
