# Changing the interval in the page reset a schedule's other options

**Found by.** An independent tester of the clients, by reading.

**How it showed.** A schedule that was made with `--no-repair` began to repair files, and one with `--log` stopped writing there.

**Cause.** The page sends only the interval, and the request's defaults replaced the stored options.

**Fix.** The page asks for the stored options to be kept. A path's own `--repair` does not pass to collections that its catalogue gains.

**Test.** `test_a_new_interval_keeps_a_schedules_other_terms` and `test_a_new_interval_in_the_page_keeps_a_schedules_log`.

**Cost.** The API's `verify` has one more optional term, `keep_options`.
