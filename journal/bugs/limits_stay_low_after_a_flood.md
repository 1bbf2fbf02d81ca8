# A relay that had shed load kept its low limits until it restarted

**How it showed.** Found by reading. Above 208 MiB a relay lowers its limits, and they depended only on the size of the
process.

**Cause.** The allocator seldom returns memory, so the process stays large after the load has gone.

**Fix.** A minute after it last shed load, a relay restores its limits and reuses the memory that it has. If it grows by
another MiB it sheds at once, and waits twice as long. Above 224 MiB the limits stay low, because the bound on memory
comes first.

**Test.** `test_limits_return_to_normal_although_the_process_stays_large` in `tests/relay/test_budget.py`. The siege
also checks that a newcomer is served after the load.
`test_limits_return_to_normal_after_the_process_has_outgrown_its_largest_size` is a strict expected failure.

**Cost.** Each renewed flood can add a little to the process before it is noticed.

**Failed attempts.** None.
