# A new interval reset the options of the collections that a catalogue had gained

**Found by.** An independent tester of the fixes to saved state, on real processes.

**How it showed.** A mirror's schedule had `repair: false` and a `log`. After the page changed the interval, the collections that the mirror
had gained, and all later ones, were repaired and were logged in the home.

**Cause.** An inherited schedule is not stored, so [`keep_options`](page_resets_a_schedules_options.md) found nothing to keep. The defaults were stored,
and later collections inherited them. A new interval also counted as withdrawing a schedule's permission to undo edits.

**Fix.** With `keep_options`, a path keeps the terms that it has inherited, and its permission to undo edits. One path's own terms do not displace those
of the transfer.

**Test.** `test_a_new_interval_keeps_the_terms_that_a_catalogues_collections_inherit` and
`test_a_new_interval_leaves_a_schedule_its_permission_to_undo_edits`.

**Cost.** None.

**Failed attempts.** None.
