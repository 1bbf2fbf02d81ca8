# Long-running commands exited when their log or their output was on a full disk

**Found by.** Independent testers of the operator's tools and of the clients.

**How it showed.** `verify --every` without a daemon exited when the home's disk filled up, and made no more checks. In
`transfers_exit_when_their_output_is_on_the_full_disk`, so did `get`, `share`, `catalogue mirror` and `verify --every` if stdout was there.

**Cause.** A failure to log a check was itself logged, which failed again. An event that could not be printed ended the command.

**Fix.** A periodic check that meets a full disk says that it waits, and is repeated. These commands hold their events back, in order, until
there is room for them. One that ends before it could write its result fails.

**Test.** `test_a_long_command_holds_its_output_back_until_there_is_room` and the two tests after it.

**Cost.** Of several `progress` or `waiting` events in a row, only the last is held, and 10,000 events in all.
