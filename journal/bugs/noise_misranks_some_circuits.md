# Noise ranks a stalled quiet circuit too low, and some downloads too high

**Found by.** Restoring older tests after an independent check.

**How it showed.** A circuit that sends a cell a second, and whose cells were once held up for ten seconds, is still out of
the first rank 29 seconds later. A download at an even 1.5 cells a second is in the first rank, and so is a once busy
circuit after a long silence. The earlier priority rule ranked all three the other way.

**Cause.** Noise counts only how closely cells follow each other. Cells that a stall has bunched look like a burst, and
even spacing adds little. Noise also fades, which is deliberate: nothing that a circuit once did counts for ever.

**Fix.** Noise fades sooner, and [a circuit's surplus of cells demotes it](../queue.md#noise-and-surplus) for a minute. A once busy
circuit still ranks first after a long silence, because otherwise [a stranger could demote it for
life](a_burst_demotes_introduction_circuits.md).

**Test.** In `tests/link/test_quiet.py`: `test_a_download_that_was_never_fast_enough_to_be_busy_ranks_lower_too`,
`test_a_quiet_circuit_whose_cells_were_once_held_up_is_still_quiet` and
`test_a_circuit_ranks_lower_if_it_was_busy_after_its_opening`.

**Cost.** None.

**Failed attempts.** None.
