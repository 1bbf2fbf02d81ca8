# A relay that had shed load kept its low limits until it restarted

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** Found by reading. Above 208 MiB a relay lowers its limits, and they depended only on the size of the
process.

**Cause.** The allocator seldom returns memory, so the process stays large after the load has gone.

**Fix.** While its limits are low, a relay asks the C allocator once a minute to give its free pages back to the system.
After the siege, that took 13 ms and brought the process from 185 MiB to 144. The limits follow the size, so they
return.

If the process stays large even so, then a minute after it last shed load, the relay restores its limits and reuses the
memory that it has. If it grows by another MiB it sheds at once, and waits twice as long. For as long as it is measured
above 224 MiB the limits stay low, because the bound on memory comes first. After ten minutes of that, the relay lets its circuits move away, and executes
its command again under the same process id. It does not if it has never been smaller, so it cannot restart in a loop. Windows cannot replace a process, so
that case is open there.

On macOS only the peak size was measured, so the limits could never return. The relay now asks `proc_pid_rusage` for its present
footprint, and uses the peak only if that call fails or reports more. This has run against an imitation of the call, and not on
a Mac, so we do not know how much memory the allocator there gives back.

**Test.** `test_a_process_that_has_outgrown_its_largest_size_shrinks_and_gets_its_limits_back`, with a real heap, and
`test_limits_return_to_normal_although_the_process_stays_large`, in `tests/relay/test_budget.py`. The siege also checks
that a newcomer is served after the load. See also `test_on_macos_the_present_size_is_measured_and_otherwise_the_peak`.
For the restart, see `test_a_relay_restarts_if_it_has_outgrown_its_largest_size_and_cannot_shrink`, and, with a real process,
`test_a_relay_that_cannot_give_its_memory_back_starts_again_with_its_whole_limits` in `tests/cli/test_volunteer.py`.
`test_limits_return_to_normal_without_a_restart_after_the_process_has_outgrown_its_largest_size`, whose measured size never falls, is a
strict expected failure.

**Cost.** Each renewed flood can add a little to the process before it is noticed. A relay with low limits pauses for
some 15 ms once a minute. A restart costs what an operator's does: the circuits that were left, and a moment off the list.

**Failed attempts.** Restoring the limits above 224 MiB too, which takes the removal of two conditions, passes the
expected failure. But a relay then grows again after every wait, without a bound, and
`test_limits_return_to_normal_although_the_process_stays_large` fails.
