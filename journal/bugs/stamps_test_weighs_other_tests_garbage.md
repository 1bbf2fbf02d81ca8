# A test of memory weighed other tests' garbage

**Found by.** The project's own tests and measurements.

**How it showed.** `test_stamps_that_are_never_echoed_weigh_little` failed once in a parallel run, and passed alone.

**Cause.** It counted everything that the process allocated meanwhile, except in pytest's own transport, and it ran a
garbage collection. One unclosed socket in an earlier test's garbage makes it fail every time, through the warning that
the finaliser records. Any other thread could do the same. Which of these it was on that occasion is not known.

**Fix.** It counts only what the meter's own module allocates, requires that to be more than nothing, and has the same
limit.

**Test.** The test itself, in `tests/relay/test_budget.py`. It now passes beside such a socket.

**Cost.** None.

**Failed attempts.** None.
