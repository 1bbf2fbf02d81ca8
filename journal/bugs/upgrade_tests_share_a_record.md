# An upgrade test failed while another one ran

**Found by.** Three merges, beside a run of the slow tests.

**How it showed.** `test_the_upgrade_asks_at_most_once_and_pauses_nothing` found a home of 0.2.0 unconfirmed.

**Cause.** The packed homes name the place of their record, in the one folder where the slow tests unpack them. A home that was unpacked elsewhere
looked there, found a later change, and rightly took itself for a snapshot. Otherwise it retired that record, and so disturbed the slow test.

**Fix.** Unpacking rewrites that place to the home's own folder. With a changed home in the fixed folder, the test failed before and passes now.

**Test.** `test_an_unpacked_home_knows_no_record_outside_its_own_folder` in `tests/upgrade/test_earlier_records.py`.

**Cost.** None.

**Failed attempts.** None.
