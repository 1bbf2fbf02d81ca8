# A few read errors on a record made an update strand added files, or refuse with a false reason

**Found by.** An independent tester of the core.

**How it showed.** With two EIOs on its marker, `get --update` said that another edition had been saved meanwhile. With four on the earlier
edition's manifest, just after the swap, it succeeded, but left the user's added files in `.lanternfish/replaced`.

**Cause.** An update took a record for empty after two failed reads in immediate succession.

**Fix.** A download's update reads through a `RetryingReader`, as its pieces are read, so the job is repeated, and a record counts as damaged only
after three attempts over about six seconds. If the earlier edition's record still cannot be read, the update keeps its marker, so
the next `get` gives the added files back.

Open: that first `get` still succeeds with the added files in `replaced`, and errors that last on the marker still give the false reason. They
cannot be told from a bad sector, for which waiting would never end. The tester's scene of four errors in a row still shows the former.

**Test.** `test_an_update_waits_out_read_errors_on_its_records`. Its cases with four errors are strict expected failures.

**Cost.** Each file with a bad sector that an update reads delays it by about six seconds.
